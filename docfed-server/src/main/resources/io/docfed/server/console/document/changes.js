// Shows what an amendment changes, for its preview and for a document's history.
import { createElement, createTable } from "../dom.js";
import { createValue, formatName } from "../format.js";
import { getHeader } from "../schema.js";

const COLUMNS = ["Part", "Field", "Before", "After", "Sources"].map((title) => ({ title }));

/** @param {Schema} schema @param {Change} change */
function listChangedFields(schema, { collection, key, sources, before, after }) {
  const fragment = schema.fragments.find(({ name }) => name === collection) ?? getHeader(schema);
  return fragment.fields
    .filter(({ name }) => before?.[name] !== after?.[name])
    .map(({ name, type }) => [
      collection ? `${formatName(collection)} ${key}` : "Header",
      formatName(name),
      before ? createElement("del", createValue(before[name], type)) : "",
      after ? createElement("ins", createValue(after[name], type)) : "",
      sources.join(", "),
    ]);
}

/** @param {Schema} schema @param {Change[]} changes */
export function createChangeTable(schema, changes) {
  const rows = changes.flatMap((change) => listChangedFields(schema, change));
  return createElement(
    "div.wrap.changes",
    rows.length > 0 ? createTable(COLUMNS, rows) : createElement("span.muted", "No visible field changes."),
  );
}
