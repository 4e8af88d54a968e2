package io.docfed.model.expression;

/** The aggregate functions. */
public enum AggregateFunction {
  COUNT,
  SUM,
  MIN,
  MAX,
  AVG,
  BOOL_OR,
  BOOL_AND,
  STDDEV_SAMP,
  STDDEV_POP,
  VAR_SAMP,
  VAR_POP,
  /** The argument is a row of the sort keys, the text and the separator. */
  STRING_AGG,
  /** The argument is a row of sort keys and a value. The result is the first row's value. */
  FIRST_VALUE,
  /** Like FIRST_VALUE, but a second row is an error, as in a scalar subquery. */
  ONLY_VALUE,
  /** The argument is a row of the sort keys and the element. */
  ARRAY_AGG,
  /** The argument is a row of two DOUBLE values. */
  CORR,
  /** The argument is a row of a value and the fraction. Likewise PERCENTILE_DISC. */
  PERCENTILE_CONT,
  PERCENTILE_DISC,
  /** The argument is a row of one value. */
  MODE;

  /** Returns whether {@link OrderedSets} computes the result, from all the arguments in order. */
  public boolean isOrderedSet() {
    return this == PERCENTILE_CONT || this == PERCENTILE_DISC || this == MODE;
  }
}
