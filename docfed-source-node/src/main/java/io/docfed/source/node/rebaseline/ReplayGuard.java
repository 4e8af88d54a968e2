package io.docfed.source.node.rebaseline;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.Shard;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.ExternalRows;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.storage.ShardStorage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps amendments from being replayed into rows that their owner could write. Equal values do not
 * prove that such rows are an older copy: the owner may have entered a dropped document again.
 */
public final class ReplayGuard {
  /** The journal record with the shard's last commit when a rebaseline reset the database. */
  static final String RESET_KEY = "reset-after";

  /** Precedes the name of a node with replicas whose database has been accepted before. */
  private static final String ACCEPTED_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "accepted-database/";

  private final ReplicaContext context;
  private final ExternalRows externalRows;

  public ReplayGuard(ReplicaContext context, ExternalRows externalRows) {
    this.context = context;
    this.externalRows = externalRows;
  }

  /** Returns why the store may not continue from start, even with that position's rows, or null. */
  public @Nullable StatusReason findRefusal(LogPosition start, long lastCommit) {
    Shard shard = context.shard();
    ShardStorage storage = context.storage();
    if (!StoredMapping.hasManagedDatabase(shard)
        || context.state().getAppliedCommit() != 0
        || !storage.call(data -> data.hasDocuments(context.lifetime()))) {
      return null;
    }
    String resetCommit =
        storage.call(data -> Optional.ofNullable(data.readJournalText(RESET_KEY))).orElse(null);
    if (resetCommit != null) {
      return start.number() > Long.parseLong(resetCommit)
          ? null
          : Code.BASELINE_REQUIRED.withMessage(
              "a rebaseline of its database was interrupted; run `docfed source rebaseline %s` again"
                  .formatted(shard.source()));
    }
    if (storage.call(data -> data.readJournalText(Adoption.JOURNAL_KEY) != null)
        || isNewReplica()
        || Iterables.all(
            new ShardCommits(context.log(), shard, start, lastCommit, context.lifetime()),
            commit -> commit.amendments().isEmpty())) {
      return null;
    }
    return Code.ROWS_DIFFER.withMessage(
        externalRows
            .adoption()
            .appendRemedy(
                "its database has rows but no record of their adoption, so it was released, or did not begin with the rows that shard %s adopted; restore a dump with docfed's side tables, or give it an empty database and directory"
                    .formatted(shard)));
  }

  /** A replica may join with a copy of the adopted rows after the first amendments. */
  private boolean isNewReplica() {
    return !externalRows.poll().isOnlyReplica()
        && !context.log().readMetadata(context.lifetime()).containsKey(formatAcceptedKey());
  }

  /** Must precede the node's first answer. */
  public void recordAcceptance() {
    if (StoredMapping.hasManagedDatabase(context.shard()) && isNewReplica()) {
      context.log().putMetadata(formatAcceptedKey(), new byte[1], context.lifetime());
    }
  }

  private String formatAcceptedKey() {
    return ACCEPTED_PREFIX + context.state().getNodeName();
  }
}
