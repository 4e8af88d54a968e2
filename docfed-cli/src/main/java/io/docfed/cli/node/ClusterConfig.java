package io.docfed.cli.node;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.config.ShardRangeReader;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Topology;
import io.docfed.server.ServerOptions;
import io.docfed.source.store.Hosts;
import io.docfed.view.node.ViewLayout;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster file: a federation, the nodes that run it, and their credentials.
 *
 * @param federation with the shard and replica counts of this cluster
 * @param federationText the content of the federation file
 * @param mediatorSettings the {@code mediator} section, which the server reads
 * @param baseDirectory where the file's relative paths start
 */
public record ClusterConfig(
    Federation federation,
    String federationText,
    List<NodeConfig> nodes,
    Path secretFile,
    String adminTokenHash,
    @Nullable TlsFiles tls,
    Optional<ConfigNode> mediatorSettings,
    Path baseDirectory) {
  public static final int LOG_NODE_COUNT = 3;

  /** The PEM files of this machine. */
  public record TlsFiles(Path authority, Path certificate, Path privateKey) {}

  /** Loads and validates a cluster file. Relative paths in it start at its directory. */
  public static ClusterConfig load(Path file) throws IOException {
    return load(file, null);
  }

  /** Uses {@code replacement}, unless it is null, instead of the federation file that is named. */
  public static ClusterConfig load(Path file, @Nullable Path replacement) throws IOException {
    ConfigNode root = ConfigNode.load(file);
    if (root.find("document").isPresent()) {
      throw root.createError(
          "this is a federation file; expected a cluster file, as `docfed cluster plan` and `docfed cluster up` write it");
    }
    root.checkKeys(
        "federation", "secret_file", "admin_token_sha256", "tls", "mediator", "shards", "nodes");
    Path federationFile =
        Objects.requireNonNullElse(
            replacement, file.resolveSibling(root.get("federation").asString()));
    Federation declared = FederationLoader.load(federationFile);
    Map<String, ConfigNode> shards = root.getMap("shards");
    shards.forEach((name, entry) -> NodeConfig.getSource(declared, name, entry));
    Federation sharded =
        FederationLoader.applyPlacement(
            declared,
            source -> {
              ConfigNode entry = shards.get(source.name());
              return entry == null
                  ? source
                  : source.withPlacement(
                      ShardRangeReader.readRanges(entry, declared.getSchema(), source),
                      source.replicaCount());
            });
    List<NodeConfig> nodes = readNodes(root.get("nodes"), sharded);
    Topology topology = new Topology(Lists.transform(nodes, NodeConfig::node));
    checkTopology(root.get("nodes"), topology, sharded);
    ConfigNode tokenHash = root.get("admin_token_sha256");
    if (!tokenHash.asString().matches("[0-9a-f]{64}")) {
      throw tokenHash.createError("expected a SHA-256 hash as 64 lowercase hexadecimal digits");
    }
    return new ClusterConfig(
        FederationLoader.applyPlacement(
            sharded,
            source ->
                source.withPlacement(
                    source.ranges(), topology.getReplicas(source.name(), 0).size())),
        Files.readString(federationFile),
        nodes,
        file.resolveSibling(root.get("secret_file").asString()),
        tokenHash.asString(),
        readTls(file, root, nodes),
        root.find("mediator"),
        file.resolveSibling(""));
  }

  /** Returns the {@code shards} and {@code nodes} sections of a cluster file. */
  public static String formatPlacement(Federation federation, List<NodeConfig> nodes) {
    return federation.getSources().stream()
            .filter(source -> source.getShardCount() > 1)
            .map(
                source ->
                    "  "
                        + source
                        + ": "
                        + (source.ranges().size() == 1 ? source.getShardCount() : source.ranges())
                        + "\n")
            .collect(Collectors.joining("", "shards:\n", ""))
        + nodes.stream()
            .map(node -> "  " + node.format() + "\n")
            .collect(Collectors.joining("", "nodes:\n", ""));
  }

  public ServerOptions parseServerOptions() {
    return mediatorSettings
        .map(section -> ServerOptions.parse(section, baseDirectory))
        .orElseGet(ServerOptions::createDefault);
  }

  /** Returns the mediators' options, with the nodes' TLS settings unless they have their own. */
  public ServerOptions resolveServerOptions() {
    return parseServerOptions()
        .withClusterTls(
            tls == null ? null : new ServerOptions.ClientTls(tls.certificate(), tls.privateKey()));
  }

  /**
   * Returns the PEM files that a client of the mediators trusts: the nodes' authority, and the
   * mediators' own certificate chain if this machine has it.
   */
  public List<Path> listTrustedCertificates() {
    List<Path> files = new ArrayList<>();
    if (tls != null) {
      files.add(tls.authority());
    }
    ServerOptions.ClientTls mediatorTls = parseServerOptions().tls();
    if (mediatorTls != null && Files.isReadable(mediatorTls.certificate())) {
      files.add(mediatorTls.certificate());
    }
    return files;
  }

  public Topology getTopology() {
    return new Topology(Lists.transform(nodes, NodeConfig::node));
  }

  public List<NodeConfig> getNodes(Topology.Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  public List<NodeConfig> listNodesOnHost(String host) {
    return nodes.stream().filter(node -> node.node().host().equals(host)).toList();
  }

  public NodeConfig getNode(String name) {
    return nodes.stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "the cluster has no node \""
                        + name
                        + "\""
                        + Suggestions.suggestName(
                            name, Lists.transform(nodes, NodeConfig::getName))));
  }

  /**
   * Returns a hash of all that the node reads from this configuration. While it is unchanged, the
   * node needs no restart.
   */
  public String computeFingerprint(NodeConfig node) {
    List<Object> parts =
        new ArrayList<>(List.of(node, getNodes(Topology.Role.COMMIT_LOG), String.valueOf(tls)));
    switch (node.getRole()) {
      case COMMIT_LOG -> {}
      case MEDIATOR ->
          parts.addAll(
              List.of(
                  federationText,
                  getTopology(),
                  adminTokenHash,
                  mediatorSettings.map(ConfigNode::toPlainMap)));
      case VIEW ->
          parts.addAll(
              List.of(
                  federationText, getNodes(Topology.Role.SOURCE), getNodes(Topology.Role.VIEW)));
      case SOURCE -> {
        String source = Objects.requireNonNull(node.node().source());
        ConfigNode root = ConfigNode.parse("federation", federationText);
        Map<String, Object> ownSections = root.toPlainMap();
        ownSections.remove("materialized_views");
        ownSections.put("sources", root.get("sources").get(source).toPlainMap());
        parts.addAll(
            List.of(ownSections, getTopology().getReplicas(source, node.node().shardIndex())));
      }
    }
    return Hashing.sha256().hashString(parts.toString(), StandardCharsets.UTF_8).toString();
  }

  public Credentials readCredentials() throws IOException {
    Credentials credentials = Credentials.ofSecret(Files.readString(secretFile));
    return tls == null
        ? credentials
        : credentials.withTls(tls.authority(), tls.certificate(), tls.privateKey());
  }

  public URI getUrl(NodeConfig mediator) {
    return URI.create(
        (resolveServerOptions().tls() == null ? "http://" : "https://") + mediator.http());
  }

  public MediatorClient createClient(NodeConfig mediator, String token) throws IOException {
    return new MediatorClient(getUrl(mediator), token, listTrustedCertificates());
  }

  private static List<NodeConfig> readNodes(ConfigNode section, Federation federation) {
    List<NodeConfig> nodes = new ArrayList<>();
    Map<HostAndPort, String> namesByAddress = new HashMap<>();
    section
        .asMap()
        .forEach(
            (name, entry) -> {
              NodeConfig node = NodeConfig.read(name, entry, federation);
              for (HostAndPort address : node.listAddresses()) {
                String other = namesByAddress.put(address, name);
                if (other != null) {
                  throw entry.createError(address + " is also an address of " + other);
                }
              }
              nodes.add(node);
            });
    return List.copyOf(nodes);
  }

  private static void checkTopology(ConfigNode section, Topology topology, Federation federation) {
    int logCount = topology.getNodes(Topology.Role.COMMIT_LOG).size();
    if (logCount != LOG_NODE_COUNT) {
      throw section.createError(
          "expected " + LOG_NODE_COUNT + " commit-log nodes, found " + logCount);
    }
    for (int shard = 0; shard < ViewLayout.countShards(topology); shard++) {
      if (!Lists.transform(topology.getNodes(Topology.Role.VIEW), Topology.Node::shardIndex)
          .contains(shard)) {
        throw section.createError("no view node holds shard " + shard);
      }
    }
    for (Shard shard : federation.getShards()) {
      if (topology.getReplicas(shard.source().name(), shard.number()).isEmpty()) {
        throw section.createError(
            "no node holds shard " + shard.number() + " of source " + shard.source());
      }
    }
  }

  private static @Nullable TlsFiles readTls(Path file, ConfigNode root, List<NodeConfig> nodes) {
    ConfigNode section = root.find("tls").orElse(null);
    if (section == null) {
      nodes.stream()
          .flatMap(node -> node.listAddresses().stream())
          .filter(address -> !Hosts.isLoopback(address.getHost()))
          .findFirst()
          .ifPresent(
              address -> {
                throw root.createError(
                    address
                        + " is not a loopback address, so the key \"tls\" is required; `tls: false` sends data unencrypted");
              });
      return null;
    }
    if (!section.isMap() && !section.asBoolean()) {
      return null;
    }
    section.checkKeys("authority", "certificate", "private_key");
    return new TlsFiles(
        file.resolveSibling(section.get("authority").asString()),
        file.resolveSibling(section.get("certificate").asString()),
        file.resolveSibling(section.get("private_key").asString()));
  }
}
