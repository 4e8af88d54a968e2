package io.docfed.source.node.definition;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.client.RangeRegistry;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.node.baseline.RowAttachment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings an added range of a source into effect, before which its nodes answer nothing. The node of
 * its first shard reserves the range, so that no mediator starts to write its ids to an earlier
 * shard. A fence then rejects the writes that had started, and after that a check that no document
 * has such an id stays true. See journal/shard-ranges.md. Used by one thread.
 */
public final class RangeActivation {
  private static final int MAX_RETRY_DELAY_MILLIS = 4000;

  private final Federation federation;
  private final Shard shard;
  private final ShardRange range;
  private final CommitLog log;
  private final Supplier<RemoteSources> sourcesFactory;
  private String status;
  private Deadline retryTime = Deadline.after(Duration.ZERO);

  public RangeActivation(
      Federation federation, Shard shard, CommitLog log, Supplier<RemoteSources> sourcesFactory) {
    this.federation = federation;
    this.shard = shard;
    this.log = log;
    this.sourcesFactory = sourcesFactory;
    range = shard.getRange();
    status = "it waits until the range from id " + range.startId() + " is active";
  }

  /** Works towards the activation. Returns why the range is not active, or null if it is. */
  @Nullable String tryActivate(Map<String, byte[]> metadata, Deadline deadline) {
    if (RangeRegistry.isActive(shard, metadata)) {
      return null;
    }
    if (!RangeRegistry.isActive(getShard(range.firstShardNumber() - 1), metadata)) {
      return "it waits until the earlier ranges are active";
    }
    RangeRegistry.Entry entry = findEntry(metadata);
    if (entry != null && entry.isActive()) {
      return "its range is %s, but the cluster's is {from: %d, shards: %d}"
          .formatted(range, entry.startId(), entry.shardCount());
    }
    if (shard.number() == range.firstShardNumber() && retryTime.isExpired()) {
      try (RemoteSources sources = sourcesFactory.get()) {
        activate(sources, deadline);
      } finally {
        // Random, because the replicas of this shard replace each other's reservations.
        retryTime =
            Deadline.after(
                Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_RETRY_DELAY_MILLIS)));
      }
    }
    return status;
  }

  private void activate(SourceClient sources, Deadline deadline) {
    // The first check keeps a wrong configuration from refusing or fencing any writes.
    if (!checkIdsAreUnused(sources, deadline)) {
      return;
    }
    RangeRegistry.Entry reservation =
        new RangeRegistry.Entry(
            range.startId(), range.shardCount(), ThreadLocalRandom.current().nextLong() | 1);
    replaceEntry(entry -> entry == null || !entry.isActive(), reservation, deadline);
    boolean isUnused = false;
    try {
      if (mayHaveOutdatedWriters(deadline)) {
        var _ = log.commitFence(deadline);
      }
      isUnused = checkIdsAreUnused(sources, deadline);
    } finally {
      replaceEntry(
          reservation::equals, isUnused ? RangeRegistry.Entry.createActive(range) : null, deadline);
    }
  }

  /** A cluster that has had this range from its start stays without a commit until its first. */
  private boolean mayHaveOutdatedWriters(Deadline deadline) {
    DefinitionRegistry.Entry entry =
        DefinitionRegistry.findEntry(shard.source(), log.readMetadata(deadline));
    return log.readSnapshot(deadline).number() > 0
        || (entry != null
            && entry.definition().source().ranges().stream().noneMatch(range::hasSameShards));
  }

  private Shard getShard(int number) {
    return federation.getShards(shard.source()).get(number);
  }

  /** Covers every readable snapshot. Sets the status if an id is used. */
  private boolean checkIdsAreUnused(SourceClient sources, Deadline deadline) {
    LogHead head = log.readHead(deadline);
    // The ids of a later range that is already active may be in use.
    RangeRegistry.Entry next =
        RangeRegistry.findEntry(
            shard.source(), range.getEndShardNumber(), log.readMetadata(deadline));
    IdRange ids =
        new IdRange(
            DocumentId.of(range.startId()),
            next != null && next.isActive() ? DocumentId.of(next.startId()) : null);
    DocumentId usedId =
        head.snapshot().number() == 0
            ? null
            : findStoredId(sources, ids, head.snapshot(), deadline);
    if (usedId == null) {
      usedId = findAmendedId(ids, head, deadline);
    }
    if (usedId != null) {
      status =
          "its range starts at id %d, but id %s is in use: choose a larger start"
              .formatted(range.startId(), usedId);
    }
    return usedId == null;
  }

  /**
   * Searches the documents, and the source's own earlier shards: those may hold rows without a
   * header, which the range would hide. No other source's rows move.
   */
  private @Nullable DocumentId findStoredId(
      SourceClient sources, IdRange ids, Snapshot snapshot, Deadline deadline) {
    Map<String, byte[]> metadata = log.readMetadata(deadline);
    List<String> initialNames =
        ViewRegistry.resolveInitialSources(log, federation, metadata, deadline);
    SourceClient.CallOptions options = new SourceClient.CallOptions(snapshot, deadline, false, 0);
    IdRange movedIds = IdRange.atLeast(DocumentId.of(range.startId()));
    return Stream.concat(federation.getRootGroup().sources().stream(), Stream.of(shard.source()))
        .distinct()
        .flatMap(source -> federation.getShards(source).stream())
        .filter(other -> RangeRegistry.isActive(other, metadata))
        // Neither an embedded shard without a commit nor an unattached one has a visible row.
        .filter(
            other ->
                snapshot.getLastCommit(other) > 0
                    || (other.source().store().getProperties().hasExternalDatabase()
                        && !RowAttachment.isNeeded(other.source(), initialNames)))
        .flatMap(
            other ->
                Stream.ofNullable(
                    other.source().equals(shard.source())
                        ? findLargestId(sources, other, movedIds, options.withHiddenRows())
                        : findLargestId(sources, other, ids, options)))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private static @Nullable DocumentId findLargestId(
      SourceClient sources, Shard other, IdRange ids, SourceClient.CallOptions options) {
    Subquery.Find find =
        new Subquery.Find(Selection.of().withRange(ids), Order.IDENTITY_DESCENDING, 1, List.of());
    IdList found = options.deadline().await(sources.send(other, find, options)).result().ids();
    return found.isEmpty() ? null : found.getLast();
  }

  /** Finds a dropped document too, which older snapshots still show. */
  private @Nullable DocumentId findAmendedId(IdRange ids, LogHead head, Deadline deadline) {
    LogPosition position = LogPosition.createUnverified(head.horizon());
    while (position.number() < head.snapshot().number()) {
      CommitPage page = log.readRangeCommits(ids, position, deadline);
      for (Commit.Amendment amendment : page.listAmendments()) {
        if (ids.contains(amendment.documentId())) {
          return amendment.documentId();
        }
      }
      position = page.position();
    }
    return null;
  }

  private RangeRegistry.@Nullable Entry findEntry(Map<String, byte[]> metadata) {
    return RangeRegistry.findEntry(shard.source(), range.firstShardNumber(), metadata);
  }

  private void replaceEntry(
      Predicate<RangeRegistry.@Nullable Entry> isReplaceable,
      RangeRegistry.@Nullable Entry next,
      Deadline deadline) {
    String key = RangeRegistry.formatKey(shard.source(), range.firstShardNumber());
    log.updateMetadata(
        metadata ->
            isReplaceable.test(findEntry(metadata))
                ? Map.of(key, Optional.ofNullable(next).map(RangeRegistry.Entry::encode))
                : Map.of(),
        deadline);
  }
}
