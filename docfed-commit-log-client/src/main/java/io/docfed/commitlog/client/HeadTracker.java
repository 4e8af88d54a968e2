package io.docfed.commitlog.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.RecentChanges;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.DefinitionBinding;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest head that a client has read. Leaders send only the difference from it. */
final class HeadTracker {
  private static final Duration ADVANCE_TIMEOUT = Duration.ofSeconds(5);

  private final Map<String, Shard> shardsByName;

  /**
   * For each shard's name, and each split one's: the indexes of the shards that have its commits.
   */
  private final ListMultimap<String, Integer> indexesByName = ArrayListMultimap.create();

  private final @Nullable Schema schema;
  private final DefinitionBinding binding;
  private volatile LogHead head;
  private volatile LogHead coveredHead;
  private volatile long historyId;

  /** The snapshots have the shards of the federation, and omit all others. */
  HeadTracker(@Nullable Federation federation, DefinitionBinding binding) {
    this.binding = binding;
    schema = federation == null ? null : federation.getSchema();
    shardsByName =
        federation == null ? Map.of() : Maps.uniqueIndex(federation.getShards(), Shard::getName);
    for (Shard shard : shardsByName.values()) {
      shard.listLineage().forEach(ancestor -> indexesByName.put(ancestor.getName(), shard.index()));
    }
    head =
        new LogHead(
            new Snapshot(0, new long[shardsByName.size()]),
            LogPosition.START,
            0,
            0,
            0,
            0,
            MirrorHeads.NONE);
    coveredHead = head;
  }

  /** Returns null for a client without a federation. */
  @Nullable Schema getSchema() {
    return schema;
  }

  Shard getShard(String name) {
    return requireNonNull(
        shardsByName.get(name), () -> "the client's federation has no shard " + name);
  }

  DefinitionBinding getBinding() {
    return binding;
  }

  /**
   * Returns whether the binding lacked the version, and its owner has now adopted that in place.
   */
  boolean awaitAdvance(long activeVersion, Deadline deadline) {
    if (binding.covers(activeVersion) || !binding.mayAdvance()) {
      return false;
    }
    binding.reportChange(activeVersion);
    Deadline.after(ADVANCE_TIMEOUT)
        .pollUntil(
            () -> binding.covers(activeVersion) || !binding.mayAdvance() || deadline.isExpired());
    return binding.covers(activeVersion);
  }

  /** Returns the newest head that the binding covered when it was read. */
  LogHead getCoveredHead() {
    return coveredHead;
  }

  long getHistoryId() {
    return historyId;
  }

  LogHead getHead() {
    return head;
  }

  /**
   * Applies a confirmed update that was requested with the current position or an earlier one.
   * Returns the newest head. One at a time.
   */
  LogHead applyUpdate(HeadUpdate update) {
    LogHead known = head;
    long number = update.position().number();
    if (!update.containsKnown()) {
      throw new LogDivergedException(known.position(), number);
    }
    // A restore that has lost no commit may still have set the metadata back.
    boolean isNewHistory = update.historyId() != 0 && update.historyId() != historyId;
    // Overlapping reads can reach the leader in another order than they began in.
    if (number < known.snapshot().number()
        || (!isNewHistory
            && (update.epoch() < known.epoch()
                || update.metadataVersion() < known.metadataVersion()))) {
      return known;
    }
    List<IdRange> changedIds = update.changedIds();
    long repeatedCount = changedIds.size() - (number - known.snapshot().number());
    Snapshot snapshot =
        number == known.snapshot().number()
            ? known.snapshot()
            : fillSnapshot(
                number,
                known.snapshot().lastCommitByShard().clone(),
                update.changedShards(),
                known
                    .snapshot()
                    .recentChanges()
                    .append(
                        number,
                        changedIds.subList((int) Math.max(0, repeatedCount), changedIds.size()),
                        update.idsByCommit()));
    LogHead next =
        new LogHead(
            snapshot,
            update.position(),
            update.horizon(),
            update.epoch(),
            update.metadataVersion(),
            update.definitionVersion(),
            update.mirrors());
    head = next;
    binding.reportCommit(number);
    if (isNewHistory) {
      historyId = update.historyId();
    }
    if (binding.covers(next.definitionVersion())) {
      coveredHead = next;
    }
    return next;
  }

  Snapshot createSnapshot(long number, Map<String, Long> lastCommitByShard) {
    return fillSnapshot(
        number, new long[shardsByName.size()], lastCommitByShard, head.snapshot().recentChanges());
  }

  private Snapshot fillSnapshot(
      long number, long[] lastCommits, Map<String, Long> updates, RecentChanges recentChanges) {
    updates.forEach(
        (shardName, lastCommit) -> {
          for (int index : indexesByName.get(shardName)) {
            lastCommits[index] = Math.max(lastCommits[index], lastCommit);
          }
        });
    return new Snapshot(number, lastCommits, recentChanges);
  }
}
