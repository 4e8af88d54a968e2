package io.docfed.source.node.prepare;

import com.google.common.hash.HashCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.SourceMethods;
import io.docfed.source.wire.WriteAcknowledgement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Tells a mediator, one call at a time, what the store would do with changes. Saves no intent. */
public final class PreviewService implements AutoCloseable {
  private final Shard shard;
  private final NodeState state;
  private final ShardStorage storage;
  private final ExecutorService checkExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("preview-check").factory());

  public PreviewService(Shard shard, NodeState state, ShardStorage storage) {
    this.shard = shard;
    this.state = state;
    this.storage = storage;
  }

  public void addRoutes(Routes routes) {
    routes
        .addInline(SourceMethods.CHECK_CHANGES, call -> submit(call, this::checkWithoutSaving))
        .addInline(SourceMethods.LIST_AFFECTED_DATA, call -> submit(call, this::listAffectedData))
        .addInline(SourceMethods.COMPUTE_VALUES, call -> submit(call, this::computeValues))
        .addInline(SourceMethods.LIST_WRITE_RULES, call -> submit(call, this::listWriteRules));
  }

  /** Runs on the event loop. */
  private void submit(ServerCall call, Routes.Handler handler) {
    WriteCalls.runWhenCurrent(
        state, call, () -> checkExecutor.execute(() -> call.runHandler(handler)));
  }

  private void checkWithoutSaving(ServerCall call) {
    call.getDeadline().check();
    ByteReader input = new ByteReader(call.getPayload());
    input.readVarLong();
    input.readVarLong();
    List<DocumentChange> changes = WriteCalls.readChanges(shard, input);
    ChangeDryRuns.checkDocumentCount(
        shard, storage.call(data -> data.store.getChangeDependence()), changes);
    try {
      storage.run(data -> data.store.checkChanges(changes));
    } catch (RuntimeException e) {
      throw state.classifyStoreFailure(e);
    }
    call.respond(WriteAcknowledgement.UNCONDITIONAL.encode());
  }

  private void listAffectedData(ServerCall call) {
    call.getDeadline().check();
    ByteReader input = new ByteReader(call.getPayload());
    long snapshot = input.readVarLong();
    input.readVarLong();
    DocumentChange change = DocumentChange.read(input);
    byte[] moveHash = input.readByteArray();
    try {
      List<UnmappedData> affected =
          storage.call(data -> data.store.listAffectedData(change, call.getDeadline()));
      if (moveHash.length > 0) {
        storage.run(data -> data.moves.add(HashCode.fromBytes(moveHash), snapshot, change));
      }
      call.respond(
          Codecs.encode(output -> Codecs.writeList(output, affected, UnmappedData::write)));
    } catch (RuntimeException e) {
      throw state.classifyStoreFailure(e);
    }
  }

  private void computeValues(ServerCall call) {
    call.getDeadline().check();
    ByteReader input = new ByteReader(call.getPayload());
    input.readVarLong();
    input.readVarLong();
    DocumentChange change = WriteCalls.checkChange(shard, DocumentChange.read(input));
    try {
      call.respond(Codecs.encode(storage.call(data -> data.store.computeValues(change))::write));
    } catch (RuntimeException e) {
      throw state.classifyStoreFailure(e);
    }
  }

  private void listWriteRules(ServerCall call) {
    try {
      List<WriteRule> rules = storage.call(data -> data.store.listWriteRules(call.getDeadline()));
      call.respond(Codecs.encode(output -> Codecs.writeList(output, rules, WriteRule::write)));
    } catch (RuntimeException e) {
      throw state.classifyStoreFailure(e);
    }
  }

  @Override
  public void close() {
    checkExecutor.shutdown();
  }
}
