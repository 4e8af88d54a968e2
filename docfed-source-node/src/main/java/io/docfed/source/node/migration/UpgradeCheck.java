package io.docfed.source.node.migration;

import io.docfed.model.change.Snapshot;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.lifecycle.ReplicaContext;
import org.jspecify.annotations.Nullable;

/** Verifies and records, before a replica answers, what earlier releases have left undone. */
public final class UpgradeCheck {
  private final ReplicaContext context;
  private final ExternalRows externalRows;

  public UpgradeCheck(ReplicaContext context, ExternalRows externalRows) {
    this.context = context;
    this.externalRows = externalRows;
  }

  /** Returns why the store, which has applied head, may not answer yet, or null. */
  public @Nullable StatusReason findRefusal(Snapshot head) {
    Adoption adoption = externalRows.adoption();
    // The checksum of a forced adoption includes the rows without a header.
    if (!completeForcedAdoption()) {
      String refusal =
          externalRows
              .replicaComparison()
              .findRefusal(head, adoption.isUpgradePending(), context.lifetime());
      if (refusal != null) {
        return Code.AWAITING_REPLICA.withMessage(adoption.appendRemedy(refusal));
      }
    }
    return adoption.tryComplete(head.getLastCommit(context.shard()))
        ? null
        : Code.ADOPTING.withMessage("it is recording the rows that it has adopted");
  }

  /**
   * Returns whether a release of format 2 has forced the shard's rows. It raised the version floor
   * after its commit, and kept the expiry of the snapshots in memory, so this repeats both.
   */
  private boolean completeForcedAdoption() {
    long fence =
        StoredMapping.hasManagedDatabase(context.shard())
            ? ForcedAdoptions.findLastFence(
                context.shard(), context.log().readMetadata(context.lifetime()))
            : 0;
    if (fence != 0) {
      context
          .storage()
          .run(data -> externalRows.replacedRows().expireSnapshots(data, fence, fence));
    }
    return fence != 0;
  }
}
