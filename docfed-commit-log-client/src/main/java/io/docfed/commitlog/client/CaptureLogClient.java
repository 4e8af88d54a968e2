package io.docfed.commitlog.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import java.util.List;
import java.util.Map;

/** Sends the commands and queries of live sources through a client's connection. */
record CaptureLogClient(CommitLog log, LogConnection connection) implements CaptureLog {
  @Override
  public Decision commitCapture(CaptureRequest request, Deadline deadline) {
    return connection.propose(new Command.Capture(request), deadline);
  }

  @Override
  public Decision uploadChunk(CaptureChunk chunk, Deadline deadline) {
    return connection.propose(new Command.UploadCapture(chunk), deadline);
  }

  @Override
  public Map<String, CaptureState> readStates(Deadline deadline) {
    return connection.query(
        new Query.CaptureStates(), log.readSnapshot(deadline).number(), deadline);
  }

  @Override
  public Map<String, MirrorHead> readHeads(long snapshot, Deadline deadline) {
    return connection.query(new Query.MirrorHeadsAt(snapshot), snapshot, deadline);
  }

  @Override
  public List<CommittedAttempt> readAttempts(
      String sourceName, long firstNumber, Deadline deadline) {
    return connection.query(
        new Query.Attempts(sourceName, firstNumber), log.readSnapshot(deadline).number(), deadline);
  }

  @Override
  public long readHistoryId(Deadline deadline) {
    return connection.query(new Query.HistoryId(), log.readSnapshot(deadline).number(), deadline);
  }

  @Override
  public MirrorCondition readCondition(String sourceName, MirrorHead head, Deadline deadline) {
    long number = head.conditionCommit();
    return number == 0
        ? MirrorCondition.NOT_LOADED
        : connection.query(new Query.MirrorConditionAt(sourceName, number), number, deadline);
  }
}
