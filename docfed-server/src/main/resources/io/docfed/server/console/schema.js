// Reads the answer of GET /v1/schema.

/** @param {Schema} schema */
export function getHeader(schema) {
  return schema.fragments[0];
}

/** @param {Schema} schema */
export function getCollections(schema) {
  return schema.fragments.slice(1);
}

/** Returns the field that identifies an item within one document. @param {Fragment} collection */
export function getKeyField(collection) {
  return collection.fields[0];
}

/** @param {string | null} type */
export function isNumericType(type) {
  return /^(INTEGER|BIGINT|DECIMAL|DOUBLE)/.test(type ?? "") && !isStructuredType(type);
}

/** Returns whether the type is JSON or an array. @param {string | null} [type] */
export function isStructuredType(type) {
  return /^JSON$|\[\]$/.test(type ?? "");
}

/** @param {string} name */
export function quoteName(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

/** Returns the LIKE pattern that matches exactly the text. @param {string} text */
export function escapeLikePattern(text) {
  return text.replace(/[\\%_]/g, "\\$&");
}

/** Returns the FROM and WHERE clauses for one document's rows; $1 is its id. @param {Schema} schema @param {string} table */
export function formatDocumentScope(schema, table) {
  return `FROM ${quoteName(table)} WHERE ${quoteName(schema.identity.name)} = $1`;
}

/** @param {string} id */
export function getDocumentLink(id) {
  return `#/document/${encodeURIComponent(id)}`;
}

/**
 * Returns the views that hold this document's part of the fragment, or this item of it.
 * @param {Fragment} fragment @param {ResultRow} header @param {Row} [item]
 */
export function findViews(fragment, header, item = {}) {
  /** @param {SourceView["header_values"]} selection @param {ResultRow} row */
  const matchesSelection = (selection, row) =>
    Object.entries(selection).every(([name, values]) => row[name] == null || values.includes(String(row[name])));
  return fragment.views.filter(
    (view) => matchesSelection(view.header_values, header) && matchesSelection(view.item_values, item),
  );
}

/** Returns the values of a field by which the fragment is partitioned, or null. @param {Fragment} fragment @param {Field} field */
export function findPartitionValues(fragment, field) {
  const selections = fragment.views
    .filter((view) => view.fields.includes(field.name))
    .map((view) => (fragment.kind === "header" ? view.header_values : view.item_values)[field.name]);
  return selections.length > 0 && selections.every(Boolean) ? [...new Set(selections.flat())] : null;
}
