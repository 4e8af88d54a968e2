package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of an embedded store that has lost its disk. */
class ReplicaCopyTest {
  private static final String SUM = "SELECT sum(total) AS total FROM orders";

  @Test
  void copiesItsPeersFilesWithTheirOlderSnapshots() throws Exception {
    try (LocalFederation federation = LocalFederation.start(createConfig(2), createOrders(0), 1)) {
      ApiClient client = federation.getClient(0);
      JsonNode snapshot = client.sendQuery(SUM).requireSuccess().get("snapshot");
      client.sendAmendment("orders", 7, Json.parse("{\"set\": {\"total\": 501}}")).requireSuccess();
      ClusterFile cluster = federation.getClusterFile();

      for (ClusterFile.Node node : cluster.getNodes("source")) {
        federation.eraseNode(node.name());
        federation.restartNode(node.name());
        cluster.waitUntilReady(List.of(node), () -> {});
      }
      Polling.waitUntil("a replica answers", () -> client.sendQuery(SUM).status() == 200);
      assertThat(client.sendQuery(SUM).getColumn("total")).containsExactly("1500");
      assertThat(
              client
                  .sendQuery(ApiClient.createQuery(SUM).set("snapshot", snapshot))
                  .getColumn("total"))
          .containsExactly("1000");
    }
  }

  /**
   * Builds the directory that a kill leaves at each step of a second copy, when {@code
   * store.previous} already holds the files that the first one replaced.
   */
  @ParameterizedTest
  @ValueSource(strings = {"receiving", "discarding", "installed"})
  void recoversFromAKillDuringASecondCopy(String step) throws Exception {
    try (LocalFederation federation = LocalFederation.start(createConfig(3), createOrders(0), 1)) {
      ClusterFile cluster = federation.getClusterFile();
      List<ClusterFile.Node> replicas = cluster.getNodes("source");
      ClusterFile.Node killed = replicas.getFirst();
      Path directory = cluster.path().resolveSibling(killed.name()).resolve("data");
      Path store = directory.resolve("store");
      // The store before the first copy, after it, and after the second.
      List<Path> states = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        if (index > 0) {
          cluster.importDocuments(createOrders(1000 * index));
          federation.restartNode(killed.name());
        }
        cluster.waitUntilReady(replicas, () -> {});
        federation.stopNode(killed.name());
        states.add(cluster.path().resolveSibling("state-" + index));
        Commands.runChecked("cp", "-a", store.toString(), states.getLast().toString());
      }

      MoreFiles.deleteRecursively(store);
      Path transfers = Files.createDirectories(directory.resolve("transfer"));
      Files.move(states.get(0), directory.resolve("store.previous"));
      switch (step) {
        case "receiving" -> {
          Files.move(states.get(1), store);
          MoreFiles.deleteRecursively(states.get(2).resolve("segments"));
          Files.move(states.get(2), transfers.resolve("received"));
        }
        case "discarding" -> {
          MoreFiles.deleteRecursively(states.get(1).resolve("segments"));
          Files.move(states.get(1), transfers.resolve("discarded"));
          Files.move(states.get(2), transfers.resolve("received"));
        }
        default -> Files.move(states.get(2), store);
      }
      ApiClient client = federation.getClient(0);
      client.sendAmendment("orders", 7, Json.parse("{\"set\": {\"total\": 501}}")).requireSuccess();
      federation.restartNode(killed.name());
      cluster.waitUntilReady(List.of(killed), () -> {});

      for (ClusterFile.Node other : replicas.subList(1, replicas.size())) {
        federation.stopNode(other.name());
      }
      Polling.waitUntil("the replica answers", () -> client.sendQuery(SUM).status() == 200);
      assertThat(client.sendQuery(SUM).getColumn("total")).containsExactly("3500");
      assertThat(directory.resolve("store.previous")).doesNotExist();
      assertThat(transfers.resolve("received")).doesNotExist();
    }
  }

  private static ObjectNode createConfig(int replicaCount) throws IOException {
    return (ObjectNode)
        new YAMLMapper()
            .readTree(
                """
                document: orders
                identity: {id: BIGINT}
                fields: {total: INTEGER}
                sources:
                  shop: {view: "SELECT id, total FROM orders", replicas: %d}
                """
                    .formatted(replicaCount));
  }

  private static List<ObjectNode> createOrders(int firstId) {
    return IntStream.range(firstId, firstId + 1000)
        .mapToObj(id -> Json.createObject().put("id", id).put("total", 1))
        .toList();
  }
}
