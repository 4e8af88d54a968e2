package io.docfed.cli.cluster;

import static io.docfed.cli.node.NodeConfig.MEDIATOR_OFFSET;
import static io.docfed.cli.node.NodeConfig.POSTGRES_OFFSET;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import io.docfed.view.node.ViewLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the names, ports and heaps of the nodes on a machine.
 *
 * @param port the first mediator's HTTP port, from which all others are counted
 * @param replicaCount the copies of each source, or null for the federation file's counts
 * @param viewNodeCount the view nodes, or null to keep their number
 * @param viewReplicaCount the copies of each view shard, or null to keep their number
 * @param logNodeCount the members of a new commit log, or null for three
 */
public record LocalLayout(
    int port,
    @Nullable Integer mediatorCount,
    @Nullable Integer replicaCount,
    @Nullable String mediatorHeap,
    @Nullable String sourceHeap,
    @Nullable Integer viewNodeCount,
    @Nullable Integer viewReplicaCount,
    @Nullable Integer logNodeCount) {
  public static final int DEFAULT_PORT = 7400;
  public static final String AGENT_NAME = "host.agent";

  private static final String HOST = "127.0.0.1";
  private static final int DEFAULT_LOG_NODE_COUNT = 3;
  private static final int MAX_MEDIATORS = 20;

  /** The demo's two database servers listen between the commit log and the sources. */
  public static final int DATABASE_OFFSET = 68;

  private static final int AGENT_OFFSET = 59;
  private static final int LOG_OFFSET = 60;
  private static final int SOURCE_OFFSET = 70;
  private static final int PORT_COUNT = 500;

  /** View nodes take their ports from the top, so that they and the sources can both grow. */
  private static final int MAX_VIEW_NODES = 40;

  /** Returns the layout with the default counts and heaps. */
  public static LocalLayout onPort(int port) {
    return new LocalLayout(port, null, null, null, null, null, null, null);
  }

  public LocalLayout {
    checkLogNodeCount(logNodeCount);
    checkRange("--port", port, 65536 - PORT_COUNT);
    checkRange("--mediators", mediatorCount, MAX_MEDIATORS);
    checkRange("--replicas", replicaCount, FederationLoader.MAX_REPLICAS);
    checkRange("--view-replicas", viewReplicaCount, FederationLoader.MAX_REPLICAS);
    if (viewNodeCount != null && (viewNodeCount < 0 || viewNodeCount > MAX_VIEW_NODES)) {
      throw new CommandException(
          "--view-nodes is " + viewNodeCount + ", expected 0.." + MAX_VIEW_NODES);
    }
    for (String heap : Arrays.asList(mediatorHeap, sourceHeap)) {
      if (heap != null && !NodeConfig.HEAP_SIZE.matcher(heap).matches()) {
        throw new CommandException("expected a heap size such as 256m or 4g, found " + heap);
      }
    }
  }

  /** Returns the requested port, or else that of the existing cluster, or else the default. */
  public static int choosePort(@Nullable Integer requestedPort, @Nullable ClusterConfig previous) {
    return Objects.requireNonNullElse(
        requestedPort, previous == null ? DEFAULT_PORT : getPort(previous));
  }

  /** Returns the layout that keeps the nodes of a cluster, and adds those of further shards. */
  public static LocalLayout keepNodes(ClusterConfig config) {
    return onPort(getPort(config));
  }

  /** Returns the first mediator's HTTP port in a cluster that this class configured. */
  private static int getPort(ClusterConfig config) {
    NodeConfig logNode = config.getNodes(Topology.Role.COMMIT_LOG).getFirst();
    List<NodeConfig> mediators = config.getNodes(Topology.Role.MEDIATOR);
    // The first member may have been replaced.
    return logNode.getName().equals("commit-log-1") || mediators.isEmpty()
        ? logNode.node().port() - LOG_OFFSET
        : Collections.min(Lists.transform(mediators, node -> node.node().port())) - MEDIATOR_OFFSET;
  }

  static void checkLogNodeCount(@Nullable Integer count) {
    if (count != null && !MemberChange.MEMBER_COUNTS.contains(count)) {
      throw new CommandException("--log-nodes is " + count + ", expected 3 or 5");
    }
  }

  LocalLayout withLogNodeCount(@Nullable Integer count) {
    return new LocalLayout(
        port,
        mediatorCount,
        replicaCount,
        mediatorHeap,
        sourceHeap,
        viewNodeCount,
        viewReplicaCount,
        count);
  }

  /** Keeps every log node of {@code previous}, and adds those that logNodeCount asks for. */
  List<NodeConfig> createLogNodes(@Nullable ClusterConfig previous) {
    List<NodeConfig> nodes = new ArrayList<>();
    if (previous != null) {
      for (NodeConfig node : previous.getNodes(Topology.Role.COMMIT_LOG)) {
        Topology.Node address =
            createLogNode(1, HOST, node.node().port() - getPort(previous) - LOG_OFFSET).node();
        nodes.add(new NodeConfig(node.node().withAddressOf(address), null, null, node.heap()));
      }
    }
    for (int slot = 0;
        nodes.size() < Objects.requireNonNullElse(logNodeCount, DEFAULT_LOG_NODE_COUNT);
        slot++) {
      NodeConfig added = createLogNode(slot + 1, HOST, slot);
      if (nodes.stream()
          .noneMatch(
              node ->
                  node.getName().equals(added.getName())
                      || node.getAddress().equals(added.getAddress()))) {
        nodes.add(added);
      }
    }
    return nodes;
  }

  /** Returns the agent of a machine. All agents have one name, and their certificates differ. */
  public NodeConfig createAgentNode(String host) {
    return new NodeConfig(
        new Topology.Node(AGENT_NAME, Topology.Role.AGENT, null, 0, host, port + AGENT_OFFSET),
        null,
        null,
        null);
  }

  /** Returns the ports that the placement controller may give to a node of the role. */
  public IntStream listPorts(Topology.Role role) {
    return switch (role) {
      case MEDIATOR -> IntStream.range(port + MEDIATOR_OFFSET, port + AGENT_OFFSET);
      case AGENT -> IntStream.of(port + AGENT_OFFSET);
      case COMMIT_LOG -> IntStream.range(port + LOG_OFFSET, port + DATABASE_OFFSET);
      case SOURCE -> IntStream.range(port + SOURCE_OFFSET, port + PORT_COUNT - MAX_VIEW_NODES);
      case VIEW -> IntStream.range(0, MAX_VIEW_NODES).map(slot -> port + PORT_COUNT - 1 - slot);
    };
  }

  /** Returns a log node. The slot counts the nodes of its role on the host, from 0. */
  public NodeConfig createLogNode(int number, String host, int slot) {
    return new NodeConfig(
        new Topology.Node(
            "commit-log-" + number,
            Topology.Role.COMMIT_LOG,
            null,
            0,
            host,
            port + LOG_OFFSET + slot),
        null,
        null,
        null);
  }

  public NodeConfig createMediatorNode(int number, String host, int slot) {
    return new NodeConfig(
        new Topology.Node(
            "mediator-" + number,
            Topology.Role.MEDIATOR,
            null,
            0,
            host,
            port + MEDIATOR_OFFSET + slot),
        HostAndPort.fromParts(host, port + slot),
        HostAndPort.fromParts(host, port + POSTGRES_OFFSET + slot),
        mediatorHeap);
  }

  /** The first replica has the shard's name, so that adding replicas renames no node. */
  public NodeConfig createSourceNode(Shard shard, int replicaIndex, String host, int slot) {
    if (SOURCE_OFFSET + slot >= PORT_COUNT) {
      throw new CommandException(
          "one machine runs at most " + (PORT_COUNT - SOURCE_OFFSET) + " source nodes");
    }
    String name = replicaIndex == 0 ? shard.getName() : shard.getName() + ".r" + replicaIndex;
    return new NodeConfig(
        new Topology.Node(
            name,
            Topology.Role.SOURCE,
            shard.source().name(),
            shard.number(),
            host,
            port + SOURCE_OFFSET + slot),
        null,
        null,
        sourceHeap);
  }

  /** The first replica has the shard's name. The slot counts the host's view nodes, from 0. */
  public NodeConfig createViewNode(int shardIndex, int replicaIndex, String host, int slot) {
    String name = "view-" + (shardIndex + 1) + (replicaIndex == 0 ? "" : ".r" + replicaIndex);
    return new NodeConfig(
        new Topology.Node(
            name, Topology.Role.VIEW, null, shardIndex, host, port + PORT_COUNT - 1 - slot),
        null,
        null,
        null);
  }

  /**
   * Returns the nodes of a federation on loopback. Counts and heaps that this layout leaves null,
   * and the slot of each source node, are kept from {@code previous}.
   */
  List<NodeConfig> createNodes(Federation federation, @Nullable ClusterConfig previous) {
    Map<String, NodeConfig> previousNodes = new HashMap<>();
    int previousPort = previous == null ? port : getPort(previous);
    int firstSourcePort = previousPort + SOURCE_OFFSET;
    int nextSlot = 0;
    for (NodeConfig node : previous == null ? List.<NodeConfig>of() : previous.nodes()) {
      previousNodes.put(node.getName(), node);
      if (node.getRole() == Topology.Role.SOURCE) {
        nextSlot = Math.max(nextSlot, node.node().port() - firstSourcePort + 1);
      }
    }
    List<NodeConfig> nodes = createLogNodes(previous);
    for (Shard shard : federation.getShards()) {
      for (int replica = 0; replica < chooseReplicaCount(shard, previous); replica++) {
        NodeConfig known = previousNodes.get(createSourceNode(shard, replica, HOST, 0).getName());
        NodeConfig renamed = known == null ? findRenamedNode(shard, nodes, previous) : null;
        if (renamed != null) {
          nodes.add(renamed);
          continue;
        }
        nodes.add(
            createSourceNode(
                shard,
                replica,
                HOST,
                known == null ? nextSlot++ : known.node().port() - firstSourcePort));
      }
    }
    nodes.addAll(
        createViewNodes(
            previous == null ? new Topology(List.of()) : previous.getTopology(), previousPort));
    int mediators =
        Objects.requireNonNullElse(
            mediatorCount, previous == null ? 1 : previous.getNodes(Topology.Role.MEDIATOR).size());
    for (int i = 0; i < mediators; i++) {
      nodes.add(createMediatorNode(i + 1, HOST, i));
    }
    nodes.replaceAll(
        node -> node.heap() == null ? node.withHeap(findPreviousHeap(node, previousNodes)) : node);
    return nodes;
  }

  /** Returns a node of the shard that an operator has named, unless {@code nodes} has them all. */
  private static @Nullable NodeConfig findRenamedNode(
      Shard shard, List<NodeConfig> nodes, @Nullable ClusterConfig previous) {
    return previous == null || shard.getRange().firstShardNumber() == 0
        ? null
        : previous.getTopology().getReplicas(shard.source().name(), shard.number()).stream()
            .filter(node -> !node.name().matches(Pattern.quote(shard.getName()) + "(\\.r\\d)?"))
            .map(node -> previous.getNode(node.name()))
            .filter(node -> !nodes.contains(node))
            .findFirst()
            .orElse(null);
  }

  private List<NodeConfig> createViewNodes(Topology previous, int previousPort) {
    int previousShardCount = ViewLayout.countShards(previous);
    int replicas =
        Objects.requireNonNullElse(
            viewReplicaCount,
            previousShardCount == 0
                ? 1
                : previous.getNodes(Topology.Role.VIEW).size() / previousShardCount);
    int nodeCount = Objects.requireNonNullElse(viewNodeCount, previousShardCount * replicas);
    if (nodeCount % replicas != 0) {
      throw new CommandException(
          "--view-nodes is "
              + nodeCount
              + ", expected a multiple of --view-replicas, which is "
              + replicas);
    }
    // A running node keeps its port, and a retired one may still be draining on its own.
    Map<String, Integer> slotsByName = new HashMap<>();
    for (Topology.Node node : previous.getNodes(Topology.Role.VIEW)) {
      slotsByName.put(node.name(), previousPort + PORT_COUNT - 1 - node.port());
    }
    PrimitiveIterator.OfInt freeSlots =
        IntStream.iterate(0, slot -> slot + 1)
            .filter(slot -> !slotsByName.containsValue(slot))
            .iterator();
    List<NodeConfig> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      Integer slot =
          slotsByName.get(createViewNode(index / replicas, index % replicas, HOST, 0).getName());
      nodes.add(
          createViewNode(
              index / replicas, index % replicas, HOST, slot == null ? freeSlots.nextInt() : slot));
    }
    return nodes;
  }

  private int chooseReplicaCount(Shard shard, @Nullable ClusterConfig previous) {
    Source source = shard.source();
    int storedCount =
        previous == null
            ? 0
            : previous.getTopology().getReplicas(source.name(), shard.number()).size();
    if (storedCount > 0
        && source.store().getProperties().hasExternalDatabase()
        && !source.readOnly()
        && replicaCount != null) {
      // Each replica needs a database of its own, which only the administrator can add.
      return storedCount;
    }
    int declaredCount =
        Objects.requireNonNullElse(shard.getRange().replicaCount(), source.replicaCount());
    return Objects.requireNonNullElse(replicaCount, Math.max(declaredCount, storedCount));
  }

  private static void checkRange(String option, @Nullable Integer value, int max) {
    if (value != null && (value < 1 || value > max)) {
      throw new CommandException(option + " is " + value + ", expected 1.." + max);
    }
  }

  /** A new node gets the heap that all previous nodes of its role share, if they do. */
  private static @Nullable String findPreviousHeap(
      NodeConfig node, Map<String, NodeConfig> previousNodes) {
    NodeConfig previous = previousNodes.get(node.getName());
    if (previous != null) {
      return previous.heap();
    }
    List<NodeConfig> peers =
        previousNodes.values().stream().filter(other -> other.getRole() == node.getRole()).toList();
    return peers.stream().map(NodeConfig::heap).distinct().count() == 1
        ? peers.getFirst().heap()
        : null;
  }
}
