package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.primitives.Bytes;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.DecisionCodec;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogState;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.ServerCall;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link LogStateMachine} on JRaft's applying thread, and saves and loads snapshots. */
final class RaftStateMachine extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(RaftStateMachine.class);

  /** What the state machine asks of its node. Calls come from the applying thread. */
  interface NodeCallbacks {
    void requestSnapshot();

    void propose(Task task);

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
  record Leadership(long term, long startLogMillis, long startNanos, int clockSpeed) {
    EntryTime readTime(long appliedNumber) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      return new EntryTime(
          startLogMillis + elapsedMillis * clockSpeed, System.currentTimeMillis(), appliedNumber);
    }

    Task createTask(long appliedNumber, byte[] command, @Nullable Proposal proposal) {
      byte[] entry = Bytes.concat(Codecs.encode(readTime(appliedNumber)::write), command);
      return new Task(ByteBuffer.wrap(entry), proposal, term);
    }
  }

  /** Above 1, snapshots and captured changes expire that many times too early. Only for tests. */
  private final int clockSpeed = Integer.getInteger("docfed.log.clockSpeed", 1);

  private final RocksKeyValueStore store;
  private final LogStateMachine stateMachine;
  private final QueryServer queryServer;
  private final long snapshotIntervalBytes;
  private final DiskMonitor monitor;
  private final NodeCallbacks owner;
  private final AtomicLong snapshotCount = new AtomicLong();
  private long bytesSinceSnapshot;
  private boolean hasFollowedLeader;
  private volatile @Nullable Leadership leadership;
  private volatile RecoveryGate.LogEnd snapshotEnd = RecoveryGate.LogEnd.EMPTY;

  RaftStateMachine(
      RocksKeyValueStore store,
      long snapshotIntervalBytes,
      DiskMonitor monitor,
      NodeCallbacks owner) {
    this.monitor = monitor;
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

  /** Returns how many snapshots this node has begun to save since its start. */
  long getSnapshotCount() {
    return snapshotCount.get();
  }

  @Override
  public void onApply(Iterator entries) {
    try {
      for (; entries.hasNext(); entries.next()) {
        monitor.beginApply(entries.getIndex());
        applyEntry(entries);
      }
    } catch (RuntimeException e) {
      // Skipping an entry would make this member differ from the others.
      owner.stopOnFailure(e);
      entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "%s", e));
      return;
    } finally {
      monitor.endApply();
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
    CommandEntry decoded = CommandEntry.decode(data);
    Decision decision = stateMachine.apply(entry.getIndex(), decoded.time(), decoded.command());
    // Recovery reads the id before any entry is applied again.
    if (decoded.command() instanceof Command.AssignLogId) {
      store.flush();
    }
    if (entry.done() instanceof Proposal proposal) {
      proposal.call().respond(DecisionCodec.encodeDecision(decision));
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    snapshotCount.incrementAndGet();
    // A checkpoint that includes later entries is equally valid, so applying need not wait for the
    // flush.
    Thread.ofPlatform()
        .daemon()
        .name("raft-snapshot")
        .start(() -> done.run(SnapshotFiles.saveCheckpoint(store, writer)));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    RaftOutter.SnapshotMeta meta = reader.load();
    try {
      Path checkpoint = SnapshotFiles.openCheckpoint(reader);
      // JRaft syncs the files that it copies, but not their directory.
      DurableFiles.syncFile(checkpoint);
      if (meta.getLastIncludedIndex() > getArchive().getState().getAppliedIndex()) {
        store.restoreCheckpoint(checkpoint);
        stateMachine.reload();
        LOG.info("Loaded a snapshot up to commit {}", getArchive().getLastCommit(null));
      }
      // JRaft closes the reader of the snapshot that it loads at the start, but not that of a
      // leader's snapshot, whose files would stay. A second close would delete a snapshot in use.
      if (hasFollowedLeader) {
        reader.close();
      }
    } catch (IOException | UncheckedIOException e) {
      owner.stopOnFailure(e);
      return false;
    }
    snapshotEnd = new RecoveryGate.LogEnd(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    return true;
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    super.onStartFollowing(context);
    hasFollowedLeader = true;
  }

  @Override
  public void onLeaderStart(long term) {
    LogState state = getArchive().getState();
    Leadership started = new Leadership(term, state.getLogMillis(), System.nanoTime(), clockSpeed);
    // Proposed before any client's command, so that the id precedes every commit.
    if (state.getIdentity().id() == 0) {
      Command command = new Command.AssignLogId(new SecureRandom().nextLong(1, Long.MAX_VALUE));
      owner.propose(started.createTask(state.getPosition().number(), command.encode(), null));
    }
    leadership = started;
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
