package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.rpc.ServerCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Performs the actions of a {@link FailureDetector} while this member follows. */
final class LeaderMonitor implements Runnable {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration INACTIVE_INTERVAL = Duration.ofMillis(100);

  private final FailureDetector detector = new FailureDetector(readClockMillis());
  private final NodeImpl node;
  private final MemberDirectory directory;
  private final RaftStorage storage;
  private volatile String leaderName = "";

  /** The last term in which this member has voted for another. */
  private volatile long votedTerm;

  LeaderMonitor(NodeImpl node, MemberDirectory directory, RaftStorage storage) {
    this.node = node;
    this.directory = directory;
    this.storage = storage;
  }

  private static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Records an append, whose sender has that {@link PeerId}. */
  void recordAppend(long term, String senderId) {
    if (term >= storage.getTerm()) {
      leaderName = senderId.substring(0, senderId.lastIndexOf(':'));
      detector.recordContact(readClockMillis());
    }
  }

  void recordGrantedVote(RpcRequests.RequestVoteRequest request) {
    if (request.getPreVote()) {
      detector.recordGrantedPreVote(readClockMillis());
    } else {
      votedTerm = request.getTerm();
    }
  }

  void answerPing(ServerCall call) {
    boolean isLeader = node.isLeader(false) && !storage.getDiskMonitor().shouldWithdraw();
    call.respond(new byte[] {(byte) (isLeader ? 1 : 0)});
  }

  /** Runs until the thread is interrupted. */
  @Override
  public void run() {
    long term = 0;
    while (!Thread.currentThread().isInterrupted()) {
      boolean isActive =
          node.getNodeState() == State.STATE_FOLLOWER
              && directory.isMember()
              // Only Raft's timers abandon an election, which a slow candidate may still win.
              && (votedTerm != term || !leaderName.isEmpty())
              && storage.getElectionHold().getIdleNanos() > 0;
      if (term != storage.getTerm()) {
        term = storage.getTerm();
        leaderName = "";
        detector.recordContact(readClockMillis());
      } else if (isActive) {
        performAction();
      } else {
        detector.recordContact(readClockMillis());
      }
      long startMillis = readClockMillis();
      long idleMillis =
          node.isLeader(false) ? INACTIVE_INTERVAL.toMillis() : detector.getIdleMillis(startMillis);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(idleMillis));
      long endMillis = readClockMillis();
      long lateMillis = endMillis - startMillis - idleMillis;
      detector.recordDelay(endMillis, lateMillis);
      // The leader's messages may be waiting for this process, which has not been running.
      if (lateMillis > FailureDetector.PING_AFTER_MILLIS) {
        detector.recordContact(endMillis);
      }
    }
  }

  private void performAction() {
    String leader = leaderName;
    List<String> candidates = new ArrayList<>(directory.getMembership().listNames());
    candidates.remove(leader);
    switch (detector.chooseAction(
        readClockMillis(), candidates.indexOf(directory.getOwnName()), candidates.size())) {
      case WAIT -> {}
      case PING -> pingLeader(leader);
      case SUSPECT -> RaftInternals.expireLeader(node);
      case START_PRE_VOTE -> {
        // Repeated elections show that this machine or its disk needs Raft's longer timeouts.
        if (node.getOptions().getElectionTimeoutMs() == ElectionBackoff.MIN_TIMEOUT_MILLIS) {
          RaftInternals.expireLeader(node);
          RaftInternals.runElectionTimeout(node);
        }
      }
    }
  }

  /** Without a known leader, the ping's timeout is the time for an election to end. */
  private void pingLeader(String leader) {
    if (leader.isEmpty()) {
      return;
    }
    long startMillis = readClockMillis();
    var _ =
        directory
            .getPeers()
            .startCall(leader, Methods.PING_LEADER, new byte[0], Deadline.after(PING_TIMEOUT))
            .whenComplete(
                (response, _) -> {
                  if (!leader.equals(leaderName)) {
                    return;
                  }
                  if (response != null && response[0] == 1) {
                    long nowMillis = readClockMillis();
                    detector.recordDelay(nowMillis, nowMillis - startMillis);
                    detector.recordContact(nowMillis);
                  } else {
                    detector.recordRefusedPing();
                  }
                });
  }
}
