// Saves all pages of a result as one XLSX, CSV, JSON, Parquet or Arrow file.
import { callApi, readAllPages } from "../api.js";
import { createElement } from "../dom.js";
import { isStructuredType } from "../schema.js";
import { getItemCount } from "./result-table.js";

const ROW_PAGE_SIZE = 10_000;
const DOCUMENT_PAGE_SIZE = 500;
const PAGE_TIMEOUT_MILLIS = 600_000;
const URL_LIFETIME_MILLIS = 60_000;

const MAX_NAMED_SOURCES = 5;
const ROWS_START = '"rows":[';

/** Text that a spreadsheet would run. A number with a sign is no formula. */
const FORMULA = /^(?![+-][\d.,]*$)([\t\r\n]|\s*[=+\-@＝＋－＠])/;

/** @param {string} text */
function quoteCsvText(text) {
  return `"${text.replaceAll('"', '""')}"`;
}

/** @param {string[]} unreachableSources */
function formatPartialSuffix(unreachableSources) {
  const names = unreachableSources.slice(0, MAX_NAMED_SOURCES);
  const otherCount = unreachableSources.length - names.length;
  return names.length === 0
    ? ""
    : `-without-${names.join("-")}${otherCount > 0 ? `-and-${otherCount}-more` : ""}-partial`;
}

/** @param {ResultRow} row @param {ResultColumn} column @param {(text: string) => string} formatCsvText */
function formatCsvCell(row, { name, type }, formatCsvText) {
  if (row._missing?.[name]) {
    return "#N/A";
  } else if (row._json_nulls?.[name]) {
    return "null";
  } else if (row[name] === null || row[name] === undefined) {
    return "";
  } else if (type !== null && isStructuredType(type)) {
    return quoteCsvText(JSON.stringify(row[name]));
  }
  return type === null ? getItemCount(row, name) : type === "VARCHAR" ? formatCsvText(row[name]) : row[name];
}

/**
 * Keeps the rows' JSON as the mediator wrote it, because parsing rounds large ids and drops trailing zeros.
 * `snapshot` follows `rows` in the body. No string can hold that unescaped quote.
 * @param {Response} response
 */
async function readKeepingRowsText(response) {
  const text = await response.text();
  const start = text.indexOf(ROWS_START) + ROWS_START.length;
  return { ...JSON.parse(text), rowsText: text.slice(start, text.lastIndexOf('],"snapshot":')) };
}

/** @param {ResultColumn[]} columns @param {() => void} onEscape is called for each cell that gets an apostrophe */
function createCsvFormat(columns, onEscape) {
  /** @param {string} text */
  function formatCsvText(text) {
    if (!FORMULA.test(text)) return quoteCsvText(text);
    onEscape();
    return quoteCsvText(`'${text}`);
  }
  const headings = columns.map(({ name, type }) => formatCsvText(type === null ? `${name}_count` : name));
  return {
    options: { page_size: ROW_PAGE_SIZE, max_collection_size: 0 },
    readBody: undefined,
    start: headings.join(","),
    /** @param {ResultPage} page */
    formatRows: ({ rows }) =>
      rows.map((row) => `\r\n${columns.map((column) => formatCsvCell(row, column, formatCsvText)).join(",")}`),
    separator: "",
    end: "\r\n",
  };
}

/** @param {ResultColumn[]} columns */
function createJsonFormat(columns) {
  const hasCollections = columns.some(({ type }) => type === null);
  return {
    options: { page_size: hasCollections ? DOCUMENT_PAGE_SIZE : ROW_PAGE_SIZE, numbers_as_strings: false },
    readBody: readKeepingRowsText,
    start: "[",
    /** @param {ResultPage & {rowsText?: string}} page */
    formatRows: ({ rowsText = "" }) => [rowsText],
    separator: ",",
    end: "]\n",
  };
}

/**
 * @param {ReturnType<typeof createCsvFormat | typeof createJsonFormat>} format @param {QueryRequest} request
 * @param {AbortSignal} signal @param {(rowCount: number) => void} onProgress
 */
async function readTextFile(format, request, signal, onProgress) {
  // A browser can move a Blob to disk, so the file need not fit in the tab's memory.
  const parts = [new Blob([format.start])];
  let rowCount = 0;
  /** @type {string[]} */
  let unreachableSources = [];
  const pageRequest = { ...request, ...format.options, timeout_ms: PAGE_TIMEOUT_MILLIS };
  for await (const page of readAllPages(pageRequest, signal, format.readBody)) {
    const separator = rowCount > 0 && page.rows.length > 0 ? format.separator : "";
    parts.push(new Blob([separator, ...format.formatRows(page)]));
    rowCount += page.rows.length;
    unreachableSources = page.unreachable_sources;
    onProgress(rowCount);
  }
  return { file: new Blob([...parts, format.end]), unreachableSources };
}

/** @param {string} extension @param {QueryRequest} request @param {AbortSignal} signal */
function readBinaryFile(extension, request, signal) {
  const isWorkbook = extension === "xlsx";
  // A columnar file cannot mark a partial answer, so it needs every source.
  const options = isWorkbook ? { max_collection_size: 0 } : { format: extension, allow_partial: false };
  return callApi(isWorkbook ? "spreadsheets" : "exports", {
    body: { ...request, ...options, timeout_ms: PAGE_TIMEOUT_MILLIS },
    signal,
    timeoutMillis: PAGE_TIMEOUT_MILLIS,
    readBody: async (response) => ({
      file: await response.blob(),
      unreachableSources: JSON.parse(response.headers.get("docfed-summary") ?? "").unreachable_sources,
    }),
  });
}

/**
 * Saves nothing unless every page arrives. Returns the sources that the file lacks, and how many
 * formulas were escaped.
 * @param {object} download
 * @param {"xlsx" | "csv" | "json" | "parquet" | "arrow"} download.extension
 * @param {string} download.baseName
 * @param {QueryRequest} download.request names the snapshot
 * @param {ResultColumn[]} download.columns
 * @param {User} download.user the user and policy under which the screen was read
 * @param {AbortSignal} download.signal
 * @param {(rowCount: number) => void} download.onProgress
 */
export async function downloadResult({ extension, baseName, request, columns, user, signal, onProgress }) {
  let escapedCellCount = 0;
  const createFormat = () =>
    extension === "csv" ? createCsvFormat(columns, () => escapedCellCount++) : createJsonFormat(columns);
  const { file, unreachableSources } = await (extension === "csv" || extension === "json"
    ? readTextFile(createFormat(), request, signal, onProgress)
    : readBinaryFile(extension, request, signal));
  if (JSON.stringify(await callApi("me", { signal })) !== JSON.stringify(user)) {
    throw new Error("Your rights have changed since this result was read. Run the query again.");
  }
  const href = URL.createObjectURL(file);
  const download = `${baseName}${formatPartialSuffix(unreachableSources)}.${extension}`;
  createElement("a", { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), URL_LIFETIME_MILLIS);
  return { unreachableSources, escapedCellCount };
}
