package io.docfed.source.node.migration;

import io.docfed.model.change.Snapshot;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.lifecycle.ReplicaContext;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Verifies and records, before a replica answers, what earlier releases have left undone. */
public final class UpgradeCheck {
  private final ReplicaContext context;
  private final ExternalRows externalRows;
  private final UpgradeRecord record;

  public UpgradeCheck(ReplicaContext context, ExternalRows externalRows) {
    this.context = context;
    this.externalRows = externalRows;
    record = new UpgradeRecord(context, externalRows.commits());
  }

  /** Returns why the store, which has applied head, may not answer yet, or null. */
  public @Nullable StatusReason findRefusal(Snapshot head) {
    if (!StoredMapping.hasManagedDatabase(context.shard())) {
      return null;
    }
    // The checksum of a forced adoption includes the rows without a header.
    boolean wasForced = completeForcedAdoption();
    Map<String, byte[]> metadata = context.log().readMetadata(context.lifetime());
    if (!record.isPending(metadata)) {
      return null;
    }
    String refusal =
        wasForced ? null : externalRows.replicaComparison().findRefusal(head, context.lifetime());
    if (refusal != null) {
      return Code.AWAITING_REPLICA.withMessage(externalRows.adoption().appendRemedy(refusal));
    }
    if (wasForced || context.state().isProposed()) {
      UpgradeRecord.markRecorded(context.shard(), context.log(), context.lifetime());
    } else {
      record.tryRecordValues(metadata);
    }
    return Code.ADOPTING.withMessage("it is recording the rows that it has adopted");
  }

  /**
   * Returns whether a release of format 2 has forced the shard's rows. It raised the version floor
   * after its commit, and kept the expiry of the snapshots in memory, so this repeats both.
   */
  private boolean completeForcedAdoption() {
    long fence =
        ForcedAdoptions.findLastFence(
            context.shard(), context.log().readMetadata(context.lifetime()));
    if (fence != 0) {
      context
          .storage()
          .run(data -> externalRows.replacedRows().expireSnapshots(data, fence, fence));
    }
    return fence != 0;
  }
}
