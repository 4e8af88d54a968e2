package io.docfed.source.node.prepare;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.ServerCall;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.node.apply.PendingCommits;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.wire.WriteAcknowledgement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks prepared changes and saves them as intents. One thread takes all waiting requests in one
 * batch, so that they share a flush of the disk.
 */
public final class PrepareService implements Runnable, AutoCloseable {
  private static final int MAX_QUEUE_SIZE = 4096;
  private static final int MAX_BATCH_SIZE = 256;

  /** Each takes a core for seconds, which subqueries must not miss. */
  private static final int UPLOAD_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);

  /** Longer than an abandoned intent blocks a value, and shorter than the timeout of a prepare. */
  public static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(7);

  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A call, and the nanoTime at which it was first queued. */
  private record Request(ServerCall call, long startNanos) {}

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final BlockingQueue<Request> queue = new LinkedBlockingQueue<>(MAX_QUEUE_SIZE);
  private final ExecutorService uploadExecutor =
      Executors.newFixedThreadPool(
          UPLOAD_THREAD_COUNT, Thread.ofPlatform().daemon().name("large-prepare-", 0).factory());

  /** The calls that are queued for a thread that writes to the disk, or run on it. */
  private final Multiset<ServerCall> writingCalls = ConcurrentHashMultiset.create();

  private volatile boolean closed;

  public PrepareService(Shard shard, CommitLog log, NodeState state, ShardStorage storage) {
    this.log = log;
    this.shard = shard;
    this.state = state;
    this.storage = storage;
  }

  /** Runs on the event loop. */
  public void submit(ServerCall call) {
    state.checkPreparable();
    enqueueAfterCommit(call, WriteCalls.readLastCommit(call));
  }

  private void enqueueAfterCommit(ServerCall call, long number) {
    state.prepareAfterCommit(
        number,
        call.getDeadline(),
        () -> enqueue(new Request(call, System.nanoTime())),
        call::fail);
  }

  /** Runs on the event loop. */
  public void submitUploaded(ServerCall call) {
    WriteCalls.runWhenCurrent(
        state, call, () -> enqueueUploaded(new Request(call, System.nanoTime())));
  }

  /** Runs on the event loop. */
  public void recordLease(ServerCall call) {
    ShardData data = storage.peekData();
    if (data != null) {
      data.intents.recordLease(
          DocumentId.read(new ByteReader(call.getPayload())), call.getDeadline());
    }
  }

  private void enqueueUploaded(Request request) {
    state.checkReady();
    state.checkWritable();
    writingCalls.add(request.call());
    uploadExecutor.execute(
        () -> {
          runOrDefer(request, () -> prepareUploaded(request.call()), this::enqueueUploaded);
          writingCalls.remove(request.call());
        });
  }

  /** Ends the calls that wait for a stalled disk. A large one's deadline can be an hour away. */
  public void failRunningCalls() {
    for (ServerCall call : writingCalls) {
      if (!call.getDeadline().isCancelled()) {
        call.fail(state.createProgressError());
        call.getDeadline().cancel();
      }
    }
  }

  /**
   * Runs the dry run of a request. One that another write keeps out is queued again, until that
   * write has committed or is abandoned.
   */
  private void runOrDefer(Request request, Runnable dryRun, Consumer<Request> enqueuer) {
    request
        .call()
        .runHandler(
            _ -> {
              try {
                dryRun.run();
              } catch (Reservations.ReservedValueException e) {
                long waitedNanos = System.nanoTime() - request.startNanos();
                if (waitedNanos > RESERVATION_TIMEOUT.toNanos()) {
                  throw e;
                }
                Runnable retry = () -> request.call().runHandler(_ -> enqueuer.accept(request));
                if (e.wakeUp == null) {
                  CompletableFuture.delayedExecutor(
                          Math.max(MIN_RETRY_NANOS, waitedNanos / 8), TimeUnit.NANOSECONDS)
                      .execute(retry);
                } else {
                  CompletableFuture<?> _ = e.wakeUp.thenRunAsync(retry);
                }
              }
            });
  }

  private Intents.DryRun runDryRun(
      ShardData data, long snapshot, DocumentId id, List<DocumentChange> changes, boolean isLarge) {
    return data.imports.callWithoutAbandonedImports(
        log, "", () -> data.intents.checkAndReserve(snapshot, id, changes, isLarge));
  }

  private void enqueue(Request request) {
    state.checkWritable();
    writingCalls.add(request.call());
    if (!queue.offer(request)) {
      writingCalls.remove(request.call());
      throw new DocfedException(
          ErrorCode.OVERLOADED, "too many amendments wait for the disk of " + shard);
    }
  }

  @Override
  public void run() {
    while (!closed) {
      List<Request> batch = new ArrayList<>();
      try {
        Request first = queue.poll(10, TimeUnit.SECONDS);
        if (first == null) {
          continue;
        }
        batch.add(first);
        queue.drainTo(batch, MAX_BATCH_SIZE);
        storage.checkFreeSpace();
        state.largeCommitGate.runBatch(() -> storage.run(data -> saveBatch(data, batch)));
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        DocfedException failure = state.classifyStoreFailure(e);
        batch.forEach(request -> request.call().fail(failure));
      }
      batch.forEach(request -> writingCalls.remove(request.call()));
    }
  }

  /** Makes {@link #run} return. An interrupt would close the store's file channels. */
  @Override
  public void close() {
    closed = true;
    uploadExecutor.shutdown();
  }

  private void saveBatch(ShardData data, List<Request> batch) {
    boolean hasBacklog = state.hasBacklog() && data.store instanceof ConcurrentDryRunStore;
    if (!hasBacklog) {
      state.checkReady();
    }
    List<Intents.Intent> intents = new ArrayList<>();
    Map<String, byte[]> puts = new HashMap<>();
    Map<ServerCall, WriteAcknowledgement> accepted = new LinkedHashMap<>();
    long largeCommit = state.largeCommitGate.getCommitNumber();
    for (Request request : batch) {
      ServerCall call = request.call();
      runOrDefer(
          request,
          () -> {
            call.getDeadline().check();
            ByteReader input = new ByteReader(call.getPayload());
            long snapshot = input.readVarLong();
            long lastCommit = input.readVarLong();
            List<DocumentChange> changes = WriteCalls.readChanges(shard, input);
            ChangeDryRuns.checkDocumentCount(shard, data.store.getChangeDependence(), changes);
            Map<DocumentId, List<DocumentChange>> changesById =
                Multimaps.asMap(Multimaps.index(changes, DocumentChange::id));
            boolean isAhead =
                hasBacklog || largeCommit != 0 || state.getAppliedCommit() < lastCommit;
            if (isAhead && !tryAheadOfStore(data, call, lastCommit, changesById)) {
              return;
            }
            boolean needsMajority = false;
            for (Map.Entry<DocumentId, List<DocumentChange>> entry : changesById.entrySet()) {
              Intents.DryRun dryRun =
                  isAhead
                      ? Intents.DryRun.INDEPENDENT
                      : runDryRun(data, snapshot, entry.getKey(), entry.getValue(), false);
              List<ConstraintValue> values = dryRun.reservedValues();
              for (DocumentChange change : entry.getValue()) {
                intents.add(data.intents.encodeIntent(snapshot, change, values, puts));
                values = List.of();
              }
              needsMajority |= dryRun.needsMajority();
            }
            accepted.put(call, WriteAcknowledgement.of(needsMajority));
          },
          this::enqueue);
    }
    if (!intents.isEmpty()) {
      if (largeCommit == 0) {
        data.intents.save(intents, puts);
      } else {
        data.intents.saveDuringLargeCommit(intents, puts);
      }
    }
    if (accepted.containsValue(WriteAcknowledgement.NEEDS_MAJORITY)) {
      ReservationRegistry.registerShard(log, shard, Deadline.after(RESERVATION_TIMEOUT));
    }
    accepted.forEach((call, acknowledgement) -> call.respond(acknowledgement.encode()));
  }

  /**
   * Tries a call's changes while the store lacks a commit up to lastCommit, or is applying a large
   * one. Returns whether they are accepted, and otherwise queues the call again for later.
   */
  private boolean tryAheadOfStore(
      ShardData data,
      ServerCall call,
      long lastCommit,
      Map<DocumentId, List<DocumentChange>> changesById) {
    long awaitedCommit =
        Math.max(
            lastCommit,
            state.hasBacklog()
                ? state.getAppliedCommit() + 1
                : state.largeCommitGate.getCommitNumber());
    PendingCommits pending = state.findCommitsDuringLarge(lastCommit);
    if (pending == null) {
      enqueueAfterCommit(call, awaitedCommit);
      return false;
    }
    for (Map.Entry<DocumentId, List<DocumentChange>> entry : changesById.entrySet()) {
      List<DocumentChange> earlier = pending.findEarlierChanges(entry.getKey(), lastCommit);
      if (earlier == null
          || !data.intents.acceptsDuringLargeCommit(
              Stream.concat(earlier.stream(), entry.getValue().stream()).toList(),
              call.getDeadline())) {
        // Only a dry run after the pending commits can refuse the changes, or reserve their values.
        state.runAfterCommit(
            awaitedCommit,
            call.getDeadline(),
            () -> enqueue(new Request(call, System.nanoTime())),
            call::fail);
        return false;
      }
    }
    return true;
  }

  private void prepareUploaded(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    long snapshot = input.readVarLong();
    input.readVarLong();
    DocumentId id = DocumentId.read(input);
    List<ChangePart> parts = Codecs.readList(input, ChangePart::read);
    // The dry runs of other amendments can read the changes after this call has ended.
    AtomicBoolean hasEnded = new AtomicBoolean();
    List<DocumentChange> changes =
        Lists.transform(
            parts,
            part -> {
              Deadline deadline =
                  hasEnded.get() ? Deadline.after(RESERVATION_TIMEOUT) : call.getDeadline();
              deadline.check();
              state.checkReady();
              storage.checkFreeSpace();
              try {
                return WriteCalls.checkChange(shard, log.readChange(part, deadline));
              } catch (DocfedException e) {
                // The mediator has discarded the chunks, so the dry run waits for their fence.
                throw hasEnded.get() && e.getCode() == ErrorCode.SNAPSHOT_EXPIRED
                    ? Reservations.ReservedValueException.createForTriggers("a large amendment")
                    : e;
              }
            });
    try {
      boolean needsMajority =
          storage.call(
              data ->
                  !data.documents.tryPrepare(ChangePart.findUploadId(parts), id, snapshot, changes)
                      && saveIntents(data, snapshot, id, changes));
      call.respond(WriteAcknowledgement.of(needsMajority).encode());
    } catch (RuntimeException e) {
      throw state.classifyStoreFailure(e);
    } finally {
      hasEnded.set(true);
    }
  }

  /**
   * Returns whether the changes need a majority. Each access to the list reads a chunk from the
   * log. A dry run of all chunks delays the shard's commits, so independent ones are tried singly.
   */
  private boolean saveIntents(
      ShardData data, long snapshot, DocumentId id, List<DocumentChange> changes) {
    boolean areIndependent = data.store.getChangeDependence() == ChangeDependence.VALUES;
    boolean needsMajority =
        !areIndependent && saveTried(data, snapshot, changes, new DocumentChange(id, List.of()));
    for (DocumentChange change : changes) {
      if (areIndependent) {
        needsMajority |= saveTried(data, snapshot, List.of(change), change);
      } else {
        saveIntent(data, snapshot, change, List.of());
      }
    }
    return needsMajority;
  }

  /**
   * Tries the changes, saves their values in the intent of savedChange, and returns whether they
   * need a majority.
   */
  private boolean saveTried(
      ShardData data, long snapshot, List<DocumentChange> changes, DocumentChange savedChange) {
    Intents.DryRun dryRun = runDryRun(data, snapshot, savedChange.id(), changes, true);
    saveIntent(data, snapshot, savedChange, dryRun.reservedValues());
    if (dryRun.needsMajority()) {
      ReservationRegistry.registerShard(log, shard, Deadline.after(RESERVATION_TIMEOUT));
    }
    return dryRun.needsMajority();
  }

  private static void saveIntent(
      ShardData data, long snapshot, DocumentChange change, List<ConstraintValue> values) {
    Map<String, byte[]> puts = new HashMap<>();
    data.intents.save(List.of(data.intents.encodeIntent(snapshot, change, values, puts)), puts);
  }
}
