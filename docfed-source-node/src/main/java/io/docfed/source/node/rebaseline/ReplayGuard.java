package io.docfed.source.node.rebaseline;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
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
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps amendments from being replayed into rows that their owner could write. Equal values do not
 * prove that such rows are an older copy: the owner may have entered a dropped document again.
 */
public final class ReplayGuard {
  /** The journal record with the shard's last commit when a rebaseline reset the database. */
  static final String RESET_KEY = "reset-after";

  /** Precedes the name of a node whose database has been accepted before. */
  private static final String ACCEPTED_PREFIX = "accepted-database/";

  /**
   * Precedes a shard's name. The value is its last commit before the first such record. Earlier
   * releases wrote none, so any replica may have applied the commits up to it.
   */
  private static final String TRACKING_PREFIX = "accepted-since/";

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
        || Iterables.all(
            new ShardCommits(
                context.log(),
                shard,
                start,
                findLastForbiddenCommit(lastCommit),
                context.lifetime()),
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

  /**
   * Returns the last commit that the node may have applied to its database before. A replica that
   * has provably applied none may join with a copy of the adopted rows after the first amendments.
   */
  private long findLastForbiddenCommit(long lastCommit) {
    Map<String, byte[]> metadata = context.log().readMetadata(context.lifetime());
    byte[] trackingStart = metadata.get(TRACKING_PREFIX + context.shard().getName());
    return trackingStart == null
            || externalRows.poll().isOnlyReplica()
            || metadata.containsKey(formatAcceptedKey())
        ? lastCommit
        : Longs.fromByteArray(trackingStart);
  }

  /** Must precede the node's first answer. */
  public void recordAcceptance(long lastCommit) {
    if (StoredMapping.hasManagedDatabase(context.shard())) {
      putIfAbsent(TRACKING_PREFIX + context.shard().getName(), Longs.toByteArray(lastCommit));
      putIfAbsent(formatAcceptedKey(), new byte[1]);
    }
  }

  private void putIfAbsent(String key, byte[] value) {
    if (!context.log().readMetadata(context.lifetime()).containsKey(key)) {
      context
          .log()
          .updateMetadata(
              metadata -> metadata.containsKey(key) ? Map.of() : Map.of(key, Optional.of(value)),
              context.lifetime());
    }
  }

  private String formatAcceptedKey() {
    return ACCEPTED_PREFIX + context.state().getNodeName();
  }
}
