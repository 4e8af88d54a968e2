package io.docfed.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The nodes of a cluster and where they accept calls from each other. */
public record Topology(List<Node> nodes) {
  /** What a node runs. */
  public enum Role {
    MEDIATOR,
    COMMIT_LOG,
    SOURCE,
    VIEW,
    /** Runs the nodes that the placement gives to its machine. It is in no definition. */
    AGENT
  }

  /**
   * One process. Nodes with the same {@code source} and {@code shardIndex} are replicas.
   *
   * @param source the source's name if the role is {@link Role#SOURCE}, else null
   * @param shardIndex the zero-based shard of that source or of the views, else 0
   * @param port the port for calls between nodes
   */
  public record Node(
      String name, Role role, @Nullable String source, int shardIndex, String host, int port) {
    public Node {
      checkArgument(
          (role == Role.SOURCE) == (source != null),
          "node %s: a source name is required for the source role, and for no other",
          name);
      checkArgument(shardIndex >= 0, "node %s: shard %s is negative", name, shardIndex);
      checkArgument(port > 0 && port < 65536, "node %s: port %s is not in 1..65535", name, port);
    }

    public Node withAddressOf(Node other) {
      return new Node(name, role, source, shardIndex, other.host, other.port);
    }
  }

  public Topology {
    nodes = List.copyOf(nodes);
    Set<String> names = new HashSet<>();
    for (Node node : nodes) {
      checkArgument(names.add(node.name()), "node name %s is used twice", node.name());
    }
  }

  /** Returns the node called {@code name}, or throws {@link IllegalArgumentException}. */
  public Node getNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node named " + name));
  }

  /** Returns the nodes that have {@code role}, in declaration order. */
  public List<Node> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the nodes that hold one shard of a source, in declaration order. */
  public List<Node> getReplicas(String source, int shardIndex) {
    return nodes.stream()
        .filter(node -> source.equals(node.source()) && node.shardIndex() == shardIndex)
        .toList();
  }
}
