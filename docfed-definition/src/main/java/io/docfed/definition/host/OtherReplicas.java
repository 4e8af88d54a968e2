package io.docfed.definition.host;

import io.docfed.definition.placement.NodeGroup;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The other replicas of a node's shard. The lists follow {@link #update}, so that a change of the
 * placement needs no new runtime. Thread-safe.
 */
public final class OtherReplicas {
  private final Topology.Node own;
  private final NodeGroup group;
  private final Transport transport;
  private final List<Topology.Node> nodes = new CopyOnWriteArrayList<>();
  private final List<Peer> peers = new CopyOnWriteArrayList<>();

  public OtherReplicas(Topology topology, Topology.Node own, Transport transport) {
    this(topology, own, NodeGroup.of(own), transport);
  }

  /** Follows the nodes of {@code group} instead of the node's own. */
  public OtherReplicas(Topology topology, Topology.Node own, NodeGroup group, Transport transport) {
    this.group = group;
    this.own = own;
    this.transport = transport;
    update(topology);
  }

  public List<Topology.Node> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<Peer> getPeers() {
    return Collections.unmodifiableList(peers);
  }

  public synchronized void update(Topology topology) {
    List<Topology.Node> current =
        topology.nodes().stream()
            .filter(group::contains)
            .filter(replica -> !replica.name().equals(own.name()))
            .toList();
    for (Topology.Node node : current) {
      if (!nodes.contains(node)) {
        nodes.add(node);
        peers.add(transport.connect(node));
      }
    }
    nodes.retainAll(current);
    for (Peer peer : List.copyOf(peers)) {
      if (!current.contains(peer.getNode())) {
        peers.remove(peer);
        peer.close();
      }
    }
  }
}
