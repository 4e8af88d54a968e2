// Checks typed text against a field's type, so that each problem can be shown beside its input.
import { isNumericType, isStructuredType } from "../schema.js";
import { HAS_EXACT_JSON, parseExactJson } from "./exact-json.js";
import { parseNumber } from "./parse-number.js";

const TIME_PATTERN = /^(?:[T ]([01]?\d|2[0-3]):[0-5]\d(:[0-5]\d(\.\d{1,6})?)? ?(Z|UTC|[+-]\d\d(:?\d\d)?)?)?$/i;

/** @param {string} text @param {string} type @returns {ParsedValue} */
function parseDateTime(text, type) {
  const day = text.slice(0, 10);
  if (!/^\d{4}-\d\d-\d\d$/.test(day)) {
    return { problem: "Enter the whole date, such as 2026-03-01." };
  } else if (day.startsWith("0000") || new Date(day).toJSON()?.slice(0, 10) !== day) {
    return { problem: "This date does not exist." };
  }
  return (type === "DATE" ? /^$/ : TIME_PATTERN).test(text.slice(10))
    ? { value: text }
    : { problem: "Enter the whole time, such as 08:30, or no time." };
}

/** Returns the text of a SQL literal. @param {string} text @param {string} type @returns {ParsedValue} */
function parseStructure(text, type) {
  const problem = type === "JSON" ? 'Enter JSON, such as {"a": 1}.' : 'Enter a list, such as ["a", "b"] or [1, 2].';
  let value;
  try {
    value = parseExactJson(text);
  } catch {
    return { problem };
  }
  if (!HAS_EXACT_JSON) return { problem: "This browser cannot keep the digits of JSON numbers. Use a newer one." };
  if (type === "JSON") return { value: text };
  if (!Array.isArray(value)) return { problem };
  const elements = value.map((element) =>
    typeof element === "string" ? `"${element.replace(/["\\]/g, "\\$&")}"` : JSON.stringify(element),
  );
  return { value: `{${elements.join(",")}}` };
}

/** Parses text that is not blank. Only a VARCHAR keeps white space around it. @param {Field} field @param {string} text @returns {ParsedValue} */
export function parseValue({ type }, text) {
  if (isStructuredType(type)) {
    return parseStructure(text, type);
  } else if (type === "DOUBLE" && /^([+-]?(\d+\.?\d*e[+-]?\d+|infinity)|nan)$/i.test(text.trim())) {
    return { value: text.trim() };
  } else if (isNumericType(type)) {
    return parseNumber(text.trim(), type);
  } else if (type === "DATE" || type === "TIMESTAMP") {
    return parseDateTime(text.trim(), type);
  }
  return { value: type === "BOOLEAN" ? text === "true" : text };
}
