package io.docfed.commitlog.client;

import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.RecentChanges;
import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The newest head that a client has read. Leaders send only the difference from it. */
final class HeadTracker {
  private final Map<String, Integer> shardIndexes;
  private final List<String> removedSourceNames;
  private final boolean requiresAllShards;
  private final DataType identityType;
  private volatile LogHead head;

  /**
   * If requiresAllShards, a snapshot with a commit at a shard outside the federation is an error.
   */
  HeadTracker(Federation federation, boolean requiresAllShards) {
    this.requiresAllShards = requiresAllShards;
    removedSourceNames = federation.getRemovedSourceNames();
    identityType = federation.getSchema().identityType();
    shardIndexes =
        federation.getShards().stream().collect(Collectors.toMap(Shard::getName, Shard::index));
    head =
        new LogHead(new Snapshot(0, new long[shardIndexes.size()]), LogPosition.START, 0, 0, 0, 0);
  }

  DataType getIdentityType() {
    return identityType;
  }

  LogHead getHead() {
    return head;
  }

  /** Applies a confirmed update that was requested with the current position. One at a time. */
  LogHead applyUpdate(HeadUpdate update) {
    LogHead known = head;
    long number = update.position().number();
    if (!update.containsKnown()) {
      throw new LogDivergedException(known.position(), number);
    }
    Snapshot snapshot =
        number == known.snapshot().number()
            ? known.snapshot()
            : fillSnapshot(
                number,
                known.snapshot().lastCommitByShard().clone(),
                update.changedShards(),
                known.snapshot().recentChanges().append(number, update.changedIds()));
    LogHead next =
        new LogHead(
            snapshot,
            update.position(),
            update.horizon(),
            update.epoch(),
            update.metadataVersion(),
            update.definitionVersion());
    head = next;
    return next;
  }

  Snapshot createSnapshot(long number, Map<String, Long> lastCommitByShard) {
    return fillSnapshot(
        number, new long[shardIndexes.size()], lastCommitByShard, head.snapshot().recentChanges());
  }

  private Snapshot fillSnapshot(
      long number, long[] lastCommits, Map<String, Long> updates, RecentChanges recentChanges) {
    updates.forEach(
        (shardName, lastCommit) -> {
          Integer index = shardIndexes.get(shardName);
          if (index != null) {
            lastCommits[index] = lastCommit;
          } else if (requiresAllShards && !isRemoved(shardName)) {
            throw new DocfedException(
                ErrorCode.SOURCE_UNREACHABLE,
                "shard "
                    + shardName
                    + " holds data, but is not in this mediator's federation file: restart the mediator with the current one",
                List.of(shardName),
                null);
          }
        });
    return new Snapshot(number, lastCommits, recentChanges);
  }

  /** A read-only source that was added to a running cluster has the commit that attached it. */
  private boolean isRemoved(String shardName) {
    return removedSourceNames.contains(shardName.replaceFirst("\\.s\\d+$", ""));
  }
}
