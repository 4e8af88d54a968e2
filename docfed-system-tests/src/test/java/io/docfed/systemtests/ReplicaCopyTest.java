package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica of an embedded store that has lost its disk. */
class ReplicaCopyTest {
  private static final String SUM = "SELECT sum(total) AS total FROM orders";

  @Test
  void copiesItsPeersFilesWithTheirOlderSnapshots() throws Exception {
    ObjectNode config =
        (ObjectNode)
            new YAMLMapper()
                .readTree(
                    """
                    document: orders
                    identity: {id: BIGINT}
                    fields: {total: INTEGER}
                    sources:
                      shop: {view: "SELECT id, total FROM orders", replicas: 2}
                    """);
    List<ObjectNode> orders =
        IntStream.range(0, 1000)
            .mapToObj(id -> Json.createObject().put("id", id).put("total", 1))
            .toList();
    try (LocalFederation federation = LocalFederation.start(config, orders, 1)) {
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
}
