package io.docfed.server.postgres;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.planner.sql.SqlException;

/** An error with a SQLSTATE that has no counterpart among the engine's error codes. */
public final class PostgresException extends DocfedException {
  static final String PROTOCOL_VIOLATION = "08P01";
  static final String INVALID_PARAMETER_VALUE = "22023";
  static final String INVALID_BINARY_REPRESENTATION = "22P03";
  static final String ACTIVE_TRANSACTION = "25001";
  static final String READ_ONLY_TRANSACTION = "25006";
  static final String COMPLETION_UNKNOWN = "40003";
  static final String NO_ACTIVE_TRANSACTION = "25P01";
  static final String IN_FAILED_TRANSACTION = "25P02";
  static final String UNKNOWN_STATEMENT = "26000";
  static final String INVALID_AUTHORIZATION = "28000";
  static final String UNKNOWN_PORTAL = "34000";
  static final String UNKNOWN_SAVEPOINT = "3B001";
  static final String UNKNOWN_DATABASE = "3D000";
  public static final String SYNTAX_ERROR = "42601";
  public static final String UNDEFINED_COLUMN = "42703";
  public static final String UNDEFINED_TABLE = "42P01";
  public static final String UNDEFINED_OBJECT = "42704";
  static final String DUPLICATE_PORTAL = "42P03";
  static final String DUPLICATE_STATEMENT = "42P05";
  static final String NOT_IN_PREREQUISITE_STATE = "55000";
  static final String ADMIN_SHUTDOWN = "57P01";
  private static final long serialVersionUID = 1;

  private final String sqlState;

  public PostgresException(String sqlState, String message) {
    super(ErrorCode.INVALID_REQUEST, message);
    this.sqlState = sqlState;
  }

  static DocfedException createUnsupported(String construct) {
    return new DocfedException(ErrorCode.UNSUPPORTED_QUERY, "not supported: " + construct);
  }

  static String getSqlState(DocfedException failure) {
    if (failure instanceof PostgresException specific) {
      return specific.sqlState;
    }
    SqlState state = StatementException.findSqlState(failure);
    if (state != null) {
      return state.getCode();
    }
    return switch (failure.getCode()) {
      case INVALID_QUERY -> failure instanceof SqlException ? SYNTAX_ERROR : "22000";
      case UNSUPPORTED_QUERY -> "0A000";
      case INVALID_REQUEST -> INVALID_PARAMETER_VALUE;
      case UNAUTHENTICATED -> "28P01";
      case FORBIDDEN -> "42501";
      case NOT_FOUND -> UNDEFINED_OBJECT;
      case VERSION_CONFLICT -> "40001";
      case ALREADY_EXISTS -> "23505";
      case SNAPSHOT_EXPIRED -> "72000";
      case LIMIT_EXCEEDED -> "54000";
      case OVERLOADED -> "53000";
      case INTERNAL -> "XX000";
      case AUDIT_LOG_UNAVAILABLE -> "58030";
      case SOURCE_ERROR -> "HV000";
      // Not class 08, which connection pools take for a broken client connection.
      case SOURCE_UNREACHABLE, SOURCE_STALE -> "HV00N";
      case COMMIT_LOG_UNAVAILABLE -> "58000";
      case TIMEOUT -> "57014";
    };
  }
}
