package io.docfed.commitlog.client;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.DecisionCodec;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.CoarseTimer;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.rpc.ClientCall;
import io.docfed.rpc.PeerUnavailableException;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Calls the leader of a replicated log, and follows it through elections. */
final class RemoteConnection implements LogConnection {
  /** How long an operation is retried. It covers several elections. */
  static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(5);

  /** A paused leader never answers, so a call that is this late searches for a newer one. */
  private static final long LEADER_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The same for a poll, while a request waits for a commit that it should bring. */
  private static final long EXPECTED_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record PendingCall(String leaderName, CompletableFuture<byte[]> response) {}

  /** The mean wait of a failed poll whose commits no request is waiting for. */
  private static final long IDLE_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final MemberPeers peers;

  /** Ends the waits of failed polls. */
  private volatile CompletableFuture<Boolean> pollDemand = new CompletableFuture<>();

  private final QuorumReader reader;

  private final Set<PendingCall> pendingCalls = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean isExpectingPage = new AtomicBoolean();
  private final AtomicLong pageCount = new AtomicLong();
  private volatile long polledHeadNumber;

  RemoteConnection(MemberPeers peers, HeadTracker tracker) {
    this.peers = peers;
    reader = new QuorumReader(peers, tracker, this::redirectCalls);
  }

  private void resumePolls() {
    CompletableFuture<Boolean> demand = pollDemand;
    pollDemand = new CompletableFuture<>();
    demand.complete(true);
  }

  /**
   * When a leader dies, all followers' searches for the next would take the cores from its
   * election.
   */
  private void awaitPollDemand(Deadline deadline) {
    CompletableFuture<Boolean> demand = pollDemand;
    if (!isExpectingPage.get()) {
      var _ =
          poll(
              demand,
              ThreadLocalRandom.current()
                  .nextLong(IDLE_RETRY_DELAY_NANOS / 2, IDLE_RETRY_DELAY_NANOS * 3 / 2),
              deadline);
    }
  }

  private void redirectCalls(String leaderName) {
    resumePolls();
    for (PendingCall call : pendingCalls) {
      if (!call.leaderName().equals(leaderName)) {
        call.response().completeExceptionally(createUnavailableException("its leader has changed"));
      }
    }
  }

  @Override
  public void expectCommit(long number) {
    if (number > polledHeadNumber && isExpectingPage.compareAndSet(false, true)) {
      resumePolls();
      schedulePageCheck(pageCount.get(), System.nanoTime());
    }
  }

  private void schedulePageCheck(long knownPageCount, long startNanos) {
    Runnable check =
        () -> {
          if (pageCount.get() != knownPageCount
              || System.nanoTime() - startNanos
                  > TimeUnit.MILLISECONDS.toNanos(Query.POLL_MILLIS)) {
            isExpectingPage.set(false);
            return;
          }
          if (!pendingCalls.isEmpty()) {
            reader.searchLeader();
          }
          schedulePageCheck(knownPageCount, startNanos);
        };
    Future<?> _ = QuorumReader.TIMER.schedule(check, EXPECTED_COMMIT_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Returns the leader and the members as of a read that starts after the call. */
  LogMembers.State readMembers(Deadline deadline) {
    readHead(deadline);
    MemberList members = peers.createList(reader.getMembership());
    return new LogMembers.State(
        requireNonNull(reader.getLeaderName()), members.membership(), members.nodes());
  }

  @Override
  public List<Topology.Node> listKnownMembers() {
    return peers.createList(reader.getMembership()).listSettledNodes();
  }

  @Override
  public LogHead readHead(Deadline deadline) {
    return readHead(deadline, System.nanoTime() + UNAVAILABLE_TIMEOUT.toNanos());
  }

  private LogHead readHead(Deadline deadline, long expiryNanos) {
    LogHead head = reader.readHead(deadline, expiryNanos);
    if (head == null) {
      throw createUnavailableException("no leader was confirmed by a majority of its members");
    }
    return head;
  }

  @Override
  public Decision propose(Command command, Deadline deadline) {
    TrafficClass trafficClass = command.isUpload() ? TrafficClass.BULK : TrafficClass.INTERACTIVE;
    return DecisionCodec.decodeDecision(
        callLeader(trafficClass, Methods.PROPOSE, command.encode(), /* isPoll= */ false, deadline));
  }

  @Override
  public <R> R query(Query<R> query, long minimumNumber, Deadline deadline) {
    TrafficClass trafficClass =
        query instanceof Query.ChunkContent || query instanceof Query.ImportChunk
            ? TrafficClass.BULK
            : TrafficClass.INTERACTIVE;
    byte[] request = query.encodeRequest(minimumNumber);

    R answer =
        query.readAnswer(
            new ByteReader(
                callLeader(
                    trafficClass,
                    Methods.QUERY,
                    request,
                    query instanceof Query.Commits,
                    deadline)));
    if (answer instanceof Query.Commits.Page page) {
      polledHeadNumber = page.headNumber();
      pageCount.incrementAndGet();
    }
    return answer;
  }

  private byte[] callLeader(
      TrafficClass trafficClass, int method, byte[] request, boolean isPoll, Deadline deadline) {
    long checkNanos =
        LEADER_CHECK_NANOS + (isPoll ? TimeUnit.MILLISECONDS.toNanos(Query.POLL_MILLIS) : 0);
    long expiryNanos = System.nanoTime() + UNAVAILABLE_TIMEOUT.toNanos();
    if (reader.getLeaderName() == null) {
      readHead(deadline, expiryNanos);
    }
    while (true) {
      String leaderName = requireNonNull(reader.getLeaderName());
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      ClientCall call =
          peers
              .getPeer(leaderName)
              .send(
                  trafficClass,
                  method,
                  request,
                  deadline,
                  ResponseListener.createCompleting(response));
      PendingCall pending = new PendingCall(leaderName, response);
      pendingCalls.add(pending);
      String reason = "its leader did not answer";
      try {
        while (leaderName.equals(reader.getLeaderName()) && System.nanoTime() - expiryNanos < 0) {
          byte[] payload = poll(response, checkNanos, deadline);
          if (payload != null) {
            return payload;
          }
          readHead(deadline, expiryNanos);
        }
      } catch (DocfedException e) {
        if (!isRetryable(e)) {
          throw e;
        }
        reason = e.getMessage();
        if (leaderName.equals(reader.getLeaderName())) {
          if (isPoll) {
            awaitPollDemand(deadline);
          }
          LockSupport.parkNanos(RETRY_DELAY_NANOS);
          readHead(deadline, expiryNanos);
        }
      } finally {
        pendingCalls.remove(pending);
        if (response.state() != Future.State.SUCCESS) {
          call.cancel();
        }
      }
      if (System.nanoTime() - expiryNanos >= 0) {
        throw createUnavailableException(reason);
      }
    }
  }

  static boolean isRetryable(DocfedException failure) {
    return failure instanceof PeerUnavailableException
        || failure.getCode() == ErrorCode.OVERLOADED
        || (failure.getCode() == ErrorCode.COMMIT_LOG_UNAVAILABLE
            && !(failure instanceof LogDivergedException));
  }

  /** Returns the future's value, or null after timeoutNanos. Leaves the future to other waiters. */
  static <T> @Nullable T poll(CompletableFuture<T> future, long timeoutNanos, Deadline deadline) {
    try {
      return CoarseTimer.getResult(future, Math.min(timeoutNanos, deadline.getRemainingNanos()));
    } catch (TimeoutException _) {
      deadline.check();
      return null;
    } catch (ExecutionException e) {
      throw (DocfedException) requireNonNull(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw deadline.toException();
    }
  }

  private static DocfedException createUnavailableException(String reason) {
    return new DocfedException(
        ErrorCode.COMMIT_LOG_UNAVAILABLE, "the commit log is unavailable: " + reason);
  }

  @Override
  public void close() {
    peers.close();
  }
}
