package io.docfed.commitlog.client;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.commitlog.raft.QueryServer;
import io.docfed.commitlog.state.ArchiveAnswers;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.Deadline;
import io.docfed.model.io.ByteReader;
import io.docfed.storage.MemoryKeyValueStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A log of one member on the heap, which applies each command immediately. */
final class LocalConnection implements LogConnection {
  private LogStateMachine stateMachine = new LogStateMachine(new MemoryKeyValueStore());
  private QueryServer queryServer = new QueryServer(stateMachine);
  private final HeadTracker tracker;
  private final LongSupplier monotonicMillis;
  private final long startMillis;
  private final Consumer<Command> commandListener;

  LocalConnection(
      HeadTracker tracker, LongSupplier monotonicMillis, Consumer<Command> commandListener) {
    this.commandListener = commandListener;
    this.tracker = tracker;
    this.monotonicMillis = monotonicMillis;
    startMillis = monotonicMillis.getAsLong();
  }

  synchronized void deleteState() {
    stateMachine = new LogStateMachine(new MemoryKeyValueStore());
    queryServer = new QueryServer(stateMachine);
  }

  @Override
  public synchronized LogHead readHead(Deadline deadline) {
    return tracker.applyUpdate(
        ArchiveAnswers.computeHeadUpdate(stateMachine.getArchive(), tracker.getHead().position()));
  }

  @Override
  public synchronized Decision propose(Command command, Deadline deadline) {
    commandListener.accept(command);
    Decision decision =
        stateMachine.apply(
            stateMachine.getArchive().getState().getAppliedIndex() + 1,
            new EntryTime(
                monotonicMillis.getAsLong() - startMillis,
                System.currentTimeMillis(),
                stateMachine.getArchive().getLastCommit(null)),
            Command.read(new ByteReader(command.encode())));
    queryServer.signalCommits();
    return decision;
  }

  @Override
  public <R> R query(Query<R> query, long minimumNumber, Deadline deadline) {
    byte[] request = query.encodeRequest(minimumNumber);
    CompletableFuture<byte[]> response = queryServer.answerQuery(request, deadline::check);
    byte[] answer;
    while ((answer =
            RemoteConnection.poll(
                response, TimeUnit.MILLISECONDS.toNanos(Query.POLL_MILLIS), deadline))
        == null) {
      queryServer.endPolls();
    }
    return query.readAnswer(new ByteReader(answer));
  }

  @Override
  public void close() {}
}
