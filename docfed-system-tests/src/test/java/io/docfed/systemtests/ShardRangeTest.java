package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.model.id.DocumentId;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources whose ids are divided into ranges, from the start or while the cluster serves. */
class ShardRangeTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      collections:
        items: {number: INTEGER, price: INTEGER}
      sources:
        headers: {view: "SELECT id, total FROM orders", shards: %s}
        items: {view: "SELECT id, items FROM orders", shards: %s}
      """;
  private static final String ADDED_NODE = "items-s1-r0";
  private static final String EXPENSIVE =
      "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.items i WHERE i.price > 0)";

  @AutoClose private LocalFederation federation;
  private ApiClient current;
  private ApiClient outdated;

  @Test
  void answersAcrossRangesAndNeedsOnlyTheRangesOfItsIds() throws Exception {
    List<ObjectNode> orders =
        IntStream.rangeClosed(1, 3000).mapToObj(ShardRangeTest::createOrder).toList();
    federation =
        LocalFederation.start(
            parseFederation(
                "[{shards: 1}, {from: 700, shards: 2}]",
                "[{shards: 2}, {from: 1000, shards: 1}, {from: 2001, shards: 2}]"),
            orders,
            1);
    current = federation.getClient(0);

    assertThat(
            current
                .sendQuery("SELECT count(*) AS n, sum(price) AS s FROM items")
                .requireSuccess()
                .get("rows")
                .toString())
        .isEqualTo("[{\"n\":3000,\"s\":4501500}]");
    assertThat(current.sendQuery(EXPENSIVE + " AND id <= 1001 LIMIT 4").getColumn("id"))
        .containsExactly("1001", "1000", "999", "998");

    for (String name : List.of("headers-s0-r0", "items-s0-r0", "items-s1-r0", "items-s2-r0")) {
      federation.eraseNode(name);
    }
    assertThat(current.sendQuery(EXPENSIVE + " AND id > 2000 ORDER BY id LIMIT 2").getColumn("id"))
        .containsExactly("2001", "2002");
    current
        .sendQuery(EXPENSIVE + " AND id >= 2000 ORDER BY id LIMIT 2")
        .requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void addsARangeWhileAnOutdatedMediatorServes() throws Exception {
    startBeforeAddingRange();
    sendCreate(outdated, 5).requireSuccess();
    activateRange();
    federation.restartNode("mediator-1");
    Polling.waitUntil(
        "the mediator answers",
        () -> current.isHealthy() && current.sendQuery(EXPENSIVE).status() == 200);

    sendCreate(outdated, 99).requireSuccess();
    assertThat(sendCreate(outdated, 100).requireError(503, "SOURCE_UNREACHABLE"))
        .contains("restart the mediator");
    outdated
        .sendPost("/v1/imports", createOrder(101).toString())
        .requireError(503, "SOURCE_UNREACHABLE");
    assertThat(outdated.sendQuery(EXPENSIVE).getColumn("id")).containsExactly("99", "5");

    sendCreate(current, 100).requireSuccess();
    assertThat(current.sendQuery(EXPENSIVE).getColumn("id")).containsExactly("100", "99", "5");
    assertThat(current.getDocument("orders", 100).requireSuccess().get("items")).hasSize(1);
    outdated.sendQuery(EXPENSIVE).requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void rejectsACreateThatWasPreparedForTheOldShard() throws Exception {
    startBeforeAddingRange();
    sendCreate(outdated, 5).requireSuccess();
    CommitPause.runBeforeNextCommit(
        DocumentId.of(100), () -> assertThatNoException().isThrownBy(this::activateRange));

    sendCreate(outdated, 100).requireError(503, "SOURCE_UNREACHABLE");
    assertThat(outdated.sendQuery(EXPENSIVE).getColumn("id")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARangeWhoseIdsSomeSnapshotShows(boolean isDropped) throws Exception {
    startBeforeAddingRange();
    JsonNode snapshot = sendCreate(outdated, 150).requireSuccess().get("snapshot");
    if (isDropped) {
      outdated.sendAmendment("orders", 150, Json.createObject().put("drop", true)).requireSuccess();
    }
    federation.restartNode(ADDED_NODE);
    federation.restartNode("mediator-1");

    Polling.waitUntil(
        "the node names the id",
        () ->
            current.isHealthy()
                && current.listUnreadySourceNodes().toString().contains("id 150 is in use"));
    current
        .sendQuery(ApiClient.createQuery(EXPENSIVE).set("snapshot", snapshot))
        .requireError(503, "SOURCE_UNREACHABLE");
    sendCreate(outdated, 151).requireSuccess();
  }

  private void startBeforeAddingRange() throws Exception {
    federation =
        LocalFederation.startBeforeEdit(
            parseFederation("1", "1"),
            parseFederation("1", "[{shards: 1}, {from: 100, shards: 1}]"),
            2);
    current = federation.getClient(0);
    outdated = federation.getClient(1);
    outdated.waitUntilSourcesAreReachable();
  }

  private void activateRange() throws Exception {
    federation.restartNode(ADDED_NODE);
    ClusterFile cluster = federation.getClusterFile();
    cluster.waitUntilReady(
        cluster.nodes().stream().filter(node -> node.name().equals(ADDED_NODE)).toList(), () -> {});
  }

  private static ObjectNode parseFederation(String headerShards, String itemShards)
      throws IOException {
    return (ObjectNode) new YAMLMapper().readTree(FEDERATION.formatted(headerShards, itemShards));
  }

  private static ObjectNode createOrder(int id) {
    ObjectNode order = Json.createObject().put("id", id).put("total", id);
    order.putArray("items").addObject().put("number", 1).put("price", id);
    return order;
  }

  private static ApiResponse sendCreate(ApiClient client, int id) {
    return client.sendAmendment("orders", id, Json.createObject().set("create", createOrder(id)));
  }
}
