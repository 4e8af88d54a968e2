package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import org.jspecify.annotations.Nullable;

/**
 * The data error of a value that was computed before it was known to be needed. Reading the value
 * from its slot raises the error.
 */
public record FailedValue(@Nullable SqlState state, String message) {
  /** Rethrows a failure that is not a data error. */
  public static FailedValue capture(DocfedException failure) {
    if (failure.getCode() != ErrorCode.INVALID_QUERY) {
      throw failure;
    }
    return new FailedValue(StatementException.findSqlState(failure), failure.getMessage());
  }

  DocfedException toException() {
    return new StatementException(ErrorCode.INVALID_QUERY, state, message);
  }
}
