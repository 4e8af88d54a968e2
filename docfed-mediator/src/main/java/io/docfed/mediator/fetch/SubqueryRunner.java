package io.docfed.mediator.fetch;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.SourceClient.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Runs one query's subqueries at its snapshot, with admission, totals and tracing. */
public final class SubqueryRunner {
  private static final int MAX_TRACE_SIZE = 10_000;

  private final Federation federation;
  private final SourceClient client;
  private final QueryContext context;
  private final Snapshot snapshot;
  private final ReaderOptions options;
  private final CachedViewAccess cachedViews;
  private final List<SubqueryTrace> trace;
  private final SharedIdCheck idCheck;

  /** A subquery and the shard that answers it. */
  public record Call<R>(Shard shard, Subquery<R> subquery) {}

  /** A shard's result. */
  public record Reply<R>(Shard shard, R result) {}

  public SubqueryRunner(
      Federation federation,
      SourceClient client,
      QueryContext context,
      Snapshot snapshot,
      ReaderOptions options) {
    this.federation = federation;
    this.client = client;
    this.context = context;
    this.snapshot = snapshot;
    this.options = options;
    cachedViews = CachedViewAccess.NONE;
    trace = new ArrayList<>(0);
    idCheck = new SharedIdCheck(federation, options.hasRowFilter());
  }

  private SubqueryRunner(SubqueryRunner original, CachedViewAccess cachedViews) {
    federation = original.federation;
    client = original.client;
    context = original.context;
    snapshot = original.snapshot;
    options = original.options;
    trace = original.trace;
    idCheck = original.idCheck;
    this.cachedViews = cachedViews;
  }

  /** Returns a runner for the same query that also reaches the cached views. */
  public SubqueryRunner withCachedViews(CachedViewAccess views) {
    return new SubqueryRunner(this, views);
  }

  public Federation federation() {
    return federation;
  }

  public QueryContext context() {
    return context;
  }

  public ReaderOptions options() {
    return options;
  }

  public CachedViewAccess cachedViews() {
    return cachedViews;
  }

  public List<SubqueryTrace> getTrace() {
    return List.copyOf(trace);
  }

  public boolean isCached(Source source) {
    return cachedViews.findLocalView(source) != null;
  }

  public List<Shard> getShards(Source source) {
    CachedViewAccess.LocalView view = cachedViews.findLocalView(source);
    return view == null ? federation.getShards(source) : List.of(view.shard());
  }

  /** Runs the calls in parallel. Unreachable shards are reported, and have no reply. */
  public <R> List<Reply<R>> run(List<Call<R>> calls) {
    List<@Nullable R> results = attempt(calls);
    List<Reply<R>> replies = new ArrayList<>(calls.size());
    List<Source> unreachable = new ArrayList<>(0);
    for (int i = 0; i < calls.size(); i++) {
      R result = results.get(i);
      if (result == null) {
        unreachable.add(calls.get(i).shard().source());
      } else {
        replies.add(new Reply<>(calls.get(i).shard(), result));
      }
    }
    reportUnreachable(unreachable);
    return replies;
  }

  /** Runs one call that even a partial answer cannot do without. */
  <R> R runRequired(Call<R> call) {
    R result = attempt(List.of(call)).getFirst();
    if (result == null) {
      throw createUnreachableException(List.of(call.shard().source()));
    }
    return result;
  }

  /** Fails the query, or marks its answer as partial if the request allows that. */
  void reportUnreachable(Collection<Source> sources) {
    if (sources.isEmpty()) {
      return;
    }
    if (!options.allowPartial()) {
      throw createUnreachableException(sources);
    }
    context.recordUnreachable(sources.stream().map(Source::name).toList());
  }

  static DocfedException createUnreachableException(Collection<Source> sources) {
    return DocfedException.sourceUnreachable(
        sources.stream().map(Source::name).toList(),
        "the query needs data that no ready replica can provide");
  }

  /** Runs the calls in parallel, and returns null for each whose shard is unreachable. */
  <R> List<@Nullable R> attempt(List<Call<R>> calls) {
    if (calls.isEmpty()) {
      return new ArrayList<>();
    }
    @SuppressWarnings("unchecked") // Each call's subquery fixes the type of its result.
    List<@Nullable R> results = (List<@Nullable R>) runWithProbes(calls);
    return results;
  }

  /** Returns whether the source's ids are verified, so that its counts cannot be used. */
  public boolean verifiesIds(Source source) {
    return idCheck.isNeeded(source);
  }

  /**
   * Completes the {@link SharedIdCheck} of all results so far. Must precede their use in an answer.
   */
  public void finishIdCheck() {
    while (idCheck.hasProbes()) {
      var _ = runWithProbes(List.of());
    }
  }

  /** Returns the partitions against which some of the source's ids could not be verified. */
  Set<Source> getUnreachablePartitions(Source source) {
    return idCheck.getUnreachablePartitions(source);
  }

  private List<@Nullable Object> runWithProbes(List<? extends Call<?>> calls) {
    List<SharedIdCheck.PendingProbe> probes = idCheck.listProbes();
    List<@Nullable Object> results;
    if (probes.isEmpty()) {
      results = runRound(calls);
    } else {
      List<Call<?>> allCalls = new ArrayList<>(calls);
      probes.forEach(probe -> allCalls.add(probe.toCall()));
      results = runRound(allCalls);
      // Not earlier: the query continues after a round that throws ViewExpiredException.
      idCheck.clearProbes();
      List<Source> unreachable = new ArrayList<>(0);
      for (SharedIdCheck.PendingProbe pending : probes.reversed()) {
        if (results.removeLast() instanceof FindResult result) {
          idCheck.checkResult(pending, result);
        } else {
          idCheck.recordUnreachable(pending);
          unreachable.add(pending.probe().shard().source());
        }
      }
      reportUnreachable(unreachable);
    }
    idCheck.addResults(calls, results);
    return results;
  }

  private List<@Nullable Object> runRound(List<? extends Call<?>> calls) {
    Deadline deadline = context.deadline();
    deadline.check();
    SourceClient.CallOptions callOptions =
        new SourceClient.CallOptions(
            snapshot, deadline, context.governor().beforeWork(context), context.queryId());
    long startNanos = System.nanoTime();
    long[] endNanos = new long[options.trace() ? calls.size() : 0];
    List<CompletableFuture<? extends Response<?>>> futures = new ArrayList<>(calls.size());
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    AtomicInteger pendingCount = new AtomicInteger(calls.size());
    try {
      for (Call<?> call : calls) {
        int index = futures.size();
        CompletableFuture<? extends Response<?>> future = send(call, callOptions);
        futures.add(future);
        var unused =
            future.whenComplete(
                (_, failure) -> {
                  if (endNanos.length > 0) {
                    endNanos[index] = System.nanoTime();
                  }
                  if (failure != null && !isUnreachable(failure)) {
                    finished.completeExceptionally(failure);
                  } else if (pendingCount.decrementAndGet() == 0) {
                    finished.complete(true);
                  }
                });
      }
      deadline.await(finished);
    } finally {
      if (pendingCount.get() > 0) {
        futures.forEach(future -> future.cancel(false));
      }
    }
    int round = trace.isEmpty() ? 1 : trace.getLast().round() + 1;
    List<@Nullable Object> results = new ArrayList<>(calls.size());
    for (int i = 0; i < calls.size(); i++) {
      Response<?> response =
          futures.get(i).isCompletedExceptionally() ? null : futures.get(i).resultNow();
      results.add(response == null ? null : response.result());
      if (response != null) {
        record(calls.get(i), response, round, endNanos.length > 0 ? endNanos[i] - startNanos : 0);
      }
    }
    return results;
  }

  private <R> CompletableFuture<Response<R>> send(
      Call<R> call, SourceClient.CallOptions callOptions) {
    CachedViewAccess.LocalView view = cachedViews.findLocalView(call.shard().source());
    if (view == null) {
      CompletableFuture<Response<R>> response =
          client.send(call.shard(), call.subquery(), callOptions);
      cachedViews.recordRemoteCall(call.shard().source(), response);
      return response;
    }
    return CompletableFuture.completedFuture(
        new Response<>(view.execute(call.subquery(), snapshot.number(), context.deadline()), 0));
  }

  private static boolean fetchesWholeRows(Call<?> call) {
    return call.subquery() instanceof Subquery.Fetch fetch
        && fetch.projections().getFirst().fields().size()
            == call.shard()
                .source()
                .getView(fetch.projections().getFirst().fragment())
                .fields()
                .size();
  }

  private static boolean isUnreachable(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof DocfedException error
        && error.code() == ErrorCode.SOURCE_UNREACHABLE;
  }

  private void record(Call<?> call, Response<?> response, int round, long elapsedNanos) {
    Source source = call.shard().source();
    int boundIdCount = SubqueryDescriptions.countBoundIds(call.subquery());
    int rowCount = SubqueryDescriptions.countDocuments(response.result());
    context.recordProcessedIds(boundIdCount + rowCount);
    if (!isCached(source)) {
      context.recordSubquery(source, response.byteCount());
      boolean isRowFetch = fetchesWholeRows(call);
      if (isRowFetch) {
        cachedViews.recordRemoteFetch(source);
      }
      // A fetch that found nothing went to the wrong partition, which an index would have avoided.
      if (rowCount == 0 || !isRowFetch) {
        cachedViews.recordRemoteWork(source, boundIdCount + rowCount);
      }
    }
    if (options.trace() && trace.size() < MAX_TRACE_SIZE) {
      trace.add(
          new SubqueryTrace(
              round,
              source.name(),
              SubqueryDescriptions.describe(call.subquery()),
              boundIdCount,
              rowCount,
              response.byteCount(),
              elapsedNanos / 1e6));
    }
  }
}
