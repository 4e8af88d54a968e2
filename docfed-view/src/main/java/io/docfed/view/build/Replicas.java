package io.docfed.view.build;

import io.docfed.definition.host.OtherReplicas;
import io.docfed.definition.placement.NodeGroup;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.util.List;

/**
 * The processes that store the same part of the views.
 *
 * @param peers all but this one
 * @param ownIndex this process's position among all of them
 */
public record Replicas(List<Peer> peers, int ownIndex) {
  public static final Replicas NONE = new Replicas(List.of(), 0);

  /** Connects to the other nodes with the same role and shard. The transport closes the peers. */
  public static Replicas connect(Topology topology, Topology.Node own, Transport transport) {
    return of(new OtherReplicas(topology, own, transport), topology, own);
  }

  /** Returns replicas whose peers follow {@code others}. An outdated index only delays a build. */
  public static Replicas of(OtherReplicas others, Topology topology, Topology.Node own) {
    return new Replicas(
        others.getPeers(),
        topology.nodes().stream().filter(NodeGroup.of(own)::contains).toList().indexOf(own));
  }

  /** Returns whether this process is the first choice to build the slice with that number. */
  boolean owns(int sliceNumber) {
    return Math.floorMod(sliceNumber, peers.size() + 1) == ownIndex;
  }
}
