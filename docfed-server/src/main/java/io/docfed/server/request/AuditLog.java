package io.docfed.server.request;

import com.google.common.base.Ascii;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.QueryId;
import io.docfed.server.json.MemberWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Records who asked what, as JSON Lines. A request answers or changes nothing until its first
 * record is durable, so that no crash, power loss or full disk leaves it unaudited. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  /** Bounds the record of a caller without a valid token. */
  private static final int MAX_ANONYMOUS_TEXT_LENGTH = 256;

  private final AuditFile file;
  private final AnonymousRefusals anonymousRefusals;
  private final LargeRecordLimiter largeRecords = new LargeRecordLimiter();

  /** Opens {@code audit.jsonl}. The oldest rotated files are deleted beyond maxTotalBytes. */
  public AuditLog(Path directory, long maxTotalBytes) throws IOException {
    file = new AuditFile(directory, maxTotalBytes);
    anonymousRefusals =
        new AnonymousRefusals(maxTotalBytes, file::hasSpareSpace, this::recordRefusalCount);
  }

  boolean isWritable() {
    return file.isWritable();
  }

  /**
   * Blocks only if the record is large. The result is true once the record is durable, or false
   * after a failure.
   */
  CompletableFuture<Boolean> recordStart(ActiveRequest request) {
    Consumer<MemberWriter> outcome =
        json -> {
          json.addString("outcome", "STARTED");
          if (request.getSnapshot() >= 0) {
            json.addLong("snapshot", request.getSnapshot());
          }
        };
    return largeRecords.writeInTurn(
        request, () -> file.enqueueAndSync(encodeRecord(request, outcome)));
  }

  /** Like {@link #recordStart}, for the only record of a request that failed before it started. */
  CompletableFuture<Boolean> recordRefusal(ActiveRequest request) {
    if (!isAudited(request)
        || (request.getPrincipal().equals(RequestTracker.ANONYMOUS)
            && !anonymousRefusals.admitRecord(request))) {
      return CompletableFuture.completedFuture(true);
    }
    return largeRecords.writeInTurn(
        request, () -> file.enqueueRefusal(encodeEnd(request, request.getElapsedNanos())));
  }

  private void recordRefusalCount(ActiveRequest lastRequest, long refusalCount) {
    file.enqueue(
        encodeRecord(
            lastRequest,
            json -> {
              json.addString("outcome", String.valueOf(lastRequest.getFailureCode()));
              json.addLong("refusal_count", refusalCount);
            }));
  }

  /** Like {@link #recordEnd}, and requests a sync, whose result it returns. */
  CompletableFuture<Boolean> recordOutcome(ActiveRequest request) {
    file.enqueue(encodeEnd(request, request.getElapsedNanos()));
    return file.enqueueAndSync(new byte[0]);
  }

  /** Does not block. */
  void recordEnd(ActiveRequest request, long elapsedNanos) {
    if (isAudited(request) && !request.isEndAudited()) {
      file.enqueue(encodeEnd(request, elapsedNanos));
    }
  }

  private static boolean isAudited(ActiveRequest request) {
    ErrorCode code = request.getFailureCode();
    boolean denied = code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN;
    boolean shed = code == ErrorCode.OVERLOADED && request.findContext() == null;
    return !shed && (denied || request.getOperation() != Operation.STATUS);
  }

  private static byte[] encodeEnd(ActiveRequest request, long elapsedNanos) {
    ErrorCode code = request.getFailureCode();
    return encodeRecord(
        request,
        json -> {
          json.addString("outcome", code == null ? "OK" : code.name());
          if (request.getRowCount() >= 0) {
            json.addLong("row_count", request.getRowCount());
            json.addLong("snapshot", request.getSnapshot());
          }
          json.addLong("elapsed_us", elapsedNanos / 1000);
        });
  }

  @Override
  public void close() {
    anonymousRefusals.writeCount();
    file.close();
  }

  private static byte[] encodeRecord(ActiveRequest request, Consumer<MemberWriter> outcome) {
    ByteWriter line = new ByteWriter(request.isDescriptionAudited() ? 256 : 1024);
    MemberWriter json =
        new MemberWriter(line, '{')
            .addTime("time", Instant.now())
            .addString("query_id", QueryId.format(request.getId()))
            .addString("user", request.getPrincipal().name());
    if (!request.isDescriptionAudited()) {
      json.addString("address", request.getClient().address())
          .addString("protocol", request.getClient().protocol())
          .addString("operation", request.getOperation().getLabel())
          .addString(
              "text",
              request.getPrincipal().equals(RequestTracker.ANONYMOUS)
                  ? Ascii.truncate(request.getText(), MAX_ANONYMOUS_TEXT_LENGTH, "...")
                  : request.getText())
          .addStrings("parameters", request.getParameters());
    }
    outcome.accept(json);
    json.endObject();
    line.writeByte('\n');
    return line.toByteArray();
  }
}
