package io.docfed.commitlog.client;

import com.google.common.collect.Sets;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.HeadRequest;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.MemberReport;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.protocol.QuorumRead;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.ResponseListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link QuorumRead}s for all callers. A caller never joins a read in flight, whose answers
 * may predate its call: it waits for the next. Over a long link, a few reads overlap.
 *
 * <p>A read first asks only the majority that answered the previous one. Responses complete it on
 * the event loop, and a timer widens it to all members if it takes long.
 */
final class QuorumReader {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How often a read that has needed one retry asks again. */
  private static final long ELECTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /**
   * A read that had to queue starts no sooner after the previous one than this for each of that
   * one's callers. It bounds a busy client's cost, and does not delay the others. See
   * journal/search-cpu.md.
   */
  private static final long INTERVAL_NANOS_PER_CALLER = TimeUnit.MICROSECONDS.toNanos(200);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** One more read may be in flight for each such part of the shortest recent round trip. */
  private static final long NANOS_PER_OVERLAPPING_READ = TimeUnit.MICROSECONDS.toNanos(700);

  private static final int MAX_READS_IN_FLIGHT = 4;

  /** How often a waiting caller checks for its cancellation. */
  private static final long CANCELLATION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final QuorumRead UNSTARTED_READ = new QuorumRead(Membership.NONE);

  static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("quorum-read-timer").factory());

  private final MemberPeers peers;
  private final HeadTracker tracker;
  private final Consumer<String> leaderListener;

  /** The reads in flight, oldest first. */
  private final Deque<Round> rounds = new ArrayDeque<>();

  /** The read that callers join. */
  private @Nullable Round next;

  private boolean isStartScheduled;
  private boolean isRetryScheduled;
  private long lastJoinNanos;
  private long earliestStartNanos;
  private long shortestRoundTripNanos;
  private Set<String> preferredNames;

  /** The membership of the last confirmed leader. */
  private volatile Membership membership = Membership.NONE;

  private long membershipFingerprint;
  private volatile @Nullable String leaderName;

  /** The listener receives the name of each new leader, and must not block. */
  QuorumReader(MemberPeers peers, HeadTracker tracker, Consumer<String> leaderListener) {
    this.peers = peers;
    this.tracker = tracker;
    this.leaderListener = leaderListener;
    preferredNames = peers.listKnownNames();
  }

  /** Returns the leader as of the last read, or null before the first. */
  @Nullable String getLeaderName() {
    return leaderName;
  }

  Membership getMembership() {
    return membership;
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

  /** Starts a read that asks all members at once, unless one is in flight. Does not block. */
  void searchLeader() {
    synchronized (this) {
      if (!rounds.isEmpty()) {
        return;
      }
      preferredNames = peers.listKnownNames();
    }
    var _ = joinNextRound();
  }

  private CompletableFuture<LogHead> joinNextRound() {
    Round round;
    synchronized (this) {
      lastJoinNanos = System.nanoTime();
      if (next == null && rounds.isEmpty()) {
        earliestStartNanos = lastJoinNanos;
      }
      round = next == null ? new Round() : next;
      next = round;
      round.callerCount++;
      scheduleRetry(RETRY_NANOS);
    }
    startNextRoundIfDue();
    return round.result;
  }

  private void startNextRoundIfDue() {
    Round round;
    Set<String> names;
    byte[] request;
    synchronized (this) {
      round = next;
      long maxRoundCount =
          Math.min(1 + shortestRoundTripNanos / NANOS_PER_OVERLAPPING_READ, MAX_READS_IN_FLIGHT);
      if (round == null || isStartScheduled || rounds.size() >= maxRoundCount) {
        return;
      }
      long nowNanos = System.nanoTime();
      if (earliestStartNanos - nowNanos > 0) {
        isStartScheduled = true;
        Future<?> _ =
            TIMER.schedule(
                this::runScheduledStart, earliestStartNanos - nowNanos, TimeUnit.NANOSECONDS);
        return;
      }
      next = null;
      rounds.add(round);
      earliestStartNanos =
          nowNanos + Math.min(MAX_INTERVAL_NANOS, round.callerCount * INTERVAL_NANOS_PER_CALLER);
      names = preferredNames;
      request = new HeadRequest(tracker.getHead().position(), membershipFingerprint).encode();
      round.read = new QuorumRead(membership);
      round.inFlight.addAll(names);
      round.startNanos = nowNanos;
    }
    round.send(names, request);
  }

  private void runScheduledStart() {
    synchronized (this) {
      isStartScheduled = false;
    }
    startNextRoundIfDue();
  }

  private synchronized void scheduleRetry(long delayNanos) {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      Future<?> _ = TIMER.schedule(this::retryNewestRound, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Asks every member whose answer is not pending, and for the current addresses too. Stops once
   * every caller has timed out. The next caller then resumes the same read.
   */
  private void retryNewestRound() {
    Round round;
    Set<String> idleNames;
    byte[] request;
    synchronized (this) {
      isRetryScheduled = false;
      long nowNanos = System.nanoTime();
      if ((rounds.isEmpty() && next == null)
          || nowNanos - lastJoinNanos > RemoteConnection.UNAVAILABLE_TIMEOUT.toNanos()) {
        return;
      }
      long ageNanos = rounds.isEmpty() ? 0 : nowNanos - rounds.getFirst().startNanos;
      boolean isLate = ageNanos >= RETRY_NANOS / 2 + shortestRoundTripNanos;
      scheduleRetry(isLate && ageNanos < 25 * RETRY_NANOS ? ELECTION_POLL_NANOS : RETRY_NANOS);
      if (!isLate) {
        return;
      }
      round = rounds.getLast();
      idleNames = Sets.difference(peers.listKnownNames(), round.inFlight).immutableCopy();
      round.inFlight.addAll(idleNames);
      request = new HeadRequest(tracker.getHead().position(), 0).encode();
    }
    round.send(idleNames, request);
  }

  private void acceptReport(Round round, String name, @Nullable MemberReport report) {
    MemberList members = report == null ? null : report.members();
    if (report != null && members != null) {
      members
          .nodes()
          .forEach(report.head() != null ? peers::putAddress : peers::putAddressIfAbsent);
    }
    Consumer<Round> completion;
    List<Round> ended = new ArrayList<>();
    QuorumRead.Result confirmed;
    boolean hasNewLeader;
    synchronized (this) {
      round.inFlight.remove(name);
      confirmed =
          report == null || !rounds.contains(round) ? null : round.read.addReport(name, report);
      if (confirmed == null) {
        return;
      }
      hasNewLeader = !confirmed.leaderName().equals(leaderName);
      recordResult(round, confirmed);
      try {
        LogHead head = tracker.applyUpdate(confirmed.head());
        completion = waiting -> waiting.result.complete(head);
      } catch (DocfedException e) {
        completion = waiting -> waiting.result.completeExceptionally(e);
      }
      // This read also began after the callers of the earlier ones.
      while (rounds.contains(round)) {
        ended.add(rounds.removeFirst());
      }
    }
    startNextRoundIfDue();
    ended.forEach(completion);
    if (hasNewLeader) {
      leaderListener.accept(confirmed.leaderName());
    }
  }

  private void recordResult(Round round, QuorumRead.Result confirmed) {
    // The estimate falls at once, and rises by at most 1.6% for each read.
    shortestRoundTripNanos =
        Math.min(
            System.nanoTime() - round.startNanos,
            shortestRoundTripNanos + Math.max(shortestRoundTripNanos / 64, 5000));
    if (!confirmed.membership().equals(membership)) {
      membership = confirmed.membership();
      membershipFingerprint = membership.computeFingerprint();
    }
    leaderName = confirmed.leaderName();
    Set<String> quorum = new HashSet<>(Set.of(confirmed.leaderName()));
    for (String name : membership.listNames()) {
      if (round.read.hasConfirmed(name) && !membership.isQuorum(quorum::contains)) {
        quorum.add(name);
      }
    }
    preferredNames = quorum;
  }

  /** One read. The reader's monitor guards its fields. */
  private final class Round {
    final CompletableFuture<LogHead> result = new CompletableFuture<>();
    final Set<String> inFlight = new HashSet<>();
    QuorumRead read = UNSTARTED_READ;
    int callerCount;
    long startNanos;

    void send(Set<String> names, byte[] request) {
      for (String name : names) {
        ResponseListener listener =
            new ResponseListener() {
              @Override
              public void onResponse(byte[] payload) {
                acceptReport(Round.this, name, MemberReport.decode(payload));
              }

              @Override
              public void onFailure(DocfedException failure) {
                acceptReport(Round.this, name, null);
              }
            };
        Deadline deadline = Deadline.after(RemoteConnection.UNAVAILABLE_TIMEOUT);
        peers.send(name, Methods.READ_HEAD, request, deadline, listener);
      }
    }
  }
}
