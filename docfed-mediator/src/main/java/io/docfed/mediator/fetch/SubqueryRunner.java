package io.docfed.mediator.fetch;

import com.google.common.base.Suppliers;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.mediator.read.WaitTimes;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.UnprovenReadException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.SourceClient.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one query's subqueries at its snapshot, with admission, totals and tracing. */
public final class SubqueryRunner {

  private final Federation federation;
  private final SourceClient client;
  private final QueryContext context;
  private final Snapshot snapshot;
  private final ReaderOptions options;
  private final Supplier<Condition> rowFilter;
  private final long versionFloor;

  private final TraceRecorder trace = new TraceRecorder();

  /** Null in the runner of that check itself. */
  private final @Nullable Supplier<HiddenConflictCheck> conflictCheck;

  /** A subquery and the shard that answers it. */
  public record Call<R>(Shard shard, Subquery<R> subquery) {
    /**
     * Returns whether the subquery selects only ids of other ranges, so that it need not be sent.
     */
    boolean isOutsideShard() {
      return switch (subquery) {
        case Subquery.Find find -> shard.isOutside(find.selection().range());
        case Subquery.Count count -> shard.isOutside(count.selection().range());
        case Subquery.Bounds bounds -> shard.isOutside(bounds.selection().range());
        default -> false;
      };
    }
  }

  /** A shard's result. */
  public record Reply<R>(Shard shard, R result) {
    /** Returns the ids of which the result shows a row. */
    IdList getReturnedIds() {
      if (result instanceof FetchResult rows) {
        return rows.getIdsWithRows();
      }
      return result instanceof FindResult found ? found.ids() : IdList.EMPTY;
    }
  }

  public SubqueryRunner(
      Federation federation,
      SourceClient client,
      QueryContext context,
      Snapshot snapshot,
      ReaderOptions options) {
    this(federation, client, context, snapshot, options, 0);
  }

  /** Creates a runner whose results have no {@code _version} below {@code versionFloor}. */
  public SubqueryRunner(
      Federation federation,
      SourceClient client,
      QueryContext context,
      Snapshot snapshot,
      ReaderOptions options,
      long versionFloor) {
    this(
        federation,
        client,
        context,
        snapshot,
        options,
        versionFloor,
        Suppliers.memoize(
            () ->
                new HiddenConflictCheck(
                    new SubqueryRunner(
                        federation,
                        client,
                        context,
                        snapshot,
                        new ReaderOptions(
                            options.parameters(), false, false, false, options.rowFilter()),
                        versionFloor,
                        null))));
  }

  private SubqueryRunner(
      Federation federation,
      SourceClient client,
      QueryContext context,
      Snapshot snapshot,
      ReaderOptions options,
      long versionFloor,
      @Nullable Supplier<HiddenConflictCheck> conflictCheck) {
    this.conflictCheck = conflictCheck;
    this.versionFloor = versionFloor;
    this.federation = federation;
    this.client = client;
    this.context = context;
    this.snapshot = snapshot;
    this.options = options;
    rowFilter =
        Suppliers.memoize(
            () ->
                new FilterNormalizer(federation, options.parameters())
                    .normalize(options.rowFilter()));
  }

  /** Returns the row filter of the options, normalized once for all searches of the query. */
  public Condition getRowFilter() {
    return options.hasRowFilter() ? rowFilter.get() : Condition.All.TRUE;
  }

  public Federation getFederation() {
    return federation;
  }

  public long getVersionFloor() {
    return versionFloor;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns false while no replica of the shard was last known to be ready. */
  boolean isReachable(Shard shard) {
    return client.isReachable(shard);
  }

  /** Like {@link #isReachable}, and false for a shard that this query excludes. */
  boolean isAvailable(Shard shard) {
    return isReachable(shard) && !context.isExcluded(shard);
  }

  public SourceCosts getCosts(Source source) {
    return client.getCosts(source);
  }

  public QueryContext getContext() {
    return context;
  }

  public ReaderOptions getOptions() {
    return options;
  }

  /** Returns the recorder, or null if the query is not traced. */
  public @Nullable TraceRecorder findTraceRecorder() {
    return options.trace() ? trace : null;
  }

  public List<SubqueryTrace> getTrace() {
    return trace.listEntries();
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
  public void reportUnreachable(Collection<Source> sources) {
    if (sources.isEmpty()) {
      return;
    }
    if (!options.allowPartial()) {
      throw createUnreachableException(sources);
    }
    context.recordUnreachable(sources.stream().map(Source::name).toList());
  }

  /**
   * Evaluates a predicate on fetched rows. If it depends on an unreachable source, the query fails,
   * or the result is empty and the answer partial.
   */
  public Optional<Boolean> tryEvaluate(BooleanSupplier predicate) {
    try {
      return Optional.of(predicate.getAsBoolean());
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE || !options.allowPartial()) {
        throw e;
      }
      context.recordUnreachable(e.getUnreachableSources());
      return Optional.empty();
    }
  }

  static DocfedException createUnreachableException(Collection<Source> sources) {
    return DocfedException.createSourceUnreachable(
        sources.stream().map(Source::name).toList(),
        "the query needs data that no ready replica can provide");
  }

  /** Runs the calls in parallel, and returns null for each whose shard is unreachable. */
  public <R> List<@Nullable R> attempt(List<Call<R>> calls) {
    if (calls.isEmpty()) {
      return new ArrayList<>();
    }
    @SuppressWarnings("unchecked") // Each call's subquery fixes the type of its result.
    List<@Nullable R> results = (List<@Nullable R>) runRound(calls);
    for (int i = 0; i < calls.size(); i++) {
      R result = results.get(i);
      if (result != null) {
        results.set(i, ResultVersions.applyFloor(calls.get(i).subquery(), result, versionFloor));
      }
    }
    return results;
  }

  private List<@Nullable Object> runRound(List<? extends Call<?>> calls) {
    Deadline deadline = context.getDeadline();
    deadline.check();
    SourceClient.CallOptions callOptions =
        new SourceClient.CallOptions(
                snapshot, deadline, context.getGovernor().admitWork(context), context.queryId())
            .withIdConflicts(options.hasRowFilter())
            .withResponseBudget(context.getResponseMemory()::addResponse);
    long startNanos = System.nanoTime();
    long[] endNanos = new long[options.trace() ? calls.size() : 0];
    List<CompletableFuture<? extends Response<?>>> futures = new ArrayList<>(calls.size());
    CompletableFuture<Shard> lastShard = new CompletableFuture<>();
    AtomicInteger pendingCount = new AtomicInteger(calls.size());
    try (var _ = context.getResponseMemory().openScope()) {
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
                    lastShard.completeExceptionally(failure);
                  } else if (pendingCount.decrementAndGet() == 0) {
                    lastShard.complete(call.shard());
                  }
                });
      }
      long waitStartNanos = System.nanoTime();
      Shard shard = deadline.await(lastShard);
      context.getWaitTimes().recordWait(WaitTimes.Cause.SOURCES, waitStartNanos, shard::getName);
    } finally {
      if (pendingCount.get() > 0) {
        futures.forEach(future -> future.cancel(false));
      }
    }
    int round = trace.startRound();
    List<@Nullable Object> results = new ArrayList<>(calls.size());
    for (int i = 0; i < calls.size(); i++) {
      Response<?> response =
          futures.get(i).isCompletedExceptionally() ? null : futures.get(i).resultNow();
      results.add(response == null ? null : response.result());
      if (response == null) {
        context.recordFailedCall(calls.get(i).shard());
      } else if (!calls.get(i).isOutsideShard()) {
        SharedIdCheck.checkShard(new Reply<>(calls.get(i).shard(), response.result()));
        if (conflictCheck != null && !response.idConflicts().isEmpty()) {
          response.idConflicts().forEach(conflictCheck.get()::checkHidden);
        }
        record(calls.get(i), response, round, endNanos.length > 0 ? endNanos[i] - startNanos : 0);
      }
    }
    return results;
  }

  private CompletableFuture<? extends Response<?>> send(
      Call<?> call, SourceClient.CallOptions callOptions) {
    if (call.isOutsideShard()) {
      return CompletableFuture.completedFuture(
          new Response<>(createEmptyResult(call.subquery()), 0));
    }
    return context.isExcluded(call.shard())
        ? CompletableFuture.failedFuture(createUnreachableException(List.of(call.shard().source())))
        : client.send(call.shard(), call.subquery(), callOptions);
  }

  private Object createEmptyResult(Subquery<?> subquery) {
    return switch (subquery) {
      case Subquery.Find find ->
          new FindResult(IdList.EMPTY, Collections.nCopies(find.outputs().size(), new Column(0)));
      case Subquery.Count _ -> 0L;
      default -> IdRange.empty(federation.getSchema().identityType());
    };
  }

  /** Unless the answer may be partial, an unproven read fails the query with its own message. */
  private boolean isUnreachable(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof DocfedException error
        && (error.getCode() == ErrorCode.SOURCE_UNREACHABLE
            || (error instanceof UnprovenReadException && options.allowPartial()));
  }

  private void record(Call<?> call, Response<?> response, int round, long elapsedNanos) {
    Source source = call.shard().source();
    int boundIdCount = SubqueryDescriptions.countBoundIds(call.subquery());
    int rowCount = SubqueryDescriptions.countDocuments(response.result());
    context.recordProcessedIds(boundIdCount + rowCount);
    context.recordSubquery(source, response.byteCount());
    if (options.trace()) {
      trace.add(
          new SubqueryTrace(
              round,
              source.name(),
              SubqueryDescriptions.describe(call.subquery()),
              1,
              boundIdCount,
              rowCount,
              response.byteCount(),
              elapsedNanos / 1e6));
    }
  }
}
