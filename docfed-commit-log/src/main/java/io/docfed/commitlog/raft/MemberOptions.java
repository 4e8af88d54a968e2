package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.ApplyTaskMode;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** JRaft's settings. Each one that safety or failover time depends on is set explicitly. */
final class MemberOptions extends NodeOptions {
  private static final int HEARTBEAT_MILLIS = 80;

  /** How long a leader keeps its term without answers from a majority. */
  static final int STEP_DOWN_MILLIS = 5000;

  private final RaftNetwork network;

  MemberOptions(List<String> memberNames, Path directory, RaftNetwork network) {
    this.network = network;
    setInitialConf(new Configuration(Lists.transform(memberNames, MemberOptions::createPeerId)));
    setLogUri(getLogDirectory(directory).toString());
    setRaftMetaUri(getVoteDirectory(directory).toString());
    setSnapshotUri(getSnapshotUri(directory));
    setElectionTiming(ElectionBackoff.MIN_TIMEOUT_MILLIS);
    // The state machine requests snapshots by the bytes applied, not by time.
    setSnapshotIntervalSecs(0);
    setRpcInstallSnapshotTimeout((int) Duration.ofHours(12).toMillis());
    setDisableCli(true);
    setApplyTaskMode(ApplyTaskMode.NonBlocking);
    setTimerPoolSize(2);
    setRpcProcessorThreadPoolSize(12);

    RaftOptions raft = getRaftOptions();
    raft.setSync(true);
    // Off by default, which leaves votes and the renames of snapshots without an fsync.
    raft.setSyncMeta(true);
    raft.setEnableLogEntryChecksum(true);
    raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raft.setApplyBatch(256);
    raft.setMaxByteCountPerRpc(1 << 20);
    raft.setMaxReplicatorInflightMsgs(1);
    raft.setOpenStatistics(false);
  }

  /** Sets the election timeout and a proportional jitter, and keeps the heartbeat interval. */
  void setElectionTiming(int timeoutMillis) {
    setElectionTimeoutMs(timeoutMillis);
    getRaftOptions().setMaxElectionDelayMs(timeoutMillis * 5 / 8);
    getRaftOptions().setElectionHeartbeatFactor(timeoutMillis / HEARTBEAT_MILLIS);
  }

  /**
   * No read uses the lease, so it only decides when a leader steps down. Followers replace a failed
   * leader by their own timers. Stepping down as early would cost an election whenever they are
   * slow.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return Math.max(STEP_DOWN_MILLIS, super.getLeaderLeaseTimeoutMs());
  }

  static Path getLogDirectory(Path directory) {
    return directory.resolve("raft-log");
  }

  static Path getVoteDirectory(Path directory) {
    return directory.resolve("raft-meta");
  }

  static String getSnapshotUri(Path directory) {
    return directory.resolve("raft-snapshot").toString();
  }

  /** Members are identified by name, so that their addresses can change. */
  static PeerId createPeerId(String memberName) {
    return new PeerId(memberName, 1);
  }

  RaftNetwork getNetwork() {
    return network;
  }
}
