package io.docfed.cli.placement;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.MediatorClient;
import io.docfed.definition.placement.AgentReport;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Host;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementState;
import io.docfed.definition.placement.Reshard;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster hosts}. */
@Command(
    name = "hosts",
    description = "Show the machines, the running moves, and what the controller waits for.")
public final class HostsCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-24s %-10s %-12s %-10s %8s  %s%n";

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      ClusterState cluster = session.observe();
      if (json) {
        System.out.println(formatJson(cluster));
      } else {
        printTable(cluster);
      }
    }
    return 0;
  }

  private static void printTable(ClusterState cluster) {
    System.out.printf(ROW_FORMAT, "HOST", "SITE", "STATE", "RELEASE", "FREE GIB", "NODES");
    for (Host host : cluster.placement().hosts()) {
      AgentReport report = cluster.reportsByHost().get(host.name());
      System.out.printf(
          ROW_FORMAT,
          host.name(),
          host.site().isEmpty() ? "-" : host.site(),
          describeState(cluster, host),
          report == null ? "-" : report.release(),
          report == null ? "-" : report.freeBytes() >> 30,
          cluster.listNodesOnHost(host.name()).stream()
              .map(
                  node ->
                      node.name()
                          + (cluster.getHealth(node).isCurrent()
                              ? ""
                              : " (" + formatCondition(cluster, node) + ")"))
              .collect(Collectors.joining(" ")));
    }
    System.out.printf(
        "%nDefinition version %d, feature level %d, controller on %s%n",
        cluster.version(),
        cluster.placement().rollout().featureLevel(),
        Objects.requireNonNullElse(
            Strings.emptyToNull(cluster.placement().controllerHost()), "no host yet"));
    PlacementSession.describeActivity(cluster).forEach(System.out::println);
  }

  private static String formatJson(ClusterState cluster) {
    PlacementState placement = cluster.placement();
    ObjectNode root =
        MediatorClient.createObject()
            .put("definition_version", cluster.version())
            .put("feature_level", placement.rollout().featureLevel())
            .put("controller", placement.controllerHost())
            .put("upgrading", placement.rollout().running())
            .put("rebalancing", placement.rebalancing());
    ArrayNode hosts = root.putArray("hosts");
    for (Host host : placement.hosts()) {
      AgentReport report = cluster.reportsByHost().get(host.name());
      ArrayNode nodes =
          hosts
              .addObject()
              .put("name", host.name())
              .put("site", host.site())
              .put("state", describeState(cluster, host))
              .put("release", report == null ? null : report.release())
              .put("free_bytes", report == null ? null : report.freeBytes())
              .putArray("nodes");
      for (Topology.Node node : cluster.listNodesOnHost(host.name())) {
        nodes
            .addObject()
            .put("name", node.name())
            .put("source", node.source())
            .put("shard", node.shardIndex())
            .put(
                "bytes",
                Optional.ofNullable(cluster.findLocalNode(node))
                    .map(AgentReport.LocalNode::byteCount)
                    .orElse(null))
            .put("state", formatCondition(cluster, node));
      }
    }
    Lists.transform(placement.moves(), Move::describe).forEach(root.putArray("moves")::add);
    Lists.transform(placement.reshards(), Reshard::describe)
        .forEach(root.putArray("reshards")::add);
    Lists.transform(placement.listRetiredNodes(), Topology.Node::name)
        .forEach(root.putArray("retired")::add);
    PlacementSession.describeActivity(cluster).forEach(root.putArray("activity")::add);
    return root.toPrettyString();
  }

  private static String describeState(ClusterState cluster, Host host) {
    if (!cluster.reportsByHost().containsKey(host.name())) {
      return "no agent";
    }
    if (host.draining()) {
      return cluster.listNodesOnHost(host.name()).isEmpty() ? "drained" : "draining";
    }
    return host.spare() ? "spare" : "up";
  }

  private static String formatCondition(ClusterState cluster, Topology.Node node) {
    return cluster.getHealth(node).condition().name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
