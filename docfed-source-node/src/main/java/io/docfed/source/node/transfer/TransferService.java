package io.docfed.source.node.transfer;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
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
import io.docfed.source.wire.DocumentEncoder;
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
  private static final int EXPORT_PAGE_SIZE = 2048;
  private static final int EXPORT_FETCH_BYTES = 4 << 20;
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
        storage.call(data -> data.imports.generate(importId, generatedImport, progress)).encode());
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

  private void export(ServerCall call) throws InterruptedException {
    ByteReader input = new ByteReader(call.getPayload());
    state.awaitCommit(input.readVarLong(), call.getDeadline());
    ShardData data = storage.call(current -> current);
    boolean isBackup = input.getRemaining() > 0;
    if (!isBackup) {
      checkCopyIsComplete(call);
    }
    long snapshot = isBackup ? input.readVarLong() : data.versions.getPosition();
    try (VersionedStore.Pin pin = data.versions.pin(snapshot)) {
      sendNumber(call, pin.getSnapshot());
      new Export(call, data, snapshot).sendDocuments();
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

  /** Reads a whole shard at one snapshot, through the subqueries that every store answers. */
  private final class Export {
    private final ServerCall call;
    private final ShardData data;
    private final long snapshot;
    private final DocumentEncoder encoder;
    private final List<RowProjection> projections =
        shard.source().views().stream().map(this::createProjection).toList();

    Export(ServerCall call, ShardData data, long snapshot) {
      this.call = call;
      this.data = data;
      this.snapshot = snapshot;
      encoder = new DocumentEncoder(chunk -> sendItem(call, chunk));
    }

    /** Includes items without a header, which a later create joins, but no row outside the view. */
    private RowProjection createProjection(FragmentView view) {
      List<FieldFilter> filters = shard.source().hasOwnerRows() ? view.selection() : List.of();
      return new RowProjection(
          new Atom(view.fragment(), filters), view.fields(), Integer.MAX_VALUE);
    }

    void sendDocuments() {
      IdList ids;
      IdRange range = IdRange.ALL;
      do {
        Selection selection = new Selection(range, null, List.of());
        ids =
            execute(
                    new Subquery.Find(
                        selection, Order.IDENTITY_ASCENDING, EXPORT_PAGE_SIZE, List.of()))
                .ids();
        for (IdList remaining = ids; !remaining.isEmpty(); ) {
          remaining = sendPage(remaining);
        }
        range = ids.isEmpty() ? range : IdRange.above(ids.getLast());
      } while (ids.size() == EXPORT_PAGE_SIZE);
      encoder.flush();
    }

    /** Sends documents up to the first that one fetch did not hold whole, and returns the rest. */
    private IdList sendPage(IdList ids) {
      FetchResult result = execute(new Subquery.Fetch(ids, projections, null, EXPORT_FETCH_BYTES));
      for (int documentIndex = 0; documentIndex < result.getIds().size(); documentIndex++) {
        DocumentId id = result.getIds().get(documentIndex);
        encoder.beginDocument(id);
        boolean isContinued = false;
        for (int i = 0; i < projections.size(); i++) {
          isContinued |= sendBlock(id, result, documentIndex, i);
        }
        if (isContinued) {
          return ids.within(IdRange.above(id));
        }
      }
      return IdList.EMPTY;
    }

    /** Returns whether the block needed further fetches. */
    private boolean sendBlock(
        DocumentId id, FetchResult first, int documentIndex, int projectionIndex) {
      RowProjection projection = projections.get(projectionIndex);
      List<Row> rows = first.readRows(documentIndex, projectionIndex, projection);
      int totalCount = first.getTotalCount(documentIndex, projectionIndex);
      for (boolean isContinued = false; ; isContinued = true) {
        rows.forEach(row -> encoder.writeRow(projection.getFragment().index(), row));
        if (rows.size() >= totalCount) {
          return isContinued;
        }
        Object afterKey = rows.isEmpty() ? null : rows.getLast().getKey();
        FetchResult next =
            execute(
                new Subquery.Fetch(
                    IdList.of(id), List.of(projection), afterKey, EXPORT_FETCH_BYTES / 4));
        rows = next.readRows(0, 0, projection);
        totalCount = next.getTotalCount(0, 0);
      }
    }

    private <R> R execute(Subquery<R> subquery) {
      return storage.call(
          current -> {
            if (current != data) {
              throw new DocfedException(
                  ErrorCode.SOURCE_UNREACHABLE, "the store of " + shard + " was reopened");
            }
            return data.versions.executeWithHiddenRows(subquery, snapshot, call.getDeadline());
          });
    }
  }
}
