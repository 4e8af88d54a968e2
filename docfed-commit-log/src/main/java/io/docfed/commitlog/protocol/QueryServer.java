package io.docfed.commitlog.protocol;

import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.Codecs;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Answers queries from a state machine, and holds a follower's query until it has a commit. */
public final class QueryServer {
  /** The longest that a follower's query waits. Its client notices a silent leader after that. */
  public static final long POLL_MILLIS = 500;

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

  /** Encodes a query that only a node with commit minimumNumber may answer. */
  public static byte[] encodeRequest(Query<?> query, long minimumNumber) {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(minimumNumber);
    query.write(output);
    return output.toByteArray();
  }

  /**
   * Answers a request, blocking for at most {@link #POLL_MILLIS}.
   *
   * @param leaderCheck throws unless this node leads. A follower may apply a commit before its
   *     leader does, and must not reveal what a snapshot read could still miss
   */
  public byte[] answer(byte[] request, Runnable leaderCheck, Deadline deadline) {
    ByteReader input = new ByteReader(request);
    long minimumNumber = input.readVarLong();
    Query<?> query = Query.read(input);
    leaderCheck.run();
    if (query instanceof Query.Commits commits) {
      awaitCommit(commits, deadline);
    }
    Archive archive = stateMachine.getArchive();
    leaderCheck.run();
    if (archive.getLastCommit(null) < minimumNumber) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE, "this node has not applied commit " + minimumNumber);
    }
    return Codecs.encode(output -> query.writeAnswer(archive, output));
  }

  /** Wakes the followers of the commits applied since the last call. For the applying thread. */
  public void signalCommits() {
    Archive archive = stateMachine.getArchive();
    if (archive.getLastCommit(null) == signalledNumber) {
      return;
    }
    signals.forEach(
        (filter, signal) -> {
          if (filter.hasCommit(archive, signalledNumber)) {
            signals.remove(filter);
            signal.complete(true);
          }
        });
    signalledNumber = archive.getLastCommit(null);
  }

  private void awaitCommit(Query.Commits query, Deadline deadline) {
    Filter filter = new Filter(query.shardName(), query.range());
    long expiryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS);
    try {
      while (true) {
        // The signal is registered first, so that a commit after the check below completes it.
        CompletableFuture<Boolean> signal =
            signals.computeIfAbsent(filter, _ -> new CompletableFuture<>());
        if (filter.hasCommit(stateMachine.getArchive(), query.after().number())) {
          return;
        }
        long timeoutNanos = Math.min(expiryNanos - System.nanoTime(), deadline.remainingNanos());
        signal.get(timeoutNanos, TimeUnit.NANOSECONDS);
      }
    } catch (TimeoutException | ExecutionException _) {
      // An empty page still advances the follower's position and horizon.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw deadline.toException();
    }
  }
}
