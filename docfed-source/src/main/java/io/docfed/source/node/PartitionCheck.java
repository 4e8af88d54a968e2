package io.docfed.source.node;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.rpc.Lane;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.PartitionProbe;
import io.docfed.source.wire.SourceMethods;
import io.docfed.source.wire.SubqueryCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the ids in an external system belong to this shard, and that no other partition of
 * the header holds them. Imports and amendments ensure that for the ids that the engine writes, but
 * nothing does for the owner's rows. Used by one thread.
 */
final class PartitionCheck {
  private static final int PAGE_SIZE = 65_536;

  private final Federation federation;
  private final Shard shard;
  private final Topology topology;
  private final Transport transport;
  private final ShardStorage storage;
  private final List<Shard> otherShards;
  private final Map<Topology.Node, Peer> peers = new HashMap<>();

  /** Where the current pass continues. */
  private int viewIndex;

  private IdRange remainingRange = IdRange.ALL;

  PartitionCheck(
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

  boolean isNeeded() {
    Source source = shard.source();
    return !source.store().isEmbedded()
        && (!otherShards.isEmpty() || source.shardCount() > 1)
        && (!source.readOnly() || source.capabilities().scan());
  }

  /**
   * Completes one pass over the shard's ids, from where the last call stopped. The store must have
   * applied the snapshot.
   *
   * @return the description of a misplaced id, or null if there is none
   * @throws DocfedException if this store or another partition cannot answer
   */
  @Nullable String findMisplacedId(Snapshot snapshot, Deadline deadline) {
    List<FragmentView> views = shard.source().views();
    try {
      while (viewIndex < views.size()) {
        Selection selection =
            Selection.of(Atom.of(views.get(viewIndex).fragment())).withRange(remainingRange);
        IdList ids =
            storage
                .call(
                    data ->
                        data.versions.execute(
                            createFind(selection, PAGE_SIZE), snapshot.number(), deadline))
                .ids();
        String problem = ids.isEmpty() ? null : checkPage(ids, snapshot, deadline);
        if (problem != null) {
          return problem;
        }
        boolean isLast = ids.size() < PAGE_SIZE;
        viewIndex += isLast ? 1 : 0;
        remainingRange = isLast ? IdRange.ALL : IdRange.above(ids.getLast());
      }
      viewIndex = 0;
      return null;
    } finally {
      peers.values().forEach(Peer::close);
      peers.clear();
    }
  }

  /** Makes the next {@link #findMisplacedId} begin at the first id. */
  void restartPass() {
    viewIndex = 0;
    remainingRange = IdRange.ALL;
  }

  /** Returns whether this shard's rows would be misplaced if another partition held {@code id}. */
  boolean collidesWith(DocumentId id, Snapshot snapshot, Deadline deadline) {
    Subquery.Find find = createFind(Selection.of().withIds(IdList.of(id)), 1);
    return !otherShards.isEmpty()
        && !storage
            .call(data -> data.versions.execute(find, snapshot.number(), deadline))
            .ids()
            .isEmpty();
  }

  private @Nullable String checkPage(IdList ids, Snapshot snapshot, Deadline deadline) {
    String identityName = federation.schema().identityName();
    for (DocumentId id : ids) {
      Shard expected = federation.getShard(shard.source(), id);
      if (expected.number() != shard.number()) {
        return "it has rows with %s %s, which belongs to shard %s"
            .formatted(identityName, id, expected);
      }
    }
    for (Shard other : otherShards) {
      IdList shared = findSharedIds(PartitionProbe.createProbes(other, ids), snapshot, deadline);
      if (!shared.isEmpty()) {
        return "it has rows with %s %s, which is a document of source %s"
            .formatted(identityName, shared.getFirst(), other.source());
      }
    }
    return null;
  }

  /** Returns one of the probes' ids that their shard holds, or none. */
  private IdList findSharedIds(List<PartitionProbe> probes, Snapshot snapshot, Deadline deadline) {
    for (PartitionProbe probe : probes) {
      IdList found = findFirstId(probe.shard(), probe.find(), snapshot, deadline);
      if (!found.isEmpty() && !probe.isExact()) {
        found = findSharedIds(probe.createExactProbes(), snapshot, deadline);
      }
      if (!found.isEmpty()) {
        return found;
      }
    }
    return IdList.EMPTY;
  }

  private IdList findFirstId(
      Shard other, Subquery.Find find, Snapshot snapshot, Deadline deadline) {
    byte[] request = SubqueryCodec.encodeRequest(snapshot, other, true, find);
    DocfedException failure = null;
    for (Topology.Node node : topology.getReplicas(other.source().name(), other.number())) {
      try {
        Peer peer = peers.computeIfAbsent(node, transport::connect);
        return SubqueryCodec.decodeResult(
                find, peer.call(Lane.BULK, SourceMethods.PARTITION_SUBQUERY, request, deadline))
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
