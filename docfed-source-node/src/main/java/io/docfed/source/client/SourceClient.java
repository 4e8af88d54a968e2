package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.wire.IdConflict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Sends subqueries to shards, choosing among their replicas. Thread-safe. */
public interface SourceClient {
  /**
   * Sends a subquery without blocking. The future fails with a DocfedException: SOURCE_UNREACHABLE,
   * naming the source, once no replica can answer. Cancelling the future cancels the work at the
   * source.
   */
  <R> CompletableFuture<Response<R>> send(Shard shard, Subquery<R> subquery, CallOptions options);

  /** Returns false while no replica of the shard was last known to be ready. Never blocks. */
  default boolean isReachable(Shard shard) {
    return true;
  }

  /** Returns the costs that the source's recent responses to {@link Subquery.Find} imply. */
  default SourceCosts getCosts(Source source) {
    return SourceCosts.DEFAULT;
  }

  /**
   * A result and its size on the wire.
   *
   * @param serviceNanos how long the source worked on it, without the time in queues
   * @param idConflicts empty unless the call had {@link CallOptions#reportsIdConflicts}
   */
  record Response<R>(R result, int byteCount, long serviceNanos, List<IdConflict> idConflicts) {
    public Response(R result, int byteCount) {
      this(result, byteCount, 0, List.of());
    }
  }

  /**
   * The query on whose behalf a subquery runs.
   *
   * @param bulk whether the query has dropped to the bulk lane
   * @param includesHiddenRows whether a managed source answers from all its stored rows, whatever
   *     its views and capabilities
   * @param reportsIdConflicts whether a read-only source returns rows whose id another partition
   *     holds, instead of failing
   * @param keepsStoredVersion whether a header that stores {@code _version} has that value, even if
   *     a later commit has changed only other sources
   * @param responseBudget receives a response's size on an event loop, and may throw a
   *     DocfedException, which discards the response and fails the call
   */
  record CallOptions(
      Snapshot snapshot,
      Deadline deadline,
      boolean bulk,
      long queryId,
      boolean includesHiddenRows,
      boolean reportsIdConflicts,
      boolean keepsStoredVersion,
      IntConsumer responseBudget) {
    public CallOptions(Snapshot snapshot, Deadline deadline, boolean bulk, long queryId) {
      this(snapshot, deadline, bulk, queryId, false, false, false, _ -> {});
    }

    public CallOptions withHiddenRows() {
      return new CallOptions(
          snapshot,
          deadline,
          bulk,
          queryId,
          true,
          reportsIdConflicts,
          keepsStoredVersion,
          responseBudget);
    }

    public CallOptions withIdConflicts(boolean isReported) {
      return new CallOptions(
          snapshot,
          deadline,
          bulk,
          queryId,
          includesHiddenRows,
          isReported,
          keepsStoredVersion,
          responseBudget);
    }

    public CallOptions withStoredVersion() {
      return new CallOptions(
          snapshot,
          deadline,
          bulk,
          queryId,
          includesHiddenRows,
          reportsIdConflicts,
          true,
          responseBudget);
    }

    public CallOptions withResponseBudget(IntConsumer budget) {
      return new CallOptions(
          snapshot,
          deadline,
          bulk,
          queryId,
          includesHiddenRows,
          reportsIdConflicts,
          keepsStoredVersion,
          budget);
    }
  }
}
