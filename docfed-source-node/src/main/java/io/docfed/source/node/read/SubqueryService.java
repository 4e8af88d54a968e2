package io.docfed.source.node.read;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchChunkResult;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.QueryId;
import io.docfed.rpc.ServerCall;
import io.docfed.source.client.StatusReason;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.node.apply.PendingCommits;
import io.docfed.source.node.apply.PendingCommits.RetainedChanges;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.BatchingStore;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.version.PendingChanges;
import io.docfed.source.wire.IdConflict;
import io.docfed.source.wire.SubqueryCodec;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers subqueries: only while ready, within the capabilities, and at the caller's snapshot. */
public final class SubqueryService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SubqueryService.class);
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What precedes the subquery in a call's payload. */
  private record RequestHeader(
      long snapshot,
      long lastCommit,
      boolean bulk,
      boolean includesHiddenRows,
      boolean reportsConflicts) {
    static RequestHeader read(
        ByteReader input, boolean includesHiddenRows, boolean reportsConflicts) {
      return new RequestHeader(
          input.readVarLong(),
          input.readVarLong(),
          input.readBoolean(),
          includesHiddenRows,
          reportsConflicts);
    }
  }

  private final Schema schema;
  private final Source source;
  private final NodeState state;
  private final ShardStorage storage;
  private final CapabilityCheck capabilityCheck;
  private final CapabilityCheck limitCheck;
  private final boolean isStoreInProcess;
  private final SubqueryScheduler scheduler;
  private final SubqueryBatcher batcher;

  private final AtomicLong activeCount = new AtomicLong();
  private final LongAdder servedCount = new LongAdder();

  public SubqueryService(Schema schema, Source source, NodeState state, ShardStorage storage) {
    this.schema = schema;
    this.source = source;
    this.state = state;
    this.storage = storage;
    capabilityCheck = new CapabilityCheck(source);
    limitCheck = new CapabilityCheck(source.withoutRestrictions());
    batcher = new SubqueryBatcher(storage);
    isStoreInProcess = source.store().getProperties().isInProcess();
    scheduler = new SubqueryScheduler(isStoreInProcess);
  }

  public long getActiveCount() {
    return activeCount.get();
  }

  public long getServedCount() {
    return servedCount.sum();
  }

  public long getInlineCount() {
    return scheduler.getInlineCount();
  }

  /** Runs on the event loop. */
  public void submit(ServerCall call) {
    submitIfReady(call, false, false);
  }

  /** Runs on the event loop. */
  public void submitReportingConflicts(ServerCall call) {
    submitIfReady(call, false, true);
  }

  /** Runs on the event loop. */
  public void submitWithHiddenRows(ServerCall call) {
    submitIfReady(call, !source.readOnly(), false);
  }

  private void submitIfReady(
      ServerCall call, boolean includesHiddenRows, boolean reportsConflicts) {
    ByteReader input = new ByteReader(call.getPayload());
    RequestHeader header = RequestHeader.read(input, includesHiddenRows, reportsConflicts);

    Subquery<?> subquery = SubqueryCodec.read(schema, input);
    if (state.hidesRows(header.snapshot()) && !(subquery instanceof Subquery.Statistics)) {
      call.respond(SubqueryCodec.encodeResult(createEmptyResult(subquery)));
      return;
    }
    // The conflict may be with an outdated mirror, whose capture needs these ids to catch up.
    if (!includesHiddenRows
        || !(subquery instanceof Subquery.Find)
        || state.getCurrent().reason().code() != StatusReason.Code.ID_CONFLICT) {
      state.checkReadable(header.lastCommit());
    }

    scheduleSubquery(call, header, subquery, state.getIdConflicts());
  }

  /** Two partitions that compare their ids before they become ready must answer each other. */
  public void submitInAnyState(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    scheduleSubquery(
        call,
        RequestHeader.read(input, false, false),
        SubqueryCodec.read(schema, input),
        IdConflicts.NONE);
  }

  private void scheduleSubquery(
      ServerCall call, RequestHeader header, Subquery<?> subquery, IdConflicts conflicts) {
    // A query of an earlier version was planned with that version's capabilities.
    boolean isEarlier =
        call.getDefinitionVersion() != DefinitionBinding.UNBOUND_VERSION
            && call.getDefinitionVersion() < state.getHistory().version();
    (header.includesHiddenRows() || isEarlier ? limitCheck : capabilityCheck)
        .checkSubquery(subquery);
    Request request =
        new Request(
            call,
            subquery,
            header.snapshot(),
            source.readOnly() ? 0 : header.lastCommit(),
            header.includesHiddenRows(),
            conflicts,
            header.reportsConflicts()
                && !(subquery instanceof Subquery.Count || subquery instanceof Subquery.Aggregate));
    state.readAfterCommit(
        request.lastCommit,
        call.getDeadline(),
        request::tryResolvePendingChanges,
        () -> {
          if (isStoreInProcess
              || header.bulk()
              || header.includesHiddenRows()
              || !conflicts.isEmpty()
              || !batcher.trySubmit(request)) {
            scheduler.schedule(subquery, header.bulk(), call.getDeadline(), request);
          }
        },
        request::fail);
  }

  private Object createEmptyResult(Subquery<?> subquery) {
    IdRange emptyRange = IdRange.empty(schema.identityType());
    return switch (subquery) {
      case Subquery.Find find ->
          new FindResult(IdList.EMPTY, find.outputs().stream().map(_ -> new Column(0)).toList());
      case Subquery.Fetch fetch -> new FetchResult.Builder(fetch).build();
      case Subquery.FindAny any -> any.merge(List.of());
      case Subquery.FetchChunk chunk ->
          FetchChunkResult.of(chunk, new FetchResult.Builder(chunk.fetch()).build());
      case Subquery.Aggregate _ -> AggregateResult.EMPTY;
      case Subquery.Count _ -> 0L;
      case Subquery.Bounds _ -> emptyRange;
      case Subquery.Statistics _ ->
          throw new IllegalArgumentException("statistics have no snapshot");
    };
  }

  @Override
  public void close() {
    batcher.close();
    scheduler.close();
  }

  private final class Request implements SubqueryScheduler.Task, SubqueryBatcher.Request {
    private final ServerCall call;
    private final Subquery<?> subquery;
    private final long snapshot;
    private final long lastCommit;
    private final boolean includesHiddenRows;
    private final IdConflicts conflicts;
    private final boolean reportsConflicts;
    private final long startNanos = System.nanoTime();
    private volatile RetainedChanges pending = RetainedChanges.NONE;
    private volatile List<IdConflict> resultConflicts = List.of();

    Request(
        ServerCall call,
        Subquery<?> subquery,
        long snapshot,
        long lastCommit,
        boolean includesHiddenRows,
        IdConflicts conflicts,
        boolean reportsConflicts) {
      this.reportsConflicts = reportsConflicts;
      this.includesHiddenRows = includesHiddenRows;
      this.call = call;
      this.conflicts = conflicts;
      this.subquery = subquery;
      this.snapshot = snapshot;
      this.lastCommit = lastCommit;
      activeCount.incrementAndGet();
    }

    /** Returns whether the request can run before the store has applied lastCommit. */
    boolean tryResolvePendingChanges() {
      PendingCommits commits = state.findPendingCommits();
      RetainedChanges changes =
          commits == null || !conflicts.isEmpty()
              ? null
              : commits.findChanges(subquery, snapshot, lastCommit, includesHiddenRows);
      if (changes != null) {
        pending = changes;
      }
      return changes != null;
    }

    @Override
    public void run(Deadline deadline) {
      long runNanos = System.nanoTime();
      Object result = storage.call(data -> execute(data, deadline));
      respond(result, System.nanoTime() - runNanos);
    }

    @Override
    public @Nullable Supplier<? extends Optional<?>> tryAddTo(
        ShardData data, BatchingStore.Batch batch) {
      call.getDeadline().check();
      return data.versions.getPosition() < lastCommit
          ? null
          : data.versions.tryAddToBatch(batch, subquery, snapshot, call.getDeadline());
    }

    @Override
    public void runUnbatched() {
      scheduler.schedule(subquery, false, call.getDeadline(), this);
    }

    @Override
    public void respond(Object result, long serviceNanos) {
      pending.close();
      byte[] response =
          IdConflict.appendAll(SubqueryCodec.encodeResponse(result, serviceNanos), resultConflicts);
      call.respond(response);
      activeCount.decrementAndGet();
      servedCount.increment();
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > SLOW_NANOS) {
        LOG.info(
            "Slow {} subquery of query {}: {} ms, {} bytes",
            subquery.getClass().getSimpleName(),
            QueryId.format(call.getQueryId()),
            TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
            response.length);
      }
    }

    private Object execute(ShardData data, Deadline deadline) {
      long position = data.versions.getPosition();
      // The store may have been replaced by an empty one while this request waited.
      if (position < Math.min(lastCommit, pending.changes.minPosition())) {
        throw new DocfedException(
            ErrorCode.SOURCE_UNREACHABLE, "a node of " + source + " is recovering");
      }
      Object result =
          data.versions.executeWithOptions(
              subquery,
              new ReadOptions(deadline, snapshot, IdList.EMPTY, includesHiddenRows),
              position < lastCommit ? pending.changes : PendingChanges.NONE);
      if (!conflicts.isEmpty()) {
        resultConflicts =
            conflicts.findInResult(
                source, subquery, result, find -> data.versions.execute(find, snapshot, deadline));
        if (!reportsConflicts && !resultConflicts.isEmpty()) {
          IdConflict first = resultConflicts.getFirst();
          throw StoredValueException.createForDocument(first.message(), first.ids().getFirst());
        }
      }
      return result;
    }

    @Override
    public void fail(Throwable failure) {
      pending.close();
      activeCount.decrementAndGet();
      if (failure instanceof StoredValueException invalid) {
        LOG.warn("Query {} fails: {}", QueryId.format(call.getQueryId()), invalid.getMessage());
        call.fail(invalid.redact("the source node's log"));
        return;
      }
      call.fail(
          failure instanceof UncheckedIOException disk
              ? state.classifyStoreFailure(disk)
              : failure);
    }
  }
}
