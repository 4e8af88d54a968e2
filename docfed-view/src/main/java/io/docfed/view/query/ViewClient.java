package io.docfed.view.query;

import com.google.common.primitives.Ints;
import io.docfed.mediator.fetch.TraceRecorder;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.WaitTimes;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import io.docfed.view.ViewDirectory;
import io.docfed.view.ViewReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the shards of views for one query, with its admission, totals and trace. For one thread.
 */
final class ViewClient {
  private final ViewPlanner planner;
  private final Snapshot snapshot;
  private final QueryContext context;
  private final @Nullable TraceRecorder trace;

  ViewClient(
      ViewPlanner planner, Snapshot snapshot, QueryContext context, @Nullable TraceRecorder trace) {
    this.planner = planner;
    this.snapshot = snapshot;
    this.context = context;
    this.trace = trace;
  }

  /** Returns the shards that hold some of the ids, each narrowed to those. */
  List<ViewDirectory.ViewShard> listShards(MaterializedView view, IdList ids) {
    List<ViewDirectory.ViewShard> shards = new ArrayList<>();
    for (ViewDirectory.ViewShard shard : planner.getDirectory().listShards(view.name())) {
      IdList ownIds = ids.within(shard.range());
      if (!ownIds.isEmpty()) {
        shards.add(shard.withRange(ownIds.getRange()));
      }
    }
    return shards;
  }

  /** Returns the shards that may hold a match of the condition within {@code limit}. */
  ShardRounds planRounds(MaterializedView view, Condition condition, IdRange limit) {
    return new ShardRounds(planner, snapshot, view, condition, limit);
  }

  /** Returns the responses to calls for no rows, which are not part of the trace. */
  List<ViewResponse<List<Scan.Position>>> probeCoverage(
      MaterializedView view, List<ViewDirectory.ViewShard> shards) {
    ViewOperation.Find find =
        new ViewOperation.Find(
            Condition.Any.FALSE, ViewRowFilter.NONE, Order.IDENTITY_ASCENDING, null, 0);
    return new ViewClient(
            planner, snapshot, QueryContext.createUnlimited(context.getDeadline()), null)
        .call(view, shards, _ -> find);
  }

  <R> List<ViewResponse<R>> call(
      MaterializedView view,
      List<ViewDirectory.ViewShard> shards,
      Function<IdRange, ViewOperation<R>> operationFactory) {
    Supplier<List<ViewResponse<R>>> responses = startCalls(view, shards, operationFactory);
    if (trace != null) {
      var _ = trace.startRound();
    }
    return responses.get();
  }

  /**
   * Sends one call to each remote shard, beside the sources' next round. The supplier evaluates the
   * local ones, and returns the responses in the order of the shards. A shard that does not answer
   * is uncovered.
   */
  <R> Supplier<List<ViewResponse<R>>> startCalls(
      MaterializedView view,
      List<ViewDirectory.ViewShard> shards,
      Function<IdRange, ViewOperation<R>> operationFactory) {
    context.getDeadline().check();
    boolean bulk = context.getGovernor().admitWork(context);
    long fingerprint = planner.getDirectory().getFingerprint(view.name());
    int round = trace == null ? 0 : trace.getNextRound();
    List<Call<R>> calls = new ArrayList<>(shards.size());
    for (ViewDirectory.ViewShard shard : shards) {
      ViewReader.Request request =
          new ViewReader.Request(
              view.name(),
              fingerprint,
              snapshot.number(),
              snapshot.getLastCommit(shard.range()),
              shard.range());
      calls.add(
          new Call<>(view, shard, request, operationFactory.apply(shard.range()), bulk, round));
    }
    return () -> {
      try (var _ = context.getResponseMemory().openScope()) {
        List<ViewResponse<R>> responses = new ArrayList<>(calls.size());
        calls.forEach(call -> responses.add(call.awaitResponse()));
        return responses;
      } finally {
        calls.forEach(Call::cancel);
      }
    };
  }

  private final class Call<R> {
    private final MaterializedView view;
    private final boolean isLocal;
    private final ViewReader.Request request;
    private final ViewOperation<R> operation;
    private final int round;
    private final long startNanos = System.nanoTime();
    private final @Nullable CompletableFuture<byte[]> remoteResponse;
    private int byteCount;

    Call(
        MaterializedView view,
        ViewDirectory.ViewShard shard,
        ViewReader.Request request,
        ViewOperation<R> operation,
        boolean bulk,
        int round) {
      this.view = view;
      this.request = request;
      this.operation = operation;
      this.round = round;
      isLocal = shard.isLocal();
      remoteResponse =
          isLocal || shard.replicas().isEmpty()
              ? null
              : planner
                  .getReplicaGroup(shard.replicas())
                  .send(
                      ViewCodec.METHOD,
                      ViewCodec.encodeRequest(
                          new ViewCodec.Header(request, planner.getDefinitionHash(view), bulk),
                          operation),
                      bulk,
                      context.getDeadline(),
                      context.queryId(),
                      context.getResponseMemory()::addResponse);
    }

    ViewResponse<R> awaitResponse() {
      ViewResponse<R> response = isLocal ? evaluateLocally() : awaitRemoteResponse();
      if (response.result() instanceof List<?> elements) {
        context.recordProcessedIds(elements.size());
        if (isLocal && operation instanceof ViewOperation.Fetch) {
          elements.forEach(
              rows ->
                  context.getResponseMemory().addResponse(((FetchResult) rows).getArray().length));
        }
      }
      if (trace != null) {
        trace.add(
            ViewTrace.createEntry(
                round, view, operation, response, byteCount, System.nanoTime() - startNanos));
      }
      return response;
    }

    /** The operators' calls to a slice are not subqueries, so they have a context of their own. */
    private ViewResponse<R> evaluateLocally() {
      QueryContext local = QueryContext.createUnlimited(context.getDeadline());
      long[] reportedIdCount = {0};
      return planner
          .getEvaluator()
          .evaluate(
              request,
              operation,
              local,
              () -> {
                long idCount = local.getProcessedIdCount();
                if (idCount > reportedIdCount[0]) {
                  context.recordProcessedIds(Ints.saturatedCast(idCount - reportedIdCount[0]));
                  reportedIdCount[0] = idCount;
                  context.getGovernor().admitWork(context);
                }
              });
    }

    private ViewResponse<R> awaitRemoteResponse() {
      if (remoteResponse != null) {
        try {
          long waitStartNanos = System.nanoTime();
          byte[] payload = context.getDeadline().await(remoteResponse);
          context
              .getWaitTimes()
              .recordWait(
                  WaitTimes.Cause.VIEWS, waitStartNanos, () -> view.name() + " " + request.range());
          byteCount = payload.length;
          context.recordViewCall(byteCount);
          return ViewCodec.decodeResponse(operation, payload);
        } catch (DocfedException e) {
          // The sources would only deepen an overload.
          if (e.getCode() == ErrorCode.TIMEOUT || e.getCode() == ErrorCode.OVERLOADED) {
            throw e;
          }
        }
      }
      return ViewResponse.createUncovered(operation, request.range());
    }

    void cancel() {
      if (remoteResponse != null && !remoteResponse.isDone()) {
        remoteResponse.cancel(false);
      }
    }
  }
}
