package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.reflect.Reflection;
import io.docfed.benchmark.customs.CustomsDataSet;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.mediator.load.Importer;
import io.docfed.model.Deadline;
import io.docfed.model.OutdatedMediatorException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.ShardImport;
import io.docfed.source.store.BulkLoad;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private final Set<Object> generatedImportIds = new HashSet<>();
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

  @Test
  void activatesRangesInOrder() throws Exception {
    federation =
        LocalFederation.startBeforeEdit(
            parseFederation("1", "1"),
            parseFederation("1", "[{shards: 1}, {from: 100, shards: 1}, {from: 200, shards: 1}]"),
            2);
    current = federation.getClient(0);
    outdated = federation.getClient(1);
    federation.restartNode("items-s2-r0");
    federation.restartNode("mediator-1");
    Polling.waitUntil(
        "the last range waits",
        () ->
            current.isHealthy()
                && current.listUnreadySourceNodes().toString().contains("earlier ranges"));

    activateRange();
    current.waitUntilSourcesAreReachable();

    sendCreate(outdated, 250).requireError(503, "SOURCE_UNREACHABLE");
    sendCreate(current, 250).requireSuccess();
    assertThat(current.sendQuery(EXPENSIVE).getColumn("id")).containsExactly("250");
  }

  @Test
  void rejectsTheFirstCommitIfItWasPreparedForTheOldShard() throws Exception {
    startBeforeAddingRange();
    CommitPause.runBeforeNextCommit(
        DocumentId.of(100), () -> assertThatNoException().isThrownBy(this::activateRange));

    sendCreate(outdated, 100).requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void generatesEachDocumentOnceAfterARangeWasAdded() throws Exception {
    ObjectNode original = new CustomsConfig(0).removeViews().toTree();
    original.withObject("/sources/port").put("view", "SELECT dossier_id, *, parties FROM dossiers");
    ObjectNode edited = original.deepCopy();
    edited
        .withObject("/sources/port")
        .set("shards", Json.parse("[{\"shards\": 1}, {\"from\": 101, \"shards\": 1}]"));
    federation = LocalFederation.startBeforeEdit(original, edited, 1);

    // The first attempt stages every shard, and does not commit.
    assertThatThrownBy(() -> importGenerated("original-cluster.yaml", true))
        .hasMessageContaining("interrupted");

    // As in the manual, the node of the first range does not restart.
    federation.restartNodes(edited, "port-s1-r0", "mediator-1");
    importGenerated("cluster.yaml", false);

    assertThat(
            federation.getClient(0).sendQuery("SELECT count(*) AS n FROM dossiers").getColumn("n"))
        .containsExactly("200");
  }

  @Test
  void interruptedGenerationResumesAfterAnotherCommit() throws Exception {
    ObjectNode customs = new CustomsConfig(0).removeViews().toTree();
    customs.withObject("/sources/port").put("view", "SELECT dossier_id, *, parties FROM dossiers");
    federation = LocalFederation.start(customs, List.of(), 1);
    assertThatThrownBy(() -> importGenerated("cluster.yaml", true))
        .hasMessageContaining("interrupted");
    runClient("cluster.yaml", (_, _, log) -> log.commitFence(Deadline.createUnlimited()));

    importGenerated("cluster.yaml", false);

    assertThat(generatedImportIds).hasSize(1);
    assertThat(
            federation.getClient(0).sendQuery("SELECT count(*) AS n FROM dossiers").getColumn("n"))
        .containsExactly("200");
  }

  @Test
  void refusesAnImportThatLacksTheRange() throws Exception {
    startBeforeAddingRange();
    activateRange();
    byte[] order = createOrder(100).toString().getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(
            () ->
                runClient(
                    "original-cluster.yaml",
                    (config, sources, log) ->
                        createImporter(config, sources, log)
                            .importJsonLines("orders", new ByteArrayInputStream(order))))
        .isInstanceOf(OutdatedMediatorException.class);
  }

  @Test
  void refusesARangeThatWouldHideRowsWithoutAHeader() throws Exception {
    startBeforeAddingRange();
    runClient(
        "original-cluster.yaml",
        (config, sources, log) -> {
          Shard shard = config.federation().getShards().getLast();
          ShardImport staged = sources.beginImport(shard, "orphan", Deadline.createUnlimited());
          try (BulkLoad load = staged.beginLoad()) {
            load.add(new Document(DocumentId.of(150), List.of(List.of(), List.of(Row.of(1L, 1L)))));
            load.finish();
          }
          log.commitImport(
              "orphan",
              0,
              Map.of(shard.getName(), staged.finish()),
              _ -> true,
              Deadline.createUnlimited());
        });

    federation.restartNode(ADDED_NODE);
    federation.restartNode("mediator-1");

    Polling.waitUntil(
        "the node names the id",
        () ->
            current.isHealthy()
                && current.listUnreadySourceNodes().toString().contains("id 150 is in use"));
  }

  private void importGenerated(String clusterFileName, boolean failsAtCommit) throws IOException {
    runClient(
        clusterFileName,
        (config, sources, log) -> {
          CommitLog failingLog =
              Reflection.newProxy(
                  CommitLog.class,
                  (_, method, arguments) -> {
                    if (method.getName().equals("commitImport")) {
                      generatedImportIds.add(arguments[0]);
                    }
                    if (failsAtCommit && method.getName().equals("commitImport")) {
                      throw new IllegalStateException("interrupted");
                    }
                    return method.invoke(log, arguments);
                  });
          createImporter(config, sources, failingLog)
              .importGenerated(CustomsDataSet.NAME, CustomsDataSet.createParameters(1, 200));
        });
  }

  private interface ClientAction {
    void run(ClusterConfig config, RemoteSources sources, CommitLog log) throws IOException;
  }

  /** Connects to the nodes as a command does, with one of the fixture's cluster files. */
  private void runClient(String clusterFileName, ClientAction action) throws IOException {
    ClusterConfig config =
        ClusterConfig.load(federation.getClusterFile().path().resolveSibling(clusterFileName));
    try (ClusterConnection connection = new ClusterConnection(config);
        RemoteSources sources =
            new RemoteSources(
                config.federation(), config.getTopology(), connection.getTransport());
        CommitLog log =
            CommitLogs.connect(
                config.federation(), config.getTopology(), connection.getTransport())) {
      action.run(config, sources, log);
    }
  }

  private static Importer createImporter(
      ClusterConfig config, RemoteSources sources, CommitLog log) {
    return new Importer(
        config.federation(),
        sources,
        sources,
        log,
        config.baseDirectory(),
        Deadline.createUnlimited(),
        _ -> {});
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
