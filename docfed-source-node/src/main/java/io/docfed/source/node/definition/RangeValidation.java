package io.docfed.source.node.definition;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.definition.change.Vote;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no readable snapshot has an id of the ranges that a proposal adds, which would hide
 * the rows. A repeated vote checks only the commits in between. See journal/shard-ranges.md. Used
 * by one thread at a time.
 */
public final class RangeValidation {
  private final Federation active;
  private final CommitLog log;
  private final SourceClient sources;
  private final Map<Source, Long> firstIdsBySource = new LinkedHashMap<>();
  private @Nullable LogPosition checkedPosition;

  /** The log and the sources belong to the active federation. */
  public RangeValidation(
      Federation active, Federation proposed, CommitLog log, SourceClient sources) {
    this.active = active;
    this.log = log;
    this.sources = sources;
    for (Source source : active.getSources()) {
      Source next = proposed.findSource(source.name());
      if (next != null && next.ranges().size() > source.ranges().size()) {
        firstIdsBySource.put(source, next.ranges().get(source.ranges().size()).startId());
      }
    }
  }

  public Vote vote(Deadline deadline) {
    if (firstIdsBySource.isEmpty()) {
      return Vote.Accepted.UNCONDITIONAL;
    }
    LogHead head = log.readHead(deadline);
    // A dropped document counts too, because older snapshots still show it.
    LogPosition position =
        Objects.requireNonNullElse(checkedPosition, LogPosition.createUnverified(head.horizon()));
    boolean needsSearch = checkedPosition == null;
    List<DocumentId> amendedIds = new ArrayList<>();
    while (position.number() < head.snapshot().number()) {
      CommitPage page = log.readCommits(null, position, deadline);
      needsSearch |=
          page.commits().stream().anyMatch(commit -> commit.changesUnlistedIds(_ -> true));
      page.listAmendments().stream()
          .map(Commit.Amendment::documentId)
          .max(Comparator.naturalOrder())
          .ifPresent(amendedIds::add);
      position = page.position();
    }

    // The last page may end after the head.
    Snapshot snapshot = needsSearch ? log.readSnapshot(deadline) : null;
    for (Map.Entry<Source, Long> entry : firstIdsBySource.entrySet()) {
      IdRange ids = IdRange.atLeast(DocumentId.of(entry.getValue()));
      Optional<DocumentId> usedId =
          Stream.concat(
                  amendedIds.stream().filter(ids::contains),
                  snapshot == null
                      ? Stream.empty()
                      : findLargestId(active, sources, entry.getKey(), ids, snapshot, deadline)
                          .stream())
              .max(Comparator.naturalOrder());
      if (usedId.isPresent()) {
        return new Vote.Refused(
            "the range of source %s starts at id %d, but id %s is in use: choose a larger start"
                .formatted(entry.getKey(), entry.getValue(), usedId.get()));
      }
    }
    checkedPosition = position;
    return new Vote.Accepted(createPrecondition(position.number()));
  }

  /**
   * The log sees a new id as a create or an import only if it has all headers and rows. Otherwise
   * any commit of the shards that now hold the range's ids may be that id's first.
   */
  private DefinitionPrecondition createPrecondition(long snapshot) {
    boolean hasManagedHeaders =
        active.getRootGroup().sources().stream().allMatch(Source::isManaged);
    return firstIdsBySource.keySet().stream()
        .filter(source -> !hasManagedHeaders || !source.isManaged())
        .flatMap(
            source ->
                active.getShards(source).stream()
                    .filter(shard -> shard.getRange().equals(source.ranges().getLast())))
        .map(shard -> DefinitionPrecondition.forShard(shard.getName(), snapshot))
        .reduce(DefinitionPrecondition.forIds(snapshot), DefinitionPrecondition::and);
  }

  /**
   * Searches the documents, and the source's own shards: those may hold rows without a header. No
   * other source's rows move.
   */
  public static Optional<DocumentId> findLargestId(
      Federation active,
      SourceClient sources,
      Source source,
      IdRange ids,
      Snapshot snapshot,
      Deadline deadline) {
    SourceClient.CallOptions options = new SourceClient.CallOptions(snapshot, deadline, false, 0);
    Subquery.Find find =
        new Subquery.Find(Selection.of().withRange(ids), Order.IDENTITY_DESCENDING, 1, List.of());
    return Stream.concat(active.getRootGroup().sources().stream(), Stream.of(source))
        .distinct()
        .flatMap(other -> active.getShards(other).stream())
        .filter(shard -> snapshot.getLastCommit(shard) > 0 || shard.source().hasOwnerRows())
        .map(
            shard ->
                deadline
                    .await(
                        sources.send(
                            shard,
                            find,
                            shard.source().equals(source) ? options.withHiddenRows() : options))
                    .result()
                    .ids())
        .filter(found -> !found.isEmpty())
        .map(IdList::getLast)
        .max(Comparator.naturalOrder());
  }
}
