package io.docfed.view.node;

import static java.util.Objects.requireNonNull;

import io.docfed.model.id.IdRange;
import io.docfed.rpc.Peer;
import io.docfed.view.ViewDirectory;
import io.docfed.view.storage.IdRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the nodes to ask for each id range of a view: those that the layout gives it, and any
 * other that still holds what they lack.
 */
final class ShardRouting {
  private final String viewName;
  private final long fingerprint;
  private final Map<Peer, ViewHostStatus> statuses;

  ShardRouting(String viewName, long fingerprint, Map<Peer, ViewHostStatus> statuses) {
    this.viewName = viewName;
    this.fingerprint = fingerprint;
    this.statuses = statuses;
  }

  /** Returns ascending ranges that partition all ids. */
  List<ViewDirectory.ViewShard> listShards() {
    // Nodes learn of a new layout within a second of each other.
    ViewLayout layout =
        statuses.values().stream()
            .flatMap(status -> Stream.ofNullable(status.layout()))
            .findFirst()
            .orElse(null);
    List<ViewDirectory.ViewShard> shards = new ArrayList<>();
    if (layout == null) {
      addShards(IdRange.ALL, _ -> false, shards);
    }
    for (int index = 0; layout != null && index < layout.getShardCount(); index++) {
      int shardIndex = index;
      addShards(layout.getRange(index), peer -> peer.getNode().shardIndex() == shardIndex, shards);
    }
    shards.sort(Comparator.comparing(ViewDirectory.ViewShard::range, IdRanges.BY_START));
    return List.copyOf(shards);
  }

  private void addShards(
      IdRange range, Predicate<Peer> isOwner, List<ViewDirectory.ViewShard> shards) {
    List<Peer> owners = selectBestReplicas(isOwner);
    List<IdRange> served =
        new ArrayList<>(owners.isEmpty() ? List.of() : listCoveredRanges(owners.getFirst()));
    List<IdRange> borrowed = new ArrayList<>();
    List<Peer> others =
        IdRanges.subtract(range, served).isEmpty()
            ? List.of()
            : statuses.keySet().stream().filter(isOwner.negate()).toList();
    for (Peer other : others) {
      for (IdRange covered : listCoveredRanges(other)) {
        for (IdRange part : IdRanges.subtract(covered.intersect(range), served)) {
          shards.add(
              createShard(
                  part,
                  others.stream()
                      .filter(peer -> IdRanges.subtract(part, listCoveredRanges(peer)).isEmpty())
                      .toList()));
          served.add(part);
          borrowed.add(part);
        }
      }
    }
    IdRanges.subtract(range, borrowed).forEach(part -> shards.add(createShard(part, owners)));
  }

  private List<Peer> selectBestReplicas(Predicate<Peer> isOwner) {
    List<Peer> holders =
        statuses.keySet().stream()
            .filter(isOwner)
            .filter(peer -> !listCoveredRanges(peer).isEmpty())
            .toList();
    double bestCoverage =
        holders.stream().mapToDouble(peer -> getView(peer).coverage()).max().orElse(0);
    return holders.stream().filter(peer -> getView(peer).coverage() >= bestCoverage).toList();
  }

  private ViewDirectory.ViewShard createShard(IdRange range, List<Peer> replicas) {
    return new ViewDirectory.ViewShard(
        range,
        false,
        replicas,
        replicas.stream().mapToLong(peer -> getView(peer).documentCount()).max().orElse(0));
  }

  private List<IdRange> listCoveredRanges(Peer peer) {
    return requireNonNull(statuses.get(peer)).listCoveredRanges(viewName, fingerprint);
  }

  private ViewStatus getView(Peer peer) {
    return requireNonNull(statuses.get(peer)).findView(viewName).orElseThrow();
  }
}
