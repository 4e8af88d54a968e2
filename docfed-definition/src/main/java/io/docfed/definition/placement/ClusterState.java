package io.docfed.definition.placement;

import io.docfed.rpc.Topology;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as one observer has seen it. The placement was read first, then the definition, and
 * then the nodes were probed. Any part may be outdated.
 *
 * @param nodes those of the definition, and the commit log's
 * @param loadByNode the subqueries a second that each source node has lately answered
 * @param reportsByHost of the agents that have answered
 */
public record ClusterState(
    PlacementState placement,
    long version,
    List<Topology.Node> nodes,
    Map<String, SourceState> sourcesByName,
    Map<String, Double> loadByNode,
    Map<String, NodeHealth> healthByNode,
    Map<String, NodeHealth> healthByHost,
    Map<String, AgentReport> reportsByHost) {

  public NodeHealth getHealth(Topology.Node node) {
    return healthByNode.getOrDefault(node.name(), NodeHealth.UNKNOWN);
  }

  public NodeHealth getHostHealth(String hostName) {
    return healthByHost.getOrDefault(hostName, NodeHealth.UNKNOWN);
  }

  public List<Topology.Node> listMembers(NodeGroup group) {
    return nodes.stream().filter(group::contains).toList();
  }

  List<Topology.Node> listPeers(Topology.Node node) {
    return listMembers(NodeGroup.of(node)).stream().filter(peer -> !peer.equals(node)).toList();
  }

  /** Returns the members that a learner copies: its shard's, or else its parent's. */
  List<Topology.Node> listOrigins(Topology.Node learner) {
    NodeGroup parent = NodeGroup.of(learner).findParent();
    List<Topology.Node> peers = listPeers(learner);
    return peers.isEmpty() && parent != null ? listMembers(parent) : peers;
  }

  public List<Topology.Node> listNodesOnHost(String hostName) {
    return nodes.stream().filter(node -> node.host().equals(hostName)).toList();
  }

  long countCurrent(List<Topology.Node> candidates) {
    return candidates.stream().filter(node -> getHealth(node).isCurrent()).count();
  }

  /** Returns a member that has commits which the log lacks, or null. */
  Topology.@Nullable Node findDivergedNode() {
    return nodes.stream()
        .filter(node -> getHealth(node).condition() == NodeHealth.Condition.DIVERGED)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a learner can get the group's data by itself. */
  boolean isCopyable(NodeGroup group) {
    SourceState source = group.source() == null ? null : sourcesByName.get(group.source());
    return group.role() == Topology.Role.VIEW
        || group.role() == Topology.Role.COMMIT_LOG
        || (source != null && source.isCopyable());
  }

  String getSite(Topology.Node node) {
    Host host = placement.findHost(node.host());
    return host == null ? "" : host.site();
  }

  public AgentReport.@Nullable LocalNode findLocalNode(Topology.Node node) {
    AgentReport report = reportsByHost.get(node.host());
    return report == null ? null : report.nodesByName().get(node.name());
  }

  /** Returns the nodes that are not known to have restarted since the last rollout began. */
  public List<Topology.Node> listOutdatedNodes() {
    return nodes.stream().filter(this::isOutdated).toList();
  }

  boolean isOutdated(Topology.Node node) {
    AgentReport.LocalNode local = findLocalNode(node);
    return local == null || local.rolloutNumber() < placement.rollout().number();
  }

  /** Returns why removing {@code node} without a successor would endanger its group, or null. */
  @Nullable String findRetirementRefusal(Topology.Node node) {
    List<Topology.Node> peers = listPeers(node);
    if (peers.isEmpty()) {
      return "it is the last node of " + NodeGroup.of(node);
    }
    if (countCurrent(peers) == 0) {
      return "no other node of " + NodeGroup.of(node) + " is current";
    }
    return node.role() == Topology.Role.MEDIATOR || !getHealth(node).isCurrent()
        ? null
        : peers.stream()
            .filter(peer -> !getHealth(peer).isCurrent())
            .map(peer -> "the replica " + peer.name() + " would remain, and is not current")
            .findFirst()
            .orElse(null);
  }
}
