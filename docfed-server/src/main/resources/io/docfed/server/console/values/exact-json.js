// Keeps the digits of the numbers in JSON values, to which numbers_as_strings does not apply.

/** @type {((text: string) => unknown) | undefined} */
const createRawJson = /** @type {any} */ (JSON).rawJSON;

export const HAS_EXACT_JSON = Boolean(createRawJson);

/** A number that JavaScript would print otherwise becomes an object that JSON.stringify prints as it was. @param {string} text */
export function parseExactJson(text) {
  /** @param {string} _key @param {unknown} value @param {{source: string}} [context] */
  const keepDigits = (_key, value, context) =>
    typeof value === "number" && context && createRawJson && String(value) !== context.source
      ? createRawJson(context.source)
      : value;
  return JSON.parse(text, keepDigits);
}

/** @param {Value | undefined} left @param {Value | undefined} right */
export function isSameValue(left, right) {
  return JSON.stringify(left) === JSON.stringify(right);
}
