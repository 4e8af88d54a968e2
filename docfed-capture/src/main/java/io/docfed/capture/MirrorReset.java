package io.docfed.capture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdRange;
import java.util.UUID;

/** Returns a mirror to its state before the first load. See journal/live-reload.md. */
final class MirrorReset {
  private MirrorReset() {}

  /** The next session needs a new lease. */
  static void commitReset(CaptureEnvironment environment, CaptureLease lease) {
    Checkpoint checkpoint = lease.getCheckpoint();
    if (checkpoint.position().length == 0) {
      return;
    }
    lease.setPhase(CaptureStatus.Phase.LOADING, "");
    lease.commit(
        new Checkpoint(checkpoint.clusterId(), new byte[0], null, checkpoint.attemptIds(), false),
        null,
        new CaptureRequest.Change(
            new CommitRecord.Import(
                CaptureState.RESET_PREFIX + UUID.randomUUID(),
                Maps.toMap(
                    Lists.transform(
                        environment.federation().getShards(environment.source()), Shard::getName),
                    _ -> new byte[0]),
                IdRange.ALL),
            CaptureRequest.UNCHECKED,
            MirrorCondition.NOT_LOADED));
  }
}
