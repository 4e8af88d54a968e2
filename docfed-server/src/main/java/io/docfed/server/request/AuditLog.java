package io.docfed.server.request;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.QueryId;
import io.docfed.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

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
    OutcomeWriter outcome =
        json -> {
          json.writeStringField("outcome", "STARTED");
          if (request.getSnapshot() >= 0) {
            json.writeNumberField("snapshot", request.getSnapshot());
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
              json.writeStringField("outcome", String.valueOf(lastRequest.getFailureCode()));
              json.writeNumberField("refusal_count", refusalCount);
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
          json.writeStringField("outcome", code == null ? "OK" : code.name());
          if (request.getRowCount() >= 0) {
            json.writeNumberField("row_count", request.getRowCount());
            json.writeNumberField("snapshot", request.getSnapshot());
          }
          json.writeNumberField("elapsed_us", elapsedNanos / 1000);
        });
  }

  @Override
  public void close() {
    anonymousRefusals.writeCount();
    file.close();
  }

  private interface OutcomeWriter {
    void write(JsonGenerator json) throws IOException;
  }

  private static byte[] encodeRecord(ActiveRequest request, OutcomeWriter outcome) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("time", Instant.now().toString());
      json.writeStringField("query_id", QueryId.format(request.getId()));
      json.writeStringField("user", request.getPrincipal().name());
      if (!request.isDescriptionAudited()) {
        json.writeStringField("address", request.getClient().address());
        json.writeStringField("protocol", request.getClient().protocol());
        json.writeStringField("operation", request.getOperation().getLabel());
        json.writeStringField(
            "text",
            request.getPrincipal().equals(RequestTracker.ANONYMOUS)
                ? Ascii.truncate(request.getText(), MAX_ANONYMOUS_TEXT_LENGTH, "...")
                : request.getText());
        json.writeArrayFieldStart("parameters");
        for (Object parameter : request.getParameters()) {
          json.writeString(parameter == null ? null : parameter.toString());
        }
        json.writeEndArray();
      }
      outcome.write(json);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
