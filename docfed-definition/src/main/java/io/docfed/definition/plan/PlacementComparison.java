package io.docfed.definition.plan;

import static io.docfed.definition.plan.Step.Effect.COMPATIBLE;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.definition.change.Quorum;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the nodes of two definitions, and selects those that must validate the change. */
record PlacementComparison(
    Federation before, Topology oldTopology, Federation after, Topology topology) {
  void addSteps(StepList steps) {
    Map<String, Topology.Node> oldNodes =
        Maps.uniqueIndex(oldTopology.nodes(), Topology.Node::name);
    for (Topology.Node node : topology.nodes()) {
      Topology.Node old = oldNodes.get(node.name());
      if (node.role() == Topology.Role.COMMIT_LOG || node.equals(old)) {
        continue;
      }
      String address = node.host() + ":" + node.port();
      if (old == null) {
        checkAddition(node, steps);
        steps.add(COMPATIBLE, "add node " + node.name() + " at " + address);
      } else if (old.withAddressOf(node).equals(node)) {
        steps.add(COMPATIBLE, "move node " + node.name() + " to " + address);
      } else if (old.role() == Topology.Role.VIEW && node.role() == Topology.Role.VIEW) {
        steps.add(COMPATIBLE, "give view shard " + node.shardIndex() + " to node " + node.name());
      } else {
        throw new ConfigException(
            "node "
                + node.name()
                + " cannot change its role, source or shard; give the new node another name");
      }
    }
    Set<String> names = Set.copyOf(Lists.transform(topology.nodes(), Topology.Node::name));
    oldTopology.nodes().stream()
        .filter(node -> !names.contains(node.name()))
        .forEach(node -> steps.add(COMPATIBLE, "remove node " + node.name()));
  }

  /**
   * The replica would copy its shard without the discarded values, and keep that after an abort.
   */
  private void checkAddition(Topology.Node node, StepList steps) {
    String source = node.source();
    if (source != null
        && !oldTopology.getReplicas(source, node.shardIndex()).isEmpty()
        && steps.getSteps().stream().anyMatch(step -> step.effect() == Step.Effect.DISCARDS_DATA)) {
      throw new ConfigException(
          "the replica "
              + node.name()
              + " cannot be added by a change that discards data; apply the two separately");
    }
  }

  /**
   * Every added source node must be ready, and so must one replica of a shard that loses another.
   * One replica must have tried a changed source on its database. An embedded source may be down.
   */
  List<Quorum> listQuorums() {
    List<Quorum> quorums = new ArrayList<>();
    for (Shard shard : after.getShards()) {
      Source source = shard.source();
      List<String> names = listReplicas(topology, shard);
      List<String> oldNames = listReplicas(oldTopology, shard);
      names.stream()
          .filter(name -> !oldNames.contains(name))
          .map(Quorum::ofVoter)
          .forEach(quorums::add);

      Source old = before.findSource(source.name());
      boolean losesReplica = !names.containsAll(oldNames);
      if (losesReplica
          || (old != null && source.hasOwnerRows() && !old.hasSameDefinition(source))) {
        quorums.add(new Quorum(names, 1));
      }
    }
    return quorums;
  }

  private static List<String> listReplicas(Topology topology, Shard shard) {
    return Lists.transform(
        topology.getReplicas(shard.source().name(), shard.number()), Topology.Node::name);
  }
}
