package io.docfed.source.node.transfer;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.source.client.ExportScope;
import io.docfed.source.client.ReservationRegistry;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.prepare.PrepareService;
import io.docfed.source.node.prepare.Reservations;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.version.VersionedStore;
import io.docfed.source.wire.DirectorySender;
import io.docfed.source.wire.GeneratedImport;
import io.docfed.source.wire.LoadChunk;
import io.docfed.source.wire.SourceMethods;
import io.docfed.source.wire.WriteAcknowledgement;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Serves the calls that move whole shards: staging imports, and exports for replicas and backups.
 * They run on platform threads of their own, because they spend long in native code.
 */
public final class TransferService implements AutoCloseable {
  private static final Duration RESERVATION_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration UNDECIDED_CHANGE_TIMEOUT = Duration.ofMinutes(2);

  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final DirectorySender fileSender = new DirectorySender();
  private final AtomicLong activityCount = new AtomicLong();
  private final Set<ServerCall> runningCalls = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("transfer-", 0).factory());

  public TransferService(Shard shard, CommitLog log, NodeState state, ShardStorage storage) {
    this.log = log;
    this.shard = shard;
    this.state = state;
    this.storage = storage;
  }

  public void addRoutes(Routes routes) {
    addRoute(routes, SourceMethods.LOAD_CHUNK, this::addChunk);
    addRoute(routes, SourceMethods.GENERATE_IMPORT, this::generateImport);
    addRespondingRoute(routes, SourceMethods.FINISH_IMPORT, this::finishImport);
    routes.addInline(SourceMethods.RENEW_IMPORT, this::renewImport);
    addRoute(routes, SourceMethods.DISCARD_IMPORT, this::discardImport);
    addRespondingRoute(routes, SourceMethods.SYNC_POSITION, this::syncPosition);
    addRoute(routes, SourceMethods.EXPORT, this::export);
    addRoute(routes, SourceMethods.COPY_FILES, this::sendFiles);
    fileSender.addRoutes(routes);
    addRoute(routes, SourceMethods.VERIFY_FILES, _ -> verifyFiles());
    addRespondingRoute(routes, SourceMethods.LIST_UNMAPPED_DATA, this::listUnmappedData);
  }

  /**
   * Returns a number that has grown since the last call if an import or an export is in progress.
   */
  public long countActivity() {
    return runningCalls.isEmpty() ? activityCount.get() : activityCount.incrementAndGet();
  }

  private void addRoute(Routes routes, int method, Routes.Handler handler) {
    addRespondingRoute(
        routes,
        method,
        call -> {
          handler.handle(call);
          call.respond(new byte[0]);
        });
  }

  /** The handler sends the response itself. */
  private void addRespondingRoute(Routes routes, int method, Routes.Handler handler) {
    Routes.Handler responder =
        call -> {
          state.checkReady();
          runningCalls.add(call);
          try {
            handler.handle(call);
          } finally {
            runningCalls.remove(call);
          }
        };
    routes.addInline(method, call -> executor.execute(() -> call.runHandler(responder)));
  }

  /** Ends the calls that wait for a stalled disk. Most have no deadline. */
  public void failRunningCalls() {
    for (ServerCall call : Set.copyOf(runningCalls)) {
      if (runningCalls.remove(call)) {
        call.fail(state.createProgressError());
      }
    }
  }

  private void verifyFiles() {
    try {
      storage.run(data -> data.store.verifyFiles());
    } catch (RuntimeException e) {
      throw state.classifyStoreFailure(e);
    }
  }

  private void addChunk(ServerCall call) {
    storage.checkFreeSpace();
    storage.run(data -> data.imports.addChunk(LoadChunk.decode(call.getPayload())));
  }

  private void generateImport(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    String importId = input.readString();
    GeneratedImport generatedImport = GeneratedImport.decode(input.readByteArray());
    LongConsumer progress =
        documentCount -> {
          storage.checkFreeSpace();
          sendNumber(call, documentCount);
        };
    sendItem(
        call,
        storage
            .call(data -> data.imports.generate(importId, generatedImport, shard, null, progress))
            .encode());
  }

  /**
   * A node that lacks an earlier import will replace its store, staged documents included. So it
   * may count as a holder of this import only once it has applied all earlier ones.
   */
  private void finishImport(ServerCall call) {

    state.awaitCommit(
        log.readSnapshot(call.getDeadline()).getLastCommit(shard), call.getDeadline());
    ByteReader input = new ByteReader(call.getPayload());
    String importId = input.readString();
    long documentCount = input.readVarLong();
    WriteAcknowledgement acknowledgement =
        storage.call(
            data -> {
              if (documentCount == 0
                  || data.store.getChangeDependence() != ChangeDependence.ARBITRARY) {
                return checkAndFinish(data, importId, documentCount);
              }
              return data.imports.finishExclusively(
                  importId,
                  () -> {
                    awaitUndecidedChanges(data, call.getDeadline());
                    return checkAndFinish(data, importId, documentCount);
                  });
            });
    call.respond(acknowledgement.encode());
  }

  private WriteAcknowledgement checkAndFinish(ShardData data, String importId, long documentCount) {
    boolean holdsValues =
        data.imports.callWithoutAbandonedImports(log, importId, () -> checkImport(data, importId));
    data.imports.finish(importId, documentCount);
    if (holdsValues) {
      ReservationRegistry.registerShard(
          log, shard, Deadline.after(PrepareService.RESERVATION_TIMEOUT));
    }
    return WriteAcknowledgement.of(holdsValues);
  }

  /** Waits until each prepared change is applied, or a fence has expired it. */
  private void awaitUndecidedChanges(ShardData data, Deadline deadline) {
    Deadline timeout = Deadline.after(UNDECIDED_CHANGE_TIMEOUT);
    while (data.intents.hasUndecidedChanges()) {
      deadline.check();
      state.checkReady();
      if (timeout.isExpired()) {
        throw Reservations.ReservedValueException.createForTriggers("an amendment");
      }
      data.intents.recordConflict();
      Uninterruptibles.sleepUninterruptibly(RESERVATION_POLL_INTERVAL);
    }
  }

  /** A refusal counts only once the amendments that reserved values before it are decided. */
  private static boolean checkImport(ShardData data, String importId) {
    List<ConstraintValue> reservedValues = data.intents.listReservedValues();
    try {
      return data.store.checkImport(importId, reservedValues);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST || reservedValues.isEmpty()) {
        throw e;
      }
      Set<ConstraintValue> undecidedValues = Set.copyOf(reservedValues);
      Deadline timeout = Deadline.after(PrepareService.RESERVATION_TIMEOUT);
      while (!timeout.isExpired()
          && !Collections.disjoint(undecidedValues, data.intents.listReservedValues())) {
        data.intents.recordConflict();
        Uninterruptibles.sleepUninterruptibly(RESERVATION_POLL_INTERVAL);
      }
      return data.store.checkImport(importId, data.intents.listReservedValues());
    }
  }

  /** Runs on the event loop. */
  private void renewImport(ServerCall call) {
    activityCount.incrementAndGet();
    ShardData data = storage.peekData();
    if (data != null) {
      data.imports.renewLease(new ByteReader(call.getPayload()).readString());
    }
    call.respond(new byte[0]);
  }

  private void syncPosition(ServerCall call) {
    long position =
        storage.call(
            data -> {
              long applied = data.readLogPosition().number();
              data.store.sync();
              return applied;
            });
    call.respond(Longs.toByteArray(position));
  }

  private void discardImport(ServerCall call) {
    storage.run(data -> data.imports.discard(new ByteReader(call.getPayload()).readString()));
  }

  @SuppressWarnings("try") // The pin is only held.
  private void export(ServerCall call) throws InterruptedException {
    ByteReader input = new ByteReader(call.getPayload());
    state.awaitCommit(input.readVarLong(), call.getDeadline());
    ShardData data = storage.call(current -> current);
    boolean isBackup = input.getRemaining() > 0;
    if (!isBackup) {
      checkCopyIsComplete(call);
    }
    long snapshot = isBackup ? input.readVarLong() : data.versions.getPosition();
    ExportScope scope =
        input.getRemaining() > 0
            ? ExportScope.read(input)
            : new ExportScope(shard.number(), IdRange.ALL, false);
    try (VersionedStore.Pin _ = data.versions.pin(scope.isAddedOnly() ? snapshot - 1 : snapshot)) {
      sendNumber(call, snapshot);
      new ShardExporter(storage, data, snapshot, call.getDeadline(), chunk -> sendItem(call, chunk))
          .sendDocuments(scope);
    }
  }

  private void sendFiles(ServerCall call) throws IOException, InterruptedException {
    state.awaitCommit(new ByteReader(call.getPayload()).readVarLong(), call.getDeadline());
    Path links = storage.createTransferPath();
    try {
      storage.run(data -> data.store.linkFiles(links));
      sendNumber(call, DirectorySender.sumFileBytes(links));
      fileSender.offerFiles(links, call);
    } finally {
      DurableFiles.deleteDirectory(links);
    }
  }

  /** A replica that lacked the unmapped data would report ready, and appear to protect it. */
  private void checkCopyIsComplete(ServerCall call) {
    List<String> names = storage.call(data -> data.store.listUnmappedData(call.getDeadline()));
    if (!names.isEmpty()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "a copy would lack the unmapped data in " + String.join(", ", names));
    }
  }

  private void listUnmappedData(ServerCall call) {
    ByteWriter output = new ByteWriter();
    storage
        .call(data -> data.store.listUnmappedData(call.getDeadline()))
        .forEach(output::writeString);
    call.respond(output.toByteArray());
  }

  private static void sendNumber(ServerCall call, long number) {
    sendItem(call, Longs.toByteArray(number));
  }

  private static void sendItem(ServerCall call, byte[] item) {
    try {
      call.sendItem(item);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw call.getDeadline().toException();
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
