package io.docfed.commitlog.client;

import static java.util.Objects.requireNonNull;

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
import java.util.HashSet;
import java.util.Set;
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

  private static final QuorumRead UNSTARTED_READ = new QuorumRead(Membership.NONE);

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("quorum-read-timer").factory());

  private final MemberPeers peers;
  private final HeadTracker tracker;

  /** The read in flight, and the one that callers join. */
  private @Nullable Round current;

  private @Nullable Round next;
  private boolean retryScheduled;
  private long lastJoinNanos;
  private Set<String> preferredNames;

  /** The membership of the last confirmed leader. */
  private volatile Membership membership = Membership.NONE;

  private long membershipFingerprint;
  private volatile @Nullable String leaderName;

  QuorumReader(MemberPeers peers, HeadTracker tracker) {
    this.peers = peers;
    this.tracker = tracker;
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
    Set<String> names;
    byte[] request;
    synchronized (this) {
      round = requireNonNull(next);
      next = null;
      current = round;
      names = preferredNames;
      request = new HeadRequest(tracker.getHead().position(), membershipFingerprint).encode();
      round.read = new QuorumRead(membership);
      round.inFlight.addAll(names);
      round.startNanos = System.nanoTime();
    }
    round.send(names, request);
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
    }
    askMembers(round, peers.listKnownNames());
  }

  /** Skips the members whose answer is pending. The request asks for the current addresses. */
  private void askMembers(Round round, Set<String> names) {
    Set<String> idleNames;
    byte[] request;
    synchronized (this) {
      if (round != current) {
        return;
      }
      idleNames = Sets.difference(names, round.inFlight).immutableCopy();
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
    Runnable completion;
    boolean hasNext;
    synchronized (this) {
      round.inFlight.remove(name);
      if (round != current || report == null) {
        return;
      }
      QuorumRead.Result confirmed = round.read.addReport(name, report);
      if (confirmed == null) {
        return;
      }
      recordLeader(confirmed, round.read);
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

  private void recordLeader(QuorumRead.Result confirmed, QuorumRead read) {
    if (!confirmed.membership().equals(membership)) {
      membership = confirmed.membership();
      membershipFingerprint = membership.computeFingerprint();
    }
    leaderName = confirmed.leaderName();
    Set<String> quorum = new HashSet<>(Set.of(confirmed.leaderName()));
    for (String name : membership.listNames()) {
      if (read.hasConfirmed(name) && !membership.isQuorum(quorum::contains)) {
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
