package io.docfed.mediator.amendment;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Amendments of distinct documents that commit under one id and one number, or not at all. */
public final class TransactionPlan {
  public static final int MAX_DOCUMENT_COUNT = 10_000;

  /** Limits both the amendments' JSON and the rows that they change, before and after. */
  public static final int MAX_BYTES = 16 << 20;

  final String amendmentId;
  final @Nullable String reason;

  /** The text and the parameters of a computed plan, or null for a fixed one. */
  final byte @Nullable [] statement;

  final LongFunction<List<byte[]>> bodyReader;

  /** The first epoch that any attempt has read, under any definition. */
  long epoch = Long.MAX_VALUE;

  private TransactionPlan(
      String amendmentId,
      @Nullable String reason,
      byte @Nullable [] statement,
      LongFunction<List<byte[]>> bodyReader) {
    this.amendmentId = RequestParser.checkAmendmentId(amendmentId);
    if (reason != null
        && reason.codePointCount(0, reason.length()) > RequestParser.MAX_REASON_LENGTH) {
      throw Refusals.createInvalid(
          "reason is longer than " + RequestParser.MAX_REASON_LENGTH + " characters");
    }
    this.reason = reason;
    this.statement = statement;
    this.bodyReader = bodyReader;
  }

  /**
   * Each body is an amendment's JSON without {@code amendment_id}, {@code type} and {@code reason}.
   */
  public static TransactionPlan createFixed(
      String amendmentId, @Nullable String reason, List<byte[]> bodies) {
    return new TransactionPlan(amendmentId, reason, null, _ -> bodies);
  }

  /**
   * Returns a plan whose bodies are computed anew for each attempt.
   *
   * @param statement distinguishes a retry from a reused amendmentId
   * @param bodyReader reads at the given snapshot. The only body of a list must expect its version
   */
  public static TransactionPlan createComputed(
      String amendmentId,
      @Nullable String reason,
      byte[] statement,
      LongFunction<List<byte[]>> bodyReader) {
    return new TransactionPlan(amendmentId, reason, statement, bodyReader);
  }

  /** Throws LIMIT_EXCEEDED beyond the limits of one transaction. */
  public static void checkSize(long documentCount, long byteCount) {
    if (documentCount > MAX_DOCUMENT_COUNT || byteCount > MAX_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a transaction changes at most %d documents and %d bytes"
              .formatted(MAX_DOCUMENT_COUNT, MAX_BYTES));
    }
  }
}
