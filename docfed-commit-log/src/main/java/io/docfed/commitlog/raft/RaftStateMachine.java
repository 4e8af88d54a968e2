package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.io.MoreFiles;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.DecisionCodec;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.rpc.ServerCall;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link LogStateMachine} on JRaft's applying thread, and saves and loads snapshots. */
final class RaftStateMachine extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(RaftStateMachine.class);
  private static final String CHECKPOINT_DIRECTORY = "archive";

  /** What the state machine asks of its node. Calls come from the applying thread. */
  interface NodeCallbacks {
    void requestSnapshot();

    void stopOnFailure(Throwable cause);
  }

  /** A client's call that waits for its entry. */
  record Proposal(ServerCall call) implements Closure {
    /** JRaft runs this if the node stops leading. The entry may commit all the same. */
    @Override
    public void run(Status status) {
      call.fail(new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, status.toString()));
    }
  }

  /** This node's term as leader, from the moment that it had applied all earlier entries. */
  record Leadership(long term, long startLogMillis, long startNanos) {
    EntryTime readTime(long appliedNumber) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      return new EntryTime(
          startLogMillis + elapsedMillis, System.currentTimeMillis(), appliedNumber);
    }
  }

  private final RocksKeyValueStore store;
  private final LogStateMachine stateMachine;
  private final QueryServer queryServer;
  private final long snapshotIntervalBytes;
  private final NodeCallbacks owner;
  private long bytesSinceSnapshot;
  private volatile @Nullable Leadership leadership;
  private volatile RecoveryGate.LogEnd snapshotEnd = RecoveryGate.LogEnd.EMPTY;

  RaftStateMachine(RocksKeyValueStore store, long snapshotIntervalBytes, NodeCallbacks owner) {
    this.store = store;
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    this.owner = owner;
    stateMachine = new LogStateMachine(store);
    queryServer = new QueryServer(stateMachine);
  }

  Archive getArchive() {
    return stateMachine.getArchive();
  }

  QueryServer getQueryServer() {
    return queryServer;
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  /** Returns the last entry of the last snapshot loaded, after which the Raft log may be empty. */
  RecoveryGate.LogEnd getSnapshotEnd() {
    return snapshotEnd;
  }

  @Override
  public void onApply(Iterator entries) {
    try {
      for (; entries.hasNext(); entries.next()) {
        applyEntry(entries);
      }
    } catch (RuntimeException e) {
      // Skipping an entry would make this member differ from the others.
      owner.stopOnFailure(e);
      entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "%s", e));
      return;
    }
    queryServer.signalCommits();
    if (bytesSinceSnapshot >= snapshotIntervalBytes) {
      bytesSinceSnapshot = 0;
      owner.requestSnapshot();
    }
  }

  private void applyEntry(Iterator entry) {
    ByteBuffer data = entry.getData();
    bytesSinceSnapshot += data.remaining();
    // After a restart JRaft replays from its last snapshot, which the store may be ahead of.
    if (entry.getIndex() <= getArchive().getState().getAppliedIndex()) {
      return;
    }
    byte[] bytes = new byte[data.remaining()];
    data.get(data.position(), bytes);
    ByteReader input = new ByteReader(bytes);
    Decision decision =
        stateMachine.apply(entry.getIndex(), EntryTime.read(input), Command.read(input));
    if (entry.done() instanceof Proposal proposal) {
      proposal.call().respond(DecisionCodec.encodeDecision(decision));
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    // A checkpoint that includes later entries is equally valid, so applying need not wait for the
    // flush.
    Thread.ofPlatform()
        .daemon()
        .name("raft-snapshot")
        .start(() -> done.run(saveSnapshot(store, writer)));
  }

  static Status saveSnapshot(RocksKeyValueStore store, SnapshotWriter writer) {
    Path checkpoint = Path.of(writer.getPath(), CHECKPOINT_DIRECTORY);
    try {
      store.createCheckpoint(checkpoint);
      for (Path file : MoreFiles.listFiles(checkpoint)) {
        writer.addFile(CHECKPOINT_DIRECTORY + "/" + file.getFileName());
      }
      return Status.OK();
    } catch (IOException | RuntimeException e) {
      return new Status(RaftError.EIO, "cannot save %s: %s", checkpoint, e);
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    RaftOutter.SnapshotMeta meta = reader.load();
    try {
      Path checkpoint = Path.of(reader.getPath(), CHECKPOINT_DIRECTORY);
      // JRaft syncs the files that it copies, but not their directory.
      DurableFiles.syncFile(checkpoint);
      if (meta.getLastIncludedIndex() > getArchive().getState().getAppliedIndex()) {
        store.restoreCheckpoint(checkpoint);
        stateMachine.reload();
        LOG.info("Loaded a snapshot up to commit {}", getArchive().getLastCommit(null));
      }
    } catch (IOException | UncheckedIOException e) {
      owner.stopOnFailure(e);
      return false;
    }
    snapshotEnd = new RecoveryGate.LogEnd(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    return true;
  }

  @Override
  public void onLeaderStart(long term) {
    leadership = new Leadership(term, getArchive().getState().getLogMillis(), System.nanoTime());
    LOG.info("Leading term {} from commit {}", term, getArchive().getLastCommit(null));
  }

  @Override
  public void onLeaderStop(Status status) {
    leadership = null;
    LOG.info("No longer leading: {}", status);
  }

  @Override
  public void onError(RaftException error) {
    owner.stopOnFailure(new IOException(error.getType() + ": " + error.getStatus(), error));
  }
}
