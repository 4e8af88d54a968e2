// Saves all pages of a result as one CSV or JSON file.
import { callApi, readAllPages } from "../api.js";
import { createElement } from "../dom.js";
import { getItemCount } from "./result-table.js";

const ROW_PAGE_SIZE = 10_000;
const DOCUMENT_PAGE_SIZE = 500;
const PAGE_TIMEOUT_MILLIS = 600_000;
const URL_LIFETIME_MILLIS = 60_000;

/** Without it, Excel does not read a CSV file as UTF-8. */
const BYTE_ORDER_MARK = "\uFEFF";

/** Any number but a short integer without leading zeros, as in CsvDialect.java. */
const ALTERED_NUMBER =
  /^(?!(0|[1-9]\d{0,10})$)\(?\p{Sc}?(\d{1,3}([.,]\d{3}){1,6}([.,]\d*)?|\d+([.,]\d*)?|[.,]\d+)([eE][+-]?\d+)?\s?[%\p{Sc}]?\)?$/u;
const MAX_NAMED_SOURCES = 5;

/** Quotes text, and keeps a spreadsheet from reading it as a formula or another number. @param {string} text */
function formatCsvText(text) {
  const rest = text.replace(/^'+/, "");
  const needsEscape = /^([\t\r\n]|\s*[=+\-@＝＋－＠])/.test(rest) || ALTERED_NUMBER.test(rest.trim());
  return `"${needsEscape ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** @param {string[]} unreachableSources */
function formatPartialSuffix(unreachableSources) {
  const names = unreachableSources.slice(0, MAX_NAMED_SOURCES);
  const otherCount = unreachableSources.length - names.length;
  return names.length === 0
    ? ""
    : `-without-${names.join("-")}${otherCount > 0 ? `-and-${otherCount}-more` : ""}-partial`;
}

/** @param {ResultRow} row @param {ResultColumn} column */
function formatCsvCell(row, { name, type }) {
  if (row._missing?.[name]) {
    return "#N/A";
  } else if (row[name] === null || row[name] === undefined) {
    return "";
  }
  return type === null ? getItemCount(row, name) : type === "VARCHAR" ? formatCsvText(row[name]) : row[name];
}

/**
 * Keeps the rows' JSON as the mediator wrote it, because parsing rounds large ids and drops trailing zeros.
 * The body starts with `rows`, and `snapshot` follows it. No string can hold that unescaped quote.
 * @param {string} text
 */
function parseKeepingRowsText(text) {
  return { ...JSON.parse(text), rowsText: text.slice('{"rows":['.length, text.lastIndexOf('],"snapshot":')) };
}

/** @param {ResultColumn[]} columns */
function createCsvFormat(columns) {
  const headings = columns.map(({ name, type }) => formatCsvText(type === null ? `${name}_count` : name));
  return {
    options: { page_size: ROW_PAGE_SIZE, max_collection_size: 0 },
    parseBody: undefined,
    start: `${BYTE_ORDER_MARK}${headings.join(",")}`,
    /** @param {ResultPage} page */
    formatRows: ({ rows }) => rows.map((row) => `\r\n${columns.map((column) => formatCsvCell(row, column)).join(",")}`),
    separator: "",
    end: "\r\n",
  };
}

/** @param {ResultColumn[]} columns */
function createJsonFormat(columns) {
  const hasCollections = columns.some(({ type }) => type === null);
  return {
    options: { page_size: hasCollections ? DOCUMENT_PAGE_SIZE : ROW_PAGE_SIZE, numbers_as_strings: false },
    parseBody: parseKeepingRowsText,
    start: "[",
    /** @param {ResultPage & {rowsText?: string}} page */
    formatRows: ({ rowsText = "" }) => [rowsText],
    separator: ",",
    end: "]\n",
  };
}

/**
 * Saves nothing unless every page arrives. Returns the sources that the file lacks.
 * @param {object} download
 * @param {"csv" | "json"} download.extension
 * @param {string} download.baseName
 * @param {QueryRequest} download.request names the snapshot
 * @param {ResultColumn[]} download.columns
 * @param {User} download.user the user and policy under which the screen was read
 * @param {AbortSignal} download.signal
 * @param {(rowCount: number) => void} download.onProgress
 */
export async function downloadResult({ extension, baseName, request, columns, user, signal, onProgress }) {
  const format = extension === "csv" ? createCsvFormat(columns) : createJsonFormat(columns);
  // A browser can move a Blob to disk, so the file need not fit in the tab's memory.
  const parts = [new Blob([format.start])];
  let rowCount = 0;
  /** @type {string[]} */
  let unreachableSources = [];
  const pageRequest = { ...request, ...format.options, timeout_ms: PAGE_TIMEOUT_MILLIS };
  for await (const page of readAllPages(pageRequest, signal, format.parseBody)) {
    const separator = rowCount > 0 && page.rows.length > 0 ? format.separator : "";
    parts.push(new Blob([separator, ...format.formatRows(page)]));
    rowCount += page.rows.length;
    unreachableSources = page.unreachable_sources;
    onProgress(rowCount);
  }
  if (JSON.stringify(await callApi("me", { signal })) !== JSON.stringify(user)) {
    throw new Error("Your rights have changed since this result was read. Run the query again.");
  }
  const href = URL.createObjectURL(new Blob([...parts, format.end]));
  const download = `${baseName}${formatPartialSuffix(unreachableSources)}.${extension}`;
  createElement("a", { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), URL_LIFETIME_MILLIS);
  return unreachableSources;
}
