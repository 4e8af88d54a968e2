package io.docfed.source.node;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.value.Row;
import io.docfed.rpc.ServerCall;
import io.docfed.source.wire.WriteAcknowledgement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Checks prepared changes and saves them as intents. One thread takes all waiting requests at once,
 * so that they share a flush of the disk.
 */
final class PrepareService implements Runnable, AutoCloseable {
  private static final int MAX_QUEUE_SIZE = 4096;
  private static final int MAX_BATCH_SIZE = 256;

  private final Shard shard;
  private final NodeState state;
  private final ShardStorage storage;
  private final BlockingQueue<ServerCall> queue = new LinkedBlockingQueue<>(MAX_QUEUE_SIZE);
  private volatile boolean closed;

  PrepareService(Shard shard, NodeState state, ShardStorage storage) {
    this.shard = shard;
    this.state = state;
    this.storage = storage;
  }

  /**
   * Runs on the event loop. A node that lags must not acknowledge, as its disk may be an old one.
   */
  void submit(ServerCall call) {
    state.checkReady();
    ByteReader input = new ByteReader(call.getPayload());
    input.readVarLong();
    long lastCommit = input.readVarLong();
    state.getVisibility().checkAmendable(lastCommit);
    state.runAfterCommit(lastCommit, call.getDeadline(), () -> enqueue(call), call::fail);
  }

  private void enqueue(ServerCall call) {
    if (!queue.offer(call)) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "too many amendments wait for the disk of " + shard);
    }
  }

  @Override
  public void run() {
    while (!closed) {
      List<ServerCall> batch = new ArrayList<>();
      try {
        ServerCall first = queue.poll(10, TimeUnit.SECONDS);
        if (first == null) {
          continue;
        }
        batch.add(first);
        queue.drainTo(batch, MAX_BATCH_SIZE);
        state.checkReady();
        storage.checkFreeSpace();
        storage.run(data -> saveBatch(data, batch));
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        DocfedException failure = state.classifyStoreFailure(e);
        batch.forEach(call -> call.fail(failure));
      }
    }
  }

  /** Makes {@link #run} return. An interrupt would close the store's file channels. */
  @Override
  public void close() {
    closed = true;
  }

  private void saveBatch(ShardData data, List<ServerCall> batch) {
    List<Intents.Intent> intents = new ArrayList<>();
    Map<String, byte[]> puts = new HashMap<>();
    Map<ServerCall, WriteAcknowledgement> accepted = new LinkedHashMap<>();
    for (ServerCall call : batch) {
      call.runHandler(
          _ -> {
            call.getDeadline().check();
            ByteReader input = new ByteReader(call.getPayload());
            long snapshot = input.readVarLong();
            input.readVarLong();
            boolean reservesValues = false;
            while (input.remaining() > 0) {
              DocumentChange change = DocumentChange.read(input);
              checkChange(change);
              state.getVisibility().checkChange(change);
              intents.add(data.intents.checkAndEncode(snapshot, change, puts));
              reservesValues |= !intents.getLast().constraintValues().isEmpty();
            }
            accepted.put(call, WriteAcknowledgement.of(reservesValues));
          });
    }
    if (!intents.isEmpty()) {
      data.intents.save(intents, puts);
    }
    accepted.forEach((call, acknowledgement) -> call.respond(acknowledgement.encode()));
  }

  private void checkChange(DocumentChange change) {
    Source source = shard.source();
    if (source.readOnly()) {
      throw new DocfedException(ErrorCode.INVALID_REQUEST, "source " + source + " is read-only");
    }
    if (!shard.covers(change.id())) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "document %s does not belong to shard %s".formatted(change.id(), shard));
    }
    for (RowChange row : change.rows()) {
      Row after = row.after();
      if (source.views().stream()
          .noneMatch(
              view ->
                  view.fragment().index() == row.fragmentIndex()
                      && (after == null || view.coversRow(after)))) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR,
            "a row of document %s is outside the view of source %s".formatted(change.id(), source));
      }
    }
  }
}
