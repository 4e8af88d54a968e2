// Finds values of a text field. They are read by ordinary queries, so the user's policy applies.
import { runQuery } from "../api.js";
import { quoteName } from "../schema.js";

const SAMPLE_ROW_COUNT = 2000;
const LOOKUP_ROW_COUNT = 20;
const MAX_VALUE_LENGTH = 100;
const TIMEOUT_MILLIS = 3000;

/** @type {WeakMap<Field, Promise<string[]>>} */
const samples = new WeakMap();

/**
 * Returns the distinct values of some rows, the most frequent first, and whether every source answered.
 * @param {Fragment} fragment @param {Field} field @param {number} rowCount @param {string[]} candidates
 * @param {AbortSignal} [signal]
 */
async function readValues(fragment, field, rowCount, candidates, signal) {
  const column = quoteName(field.name);
  const filter = candidates.length > 0 ? `WHERE ${column} IN (${candidates.map((_, index) => `$${index + 1}`)})` : "";
  const sql = `SELECT substring(${column}, 1, ${MAX_VALUE_LENGTH + 1}) AS text FROM ${quoteName(fragment.name)} ${filter} LIMIT ${rowCount}`;
  const request = { sql, parameters: candidates, page_size: rowCount, allow_partial: true, timeout_ms: TIMEOUT_MILLIS };
  // Without suggestions the form still works, and a search reports the cause.
  const page = await runQuery(request, signal).catch(() => null);
  const rows = (page?.rows ?? []).filter(({ text }) => text && text.length <= MAX_VALUE_LENGTH);
  const values = [...Map.groupBy(rows, (row) => String(row.text))]
    .sort(([, left], [, right]) => right.length - left.length)
    .map(([value]) => value);
  return { values, isComplete: page?.complete ?? false };
}

/** Returns the values in the rows with the highest ids. @param {Fragment} fragment @param {Field} field */
export function sampleValues(fragment, field) {
  const sample =
    samples.get(field) ??
    readValues(fragment, field, SAMPLE_ROW_COUNT, []).then(({ values, isComplete }) => {
      if (!isComplete) samples.delete(field);
      return values;
    });
  samples.set(field, sample);
  return sample;
}

/**
 * Returns a stored spelling that differs from the text only in case, unless the text itself is seen.
 * Outside the sample only the usual spellings are tried, because an index finds those and ILIKE would scan.
 * @param {Fragment} fragment @param {Field} field @param {string} text @param {boolean} isPrefix
 * @param {AbortSignal} signal
 */
export async function findCaseVariant(fragment, field, text, isPrefix, signal) {
  const lowerCase = text.toLowerCase();
  if (lowerCase === text.toUpperCase() || text.length > MAX_VALUE_LENGTH) {
    return undefined;
  }
  let spellings = (await sampleValues(fragment, field))
    .map((value) => (isPrefix ? value.slice(0, text.length) : value))
    .filter((value) => value.toLowerCase() === lowerCase);
  if (spellings.length === 0 && !isPrefix) {
    const titleCase = lowerCase.replace(/(?<!\p{L})\p{L}/gu, (letter) => letter.toUpperCase());
    const candidates = [text, lowerCase, text.toUpperCase(), titleCase];
    spellings = (await readValues(fragment, field, LOOKUP_ROW_COUNT, candidates, signal)).values;
  }
  return spellings.includes(text) ? undefined : spellings[0];
}
