package io.docfed.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.placement.Move;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementFileTest {
  private static final String FEDERATION =
      """
    document: orders
    identity: {id: BIGINT}
    fields: {total: INTEGER}
    sources:
      shop: {view: "SELECT * FROM orders"}
    """;

  private static final String NODES =
      """
    nodes:
      log-1: {role: commit-log, address: "127.0.0.1:1"}
      log-2: {role: commit-log, address: "127.0.0.1:2"}
      log-3: {role: commit-log, address: "127.0.0.1:3"}
      shop: {role: source, source: shop, address: "127.0.0.1:4"}
    """;

  @TempDir private Path directory;

  private ClusterConfig loadConfig() {
    return ClusterConfig.parse(
        directory.resolve("cluster.yaml"),
        ClusterDirectory.formatPreamble("0".repeat(64)) + NODES,
        "federation.yaml",
        FEDERATION);
  }

  @Test
  void moveOfAMemberThatTheFileLacksBringsItToThePresentMembers() throws IOException {
    List<NodeConfig> listed = loadConfig().nodes();
    List<Topology.Node> members =
        Stream.of(1, 2, 3, 5, 10).map(PlacementFileTest::createLogNode).toList();
    List<Move> moves =
        List.of(new Move(createLogNode(10), createLogNode(4), Move.Reason.REPAIR, 0));
    PlacementFile.read(directory).applyLogMembers(listed, moves, members).write(directory);
    assertThat(loadConfig().getTopology().getNodes(Topology.Role.COMMIT_LOG))
        .containsExactlyInAnyOrderElementsOf(members);

    List<Topology.Node> fewer = Stream.of(1, 2, 5).map(PlacementFileTest::createLogNode).toList();
    PlacementFile.read(directory).applyLogMembers(listed, moves, fewer).write(directory);
    assertThat(loadConfig().getTopology().getNodes(Topology.Role.COMMIT_LOG))
        .containsExactlyInAnyOrderElementsOf(fewer);
    assertThat(PlacementFile.read(directory).removed()).contains(createLogNode(10));
  }

  @Test
  void fileLosesTheMoveOfAMemberThatARestoreHasDiscarded() throws IOException {
    List<Topology.Node> members = loadConfig().getTopology().getNodes(Topology.Role.COMMIT_LOG);
    PlacementFile moved =
        new PlacementFile(
            List.of(createLogNode(10)), List.of(createLogNode(3)), List.of(), Map.of());
    assertThat(moved.dependsOnLogMembers(List.of())).isTrue();
    moved.applyLogMembers(loadConfig().nodes(), List.of(), members).write(directory);
    assertThat(loadConfig().getTopology().getNodes(Topology.Role.COMMIT_LOG)).isEqualTo(members);
  }

  @Test
  void successorOfALogNodeFollowsCompletedMovesOnly() {
    List<Move> moves =
        List.of(
            new Move(createLogNode(10), createLogNode(1), Move.Reason.REPAIR, 0),
            new Move(createLogNode(11), createLogNode(1), Move.Reason.REPAIR, 0),
            new Move(createLogNode(12), createLogNode(11), Move.Reason.REPAIR, 0));
    Set<String> memberNames = Set.of("log-2", "log-12");
    assertThat(Stream.of("log-1", "log-2", "log-3"))
        .map(name -> PlacementFile.findLogSuccessor(name, moves, memberNames))
        .containsExactly("log-12", "log-2", null);
  }

  private static Topology.Node createLogNode(int number) {
    return new Topology.Node(
        "log-" + number, Topology.Role.COMMIT_LOG, null, 0, "127.0.0.1", number);
  }

  @Test
  void filesRunWithoutTheNodesOfARangeThatWasAddedElsewhereButDefineNothing() throws IOException {
    Path clusterFile = directory.resolve("cluster.yaml");
    Files.writeString(clusterFile, ClusterDirectory.formatPreamble("0".repeat(64)) + NODES);
    Files.writeString(directory.resolve("federation.yaml"), FEDERATION);
    List<ShardRange> ranges =
        FederationLoader.parse(
                FEDERATION.replace(
                    "orders\"}", "orders\", shards: [{shards: 1}, {from: 100, shards: 1}]}"))
            .getSources()
            .getFirst()
            .ranges();
    new PlacementFile(List.of(), List.of(), List.of(), Map.of("shop", ranges)).write(directory);

    ClusterConfig config = ClusterConfig.load(clusterFile);

    assertThat(config.nodes()).hasSize(4);
    assertThatThrownBy(this::loadConfig).hasMessageContaining("no node holds shard 1");
    assertThatThrownBy(() -> ClusterDefinition.createInitial(config.getFiles(), Instant.EPOCH))
        .hasMessageContaining("no node of shard 1");
  }

  @Test
  void filesKeepASplitAlsoUnderANewLogAndLoseItUnderAnEarlierOne() throws IOException {
    ClusterDefinition first =
        ClusterDefinition.createInitial(loadConfig().getFiles(), Instant.EPOCH);
    List<Topology.Node> children =
        Stream.of(0, 1)
            .map(
                bit ->
                    new Topology.Node(
                        "child-" + bit,
                        Topology.Role.SOURCE,
                        "shop",
                        ShardLineage.getChild(0, bit),
                        "127.0.0.1",
                        5 + bit))
            .toList();
    ClusterDefinition split =
        first.createSuccessor(
            children,
            Map.of("shop", ShardRange.splitShard(ShardRange.createSingle(1), 0)),
            List.of(),
            Instant.EPOCH);
    PlacementFile.update(directory, List.of(first, split), List.of());
    assertThat(loadConfig().federation().getShards())
        .extracting(Shard::getName)
        .containsExactly("shop.h0", "shop.h1");

    PlacementFile.update(
        directory,
        List.of(ClusterDefinition.createInitial(loadConfig().getFiles(), Instant.EPOCH)),
        List.of());
    assertThat(loadConfig().getTopology().getNodes(Topology.Role.SOURCE)).isEqualTo(children);

    PlacementFile.update(directory, List.of(first), List.of());
    assertThat(loadConfig().federation().getShards())
        .extracting(Shard::getName)
        .containsExactly("shop");
  }
}
