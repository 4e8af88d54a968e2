package io.docfed.source.node.baseline;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import io.docfed.source.client.StatusReason;
import io.docfed.source.node.read.IdConflicts;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.SourceMethods;
import io.docfed.source.wire.SubqueryCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the ids in an external system belong to this shard, and that no other partition of
 * the header holds them. Imports and amendments ensure that for the ids that the engine writes, but
 * nothing does for the owner's rows. Used by one thread.
 */
public final class PartitionCheck {
  private static final int PAGE_SIZE = 65_536;
  private static final int MAX_DIRECTLY_BOUND_IDS = 4096;

  private final Federation federation;
  private final Shard shard;
  private final Topology topology;
  private final Transport transport;
  private final ShardStorage storage;

  private final Map<Topology.Node, Peer> peers = new HashMap<>();

  private List<Shard> otherShards;

  private long comparedIdCount;

  /** Where the current pass continues. */
  private int viewIndex;

  private IdRange remainingRange = IdRange.ALL;

  public PartitionCheck(
      Federation federation,
      Shard shard,
      Topology topology,
      Transport transport,
      ShardStorage storage) {
    this.federation = federation;
    this.shard = shard;
    this.topology = topology;
    this.transport = transport;
    this.storage = storage;
    otherShards = federation.listOtherPartitions(shard.source());
  }

  /**
   * Leaves the conflicts with read-only partitions to their own nodes, if this shard is managed.
   */
  void skipReadOnlyPartitions() {
    if (!shard.source().readOnly()) {
      otherShards = otherShards.stream().filter(other -> !other.source().readOnly()).toList();
    }
  }

  /** Compares the ids only with those of the other partitions' shards that pass the test. */
  public void retainPartitions(Predicate<Shard> isCompared) {
    otherShards = otherShards.stream().filter(isCompared).toList();
  }

  public boolean isNeeded() {
    Source source = shard.source();
    return source.store().getProperties().hasExternalDatabase()
        && (!otherShards.isEmpty() || source.getShardCount() > 1)
        && (!source.readOnly() || source.capabilities().scan());
  }

  /**
   * Completes one pass over the shard's ids, from where the last call stopped. The store must have
   * applied the snapshot.
   *
   * @return the description of a misplaced id, or null if there is none
   * @throws DocfedException if this store or another partition cannot answer
   */
  public @Nullable StatusReason findMisplacedId(Snapshot snapshot, Deadline deadline) {
    IdConflicts conflicts = findConflicts(snapshot, deadline, false);
    return conflicts.isEmpty() ? null : describe(conflicts);
  }

  /**
   * Continues the pass up to the next page that has conflicts. Returns none at the end of the pass.
   *
   * @param skipsPage whether the next call continues behind that page, or checks it again
   */
  IdConflicts findConflicts(Snapshot snapshot, Deadline deadline, boolean skipsPage) {
    List<FragmentView> views = shard.source().views();
    try {
      while (viewIndex < views.size()) {
        Fragment fragment = views.get(viewIndex).fragment();
        Selection page = Selection.of(Atom.of(fragment)).withRange(remainingRange);
        // Hidden items do no harm, so only a database that its owner can still correct is refused.
        boolean includesOrphans =
            storage.call(data -> data.versions.getPosition()) == 0
                && !fragment.isHeader()
                && !shard.source().readOnly()
                && !shard.source().getHeaderSelection().isEmpty();
        IdList ids =
            includesOrphans
                ? findStoredIds(page, snapshot, deadline)
                : findOwnIds(page, snapshot, deadline);
        IdConflicts conflicts =
            checkPage(
                includesOrphans ? omitUnselectedIds(ids, snapshot, deadline) : ids,
                snapshot,
                deadline);
        if (conflicts.isEmpty() || skipsPage) {
          boolean isLast = ids.size() < PAGE_SIZE;
          viewIndex += isLast ? 1 : 0;
          remainingRange = isLast ? IdRange.ALL : IdRange.above(ids.getLast());
        }
        if (!conflicts.isEmpty()) {
          return conflicts;
        }
      }
      viewIndex = 0;
      return IdConflicts.NONE;
    } finally {
      closePeers();
    }
  }

  /** Returns those of the conflicts that still exist. */
  IdConflicts recheckConflicts(IdConflicts known, Snapshot snapshot, Deadline deadline) {
    IdConflicts remaining = IdConflicts.NONE;
    try {
      for (IdList page : known.listIds().partition(PAGE_SIZE)) {
        List<IdList> ownIds =
            shard.source().views().stream()
                .map(
                    view ->
                        findOwnIds(
                            Selection.of(Atom.of(view.fragment())).withIds(page),
                            snapshot,
                            deadline))
                .toList();
        remaining = remaining.union(checkPage(IdList.unionAll(ownIds), snapshot, deadline));
      }
      return remaining;
    } finally {
      closePeers();
    }
  }

  StatusReason describe(IdConflicts conflicts) {
    return StatusReason.Code.ID_CONFLICT.withMessage(
        conflicts.describe(federation.getSchema().identityName()));
  }

  /** Returns the ids that were checked so far, times the shards that they were compared with. */
  long getComparedIdCount() {
    return comparedIdCount;
  }

  /** Returns how many shards compare their ids with each other. */
  int countPartitions() {
    return otherShards.size() + 1;
  }

  private void closePeers() {
    peers.values().forEach(Peer::close);
    peers.clear();
  }

  private IdList findOwnIds(Selection selection, Snapshot snapshot, Deadline deadline) {
    Subquery.Find find = createFind(selection, PAGE_SIZE);
    return storage.call(data -> data.versions.execute(find, snapshot.number(), deadline)).ids();
  }

  /** Also finds the items that a managed partition hides because they have no header. */
  private IdList findStoredIds(Selection selection, Snapshot snapshot, Deadline deadline) {
    Subquery.Find find = createFind(selection, PAGE_SIZE);
    return storage
        .call(data -> data.versions.executeWithHiddenRows(find, snapshot.number(), deadline))
        .ids();
  }

  /** Removes the ids whose stored header is outside the view. Their rows stay their owner's. */
  private IdList omitUnselectedIds(IdList ids, Snapshot snapshot, Deadline deadline) {
    Selection headers = Selection.of(Atom.of(federation.getSchema().getHeader()));
    IdList hiddenIds = ids.subtract(findOwnIds(headers.withIds(ids), snapshot, deadline));
    return ids.subtract(findStoredIds(headers.withIds(hiddenIds), snapshot, deadline));
  }

  /** Makes the next {@link #findMisplacedId} begin at the first id. */
  public void restartPass() {
    viewIndex = 0;
    remainingRange = IdRange.ALL;
  }

  /** Returns whether this shard's rows would be misplaced if another partition held {@code id}. */
  public boolean collidesWith(DocumentId id, Snapshot snapshot, Deadline deadline) {
    return !otherShards.isEmpty()
        && !findOwnIds(Selection.of().withIds(IdList.of(id)), snapshot, deadline).isEmpty();
  }

  private IdConflicts checkPage(IdList ids, Snapshot snapshot, Deadline deadline) {
    comparedIdCount += (long) ids.size() * countPartitions();
    IdConflicts conflicts = IdConflicts.NONE;
    for (Shard sibling : federation.getShards(shard.source())) {
      if (sibling.number() != shard.number()) {
        conflicts = conflicts.add("belongs to shard " + sibling, sibling.selectIds(ids));
      }
    }
    for (Shard other : otherShards) {
      conflicts =
          conflicts.add(
              "is a document of source " + other.source(),
              findSharedIds(other, other.selectIds(ids), snapshot, deadline));
    }
    return conflicts;
  }

  /**
   * Returns those of the ids that the other shard holds. Listing its ids in their range costs less
   * than looking each one up, unless it has many more.
   */
  private IdList findSharedIds(Shard other, IdList ids, Snapshot snapshot, Deadline deadline) {
    if (ids.isEmpty()) {
      return ids;
    }
    Capabilities capabilities = other.source().capabilities();
    Selection headers = Selection.of(Atom.of(other.source().views().getFirst().fragment()));
    IdList sharedIds = IdList.EMPTY;
    IdList undecidedIds = ids;

    if (capabilities.scan() && ids.size() > MAX_DIRECTLY_BOUND_IDS) {
      try {
        IdList listed =
            findOtherIds(
                other,
                createFind(headers.withRange(ids.getRange()), ids.size()),
                snapshot,
                deadline);
        sharedIds = listed.intersect(ids);
        undecidedIds =
            listed.size() < ids.size() ? IdList.EMPTY : ids.within(IdRange.above(listed.getLast()));
      } catch (DocfedException e) {
        // A row without a valid id fails a scan, but no lookup.
        if (!(e.getCause() instanceof DocfedException cause)
            || cause.getCode() != ErrorCode.SOURCE_ERROR) {
          throw e;
        }
      }
    }
    for (IdList batch : undecidedIds.partition(capabilities.maxBoundIds())) {
      sharedIds =
          sharedIds.union(
              findOtherIds(
                  other, createFind(headers.withIds(batch), batch.size()), snapshot, deadline));
    }
    return sharedIds;
  }

  private IdList findOtherIds(
      Shard other, Subquery.Find find, Snapshot snapshot, Deadline deadline) {
    byte[] request = SubqueryCodec.encodeRequest(snapshot, other, true, find);
    DocfedException failure = null;
    for (Topology.Node node : topology.getReplicas(other.source().name(), other.number())) {
      try {
        Peer peer = peers.computeIfAbsent(node, transport::connect);
        return SubqueryCodec.decodeResult(
                find,
                peer.call(TrafficClass.BULK, SourceMethods.PARTITION_SUBQUERY, request, deadline))
            .ids();
      } catch (DocfedException e) {
        failure = e;
      }
    }
    throw new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE,
        "%s does not answer: %s".formatted(other, Objects.requireNonNull(failure).getMessage()),
        failure);
  }

  private static Subquery.Find createFind(Selection selection, int limit) {
    return new Subquery.Find(selection, Order.IDENTITY_ASCENDING, limit, List.of());
  }
}
