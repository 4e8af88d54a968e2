package io.docfed.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.cli.Main;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.rpc.Topology;
import io.docfed.server.auth.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanCommandTest {
  private static final Path FEDERATION_FILE = Path.of("../examples/customs/federation.yaml");

  @TempDir private Path directory;

  /** Returns hosts for Zipf-sized ports and a tariff office with three quarters of the data. */
  private static String formatHosts(int hostCount) {
    return "hosts:\n  front: {roles: [mediator]}\n"
        + IntStream.range(0, hostCount)
            .mapToObj(
                i -> "  host-" + i + ":" + (i < 3 ? " {roles: [commit-log, source]}\n" : "\n"))
            .collect(Collectors.joining())
        + "sources:\n  tariff: {size: 750}\n  lab: {size: 5}\n  treasury: {size: 85}\n"
        + IntStream.rangeClosed(1, 30)
            .mapToObj(i -> String.format(Locale.ROOT, "  port-%02d: {size: %.3f}\n", i, 40.0 / i))
            .collect(Collectors.joining());
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "12, 2", "120, 1", "190, 3"})
  void balancesHostsAndSeparatesReplicas(int hostCount, int replicaCount) throws IOException {
    Federation federation =
        FederationLoader.applyPlacement(
            FederationLoader.load(FEDERATION_FILE),
            source -> source.withPlacement(source.ranges(), replicaCount));
    Placement placement =
        Placement.compute(
            federation,
            Inventory.read(ConfigNode.parse("hosts", formatHosts(hostCount)), federation));
    assertThat(placement.utilization()).hasSize(hostCount);
    assertThat(placement.utilization().values()).allMatch(used -> used.getMax() <= 1.12);
    assertThat(placement.federation().getShards().size())
        .isLessThanOrEqualTo(33 + hostCount / replicaCount);
    assertThat(placement.replicas())
        .hasSize(placement.federation().getShards().size() * replicaCount)
        .extracting(replica -> replica.shard() + " on " + replica.host().name())
        .doesNotHaveDuplicates();
  }

  @Test
  void dividesALargeSourceIntoRangesAndReplicatesTheNewest() throws IOException {
    Federation federation = FederationLoader.load(FEDERATION_FILE);
    String hosts =
        formatHosts(99).replaceAll("host-([3-9]|\\d\\d):", "host-$1: {sources: [tariff]}")
            + "largest_id: 3000000000\nnewest_replicas: 2\n";
    Placement placement =
        Placement.compute(federation, Inventory.read(ConfigNode.parse("hosts", hosts), federation));
    Source tariff = placement.federation().findSource("tariff");

    assertThat(tariff.ranges())
        .hasSizeGreaterThanOrEqualTo(10)
        .allMatch(range -> range.shardCount() >= 8 && range.shardCount() <= 9);
    assertThat(placement.utilization().values()).allMatch(used -> used.getMax() <= 1.12);
    for (Shard shard : placement.federation().getShards(tariff)) {
      assertThat(placement.replicas())
          .filteredOn(replica -> replica.shard().equals(shard))
          .hasSize(shard.getIdRange().contains(DocumentId.of(3_000_000_000L)) ? 2 : 1);
    }
    Map<Integer, Long> countsByShard =
        new Random(1)
            .longs(1_000_000, 1, 3_000_000_000L)
            .mapToObj(tariff::getShardNumber)
            .collect(Collectors.groupingBy(number -> number, Collectors.counting()));
    assertThat(countsByShard.values())
        .hasSize(tariff.getShardCount())
        .allMatch(count -> count < 1.05e6 / tariff.getShardCount());
  }

  @Test
  void dividesEachSourceIntoRangesOfTheDeclaredWidth() throws IOException {
    Federation federation = FederationLoader.load(FEDERATION_FILE);
    String hosts =
        formatHosts(99)
                .replaceAll("host-([3-9]|\\d\\d):", "host-$1: {sources: [tariff]}")
                .replace("tariff: {", "tariff: {shards_per_range: 3, ")
            + "largest_id: 3000000000\n";
    Placement placement =
        Placement.compute(federation, Inventory.read(ConfigNode.parse("hosts", hosts), federation));

    assertThat(placement.federation().findSource("tariff").ranges())
        .hasSize(32)
        .allMatch(range -> range.shardCount() == 3);
  }

  @Test
  void restrictsEachPoolToItsSources() throws IOException {
    Federation federation = FederationLoader.load(FEDERATION_FILE);
    String hosts =
        formatHosts(12)
            .replaceAll("host-([3-7]):", "host-$1: {sources: [tariff]}")
            .replaceAll("host-([89]):", "host-$1: {sources: [treasury, lab]}");
    Placement placement =
        Placement.compute(federation, Inventory.read(ConfigNode.parse("hosts", hosts), federation));
    assertThat(placement.federation().findSource("tariff").getShardCount()).isEqualTo(5);
    assertThat(placement.utilization()).hasSize(12);
    assertThat(placement.utilization().values()).allMatch(used -> used.getMax() <= 1.12);
    assertThat(placement.replicas())
        .allSatisfy(
            replica ->
                assertThat(replica.host().name())
                    .matches(
                        switch (replica.shard().source().name()) {
                          case "tariff" -> "host-[3-7]";
                          case "treasury", "lab" -> "host-[89]";
                          default -> "host-([0-2]|1[01])";
                        }));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {sources: [lab]} | {sources: [lab, tariff]}            | all hosts that name lab must have the same list
      {sources: [lab]} | {sources: [tarif]}                  | did you mean "tariff"?
      {sources: [lab]} | {sources: [lab], roles: [mediator]} | needs the role source
      """)
  void rejectsInconsistentPools(String first, String second, String expectedMessage)
      throws IOException {
    Federation federation = FederationLoader.load(FEDERATION_FILE);
    String hosts =
        formatHosts(6)
            .replace("host-4:", "host-4: " + first)
            .replace("host-5:", "host-5: " + second);
    assertThatThrownBy(() -> Inventory.read(ConfigNode.parse("hosts", hosts), federation))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void writesDirectoryThatEachHostLoads() throws IOException {
    ClusterDirectory host = writePlan();
    ClusterConfig config = host.loadConfig();
    assertThat(config.federation().findSource("tariff").getShardCount()).isGreaterThan(1);
    assertThat(config.federation().getSources()).allMatch(source -> source.replicaCount() == 2);
    assertThat(host.listLocalNodes(config))
        .isNotEmpty()
        .allMatch(node -> node.node().host().equals("host-0"));
    assertThat(config.readCredentials()).isNotNull();
    assertThat(host.getAdminTokenFile()).doesNotExist();
    assertThat(
            Tokens.hashToken(
                ClusterDirectory.open(directory.resolve("plan/client")).readAdminToken()))
        .isEqualTo(config.adminTokenHash());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      (?m)^tls.*                   | ''                 | is not a loopback address, so the key "tls" is required
      (?m)^  commit-log-3.*        | ''                 | expected 3 or 5 commit-log nodes, found 2
      (?m)^  lab.*                 | ''                 | no node holds shard 0 of source lab
      source: "treasury"           | source: "tresury"  | did you mean "treasury"?
      front:7420                   | front:7400         | front:7400 is also an address of mediator-1
      front:7420                   | front              | expected host:port
      """)
  void rejectsInconsistentClusterFile(String pattern, String replacement, String expectedMessage)
      throws IOException {
    ClusterDirectory host = writePlan();
    Files.writeString(
        host.getClusterFile(),
        Files.readString(host.getClusterFile()).replaceAll(pattern, replacement));
    assertThatThrownBy(host::loadConfig).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 5", "9, 5"})
  void choosesTheLogMembersIfNoHostHasTheirRole(int sourceHostCount, int expectedCount)
      throws IOException {
    ClusterDirectory host =
        writePlan(FEDERATION_FILE, formatHosts(sourceHostCount).replace("commit-log, ", ""));
    assertThat(host.loadConfig().getNodes(Topology.Role.COMMIT_LOG)).hasSize(expectedCount);
  }

  @Test
  void listedNodeOfASourceThatIsNotAppliedYetIsIgnored() throws IOException {
    ClusterDirectory host = writePlan();
    ClusterConfig expected = host.loadConfig();
    Files.writeString(
        host.getClusterFile(),
        Files.readString(host.getClusterFile())
            .replace(
                "nodes:\n",
                "nodes:\n  south: {role: source, source: south, address: \"host-0:7777\"}\n"));

    assertThat(host.loadConfig().nodes()).isEqualTo(expected.nodes());
    assertThat(host.loadWrittenConfig().nodes()).isEqualTo(expected.nodes());
  }

  @Test
  void federationFileOverridesTheDefaultOfTwoReplicas() throws IOException {
    Path federationFile =
        Files.writeString(
            directory.resolve("federation.yaml"),
            Files.readString(FEDERATION_FILE).replace("\n  lab:\n", "\n  lab:\n    replicas: 1\n"));

    assertThat(writePlan(federationFile).loadConfig().federation().getSources())
        .allMatch(source -> source.replicaCount() == (source.name().equals("lab") ? 1 : 2));
  }

  @Test
  void viewHostsFormPairsAndTheUnpairedOneCopiesTheNewestIds() throws IOException {
    String viewHosts =
        IntStream.range(0, 5)
            .mapToObj(index -> "  view" + index + ": {roles: [view]}\n")
            .collect(Collectors.joining());

    ClusterConfig config =
        writePlan(FEDERATION_FILE, formatHosts(6).replace("hosts:\n", "hosts:\n" + viewHosts))
            .loadConfig();

    assertThat(config.getNodes(Topology.Role.VIEW))
        .extracting(node -> node.node().shardIndex())
        .containsExactly(0, 0, 0, 1, 1);
    assertThat(config.nodes()).filteredOn(node -> node.node().host().startsWith("view")).hasSize(5);
  }

  @Test
  void spreadsEveryShardOverSites() throws IOException {
    String hosts =
        "hosts:\n"
            + IntStream.range(0, 12)
                .mapToObj(
                    i ->
                        "  host-%d: {site: site-%d, roles: [source%s]}\n"
                            .formatted(
                                i,
                                i / 4,
                                i % 4 == 0 ? ", commit-log, mediator" : i % 4 == 1 ? "" : ", view"))
                .collect(Collectors.joining());
    ClusterConfig config = writePlan(FEDERATION_FILE, hosts).loadConfig();

    for (NodeConfig node : config.nodes()) {
      assertThat(config.listGroup(node))
          .hasSizeGreaterThan(1)
          .extracting(peer -> Integer.parseInt(peer.node().host().substring("host-".length())) / 4)
          .doesNotHaveDuplicates();
    }
    Federation federation = FederationLoader.load(FEDERATION_FILE);
    assertThatThrownBy(
            () ->
                Inventory.read(
                    ConfigNode.parse(
                        "hosts", hosts.replace("host-4: {site: site-1", "host-4: {site: site-0")),
                    federation))
        .hasMessageContaining("site site-0 has most of the hosts with the role commit-log");
    assertThatThrownBy(
            () ->
                Inventory.read(
                    ConfigNode.parse("hosts", hosts.replace("host-5: {site: site-1,", "host-5: {")),
                    federation))
        .hasMessageContaining("either all hosts have a site, or none");
  }

  private ClusterDirectory writePlan() throws IOException {
    return writePlan(FEDERATION_FILE);
  }

  private ClusterDirectory writePlan(Path federationFile) throws IOException {
    return writePlan(federationFile, formatHosts(6));
  }

  private ClusterDirectory writePlan(Path federationFile, String hostsText) throws IOException {
    Path hosts = Files.writeString(directory.resolve("hosts.yaml"), hostsText);
    assertThat(
            Main.run(
                "cluster",
                "plan",
                "--config",
                federationFile.toString(),
                "--hosts",
                hosts.toString(),
                "--output",
                directory.resolve("plan").toString()))
        .isZero();
    return ClusterDirectory.open(directory.resolve("plan/hosts/host-0"));
  }
}
