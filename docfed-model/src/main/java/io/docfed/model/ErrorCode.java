package io.docfed.model;

/** The error codes of the public API. */
public enum ErrorCode {
  INVALID_QUERY(400),
  UNSUPPORTED_QUERY(400),
  INVALID_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  VERSION_CONFLICT(409),
  ALREADY_EXISTS(409),
  SNAPSHOT_EXPIRED(410),
  LIMIT_EXCEEDED(413),
  OVERLOADED(429),
  INTERNAL(500),
  /** A source is misconfigured, or holds a value that does not fit its view. */
  SOURCE_ERROR(502),
  SOURCE_UNREACHABLE(503),
  COMMIT_LOG_UNAVAILABLE(503),
  TIMEOUT(504),
  AUDIT_LOG_UNAVAILABLE(503),
  /** A live source's mirror lags behind its database by more than the query allows. */
  SOURCE_STALE(503);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }
}
