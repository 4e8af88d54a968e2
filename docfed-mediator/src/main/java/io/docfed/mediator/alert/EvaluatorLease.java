package io.docfed.mediator.alert;

import io.docfed.commitlog.RecordStore;
import io.docfed.model.Deadline;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The right to write alerts. Each write is guarded by the checkpoint and replaces it, so a replaced
 * evaluator writes nothing, whatever its clock says. Time only decides when to take over.
 */
final class EvaluatorLease {
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Another mediator has taken over. */
  static final class LostException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final AlertEvaluator.Environment environment;
  private AlertRecords.Checkpoint checkpoint;
  private long writeMillis;

  /** Replaces the observed checkpoint, which is null if there is none, or throws. */
  EvaluatorLease(
      AlertEvaluator.Environment environment,
      byte @Nullable [] observed,
      long firstPosition,
      Deadline deadline) {
    this.environment = environment;
    checkpoint =
        observed == null
            ? new AlertRecords.Checkpoint(0, firstPosition, 0, "")
            : AlertRecords.Checkpoint.decode(observed);
    replaceCheckpoint(
        observed, checkpoint.position(), 0, checkpoint.pendingReason(), Map.of(), deadline);
  }

  AlertRecords.Checkpoint getCheckpoint() {
    return checkpoint;
  }

  boolean isRenewalDue() {
    return environment.clock().millis() - writeMillis >= RENEWAL_INTERVAL.toMillis();
  }

  /** Writes records without advancing the position. */
  void writeRecords(Map<String, Optional<byte[]>> changes, Deadline deadline) {
    advancePosition(checkpoint.position(), 0, checkpoint.pendingReason(), changes, deadline);
  }

  void advancePosition(
      long position,
      long newAlertCount,
      String pendingReason,
      Map<String, Optional<byte[]>> changes,
      Deadline deadline) {
    replaceCheckpoint(
        checkpoint.encode(), position, newAlertCount, pendingReason, changes, deadline);
  }

  private void replaceCheckpoint(
      byte @Nullable [] expected,
      long position,
      long newAlertCount,
      String pendingReason,
      Map<String, Optional<byte[]>> changes,
      Deadline deadline) {
    AlertRecords.Checkpoint next =
        new AlertRecords.Checkpoint(
            environment.random().nextLong(),
            position,
            checkpoint.alertCount() + newAlertCount,
            pendingReason);
    Map<String, Optional<byte[]>> allChanges = new HashMap<>(changes);
    allChanges.put(AlertRecords.CHECKPOINT_KEY, Optional.of(next.encode()));
    RecordStore records = environment.records();
    if (!records.tryWrite(AlertRecords.CHECKPOINT_KEY, expected, allChanges, deadline)
        && !Arrays.equals(
            records.readValue(AlertRecords.CHECKPOINT_KEY, deadline), next.encode())) {
      throw new LostException();
    }
    checkpoint = next;
    writeMillis = environment.clock().millis();
  }
}
