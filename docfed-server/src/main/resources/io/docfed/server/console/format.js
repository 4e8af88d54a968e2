// Formats values, counts and names for display.
import { createElement } from "./dom.js";
import { isStructuredType } from "./schema.js";

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

/** @param {number | string} count */
export function formatCount(count) {
  return Number(count).toLocaleString("en-US");
}

/** @param {number} count @param {string} singular @param {string} [plural] */
export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

/** @param {number} rowCount */
export function formatRowCount(rowCount) {
  return formatQuantity(rowCount, "row");
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const unitIndex = BYTE_UNITS.findLastIndex((_, index) => index === 0 || byteCount >= 10 * 1000 ** index);
  return `${formatCount(Math.round(byteCount / 1000 ** unitIndex))} ${BYTE_UNITS[unitIndex]}`;
}

/** Turns line_items into "Line items". @param {string} name */
export function formatName(name) {
  return name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");
}

/** Returns the text of a value, with a TIMESTAMP as "2026-03-01 08:30:00". @param {Value} value @param {string} [type] */
export function formatValue(value, type) {
  if (isStructuredType(type)) return JSON.stringify(value);
  return type === "TIMESTAMP" ? String(value).replace("T", " ").replace("Z", "") : String(value);
}

/** @param {Value | undefined} value @param {string} [type] */
export function createValue(value, type) {
  if (value === "" && type !== "JSON") return createElement("span.null", "blank text");
  return value === null || value === undefined ? createElement("span.null", "empty") : formatValue(value, type);
}
