package io.docfed.model;

import org.jspecify.annotations.Nullable;

/** A failure of a statement or of its values, which may be more specific than its error code. */
public class StatementException extends DocfedException {
  private static final long serialVersionUID = 1;

  private final @Nullable SqlState sqlState;

  public StatementException(ErrorCode code, @Nullable SqlState sqlState, String message) {
    super(code, message);
    this.sqlState = sqlState;
  }

  /** Returns the state of the failure, or of the failure that it wraps. */
  public static @Nullable SqlState findSqlState(@Nullable Throwable failure) {
    return switch (failure) {
      case StatementException specific -> specific.sqlState;
      case DocfedException wrapper -> findSqlState(wrapper.getCause());
      case null, default -> null;
    };
  }
}
