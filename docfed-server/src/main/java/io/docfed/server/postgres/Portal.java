package io.docfed.server.postgres;

import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.MemoryReservation;
import io.docfed.model.expression.SqlValues;
import io.docfed.server.request.ActiveRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once it runs, its position in the result. */
final class Portal {
  private static final int OVERHEAD_BYTES = 128;

  final PreparedStatement statement;
  final List<@Nullable Object> parameters;
  final boolean[] formats;
  final int sizeBytes;

  /** The session's settings when the portal was created, which a later SET does not change. */
  final SettingValues settings;

  /** The number of portals that the session created before this one. */
  final long sequenceNumber;

  /** The request and result of an engine query that has started and not ended. */
  @Nullable ActiveRequest request;

  @Nullable QueryResult result;

  /** The rows of a catalog query, once it has run. */
  @Nullable List<List<@Nullable Object>> catalogRows;

  private final MemoryReservation catalogMemory;

  /** The outcome of a write that has run. */
  WriteRunner.@Nullable Outcome outcome;

  /** Whether this is a query of a write, whose snapshot is not the transaction's. */
  boolean isPartOfWrite;

  long sentRowCount;
  boolean exhausted;

  /** Whether a run has failed, after which the position in the result is lost. */
  boolean failed;

  List<String> reportedUnreachableSources = List.of();
  List<String> reportedUnversionedSources = List.of();
  boolean hasReportedFreshness;

  Portal(
      PreparedStatement statement,
      List<@Nullable Object> parameters,
      boolean[] formats,
      int parameterBytes,
      SettingValues settings,
      long sequenceNumber,
      MemoryReservation catalogMemory) {
    this.catalogMemory = catalogMemory;
    this.settings = settings;
    this.sequenceNumber = sequenceNumber;
    this.statement = statement;
    this.parameters = parameters;
    this.formats = formats;
    sizeBytes = statement.sizeBytes() + parameterBytes;
  }

  /**
   * Returns the heap size without a result. It includes the statement, which a portal can outlive.
   */
  long estimateBytes() {
    return OVERHEAD_BYTES
        + statement.estimateBytes()
        + SqlValues.estimateBytes(parameters)
        + formats.length;
  }

  /** Reserves the rows until the portal stops, or throws OVERLOADED. */
  void setCatalogRows(List<List<@Nullable Object>> rows) {
    catalogMemory.setByteCount(SqlValues.estimateBytes(rows));
    catalogRows = rows;
  }

  ValueEncoder createEncoder() {
    return new ValueEncoder(settings.getTimeZone());
  }

  /** Ends the query, and returns its request if it was still running. */
  @Nullable ActiveRequest stop() {
    ActiveRequest stopped = request;
    request = null;
    exhausted = true;
    catalogRows = null;
    catalogMemory.close();
    if (result != null) {
      result.close();
      result = null;
    }
    return stopped;
  }

  void close() {
    if (outcome != null && outcome.returning() != null) {
      outcome.returning().close();
    }
    ActiveRequest stopped = stop();
    if (stopped != null) {
      stopped.cancel();
      stopped.finish();
    }
  }

  /** Returns whether the portal is suspended and has outlived its statement's timeout. */
  boolean isExpired() {
    QueryContext context = request == null ? null : request.findContext();
    return context != null && context.getDeadline().isExpired();
  }
}
