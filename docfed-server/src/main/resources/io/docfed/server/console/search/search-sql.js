// Writes the SQL of a search.
import { escapeLikePattern, isNumericType, isStructuredType, quoteName } from "../schema.js";

/**
 * @typedef {{field: Field, operator: string, value: Value, typedText?: Value}} Comparison
 * @typedef {{collection?: Fragment, quantifier?: string, comparisons: Comparison[]}} Condition
 * @typedef {{conditions: Condition[], textAlternatives: Condition[], order: string, direction: string}} Search
 * @typedef {(value: Value, field: Field) => string} ValueFormatter
 */

const MINUTE_MILLIS = 60_000;
const DAY_MILLIS = 24 * 60 * MINUTE_MILLIS;
const LAST_TIMESTAMP = "9999-12-31T23:59:59.999999Z";

const NUMBER_OPERATORS = { ">": "is over", ">=": "is at least", "<": "is under", "<=": "is at most" };
const TIME_OPERATORS = { ">=": "is from", "<=": "is up to", "<": "is before", ">": "is after" };
const TEXT_OPERATORS = {
  prefix: "starts with",
  contains: "contains",
  words: "has the words",
  similar: "is similar to",
};
const NULL_OPERATORS = { "IS NULL": "is empty", "IS NOT NULL": "is not empty" };

/** Returns [operator, label] pairs. @param {Field} field */
export function listOperators({ type, nullable }) {
  return Object.entries({
    "=": "is",
    "<>": "is not",
    ...(isNumericType(type) && NUMBER_OPERATORS),
    ...((type === "DATE" || type === "TIMESTAMP") && TIME_OPERATORS),
    ...(type === "VARCHAR" && TEXT_OPERATORS),
    ...(isStructuredType(type) && { "@>": "includes" }),
    ...(nullable && NULL_OPERATORS),
  });
}

/** @param {string} operator */
export function needsValue(operator) {
  return !(operator in NULL_OPERATORS);
}

/**
 * Compares a TIMESTAMP with a whole day or minute.
 * @param {string} column @param {string} operator @param {string} text @param {(value: Value) => string} addValue
 */
function formatPeriodComparison(column, operator, text, addValue) {
  const hasTime = text.includes("T");
  const start = Date.parse(hasTime ? `${text}Z` : text);
  const end = start + (hasTime ? MINUTE_MILLIS : DAY_MILLIS);
  /** @param {">=" | "<"} sign @param {number} millis */
  const formatBound = (sign, millis) =>
    millis > Date.parse(LAST_TIMESTAMP)
      ? `${column} ${sign === "<" ? "<=" : ">"} ${addValue(LAST_TIMESTAMP)}`
      : `${column} ${sign} ${addValue(new Date(millis).toISOString().replace(".000", ""))}`;
  switch (operator) {
    case "=":
      return `${formatBound(">=", start)} AND ${formatBound("<", end)}`;
    case "<>":
      return `(${formatBound("<", start)} OR ${formatBound(">=", end)})`;
    case ">=":
    case "<":
      return formatBound(operator, start);
    default:
      return formatBound(operator === ">" ? ">=" : "<", end);
  }
}

/** @param {string} alias @param {Comparison} comparison @param {ValueFormatter} formatValue */
function formatComparison(alias, { field, operator, value, typedText = value }, formatValue) {
  const column = `${alias}.${quoteName(field.name)}`;
  /** @param {Value} operand */
  const addValue = (operand) => formatValue(operand, field);
  if (!needsValue(operator)) return `${column} ${operator}`;
  if (operator === "prefix") return `${column} LIKE ${addValue(`${escapeLikePattern(String(value))}%`)}`;
  if (operator === "contains") return `${column} ILIKE ${addValue(`%${escapeLikePattern(String(value))}%`)}`;
  if (operator === "similar") return `${column} % ${addValue(value)}`;
  if (operator === "words") {
    return `to_tsvector('simple', ${column}) @@ websearch_to_tsquery('simple', ${addValue(value)})`;
  }
  const predicate =
    field.type === "TIMESTAMP"
      ? formatPeriodComparison(column, operator, String(value), addValue)
      : field.type === "VARCHAR" && typedText !== value
        ? // Spaces around the typed text may be an accident, or part of the stored value.
          `${column} ${operator === "=" ? "IN" : "NOT IN"} (${addValue(value)}, ${addValue(typedText)})`
        : `${column} ${operator} ${addValue(value)}`;
  // SQL's <> is unknown for NULL, but an empty field "is not" any value.
  return operator === "<>" && field.nullable ? `(${predicate} OR ${column} IS NULL)` : predicate;
}

/** @param {Condition} condition @param {ValueFormatter} formatValue */
function formatCondition({ collection, quantifier, comparisons }, formatValue) {
  const predicate = comparisons
    .map((comparison) => formatComparison(collection ? "i" : "d", comparison, formatValue))
    .join(" AND ");
  return collection
    ? `${quantifier} (SELECT 1 FROM d.${quoteName(collection.name)} i${predicate && ` WHERE ${predicate}`})`
    : predicate;
}

/** @param {Schema} schema @param {Search} search @param {ValueFormatter} formatValue */
function formatStatements(schema, { conditions, textAlternatives, order, direction }, formatValue) {
  const text = textAlternatives.map((condition) => formatCondition(condition, formatValue)).join("\n    OR ");
  const filter = [
    textAlternatives.length > 1 ? `(${text})` : text,
    ...conditions.map((condition) => formatCondition(condition, formatValue)),
  ]
    .filter(Boolean)
    .join("\n  AND ");
  const from = `FROM ${quoteName(schema.type)} d${filter && `\nWHERE ${filter}`}`;
  return { sql: `SELECT * ${from}\nORDER BY d.${quoteName(order)} ${direction}`, countSql: `SELECT count(*) ${from}` };
}

/** Returns the statements for the rows and their count, with all values as parameters. @param {Schema} schema @param {Search} search */
export function createSearchQuery(schema, search) {
  /** @type {Value[]} */
  const parameters = [];
  return { ...formatStatements(schema, search, (value) => `$${parameters.push(value)}`), parameters };
}

/** Returns the statement with its values as literals, for the editor. @param {Schema} schema @param {Search} search */
export function formatEditableSql(schema, search) {
  return formatStatements(schema, search, (value, { type }) =>
    typeof value === "string" && (type === "DOUBLE" || !isNumericType(type))
      ? `'${value.replaceAll("'", "''")}'`
      : String(value),
  ).sql;
}
