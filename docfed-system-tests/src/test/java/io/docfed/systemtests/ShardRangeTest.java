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
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.change.Vote;
import io.docfed.mediator.load.Importer;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.ShardImport;
import io.docfed.source.node.definition.RangeValidation;
import io.docfed.source.store.BulkLoad;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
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
  private static final String ADDED_RANGE = "[{shards: 1}, {from: 100, shards: 1}]";
  private static final String ADDED_NODE = "items-s1-r0";
  private static final String EXPENSIVE =
      "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.items i WHERE i.price > 0)";

  private final Set<Object> generatedImportIds = new HashSet<>();
  @AutoClose private LocalFederation federation;
  private ApiClient first;
  private ApiClient second;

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
    first = federation.getClient(0);

    assertThat(
            first
                .sendQuery("SELECT count(*) AS n, sum(price) AS s FROM items")
                .requireSuccess()
                .get("rows")
                .toString())
        .isEqualTo("[{\"n\":3000,\"s\":4501500}]");
    assertThat(first.sendQuery(EXPENSIVE + " AND id <= 1001 LIMIT 4").getColumn("id"))
        .containsExactly("1001", "1000", "999", "998");

    for (String name : List.of("headers-s0-r0", "items-s0-r0", "items-s1-r0", "items-s2-r0")) {
      federation.eraseNode(name);
    }
    assertThat(first.sendQuery(EXPENSIVE + " AND id > 2000 ORDER BY id LIMIT 2").getColumn("id"))
        .containsExactly("2001", "2002");
    first
        .sendQuery(EXPENSIVE + " AND id >= 2000 ORDER BY id LIMIT 2")
        .requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void addsARangeForEveryMediator() throws Exception {
    startBeforeAddingRange();
    sendCreate(second, 5).requireSuccess();
    activateRange();

    sendCreate(second, 99).requireSuccess();
    sendCreate(first, 100).requireSuccess();
    second.sendPost("/v1/imports", createOrder(101).toString()).requireSuccess();
    for (ApiClient client : List.of(first, second)) {
      assertThat(client.sendQuery(EXPENSIVE).getColumn("id"))
          .containsExactly("101", "100", "99", "5");
    }
    assertNewShardHolds(100);
  }

  private void assertNewShardHolds(int id) throws Exception {
    federation.stopNode("items-s0-r0");
    assertThat(first.getDocument("orders", id).requireSuccess().get("items")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsACreateThatWasPreparedForTheOldShard(boolean isFirstCommit) throws Exception {
    startBeforeAddingRange();
    if (!isFirstCommit) {
      sendCreate(second, 5).requireSuccess();
    }
    CommitPause.runBeforeNextCommit(
        DocumentId.of(100), () -> assertThatNoException().isThrownBy(this::activateRange));

    sendCreate(second, 100).requireSuccess();

    assertNewShardHolds(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARangeWhoseIdsSomeSnapshotShows(boolean isDropped) throws Exception {
    startBeforeAddingRange();
    JsonNode snapshot = sendCreate(second, 150).requireSuccess().get("snapshot");
    if (isDropped) {
      second.sendAmendment("orders", 150, Json.createObject().put("drop", true)).requireSuccess();
    }
    assertThatThrownBy(this::activateRange).hasMessageContaining("id 150 is in use");
    assertThat(
            first
                .sendQuery(ApiClient.createQuery(EXPENSIVE).set("snapshot", snapshot))
                .getColumn("id"))
        .containsExactly("150");
    sendCreate(second, 151).requireSuccess();
  }

  @Test
  void addsTwoRangesAtOnce() throws Exception {
    ObjectNode edited =
        parseFederation("1", "[{shards: 1}, {from: 100, shards: 1}, {from: 200, shards: 1}]");
    federation = LocalFederation.startBeforeEdit(parseFederation("1", "1"), edited, 1);
    first = federation.getClient(0);

    federation.applyDefinition(edited);

    sendCreate(first, 250).requireSuccess();
    federation.stopNode(ADDED_NODE);
    assertNewShardHolds(250);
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
    assertThatThrownBy(() -> importGenerated(true)).hasMessageContaining("interrupted");

    federation.applyDefinition(edited);
    importGenerated(false);

    assertThat(
            federation.getClient(0).sendQuery("SELECT count(*) AS n FROM dossiers").getColumn("n"))
        .containsExactly("200");
  }

  @Test
  void emptyNodeGeneratesAnImportAgainAfterFieldsWereDroppedAndAdded() throws Exception {
    ObjectNode customs = new CustomsConfig(0).removeViews().removeFilters().toTree();
    customs.withObject("/sources/port").put("view", "SELECT dossier_id, *, parties FROM dossiers");
    federation = LocalFederation.start(customs, List.of(), 1);
    importGenerated(false);
    customs.withObject("/fields").remove("carrier");
    customs.withObject("/collections").putObject("notes").put("number", "INTEGER");
    customs
        .withObject("/sources/port")
        .put("view", "SELECT dossier_id, *, parties, notes FROM dossiers");
    customs.withObject("/sources/port").remove("store");
    federation.applyDefinition(customs);
    first = federation.getClient(0);
    String sql = "SELECT *, parties FROM dossiers ORDER BY dossier_id LIMIT 200";
    JsonNode expectedRows = first.sendQuery(sql).requireSuccess().get("rows");
    assertThat(expectedRows).hasSize(200);

    federation.eraseNode("port-s0-r0");
    federation.restartNodes(customs, "port-s0-r0");

    first.waitUntilSourcesAreReachable();
    assertThat(first.sendQuery(sql).requireSuccess().get("rows")).isEqualTo(expectedRows);
  }

  @Test
  void voteForARangeExpiresWithAnAmendmentBelowAReadOnlyHeader() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      postgres
          .getServer()
          .execute(
              "postgres", "CREATE TABLE orders (id bigint PRIMARY KEY, total integer NOT NULL)");
      ObjectNode original = parseFederation("1", "1");
      original
          .withObject("/sources/headers")
          .put("read_only", true)
          .putObject("store")
          .put("type", "postgresql")
          .set(
              "options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres")));
      ObjectNode edited = original.deepCopy();
      edited.withObject("/sources/items").set("shards", new YAMLMapper().readTree(ADDED_RANGE));
      Federation proposed = FederationLoader.parse(edited.toString());
      federation = LocalFederation.start(original, List.of(), 1);
      ObjectNode change =
          Json.parseObject("{\"insert\": {\"items\": [{\"number\": 1, \"price\": 1}]}}");
      Deadline deadline = Deadline.createUnlimited();

      runClient(
          (config, sources, log) -> {
            RangeValidation validation =
                new RangeValidation(config.federation(), proposed, log, sources);
            Vote.Accepted vote = (Vote.Accepted) validation.vote(deadline);
            assertThatNoException()
                .isThrownBy(
                    () ->
                        postgres
                            .getServer()
                            .execute("postgres", "INSERT INTO orders VALUES (150, 1)"));
            federation.getClient(0).sendAmendment("orders", 150, change).requireSuccess();

            assertThat(log.commitDefinition(2, new byte[0], vote.precondition(), deadline))
                .isInstanceOf(Decision.Conflict.class);
            assertThat(validation.vote(deadline)).asString().contains("id 150 is in use");
          });
    }
  }

  @Test
  void interruptedGenerationResumesAfterAnotherCommit() throws Exception {
    ObjectNode customs = new CustomsConfig(0).removeViews().toTree();
    customs.withObject("/sources/port").put("view", "SELECT dossier_id, *, parties FROM dossiers");
    federation = LocalFederation.start(customs, List.of(), 1);
    assertThatThrownBy(() -> importGenerated(true)).hasMessageContaining("interrupted");
    runClient((_, _, log) -> log.commitFence(Deadline.createUnlimited()));

    importGenerated(false);

    assertThat(generatedImportIds).hasSize(1);
    assertThat(
            federation.getClient(0).sendQuery("SELECT count(*) AS n FROM dossiers").getColumn("n"))
        .containsExactly("200");
  }

  @Test
  void refusesAnImportThatLacksTheRange() throws Exception {
    startBeforeAddingRange();
    byte[] order = createOrder(100).toString().getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(
            () ->
                runClient(
                    (config, sources, log) -> {
                      assertThatNoException().isThrownBy(this::activateRange);
                      createImporter(config, sources, log)
                          .importJsonLines("orders", new ByteArrayInputStream(order));
                    }))
        .isInstanceOf(DefinitionChangedException.class);
    assertThat(first.sendQuery(EXPENSIVE).getColumn("id")).isEmpty();
  }

  @Test
  void refusesARangeThatWouldHideRowsWithoutAHeader() throws Exception {
    startBeforeAddingRange();
    runClient(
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

    assertThatThrownBy(this::activateRange).hasMessageContaining("id 150 is in use");
  }

  private void importGenerated(boolean failsAtCommit) throws IOException {
    runClient(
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

  /** Connects to the nodes as a command does. */
  private void runClient(ClientAction action) throws IOException {
    try (ClusterConnection unbound =
            new ClusterConnection(
                ClusterConfig.loadWithoutFederation(federation.getClusterFile().path()));
        ClusterConnection connection = unbound.connectToActiveDefinition()) {
      ClusterConfig config = connection.getConfig();
      try (RemoteSources sources =
              new RemoteSources(
                  config.federation(), config.getTopology(), connection.getTransport());
          CommitLog log =
              CommitLogs.connect(
                  config.federation(), config.getTopology(), connection.getTransport())) {
        action.run(config, sources, log);
      }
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
            parseFederation("1", "1"), parseFederation("1", ADDED_RANGE), 2);
    first = federation.getClient(0);
    second = federation.getClient(1);
    second.waitUntilSourcesAreReachable();
  }

  private void activateRange() throws Exception {
    federation.applyDefinition(parseFederation("1", ADDED_RANGE));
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
