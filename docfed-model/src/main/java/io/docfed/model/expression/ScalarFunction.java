package io.docfed.model.expression;

/** The operation of an {@link Expression.Call}. A zone argument is the id of a Java ZoneId. */
public enum ScalarFunction {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  NEGATE,
  /** Arguments are condition and result pairs, then the ELSE result. */
  CASE,
  COALESCE,
  /** Converts its argument to the call's type. */
  CAST,
  /** Converts to or from TIMESTAMPTZ. Arguments are a value and a zone. */
  CAST_IN_ZONE,
  /** Returns the zone that a name after AT TIME ZONE denotes. */
  RESOLVE_ZONE,
  LOWER,
  UPPER,
  SUBSTRING,
  /** Arguments are the name of a unit, a time and, for a TIMESTAMPTZ, a zone. */
  DATE_TRUNC,
  /** Arguments are a time, an INTERVAL and, for a TIMESTAMPTZ, a zone. */
  ADD_INTERVAL,
  /** Arguments are the name of a unit, and a TIMESTAMP or an INTERVAL. */
  EXTRACT,
  /** Arguments are a TIMESTAMP or a DECIMAL, and a template. */
  TO_CHAR,
  /** Arguments are text and a template, or the seconds since 1970 alone. */
  TO_TIMESTAMP,
  CONCATENATE,
  /** Joins the arguments that are not NULL, with the first argument as the separator. */
  CONCAT_WS,
  LENGTH,
  /** Arguments are text and optionally the characters to remove. Likewise LTRIM and RTRIM. */
  TRIM,
  LTRIM,
  RTRIM,
  LEFT,
  RIGHT,
  REPLACE,
  STRPOS,
  SPLIT_PART,
  /** Arguments are text, a regular expression, and whether to ignore letter case. */
  MATCH_REGEX,
  /** Returns a LIKE pattern that all text matches that starts with the argument. */
  PREFIX_PATTERN,
  /** Returns a LIKE pattern that all text matches that the regular expression does. */
  REGEX_PREFIX_PATTERN,
  ABS,
  ROUND,
  TRUNC,
  FLOOR,
  CEIL,
  SQRT,
  POWER,
  GREATEST,
  LEAST,
  /** Builds a {@link RowValue}. Arguments are its directions, then its values. */
  ROW,
  /**
   * A test against a set that each request supplies, which is replaced by plain comparisons before
   * evaluation. Arguments are the set's parameter, the name of the test, and the operands.
   */
  ANY,
  /**
   * Returns a TIMESTAMP that compares with each DATE as a TIMESTAMPTZ does with that date's local
   * midnight. Arguments are the TIMESTAMPTZ and a zone.
   */
  TO_DATE_ORDER,
  /**
   * A value that a relational operator computes, which is replaced by a slot before planning.
   * Arguments are a parameter that identifies the operation, then the values that it reads.
   */
  OPERATOR_RESULT,
  /** Returns its argument, or a {@link FailedValue} if that has a data error. */
  DEFER_ERROR,
  /** Arguments are text, a regular expression, its replacement, and the flags. */
  REGEXP_REPLACE,
  /** Arguments are text, a length, and optionally the padding. Likewise RPAD. */
  LPAD,
  RPAD,
  INITCAP,
  TRANSLATE,
  MD5,
  /** Subtracts the fields of the second TIMESTAMP from those of the first. */
  AGE,
  MAKE_DATE,
  LN,
  SIGN,
  WIDTH_BUCKET,
  /** Builds an array of its arguments. */
  ARRAY,
  /** Concatenates the arrays that are not NULL. */
  ARRAY_CAT,
  /** Arguments are an array and an index, numbered from 1. */
  ARRAY_ELEMENT,
  CARDINALITY,
  /** Arguments are an array, a separator, and optionally the text of NULL. */
  ARRAY_TO_STRING,
  /** Arguments are an array, the symbol of a comparison, and its left operand. */
  ANY_ELEMENT,
  /**
   * The operator {@code @@}. Arguments are text, a query, and the function that parses the query.
   */
  MATCH_WORDS,
  SIMILARITY,
  LEVENSHTEIN,
  /** Whether the first array has every element of the second. */
  ARRAY_CONTAINS,
  ARRAY_OVERLAPS,
  /** Arguments are JSON, and a key, an index or a path. */
  JSON_MEMBER,
  /** Returns a JSON string without quotes, NULL for a JSON null, and otherwise the JSON text. */
  JSON_TEXT,
  JSON_CONTAINS,
  JSON_HAS_KEY,
  /** Arguments are JSON and an array of keys. Likewise JSON_HAS_ALL_KEYS. */
  JSON_HAS_ANY_KEY,
  JSON_HAS_ALL_KEYS,
  JSON_TYPEOF,
  /** Converts a JSON array to an array. The second argument says whether JSON_TEXT is applied. */
  JSON_ELEMENTS
}
