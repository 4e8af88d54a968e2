// Shows result rows under the columns that the mediator describes.
import { createElement, createRow, createScrollRegion, createTable } from "../dom.js";
import { createValue, formatCount, formatName } from "../format.js";
import { getDocumentLink, isNumericType } from "../schema.js";

/** Returns the full size of a collection in a row. @param {ResultRow} row @param {string} name */
export function getItemCount(row, name) {
  return Number(row._truncated?.[name] ?? row[name].length);
}

/** @param {Schema} schema @param {ResultColumn[]} columns @param {boolean} hasPlainHeadings */
export function createResultTable(schema, columns, hasPlainHeadings) {
  const shownColumns = columns.filter(({ name }) => !hasPlainHeadings || name !== "_version");
  const tableColumns = shownColumns.map(({ name, type }) => ({
    title: hasPlainHeadings ? formatName(name) : type === null ? `# ${name}` : name,
    isNumeric: type === null || isNumericType(type),
  }));
  const table = createTable(tableColumns, []);
  table.classList.add("results");

  // In a partial answer, the NULL of any other column may be an aggregate of rows that are missing.
  const storedNames = columns.some(({ name }) => name === schema.identity.name)
    ? schema.fragments.flatMap(({ fields }) => fields.map(({ name }) => name))
    : [];

  /** @param {ResultRow} row @param {ResultColumn} column @param {boolean} isComplete */
  function createCell(row, { name, type }, isComplete) {
    const isUncertain = !isComplete && row[name] === null && !storedNames.includes(name);
    if (isUncertain || row._missing?.[name] || !Object.hasOwn(row, name)) {
      return createElement("span.null", "unknown");
    } else if (name === schema.identity.name && row[name] !== null) {
      return createElement("a", { href: getDocumentLink(row[name]) }, row[name]);
    }
    return type === null ? formatCount(getItemCount(row, name)) : createValue(row[name], type);
  }

  /** @param {ResultRow[]} rows @param {boolean} isComplete whether every source has answered */
  function appendRows(rows, isComplete) {
    for (const row of rows) {
      const cells = shownColumns.map((column) => createCell(row, column, isComplete));
      table.tBodies[0].append(createRow(tableColumns, cells));
    }
  }

  return { element: createScrollRegion("Results", table), appendRows };
}
