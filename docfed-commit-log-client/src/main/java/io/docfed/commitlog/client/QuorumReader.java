package io.docfed.commitlog.client;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.MemberReport;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.protocol.QuorumRead;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.TrafficClass;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link QuorumRead} at a time for all callers. A caller never joins the read in flight,
 * whose answers may predate its call: it waits for the next.
 *
 * <p>A read first asks only the majority that answered the previous one. Responses complete it on
 * the event loop, and a timer widens it to all members if it takes long.
 */
final class QuorumReader {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A read that had to queue starts no sooner after the previous one than this for each of that
   * one's callers. It bounds a busy client's cost, and does not delay the others. See
   * journal/search-cpu.md.
   */
  private static final long INTERVAL_NANOS_PER_CALLER = TimeUnit.MICROSECONDS.toNanos(200);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** How often a waiting caller checks for its cancellation. */
  private static final long CANCELLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("quorum-read-timer").factory());

  private final List<Peer> members;
  private final HeadTracker tracker;

  /** The read in flight, and the one that callers join. */
  private @Nullable Round current;

  private @Nullable Round next;
  private boolean retryScheduled;
  private long lastJoinNanos;
  private BitSet preferredMembers = new BitSet();
  private volatile int leaderIndex = -1;

  QuorumReader(List<Peer> members, HeadTracker tracker) {
    this.members = members;
    this.tracker = tracker;
    preferredMembers.set(0, members.size());
  }

  /** Returns the leader as of the last read, or -1. */
  int getLeaderIndex() {
    return leaderIndex;
  }

  /** Returns null if no quorum has answered by expiryNanos, a value of System.nanoTime. */
  @Nullable LogHead readHead(Deadline deadline, long expiryNanos) {
    CompletableFuture<LogHead> result = joinNextRound();
    LogHead head;
    do {
      head = RemoteConnection.poll(result, CANCELLATION_CHECK_NANOS, deadline);
    } while (head == null && System.nanoTime() - expiryNanos < 0);
    return head;
  }

  private CompletableFuture<LogHead> joinNextRound() {
    Round round;
    boolean isIdle;
    synchronized (this) {
      isIdle = current == null && next == null;
      round = next == null ? new Round() : next;
      next = round;
      round.callerCount++;
      lastJoinNanos = System.nanoTime();
      scheduleRetry();
    }
    if (isIdle) {
      startNextRound();
    }
    return round.result;
  }

  private void startNextRound() {
    Round round;
    BitSet memberIndexes;
    synchronized (this) {
      round = requireNonNull(next);
      next = null;
      current = round;
      memberIndexes = preferredMembers;
      round.request = Codecs.encode(tracker.getHead().position()::write);
      round.inFlight.or(memberIndexes);
      round.startNanos = System.nanoTime();
    }
    round.send(memberIndexes);
  }

  private synchronized void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      Future<?> _ = TIMER.schedule(this::retryCurrentRound, RETRY_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** Stops once every caller has timed out. The next caller then resumes the same read. */
  private void retryCurrentRound() {
    Round round;
    BitSet idleMembers = new BitSet();
    synchronized (this) {
      retryScheduled = false;
      long now = System.nanoTime();
      if ((current == null && next == null)
          || now - lastJoinNanos > RemoteConnection.UNAVAILABLE_TIMEOUT.toNanos()) {
        return;
      }
      scheduleRetry();
      round = current;
      if (round == null || now - round.startNanos < RETRY_NANOS / 2) {
        return;
      }
      idleMembers.set(0, members.size());
      idleMembers.andNot(round.inFlight);
      round.inFlight.or(idleMembers);
    }
    round.send(idleMembers);
  }

  private void acceptReport(Round round, int memberIndex, @Nullable MemberReport report) {
    Runnable completion;
    boolean hasNext;
    synchronized (this) {
      round.inFlight.clear(memberIndex);
      if (round != current || report == null) {
        return;
      }
      QuorumRead.Result confirmed = round.read.addReport(memberIndex, report);
      round.responders.set(memberIndex);
      if (confirmed == null) {
        return;
      }
      preferredMembers = selectMajority(confirmed.leaderIndex(), round.responders);
      leaderIndex = confirmed.leaderIndex();
      try {
        LogHead head = tracker.applyUpdate(confirmed.head());
        completion = () -> round.result.complete(head);
      } catch (DocfedException e) {
        completion = () -> round.result.completeExceptionally(e);
      }
      current = null;
      hasNext = next != null;
    }
    if (hasNext) {
      long intervalNanos =
          Math.min(MAX_INTERVAL_NANOS, round.callerCount * INTERVAL_NANOS_PER_CALLER);
      long delayNanos = round.startNanos + intervalNanos - System.nanoTime();
      if (delayNanos > 0) {
        Future<?> _ = TIMER.schedule(this::startNextRound, delayNanos, TimeUnit.NANOSECONDS);
      } else {
        startNextRound();
      }
    }
    completion.run();
  }

  private BitSet selectMajority(int leader, BitSet responders) {
    BitSet majority = new BitSet();
    majority.set(leader);
    for (int i = responders.nextSetBit(0);
        majority.cardinality() <= members.size() / 2;
        i = responders.nextSetBit(i + 1)) {
      majority.set(i);
    }
    return majority;
  }

  /** One read. The reader's monitor guards its fields. */
  private final class Round {
    final CompletableFuture<LogHead> result = new CompletableFuture<>();
    final QuorumRead read = new QuorumRead(members.size());
    final BitSet inFlight = new BitSet();
    final BitSet responders = new BitSet();
    byte[] request = {};
    int callerCount;
    long startNanos;

    void send(BitSet memberIndexes) {
      for (int i = memberIndexes.nextSetBit(0); i >= 0; i = memberIndexes.nextSetBit(i + 1)) {
        int memberIndex = i;
        ResponseListener listener =
            new ResponseListener() {
              @Override
              public void onResponse(byte[] payload) {
                acceptReport(Round.this, memberIndex, MemberReport.decode(payload));
              }

              @Override
              public void onFailure(DocfedException failure) {
                acceptReport(Round.this, memberIndex, null);
              }
            };
        Deadline deadline = Deadline.after(RemoteConnection.UNAVAILABLE_TIMEOUT);
        members
            .get(i)
            .send(TrafficClass.INTERACTIVE, Methods.READ_HEAD, request, deadline, listener);
      }
    }
  }
}
