package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.benchmark.customs.CustomsDataSet;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.placement.Reshard;
import io.docfed.mediator.load.Importer;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.id.DocumentId;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ShardSplits;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Splits of shards whose nodes run in this process. {@code PlacementTest} has the controller and
 * the kills.
 */
class ShardSplitTest {
  /** The headers' imports exist only on their replicas, and the items' are in the log. */
  private static final String FEDERATION =
      """
    document: orders
    identity: {id: %s}
    fields: {total: INTEGER}
    collections:
      items: {number: INTEGER, price: INTEGER}
    sources:
      headers: {view: "SELECT id, total FROM orders", replicas: 2}
      items: {view: "SELECT id, items FROM orders", shards: 2}
    materialized_views:
      everything: {placement: mediators, fields: ["*", items]}
    """;

  private static final String ALL_ORDERS =
      "SELECT id, _version, total, o.items FROM orders o ORDER BY id";
  private static final int ID_STEP = 37;

  @AutoClose private LocalFederation federation;
  private ApiClient client;
  private ShardSplits splits;
  private boolean hasTextIds;

  /** The rows that the cluster has answered at each snapshot, while that was the newest. */
  private final Map<Long, JsonNode> rowsBySnapshot = new TreeMap<>();

  private void startFederation(String identityType) throws Exception {
    hasTextIds = identityType.equals("VARCHAR");
    federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FEDERATION.formatted(identityType)),
            IntStream.range(0, 100).mapToObj(this::createOrder).toList(),
            1);
    client = federation.getClient(0);
    splits = new ShardSplits(federation);
    recordRows();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "VARCHAR"})
  void everySnapshotAndCursorReadsTheSameRowsAfterSplits(String identityType) throws Exception {
    startFederation(identityType);
    writeOrders(1);
    ApiResponse firstPage = client.sendQuery(createQuery(false).put("page_size", 10));
    JsonNode secondPage = client.fetchNextPage(firstPage).requireSuccess().get("rows");

    Reshard split = splits.startLearners("headers", 0);
    writeOrders(2);
    splits.activate(split);
    splits.stopParents(split);
    writeOrders(3);
    splits.splitShard("items", 1);
    splits.splitShard("headers", ShardLineage.getChild(0, 1));
    splits.splitShard("items", ShardLineage.getChild(1, 0));
    writeOrders(4);

    assertThat(rowsBySnapshot.values().stream().map(JsonNode::size).distinct())
        .contains(100, 119, 138, 157, 176);
    assertEverySnapshotIsUnchanged();
    assertThat(client.fetchNextPage(firstPage).requireSuccess().get("rows")).isEqualTo(secondPage);
    assertThat(
            client
                .sendQuery(
                    ApiClient.createQuery("SELECT count(*) AS n FROM orders")
                        .put("use_views", false))
                .getColumn("n"))
        .containsExactly("176");
    assertThat(
            client
                .sendGet("/v1/documents/orders/" + formatId(1) + "/history")
                .requireSuccess()
                .findValues("sources"))
        .extracting(JsonNode::toString)
        .containsOnly("[\"headers\"]");
  }

  @Test
  void idleCursorKeepsTheParentOpen() throws Exception {
    int orderCount = 60_000;
    federation =
        LocalFederation.start(
            (ObjectNode)
                new YAMLMapper()
                    .readTree(
                        FEDERATION
                            .formatted("BIGINT")
                            .replaceFirst("(?s)materialized_views:.*", "materialized_views: {}")),
            IntStream.range(0, orderCount).mapToObj(this::createOrder).toList(),
            1);
    String address = federation.getClusterFile().getNodes("mediator").getFirst().formatAddress(2);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + address + "/docfed",
                "any",
                federation.getClient(0).token());
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(100);
      ResultSet rows = statement.executeQuery("SELECT id, total FROM orders ORDER BY id");
      splits = new ShardSplits(federation);
      splits.activate(splits.startLearners("headers", 0));

      // The client pauses for longer than a removed node stays open without a request.
      Thread.sleep(Duration.ofSeconds(8));

      int rowCount = 0;
      while (rows.next()) {
        assertThat(rows.getInt("total")).isEqualTo(rowCount++);
      }
      assertThat(rowCount).isEqualTo(orderCount);
    }
  }

  @Test
  void emptyDiskOfAChildIsFilledFromItsPeerOrFromTheLineageInTheLog() throws Exception {
    startFederation("BIGINT");
    writeOrders(1);
    Reshard headers = splits.splitShard("headers", 0);
    Reshard items = splits.splitShard("items", 0);
    writeOrders(2);

    splits.restartEmpty(headers.learners().getFirst());
    splits.restartEmpty(items.learners().getFirst());
    federation.stopNode(headers.learners().get(1).name());
    Polling.waitUntil(
        "the sources answer", () -> client.sendQuery(createQuery(false)).status() == 200);
    assertEverySnapshotIsUnchanged();
  }

  @Test
  void amendmentAndImportThatWerePreparedOnTheParentCommitOnTheChild() throws Exception {
    startFederation("BIGINT");
    Reshard split = splits.startLearners("headers", 0);
    CommitPause.runBeforeNextCommit(
        DocumentId.of(7L * ID_STEP),
        () -> assertThatNoException().isThrownBy(() -> splits.activate(split)));
    client
        .sendAmendment("orders", formatId(7), Json.parse("{\"set\": {\"total\": -1}}"))
        .requireSuccess();
    splits.stopParents(split);
    assertThat(
            client
                .sendQuery(
                    ApiClient.createQuery("SELECT id FROM orders WHERE total = -1")
                        .put("use_views", false))
                .getColumn("id"))
        .containsExactly(formatId(7).toString());

    Reshard second = splits.startLearners("items", 0);
    CommitPause.runBeforeNextImportCommit(
        () -> assertThatNoException().isThrownBy(() -> splits.activate(second)));
    writeOrders(1);
    splits.stopParents(second);
    assertThat(rowsBySnapshot.values().stream().map(JsonNode::size)).containsExactly(100, 120, 119);
    assertEverySnapshotIsUnchanged();
  }

  @Test
  void childGeneratesItsPartOfAnAncestorsImportAgain() throws Exception {
    ObjectNode customs = new CustomsConfig(0).removeViews().toTree();
    customs.withObject("/sources/port").put("view", "SELECT dossier_id, *, parties FROM dossiers");
    federation = LocalFederation.start(customs, List.of(), 1);
    client = federation.getClient(0);
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    try (Transport transport = new Transport(config.readCredentials(), 1);
        RemoteSources sources =
            new RemoteSources(config.federation(), config.getTopology(), transport);
        CommitLog log = CommitLogs.connect(config.federation(), config.getTopology(), transport)) {
      new Importer(
              config.federation(),
              sources,
              sources,
              log,
              config.baseDirectory(),
              Deadline.createUnlimited(),
              _ -> {})
          .importGenerated(CustomsDataSet.NAME, CustomsDataSet.createParameters(1, 700));
    }
    String sql = "SELECT dossier_id, _version, mrn FROM dossiers ORDER BY dossier_id LIMIT 1000";
    ObjectNode query = ApiClient.createQuery(sql).put("page_size", 1000);
    JsonNode expected = client.sendQuery(query).requireSuccess().get("rows");

    Topology.Node child = new ShardSplits(federation).splitShard("port", 0).learners().getFirst();
    assertThat(client.sendQuery(query).requireSuccess().get("rows"))
        .hasSize(700)
        .isEqualTo(expected);
    new ShardSplits(federation).restartEmpty(child);
    Polling.waitUntil("the child answers", () -> client.sendQuery(query).status() == 200);
    assertThat(
            client
                .sendQuery(ApiClient.createQuery("SELECT count(*) AS n FROM dossiers"))
                .getColumn("n"))
        .containsExactly("700");
    assertThat(client.sendQuery(query).requireSuccess().get("rows")).isEqualTo(expected);
  }

  /** Imports 20 orders between the stored ones, amends some in each stripe, and drops one. */
  private void writeOrders(int round) {
    String lines =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    createOrder(index * 5)
                        .set("id", Json.MAPPER.valueToTree(formatId(index * 5, round)))
                        .toString())
            .collect(Collectors.joining("\n"));
    client.sendPost("/v1/imports", lines).requireSuccess();
    recordRows();
    for (int index = 1; index < 90; index += 7) {
      client
          .sendAmendment(
              "orders", formatId(index), Json.parse("{\"set\": {\"total\": " + -round + "}}"))
          .requireSuccess();
    }
    client
        .sendAmendment("orders", formatId(round * 7 + 2), Json.createObject().put("drop", true))
        .requireSuccess();
    recordRows();
  }

  private void recordRows() {
    JsonNode body = client.sendQuery(createQuery(false)).requireSuccess();
    rowsBySnapshot.put(body.get("snapshot").asLong(), body.get("rows"));
  }

  private void assertEverySnapshotIsUnchanged() {
    rowsBySnapshot.forEach(
        (snapshot, rows) -> {
          for (boolean usesViews : List.of(false, true)) {
            assertThat(
                    client
                        .sendQuery(createQuery(usesViews).put("snapshot", snapshot))
                        .requireSuccess()
                        .get("rows"))
                .as("snapshot %d, use_views %s", snapshot, usesViews)
                .isEqualTo(rows);
          }
        });
  }

  private static ObjectNode createQuery(boolean usesViews) {
    return ApiClient.createQuery(ALL_ORDERS).put("page_size", 1000).put("use_views", usesViews);
  }

  private Object formatId(int index) {
    return formatId(index, 0);
  }

  private Object formatId(int index, int offset) {
    long id = (long) index * ID_STEP + offset;
    return hasTextIds ? "order-" + id : id;
  }

  private ObjectNode createOrder(int index) {
    ObjectNode order = Json.createObject().put("total", index);
    order.set("id", Json.MAPPER.valueToTree(formatId(index)));
    order.putArray("items").addObject().put("number", 1).put("price", index);
    return order;
  }
}
