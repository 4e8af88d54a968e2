package io.docfed.cli.node;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node of a cluster file.
 *
 * @param http a mediator's address for HTTP clients
 * @param postgres a mediator's address for PostgreSQL clients
 * @param heap the largest Java heap, such as {@code 256m}, or null for the role's default
 */
public record NodeConfig(
    Topology.Node node,
    @Nullable HostAndPort http,
    @Nullable HostAndPort postgres,
    @Nullable String heap) {
  /** The distances of a mediator's other ports from its HTTP port, unless a file gives them. */
  public static final int POSTGRES_OFFSET = 20;

  public static final int MEDIATOR_OFFSET = 40;
  public static final Pattern HEAP_SIZE = Pattern.compile("[1-9]\\d{0,6}[mMgG]");

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,99}");

  public String getName() {
    return node.name();
  }

  public Topology.Role getRole() {
    return node.role();
  }

  public String getRoleName() {
    return formatRole(getRole());
  }

  public HostAndPort getAddress() {
    return HostAndPort.fromParts(node.host(), node.port());
  }

  /** Returns every address on which the node listens. */
  public List<HostAndPort> listAddresses() {
    return Stream.of(Stream.of(getAddress()), Stream.ofNullable(http), Stream.ofNullable(postgres))
        .flatMap(Function.identity())
        .toList();
  }

  /**
   * Returns a node that the controller has placed, with the heap of a similar one in {@code
   * listed}.
   */
  public static NodeConfig createLike(Topology.Node node, List<NodeConfig> listed) {
    String heap =
        listed.stream()
            .filter(
                other ->
                    other.getRole() == node.role()
                        && Objects.equals(other.node.source(), node.source()))
            .findFirst()
            .map(NodeConfig::heap)
            .orElse(null);
    return node.role() == Topology.Role.MEDIATOR
        ? new NodeConfig(
            node,
            HostAndPort.fromParts(node.host(), node.port() - MEDIATOR_OFFSET),
            HostAndPort.fromParts(node.host(), node.port() - MEDIATOR_OFFSET + POSTGRES_OFFSET),
            heap)
        : new NodeConfig(node, null, null, heap);
  }

  /** Returns false for a source node whose shard the federation lacks. */
  static boolean hasShard(Federation federation, Topology.Node node) {
    return node.source() == null || federation.findShard(node.source(), node.shardIndex()) != null;
  }

  public NodeConfig withHeap(@Nullable String newHeap) {
    return new NodeConfig(node, http, postgres, newHeap);
  }

  /** Returns the entry as one line of YAML. */
  String format() {
    StringBuilder text = new StringBuilder(getName() + ": {role: " + getRoleName());
    if (node.source() != null) {
      text.append(", source: \"")
          .append(node.source())
          .append("\", shard: ")
          .append(node.shardIndex());
    }
    if (getRole() == Topology.Role.VIEW) {
      text.append(", shard: ").append(node.shardIndex());
    }
    text.append(", address: \"").append(getAddress()).append('"');
    return text
        + (http == null ? "" : ", http: \"" + http + '"')
        + (postgres == null ? "" : ", postgres: \"" + postgres + '"')
        + (heap == null ? "" : ", heap: " + heap)
        + "}";
  }

  /** Checks a source node against the federation, unless that is null. */
  static NodeConfig read(String name, ConfigNode entry, @Nullable Federation federation) {
    if (!NAME.matcher(name).matches()) {
      throw entry.createError("a node's name must match " + NAME);
    }
    Topology.Role role = readRole(entry.get("role"));
    switch (role) {
      case MEDIATOR -> entry.checkKeys("role", "address", "heap", "http", "postgres").get("http");
      case VIEW -> entry.checkKeys("role", "address", "heap", "shard");
      case COMMIT_LOG, AGENT -> entry.checkKeys("role", "address", "heap");
      case SOURCE -> entry.checkKeys("role", "address", "heap", "source", "shard");
    }
    String sourceName = role == Topology.Role.SOURCE ? entry.get("source").asString() : null;
    int shardCount =
        sourceName == null || federation == null
            ? FederationLoader.MAX_SHARDS
            : getSource(federation, sourceName, entry).ranges().getLast().getEndShardNumber();
    int shard = entry.find("shard").map(number -> number.asInt(0, shardCount - 1)).orElse(0);
    String heap = entry.find("heap").map(ConfigNode::asString).orElse(null);
    if (heap != null && !HEAP_SIZE.matcher(heap).matches()) {
      throw entry.createError("heap must be a size such as 256m or 4g, found " + heap);
    }
    HostAndPort address = readAddress(entry.get("address"));
    return new NodeConfig(
        new Topology.Node(name, role, sourceName, shard, address.getHost(), address.getPort()),
        entry.find("http").map(NodeConfig::readAddress).orElse(null),
        entry.find("postgres").map(NodeConfig::readAddress).orElse(null),
        heap);
  }

  public static Topology.Role readRole(ConfigNode node) {
    return Stream.of(Topology.Role.values())
        .filter(role -> role != Topology.Role.AGENT && formatRole(role).equals(node.asString()))
        .findFirst()
        .orElseThrow(
            () ->
                node.createError(
                    "expected mediator, commit-log, source or view, not " + node.asString()));
  }

  public static Source getSource(Federation federation, String name, ConfigNode location) {
    Source source = federation.findSource(name);
    if (source == null) {
      throw location.createError(
          "the federation has no source \""
              + name
              + "\""
              + Suggestions.suggestName(
                  name, Lists.transform(federation.getSources(), Source::name)));
    }
    return source;
  }

  private static String formatRole(Topology.Role role) {
    return role.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static HostAndPort readAddress(ConfigNode node) {
    try {
      HostAndPort address = HostAndPort.fromString(node.asString());
      if (address.getPortOrDefault(0) > 0 && !address.getHost().isEmpty()) {
        return address;
      }
    } catch (IllegalArgumentException e) {
      throw node.createError("expected host:port: " + e.getMessage());
    }
    throw node.createError("expected host:port, found " + node.asString());
  }
}
