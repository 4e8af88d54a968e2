// Shows what an amendment changes, for its preview and for a document's history.
import { createElement, createTable } from "../dom.js";
import { createValue, formatName, formatValue } from "../format.js";
import { getHeader } from "../schema.js";
import { isSameValue } from "../values/exact-json.js";

const COLUMNS = ["Part", "Field", "Before", "After", "Sources"].map((title) => ({ title }));

/** @param {Field[]} fields @param {Row} row */
function describeRow(fields, row) {
  return fields
    .filter(({ name }) => row[name] !== null && row[name] !== undefined)
    .map(({ name, type }) => `${formatName(name)}: ${formatValue(row[name], type)}`)
    .join(" · ");
}

/** Returns a table row for each changed field, or one for a row that is added or deleted. @param {Schema} schema @param {Change} change */
function listChangeRows(schema, { collection, key, sources, before, after }) {
  const { fields } = schema.fragments.find(({ name }) => name === collection) ?? getHeader(schema);
  /** @param {string} label @param {Child} removed @param {Child} added */
  const createCells = (label, removed, added) => [
    collection ? `${formatName(collection)} ${key}` : "Header",
    label,
    before && createElement("del", removed),
    after && createElement("ins", added),
    sources.join(", "),
  ];
  if (!before || !after) {
    const text = describeRow(fields, before ?? after ?? {});
    return [createCells(after ? "(added)" : "(deleted)", text, text)];
  }
  return fields
    .filter(({ name }) => !isSameValue(before[name], after[name]))
    .map(({ name, type }) =>
      createCells(formatName(name), createValue(before[name], type), createValue(after[name], type)),
    );
}

/** @param {Schema} schema @param {Change[]} changes */
export function createChangeTable(schema, changes) {
  const rows = changes.flatMap((change) => listChangeRows(schema, change));
  return createElement(
    "div.wrap.changes",
    rows.length > 0 ? createTable(COLUMNS, rows) : createElement("span.muted", "No visible field changes."),
  );
}
