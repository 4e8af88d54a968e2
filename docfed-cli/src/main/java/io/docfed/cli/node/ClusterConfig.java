package io.docfed.cli.node;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.ClusterFiles;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.LocalSettings;
import io.docfed.definition.NodeDefinition;
import io.docfed.model.Deadline;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.config.ShardRangeReader;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Topology;
import io.docfed.server.ServerOptions;
import io.docfed.source.node.migration.SourceRecords;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster file: a federation, the nodes that run it, and their credentials.
 *
 * @param files null if the file names no federation, which a node then reads from the commit log
 * @param mediatorSettings the {@code mediator} section, which the server reads
 * @param baseDirectory where the file's relative paths start
 */
public record ClusterConfig(
    @Nullable ClusterFiles files,
    List<NodeConfig> nodes,
    Path secretFile,
    String adminTokenHash,
    @Nullable TlsFiles tls,
    Optional<ConfigNode> mediatorSettings,
    Path baseDirectory) {

  /** The name of the file in a cluster's directory. */
  public static final String FILE_NAME = "cluster.yaml";

  /** The PEM files of this machine. */
  public record TlsFiles(Path authority, Path certificate, Path privateKey) {}

  /** Why files are loaded, which decides how well they must fit each other. */
  private enum Purpose {
    /** They become a definition. */
    DEFINE,
    /** They may lack the nodes that a change from another machine has added. */
    RUN,
    RUN_WITHOUT_PENDING_NODES
  }

  /** Loads and validates a cluster file. Relative paths in it start at its directory. */
  public static ClusterConfig load(Path file) throws IOException {
    return load(file, null);
  }

  /** Uses {@code replacement}, unless it is null, instead of the federation file that is named. */
  public static ClusterConfig load(Path file, @Nullable Path replacement) throws IOException {
    ConfigNode root = readRoot(ConfigNode.load(file));
    Path federationFile =
        replacement != null
            ? replacement
            : root.find("federation")
                .map(name -> file.resolveSibling(name.asString()))
                .orElse(null);
    return federationFile == null
        ? create(file, root, null)
        : create(
            file,
            root,
            federationFile.toString(),
            ConfigNode.readText(federationFile),
            Purpose.RUN);
  }

  /**
   * Like {@link #load}, but omits the nodes of sources that the federation file lacks. An operator
   * lists them before {@code cluster apply --config} adds their source.
   */
  public static ClusterConfig loadWithoutPendingNodes(Path file) throws IOException {
    try {
      return load(file);
    } catch (ConfigException refusal) {
      try {
        ConfigNode root = readRoot(ConfigNode.load(file));
        Path federationFile = file.resolveSibling(root.get("federation").asString());
        ClusterConfig config =
            create(
                file,
                root,
                federationFile.toString(),
                ConfigNode.readText(federationFile),
                Purpose.RUN_WITHOUT_PENDING_NODES);
        System.err.println(
            "warning: "
                + refusal.getMessage()
                + ". That entry is ignored until `docfed cluster apply` adds the source");
        return config;
      } catch (ConfigException _) {
        throw refusal;
      }
    }
  }

  /** Loads only what a commit-log node needs, which an edit of the federation cannot invalidate. */
  public static ClusterConfig loadWithoutFederation(Path file) throws IOException {
    return create(file, readRoot(ConfigNode.load(file)), null);
  }

  /** Like {@link #load}, for texts that are not written yet. */
  public static ClusterConfig parse(
      Path file, String text, String federationName, String federationText) {
    return create(
        file,
        readRoot(ConfigNode.parse(file.toString(), text)),
        federationName,
        federationText,
        Purpose.DEFINE);
  }

  private static ConfigNode readRoot(ConfigNode root) {
    if (root.find("document").isPresent()) {
      throw root.createError(
          "this is a federation file; expected a cluster file, as `docfed cluster plan` and `docfed cluster up` write it");
    }
    return root.checkKeys(
        "federation", "secret_file", "admin_token_sha256", "tls", "mediator", "shards", "nodes");
  }

  private static ClusterConfig create(
      Path file, ConfigNode root, String federationName, String federationText, Purpose purpose) {
    Federation declared = FederationLoader.parse(federationName, federationText);
    Predicate<String> isPending =
        name -> purpose == Purpose.RUN_WITHOUT_PENDING_NODES && declared.findSource(name) == null;
    Map<String, ConfigNode> shards =
        Maps.filterKeys(root.getMap("shards"), name -> !isPending.test(name));
    shards.forEach((name, entry) -> NodeConfig.getSource(declared, name, entry));
    PlacementFile placement = PlacementFile.read(file.resolveSibling(""));
    Federation sharded =
        FederationLoader.applyPlacement(
            declared,
            source -> {
              ConfigNode entry = shards.get(source.name());
              List<ShardRange> listed =
                  entry == null
                      ? source.ranges()
                      : ShardRangeReader.readRanges(entry, declared.getSchema(), source);
              return source.withPlacement(
                  placement.applyToRanges(source.name(), listed), source.replicaCount());
            });
    Topology topology =
        new Topology(
            Lists.transform(
                placement.applyTo(readListedNodes(root, sharded, isPending), sharded),
                NodeConfig::node));
    if (purpose == Purpose.DEFINE || placement.isEmpty()) {
      checkShardsHaveNodes(root.get("nodes"), topology, sharded);
    }
    Federation placed =
        FederationLoader.applyPlacement(
            sharded,
            source ->
                source.withPlacement(
                    source.ranges(),
                    Math.max(
                        1,
                        topology
                            .getReplicas(
                                source.name(), source.ranges().getFirst().getFirstLeafNumber())
                            .size())));
    ClusterConfig config = create(file, root, new ClusterFiles(federationText, placed, topology));
    return config.withNodes(
        config.nodes.stream()
            .filter(node -> node.node().source() == null || !isPending.test(node.node().source()))
            .toList());
  }

  private static ClusterConfig create(Path file, ConfigNode root, @Nullable ClusterFiles files) {
    List<NodeConfig> listed = readListedNodes(root, null, _ -> false);
    List<NodeConfig> nodes = PlacementFile.read(file.resolveSibling("")).applyTo(listed, null);
    // Reading the log's members, which corrects the controller's part, needs no federation.
    long logCount =
        (files == null ? listed : nodes)
            .stream().filter(node -> node.getRole() == Topology.Role.COMMIT_LOG).count();
    if (!MemberChange.MEMBER_COUNTS.contains((int) logCount)) {
      throw root.get("nodes").createError("expected 3 or 5 commit-log nodes, found " + logCount);
    }
    ConfigNode tokenHash = root.get("admin_token_sha256");
    if (!tokenHash.asString().matches("[0-9a-f]{64}")) {
      throw tokenHash.createError("expected a SHA-256 hash as 64 lowercase hexadecimal digits");
    }
    return new ClusterConfig(
        files,
        nodes,
        file.resolveSibling(root.get("secret_file").asString()),
        tokenHash.asString(),
        readTls(file, root, nodes),
        root.find("mediator"),
        file.resolveSibling(""));
  }

  public ClusterFiles getFiles() {
    if (files == null) {
      throw new CommandException("this command needs a cluster file with the key \"federation\"");
    }
    return files;
  }

  /** Returns the federation of the files, with the shard and replica counts of this cluster. */
  public Federation federation() {
    return getFiles().federation();
  }

  public String federationText() {
    return getFiles().federationText();
  }

  public LocalSettings getLocalSettings() {
    return new LocalSettings(getTopology(), files);
  }

  /** Returns the active definition. The files become the first one if the log has none. */
  public NodeDefinition readActiveDefinition(DefinitionLog definitions, Deadline deadline) {
    ClusterDefinition active =
        files == null
            ? definitions.findActive(deadline)
            : definitions.readOrInitialize(files, SourceRecords::checkFits, deadline);
    if (active == null) {
      throw new CommandException(
          "the cluster has no definition yet, and this cluster file has no key \"federation\"");
    }
    return definitions.resolve(active, getLocalSettings(), deadline);
  }

  /** Returns this configuration with the definition's federation, sources and view nodes. */
  public ClusterConfig withDefinition(NodeDefinition definition) {
    List<NodeConfig> merged = new ArrayList<>(getNodes(Topology.Role.MEDIATOR));
    definition.topology().nodes().stream()
        .filter(node -> node.role() != Topology.Role.MEDIATOR)
        .forEach(node -> merged.add(new NodeConfig(node, null, null, null)));
    return new ClusterConfig(
        new ClusterFiles(
            definition.definition().federationText(),
            definition.federation(),
            definition.topology()),
        merged,
        secretFile,
        adminTokenHash,
        tls,
        mediatorSettings,
        baseDirectory);
  }

  /**
   * Returns this configuration with the learners and {@code agent}, for the code that runs their
   * processes. No client may use its topology.
   */
  public ClusterConfig withAuxiliaryNodes(NodeConfig agent) {
    List<NodeConfig> all = new ArrayList<>(nodes);
    for (Topology.Node learner : PlacementFile.read(baseDirectory).learners()) {
      if (nodes.stream().noneMatch(node -> node.getName().equals(learner.name()))) {
        all.add(NodeConfig.createLike(learner, nodes));
      }
    }
    all.add(agent);
    return withNodes(all);
  }

  /** Returns this configuration with the changes that the {@link PlacementFile} has by now. */
  public ClusterConfig withCurrentPlacement() {
    return withNodes(PlacementFile.read(baseDirectory).applyTo(nodes, null));
  }

  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(
        files, newNodes, secretFile, adminTokenHash, tls, mediatorSettings, baseDirectory);
  }

  /** Returns the federation with the ranges that an operator added only to the cluster file. */
  public Federation keepAddedRanges(Federation edited) {
    Federation declared = FederationLoader.parse(federationText());
    return FederationLoader.applyPlacement(
        edited,
        source -> {
          Source placed = federation().findSource(source.name());
          Source before = declared.findSource(source.name());
          List<ShardRange> ranges = new ArrayList<>(source.ranges());
          if (placed != null
              && before != null
              && before.ranges().size() <= ranges.size()
              && ranges.size() < placed.ranges().size()
              && ranges.getLast().hasSameShards(placed.ranges().get(ranges.size() - 1))) {
            ranges.addAll(placed.ranges().subList(ranges.size(), placed.ranges().size()));
          }
          return source.withPlacement(List.copyOf(ranges), source.replicaCount());
        });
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

  /** Returns the nodes that can take over the work of {@code node}, and itself if it is listed. */
  public List<NodeConfig> listGroup(NodeConfig node) {
    return getNodes(node.getRole()).stream()
        .filter(
            peer ->
                Objects.equals(peer.node().source(), node.node().source())
                    && peer.node().shardIndex() == node.node().shardIndex())
        .toList();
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
   * Returns a hash of all that the node reads from the files instead of the commit log. While it is
   * unchanged, the node needs no restart.
   */
  public String computeFingerprint(NodeConfig node) {
    List<Object> parts =
        new ArrayList<>(List.of(node, getNodes(Topology.Role.COMMIT_LOG), String.valueOf(tls)));
    if (node.getRole() == Topology.Role.MEDIATOR) {
      parts.addAll(List.of(adminTokenHash, mediatorSettings.map(ConfigNode::toPlainMap)));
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

  /** Returns the file's nodes without the controller's changes. */
  public static List<NodeConfig> readListedNodes(Path file) throws IOException {
    return readListedNodes(ConfigNode.load(file), null, _ -> false);
  }

  private static List<NodeConfig> readListedNodes(
      ConfigNode root, @Nullable Federation federation, Predicate<String> isOmittedSource) {
    ConfigNode section = root.get("nodes");
    List<NodeConfig> nodes = new ArrayList<>();
    Map<HostAndPort, String> namesByAddress = new HashMap<>();
    section
        .asMap()
        .forEach(
            (name, entry) -> {
              if (entry
                  .find("source")
                  .map(ConfigNode::asString)
                  .filter(isOmittedSource)
                  .isPresent()) {
                return;
              }
              NodeConfig node = NodeConfig.read(name, entry, federation);
              for (HostAndPort address : node.listAddresses()) {
                String other = namesByAddress.put(address, name);
                if (other != null) {
                  throw entry.createError(address + " is also an address of " + other);
                }
              }
              nodes.add(node);
            });
    return nodes;
  }

  private static void checkShardsHaveNodes(
      ConfigNode section, Topology topology, Federation federation) {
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
