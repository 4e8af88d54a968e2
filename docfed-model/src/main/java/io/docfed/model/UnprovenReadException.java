package io.docfed.model;

/**
 * A read-only source's refusal of a read that its protocol cannot prove complete and consistent.
 * The source is healthy, so no replica is avoided, but a partial answer names it like an
 * unreachable one.
 */
public final class UnprovenReadException extends DocfedException {
  private static final long serialVersionUID = 1;

  public UnprovenReadException(String message) {
    super(ErrorCode.SOURCE_ERROR, message);
  }

  /** The reason says what the operator must change, and quotes no stored value. */
  public static UnprovenReadException create(String sourceName, String reason) {
    return new UnprovenReadException(
        "source %s cannot prove a complete answer: %s".formatted(sourceName, reason));
  }
}
