package io.docfed.commitlog.raft;

import io.docfed.commitlog.protocol.Query;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveAnswers;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers queries from a state machine, and holds a follower's query until it has a commit. */
public final class QueryServer {
  private static final int MAX_INLINE_LAG = 256;

  private final LogStateMachine stateMachine;

  /** The commits that a follower asks for. */
  private record Filter(@Nullable String shardName, IdRange range) {
    boolean hasCommit(Archive archive, long afterNumber) {
      return archive.getLastCommit(shardName) > afterNumber
          && (range.isAll() || archive.mayHaveChanged(range, afterNumber));
    }
  }

  /** Completed by the next commit that passes the filter. Only the followers concerned wake up. */
  private final Map<Filter, CompletableFuture<Boolean>> signals = new ConcurrentHashMap<>();

  private long signalledNumber;

  public QueryServer(LogStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  /**
   * Answers a request without blocking. A follower's query waits for a commit, or else for {@link
   * #endPolls}.
   *
   * @param leaderCheck throws unless this node leads. A follower may apply a commit before its
   *     leader does, and must not reveal what a snapshot read could still miss
   */
  public CompletableFuture<byte[]> answerQuery(byte[] request, Runnable leaderCheck) {
    ByteReader input = new ByteReader(request);
    long minimumNumber = input.readVarLong();
    Query<?> query = Query.read(input);
    leaderCheck.run();
    Supplier<byte[]> reader =
        () -> {
          Archive archive = stateMachine.getArchive();
          leaderCheck.run();
          if (archive.getLastCommit(null) < minimumNumber) {
            throw new DocfedException(
                ErrorCode.COMMIT_LOG_UNAVAILABLE,
                "this node has not applied commit " + minimumNumber);
          }
          return encodeAnswer(query, archive);
        };
    return query instanceof Query.Commits commits
        ? getSignal(commits)
            .thenApplyAsync(_ -> reader.get(), task -> runFollowerRead(commits, task))
        : CompletableFuture.supplyAsync(reader, Thread::startVirtualThread);
  }

  /** Reads again if changes have expired meanwhile, because a later entry may have deleted them. */
  private byte[] encodeAnswer(Query<?> query, Archive archive) {
    try {
      byte[] answer = Codecs.encode(output -> ArchiveAnswers.writeAnswer(query, archive, output));
      if (!hasExpiredSince(archive)) {
        return answer;
      }
    } catch (RuntimeException e) {
      if (!hasExpiredSince(archive)) {
        throw e;
      }
    }
    return encodeAnswer(query, stateMachine.getArchive());
  }

  private boolean hasExpiredSince(Archive archive) {
    return stateMachine.getArchive().getState().getExpiredNumber()
        != archive.getState().getExpiredNumber();
  }

  /** Waking another thread costs more than reading a few recent commits, which are in memory. */
  private void runFollowerRead(Query.Commits query, Runnable task) {
    if (stateMachine.getArchive().getLastCommit(null) - query.after().number() <= MAX_INLINE_LAG) {
      task.run();
    } else {
      Thread.startVirtualThread(task);
    }
  }

  /**
   * Answers every waiting follower. An empty page still advances its position and horizon. Call
   * this every {@link Query#POLL_MILLIS}.
   */
  public void endPolls() {
    signals.keySet().forEach(this::completeSignal);
  }

  /** Wakes the followers of the commits applied since the last call. For the applying thread. */
  public void signalCommits() {
    Archive archive = stateMachine.getArchive();
    if (archive.getLastCommit(null) == signalledNumber) {
      return;
    }
    signals.forEach(
        (filter, _) -> {
          if (filter.hasCommit(archive, signalledNumber)) {
            completeSignal(filter);
          }
        });
    signalledNumber = archive.getLastCommit(null);
  }

  private void completeSignal(Filter filter) {
    CompletableFuture<Boolean> signal = signals.remove(filter);
    if (signal != null) {
      signal.complete(true);
    }
  }

  private CompletableFuture<Boolean> getSignal(Query.Commits query) {
    Filter filter = new Filter(query.shardName(), query.range());
    // The signal is registered first, so that a commit after the check below completes it.
    CompletableFuture<Boolean> signal =
        signals.computeIfAbsent(filter, _ -> new CompletableFuture<>());
    return filter.hasCommit(stateMachine.getArchive(), query.after().number())
        ? CompletableFuture.completedFuture(true)
        : signal;
  }
}
