package io.docfed.cli.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.HeapOptions;
import io.docfed.cli.cluster.LocalLayout;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.definition.placement.NodeGroup;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.CertificateAuthority;
import io.docfed.rpc.Topology;
import io.docfed.server.auth.Tokens;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster plan}. */
@Command(
    name = "plan",
    description = "Place a federation on many machines, and write a cluster directory for each.")
public final class PlanCommand implements Callable<Integer> {
  private static final String CLIENT = "client";

  /** The commit log holds no imported document, so a single copy would be lost with its disk. */
  private static final int DEFAULT_REPLICA_COUNT = 2;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The federation file.")
  private Path federationFile = Path.of("");

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "The machines, and the sizes and loads of the sources.")
  private Path hostsFile = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the plan.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--replicas",
      paramLabel = "R",
      description =
          "Copies of each source. Default: as in the federation file, or 2 for an embedded store.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--view-replicas",
      paramLabel = "R",
      description =
          "Copies of each id range among the hosts with the role view. Hosts that are left over also copy the newest range. Default: 2, or 1 for one host.")
  private @Nullable Integer viewReplicaCount;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "HTTP on P, PostgreSQL on P+20, all others below P+500. Default: ${DEFAULT-VALUE}.")
  private int port = LocalLayout.DEFAULT_PORT;

  @Mixin private HeapOptions heaps = new HeapOptions();

  @Option(
      names = "--no-tls",
      description = "Send all data unencrypted. Only for a trusted network.")
  private boolean isPlaintext;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    LocalLayout layout =
        new LocalLayout(
            port,
            null,
            replicaCount,
            heaps.getMediatorHeap(),
            heaps.getSourceHeap(),
            null,
            viewReplicaCount,
            null);
    if (Files.exists(outputDirectory)) {
      throw new CommandException(
          outputDirectory + " exists, and may hold a cluster's keys; choose a new --output");
    }
    ConfigNode declaration = ConfigNode.load(federationFile);
    Federation federation =
        FederationLoader.applyPlacement(
            FederationLoader.load(federationFile),
            source ->
                source.withPlacement(source.ranges(), chooseReplicaCount(source, declaration)));
    Inventory inventory = Inventory.read(ConfigNode.load(hostsFile), federation);
    Placement placement = Placement.compute(federation, inventory);
    List<NodeConfig> nodes = createNodes(inventory, placement, layout);
    writeDirectories(inventory, ClusterConfig.formatPlacement(placement.federation(), nodes));
    warnOfSingleSites(inventory, nodes);
    if (inventory.hosts().size() >= Inventory.PREFERRED_LOG_MEMBER_COUNT
        && inventory.listHosts(Topology.Role.COMMIT_LOG).size()
            < Inventory.PREFERRED_LOG_MEMBER_COUNT) {
      System.err.println(
          "warning: of three commit-log members, none can restart while another is down; give five hosts that role");
    }
    System.out.printf("%-24s %5s %5s  %s%n", "HOST", "SIZE", "LOAD", "NODES");
    for (Inventory.Host host : inventory.hosts()) {
      Inventory.ResourceDemand used =
          placement.utilization().getOrDefault(host, Inventory.ResourceDemand.NONE);
      System.out.printf(
          Locale.ROOT,
          "%-24s %4.0f%% %4.0f%%  %s%n",
          host.name(),
          used.size() * 100,
          used.load() * 100,
          nodes.stream()
              .filter(node -> node.node().host().equals(host.name()))
              .map(NodeConfig::getName)
              .collect(Collectors.joining(" ")));
    }
    System.out.printf(
        "%d shards, %d nodes. Copy %s to each machine, and there run: docfed cluster start --data-dir COPY%n",
        placement.federation().getShards().size(),
        nodes.size(),
        outputDirectory.resolve("hosts/HOST"));
    return 0;
  }

  private static void warnOfSingleSites(Inventory inventory, List<NodeConfig> nodes) {
    Map<String, String> sitesByHost =
        inventory.hosts().stream()
            .collect(Collectors.toMap(Inventory.Host::name, Inventory.Host::site));
    if (Set.copyOf(sitesByHost.values()).size() == 1) {
      return;
    }
    Multimaps.index(nodes, node -> NodeGroup.of(node.node()))
        .asMap()
        .forEach(
            (group, members) -> {
              Set<String> sites =
                  members.stream()
                      .map(node -> requireNonNull(sitesByHost.get(node.node().host())))
                      .collect(Collectors.toSet());
              if (sites.size() == 1) {
                System.err.println(
                    "warning: site "
                        + Iterables.getOnlyElement(sites)
                        + " has all nodes of "
                        + group);
              }
            });
  }

  /** Each replica of an external store needs a database, which only the administrator can add. */
  private int chooseReplicaCount(Source source, ConfigNode declaration) {
    if (replicaCount != null) {
      return replicaCount;
    }
    ConfigNode entry = declaration.get("sources").get(source.name());
    boolean isDeclared =
        entry.find("replicas").isPresent()
            || entry
                .find("template")
                .flatMap(name -> declaration.get("templates").get(name.asString()).find("replicas"))
                .isPresent();
    return isDeclared || source.store().getProperties().hasExternalDatabase()
        ? source.replicaCount()
        : DEFAULT_REPLICA_COUNT;
  }

  private static List<NodeConfig> createNodes(
      Inventory inventory, Placement placement, LocalLayout layout) {
    List<NodeConfig> nodes = new ArrayList<>();
    List<Inventory.Host> logHosts = inventory.listHosts(Topology.Role.COMMIT_LOG);
    for (int i = 0; i < logHosts.size(); i++) {
      nodes.add(layout.createLogNode(i + 1, logHosts.get(i).name(), 0));
    }
    Map<Inventory.Host, Integer> nodeCounts = new HashMap<>();
    for (Placement.Replica replica : placement.replicas()) {
      int slot = nodeCounts.merge(replica.host(), 1, Integer::sum) - 1;
      nodes.add(
          layout.createSourceNode(replica.shard(), replica.index(), replica.host().name(), slot));
    }
    nodes.addAll(createViewNodes(inventory.listHosts(Topology.Role.VIEW), layout));
    List<Inventory.Host> mediatorHosts = inventory.listHosts(Topology.Role.MEDIATOR);
    for (int i = 0; i < mediatorHosts.size(); i++) {
      nodes.add(layout.createMediatorNode(i + 1, mediatorHosts.get(i).name(), 0));
    }
    return nodes;
  }

  /** Shard 0 has the newest ids, which get the most searches, so it gets the remaining hosts. */
  private static List<NodeConfig> createViewNodes(List<Inventory.Host> hosts, LocalLayout layout) {
    int replicas = Objects.requireNonNullElse(layout.viewReplicaCount(), 2);
    int shardCount = Math.max(1, hosts.size() / replicas);
    int firstReplicas = hosts.size() - (shardCount - 1) * replicas;
    List<NodeConfig> nodes = new ArrayList<>();
    List<Inventory.Host> remaining = new ArrayList<>(hosts);
    for (int shard = 0; shard < shardCount; shard++) {
      Multiset<String> usedSites = HashMultiset.create();
      for (int replica = 0; replica < (shard == 0 ? firstReplicas : replicas); replica++) {
        // The site with the most hosts left goes first, so that the last shard still has a choice.
        List<String> remainingSites = Lists.transform(remaining, Inventory.Host::site);
        Inventory.Host host =
            Collections.min(
                remaining,
                Comparator.<Inventory.Host>comparingInt(
                        candidate -> usedSites.count(candidate.site()))
                    .thenComparingInt(
                        candidate -> -Collections.frequency(remainingSites, candidate.site())));
        remaining.remove(host);
        usedSites.add(host.site());
        nodes.add(layout.createViewNode(shard, replica, host.name(), 0));
      }
    }
    return nodes;
  }

  /**
   * Writes one directory for each host, and one without nodes that holds the administrator's token
   * and the authority's key.
   */
  private void writeDirectories(Inventory inventory, String placementText)
      throws IOException, GeneralSecurityException {
    String token = Tokens.generateToken();
    String secret = Tokens.generateToken();
    String clusterText =
        ClusterDirectory.formatPreamble(Tokens.hashToken(token))
            + (isPlaintext
                ? "tls: false\nmediator: {allow_plaintext: true}\n"
                : "tls: {authority: authority.pem, certificate: host.pem, private_key: host.key}\n")
            + placementText;
    String federationText = Files.readString(federationFile);
    Map<Path, String> hostsByPath =
        new LinkedHashMap<>(Map.of(outputDirectory.resolve(CLIENT), ClusterDirectory.CLIENT_HOST));
    inventory
        .hosts()
        .forEach(
            host ->
                hostsByPath.put(
                    outputDirectory.resolve("hosts").resolve(host.name()), host.name()));
    CertificateAuthority authority = isPlaintext ? null : new CertificateAuthority();
    for (Map.Entry<Path, String> entry : hostsByPath.entrySet()) {
      Path path = entry.getKey();
      ClusterDirectory directory = new ClusterDirectory(path);
      DurableFiles.writeString(directory.getSecretFile(), secret + "\n");
      DurableFiles.writeString(directory.getHostFile(), entry.getValue() + "\n");
      if (authority != null) {
        CertificateAuthority.HostCertificate issued =
            authority.issueCertificate(List.of(entry.getValue()));
        DurableFiles.writeString(path.resolve("authority.pem"), authority.getCertificate());
        DurableFiles.writeString(path.resolve("host.pem"), issued.certificate());
        DurableFiles.writeString(path.resolve("host.key"), issued.privateKey());
      }
      DurableFiles.writeString(directory.getHostsFile(), Files.readString(hostsFile));
      directory.writeConfig(clusterText, federationText);
    }
    ClusterDirectory client = new ClusterDirectory(outputDirectory.resolve(CLIENT));
    DurableFiles.writeString(client.getAdminTokenFile(), token + "\n");
    if (authority != null) {
      DurableFiles.writeString(client.getAuthorityKeyFile(), authority.getPrivateKey());
    }
  }
}
