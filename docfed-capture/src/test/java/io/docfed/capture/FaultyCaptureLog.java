package io.docfed.capture;

import io.docfed.capture.CaptureSimulation.Defect;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.model.Deadline;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The log as the nodes of a {@link CaptureSimulation} reach it.
 *
 * @param sender may lose, repeat or delay a write
 * @param commitListener runs after the log has decided a request
 */
record FaultyCaptureLog(
    CaptureLog log,
    Defect defect,
    Function<Supplier<Decision>, Decision> sender,
    Consumer<CaptureRequest> commitListener)
    implements CaptureLog {
  @Override
  public Decision commitCapture(CaptureRequest request, Deadline deadline) {
    return sender.apply(
        () -> {
          Decision decision = log.commitCapture(applyDefect(request, deadline), deadline);
          commitListener.accept(request);
          return decision;
        });
  }

  private CaptureRequest applyDefect(CaptureRequest request, Deadline deadline) {
    CaptureRequest.Change change = request.change();
    return new CaptureRequest(
        request.sourceName(),
        defect == Defect.IGNORES_SEQUENCE
            ? readStates(deadline)
                .getOrDefault(request.sourceName(), CaptureState.INITIAL)
                .sequence()
            : request.sequence(),
        request.requestId(),
        request.holderId(),
        request.definitionVersion(),
        request.checkpoint(),
        request.status(),
        request.freshAsOf(),
        defect == Defect.IGNORES_OTHER_PARTITIONS && change != null
            ? new CaptureRequest.Change(change.body(), CaptureRequest.UNCHECKED, change.condition())
            : change);
  }

  @Override
  public Decision uploadChunk(CaptureChunk chunk, Deadline deadline) {
    return sender.apply(() -> log.uploadChunk(chunk, deadline));
  }

  @Override
  public Map<String, CaptureState> readStates(Deadline deadline) {
    return log.readStates(deadline);
  }

  @Override
  public Map<String, MirrorHead> readHeads(long snapshot, Deadline deadline) {
    return log.readHeads(snapshot, deadline);
  }

  @Override
  public List<CommittedAttempt> readAttempts(
      String sourceName, long firstNumber, Deadline deadline) {
    List<CommittedAttempt> page = log.readAttempts(sourceName, firstNumber, deadline);
    return page.subList(0, Math.min(3, page.size()));
  }

  @Override
  public long readHistoryId(Deadline deadline) {
    return log.readHistoryId(deadline);
  }

  @Override
  public MirrorCondition readCondition(String sourceName, MirrorHead head, Deadline deadline) {
    return log.readCondition(sourceName, head, deadline);
  }
}
