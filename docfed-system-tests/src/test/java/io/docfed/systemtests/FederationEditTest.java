package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters in which only some nodes have restarted with an edited federation file. */
class FederationEditTest {
  private static final long ADOPTED_ID = 770_000_005;
  private static final String SEARCH = "SELECT id FROM orders ORDER BY id";
  private static final List<String> NORTH_IDS = List.of("1", "2", "3", "4");
  private static final List<String> ALL_IDS = List.of("1", "2", "3", "4", "770000005");
  private static final String NORTH_NODE = "north-s0-r0";
  private static final String SOUTH_NODE = "south-s0-r0";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode edited = RegionDatabases.createDatabases(server);
  private final ObjectNode original = edited.deepCopy();
  @AutoClose private LocalFederation federation;
  private ApiClient first;
  private ApiClient second;

  FederationEditTest() throws Exception {
    original.withObjectProperty("sources").remove("south");
    server.execute("south", "INSERT INTO orders VALUES (" + ADOPTED_ID + ", 'S', '')");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsAddedPartitionOnAllMediatorsFromOneSnapshot(boolean isReadOnly) throws Exception {
    edited.withObject("/sources/south").put("read_only", isReadOnly);
    startCluster();
    restartNodes(SOUTH_NODE, "mediator-1");
    assertLacksSouth(SEARCH, "id", NORTH_IDS);
    assertThat(listIds(second)).isEqualTo(NORTH_IDS);
    assertLacksSouth("SELECT count(*) FROM orders", "count", List.of("4"));
    assertThat(
            first.sendQuery("SELECT id FROM orders WHERE region = 'N' ORDER BY id").getColumn("id"))
        .isEqualTo(NORTH_IDS);
    first.getDocument("orders", ADOPTED_ID).requireError(503, "SOURCE_UNREACHABLE");
    createOrder(first, ADOPTED_ID, "N").requireError(503, "SOURCE_UNREACHABLE");
    if (!isReadOnly) {
      createOrder(first, 6, "S").requireError(503, "SOURCE_UNREACHABLE");
      first
          .sendPost("/v1/imports", "{\"id\": 6, \"region\": \"S\", \"reference\": \"6\"}")
          .requireError(503, "SOURCE_UNREACHABLE");
    }
    ApiResponse page = second.sendQuery(ApiClient.createQuery(SEARCH).put("page_size", 3));

    restartNodes("mediator-2");
    waitUntilAttached();
    assertThat(listIds(second)).isEqualTo(ALL_IDS);
    createOrder(first, ADOPTED_ID, "N").requireError(409, "ALREADY_EXISTS");
    assertThat(first.fetchNextPage(page).getColumn("id")).containsExactly("4");

    restartNodes(SOUTH_NODE);
    Polling.waitUntil("south answers", () -> first.sendQuery(SEARCH).status() == 200);
    assertThat(listIds(first)).isEqualTo(ALL_IDS);
    assertThat(first.fetchNextPage(page).getColumn("id")).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsOutdatedMediatorThatTheSourceCannotReach(boolean isReadOnly) throws Exception {
    edited.withObject("/sources/south").put("read_only", isReadOnly);
    startCluster();
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    omitSecondMediator();
    restartNodes("mediator-1", SOUTH_NODE);
    waitUntilAttached();
    assertThat(second.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE")).contains("south");
    Polling.waitUntil("the health check fails", () -> !second.isHealthy());
    try (ClusterConnection connection = new ClusterConnection(config)) {
      assertThat(connection.probeNode(config.getNode("mediator-2")))
          .isEqualTo("federation file outdated");
    }
  }

  @Test
  void rejectsCreateThatWasPreparedBeforeTheAttachment() throws Exception {
    startCluster();
    omitSecondMediator();
    restartNodes("mediator-1");
    CommitPause.runBeforeNextCommit(
        DocumentId.of(ADOPTED_ID),
        () -> {
          restartNodes(SOUTH_NODE);
          waitUntilAttached();
        });

    createOrder(second, ADOPTED_ID, "N").requireError(503, "SOURCE_UNREACHABLE");
    assertThat(first.sendQuery("SELECT count(*) FROM orders").getColumn("count"))
        .containsExactly("5");
  }

  @Test
  void rejectsImportThatCheckedItsIdsBeforeTheAttachment() throws Exception {
    startCluster();
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    try (ClusterConnection connection = new ClusterConnection(config);
        CommitLog log =
            CommitLogs.connect(
                config.federation(), config.getTopology(), connection.getTransport())) {
      long checkedSnapshot = log.readSnapshot(Deadline.createUnlimited()).number();
      restartNodes(SOUTH_NODE, "mediator-1", "mediator-2");
      waitUntilAttached();
      assertThatThrownBy(
              () ->
                  log.commitImport(
                      "late",
                      checkedSnapshot,
                      Map.of("north", new byte[0]),
                      _ -> true,
                      Deadline.createUnlimited()))
          .isInstanceOfSatisfying(
              DocfedException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.VERSION_CONFLICT));
    }
  }

  @Test
  void staysDetachedWhileADocumentCreatedAfterItsCheckHasOneOfItsIds() throws Exception {
    startCluster();
    restartNodes(SOUTH_NODE);
    createOrder(second, ADOPTED_ID, "N").requireSuccess();
    restartNodes("mediator-1", "mediator-2");
    Polling.waitUntil(
        "south names the id",
        () ->
            first
                .listUnreadySourceNodes()
                .toString()
                .contains(ADOPTED_ID + ", which is a document of source north"));
    String regions = "SELECT region FROM orders WHERE id > 4";
    assertLacksSouth(regions, "region", List.of("N"));

    first
        .sendAmendment("orders", ADOPTED_ID, Json.createObject().put("drop", true))
        .requireSuccess();
    waitUntilAttached();
    assertThat(first.sendQuery(regions).getColumn("region")).containsExactly("S");
  }

  @Test
  void attachesHeadersAfterTheirOtherFragments() throws Exception {
    edited.withObject("/collections/notes").put("n", "INTEGER");
    edited
        .withObject("/sources/notes")
        .put("view", "SELECT id, notes FROM orders")
        .withObjectProperty("store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("notes")));
    server.execute("postgres", "CREATE DATABASE notes");
    server.execute(
        "notes",
        "CREATE TABLE notes (id bigint, n integer, PRIMARY KEY (id, n)); INSERT INTO notes VALUES (%d, 9)"
            .formatted(ADOPTED_ID));
    startCluster();
    restartNodes(SOUTH_NODE, NORTH_NODE, "mediator-1", "mediator-2");
    Polling.waitUntil(
        "south waits",
        () -> first.listUnreadySourceNodes().toString().contains("shard notes is attached"));
    assertLacksSouth(SEARCH, "id", NORTH_IDS);

    restartNodes("notes-s0-r0");
    waitUntilAttached();
    assertThat(first.sendQuery("SELECT n FROM notes").getColumn("n")).containsExactly("9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"set\": {\"region\": \"W\"}}", "{\"set\": {\"note\": \"new\"}}"})
  void refusesValuesOutsideTheOldViewWhileAMediatorIsOutdated(String change) throws Exception {
    widenEmbeddedNorthAndAddField();
    startCluster();
    createOrder(first, 1, "N").requireSuccess();
    restartNodes(NORTH_NODE, "mediator-1");
    createOrder(first, 2, "N").requireSuccess();
    assertThat(
            first
                .sendAmendment("orders", 1, Json.parse(change))
                .requireError(503, "SOURCE_UNREACHABLE"))
        .contains("every mediator");

    restartNodes("mediator-2");
    Polling.waitUntil(
        "the view is in effect",
        () -> first.sendAmendment("orders", 1, Json.parse(change)).status() == 200);
  }

  @Test
  void refusesWidenedReadOnlyViewToOutdatedMediator() throws Exception {
    widenReadOnlyNorth();
    startCluster();
    restartNodes(NORTH_NODE, "mediator-1");
    String search = "SELECT id FROM orders WHERE region = 'N' ORDER BY id";
    first.sendQuery(search).requireError(503, "SOURCE_UNREACHABLE");
    second.sendQuery(search).requireError(503, "SOURCE_UNREACHABLE");

    omitSecondMediator();
    restartNodes(NORTH_NODE);
    waitUntilAttached();
    assertThat(first.sendQuery(search).getColumn("id")).isEqualTo(NORTH_IDS);
    assertThat(
            second
                .sendQuery("SELECT id FROM orders WHERE region = 'W'")
                .requireError(503, "SOURCE_UNREACHABLE"))
        .contains("restart the mediator");
  }

  @Test
  void sourceNodeWithANarrowerViewThanTheRegisteredOneAnswersNothing() throws Exception {
    widenReadOnlyNorth();
    startCluster();
    restartNodes(NORTH_NODE, "mediator-1", "mediator-2");
    waitUntilAttached();

    federation.revertNode(NORTH_NODE);
    Polling.waitUntil(
        "north reports its federation file",
        () -> {
          first.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE");
          return first.listUnreadySourceNodes().toString().contains("federation file is outdated");
        });
    first.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE");

    restartNodes(NORTH_NODE);
    waitUntilAttached();
  }

  @Test
  void keepsTheOldViewWhileAReplicaIsOutdated() throws Exception {
    widenNorth();
    original.withObject("/sources/north").put("replicas", 2).remove("store");
    edited.withObject("/sources/north").put("replicas", 2).remove("store");
    startCluster();
    restartNodes("mediator-1", "mediator-2", NORTH_NODE);
    assertThat(createOrder(first, 1, "W").status()).isIn(502, 503);
    Polling.waitUntil(
        "north names the replica",
        () -> first.sendGet("/v1/cluster").body().toString().contains("restart of north-s0-r1"));

    restartNodes("north-s0-r1");
    Polling.waitUntil("the view is in effect", () -> createOrder(first, 1, "W").status() == 200);
  }

  @Test
  void outdatedSourceNodeRefusesToImportAnAddedField() throws Exception {
    widenEmbeddedNorthAndAddField();
    startCluster();
    restartNodes("mediator-1");
    ObjectNode order =
        Json.createObject().put("id", 1).put("region", "N").put("reference", "").put("note", "new");
    assertThat(first.sendPost("/v1/imports", order.toString()).requireError(502, "SOURCE_ERROR"))
        .contains("outside the view");
    assertThat(listIds(second)).isEmpty();
  }

  private void widenEmbeddedNorthAndAddField() {
    widenNorth();
    edited.withObjectProperty("fields").put("note", "VARCHAR?");
    edited
        .withObject("/sources/north")
        .put(
            "view",
            "SELECT id, region, reference, note, lines FROM orders WHERE region IN ('N', 'W')")
        .remove("store");
    original.withObject("/sources/north").remove("store");
  }

  private void widenReadOnlyNorth() throws Exception {
    widenNorth();
    original.withObject("/sources/north").put("read_only", true);
    edited.withObject("/sources/north").put("read_only", true);
    server.execute("north", "INSERT INTO orders VALUES (" + ADOPTED_ID + ", 'W', '')");
  }

  private void widenNorth() {
    edited.withObjectProperty("sources").remove("south");
    edited
        .withObject("/sources/north")
        .put("view", "SELECT id, region, reference, lines FROM orders WHERE region IN ('N', 'W')");
  }

  private void startCluster() throws Exception {
    federation = LocalFederation.startBeforeEdit(original, edited, 2);
    first = federation.getClient(0);
    second = federation.getClient(1);
  }

  /**
   * Nodes that start later cannot reach the second mediator, as if it were partitioned from them.
   */
  private void omitSecondMediator() throws IOException {
    ClusterFile file = federation.getClusterFile();
    JsonNode cluster = new YAMLMapper().readTree(file.path().toFile());
    cluster.withObjectProperty("nodes").remove("mediator-2");
    ClusterFile.writeYaml(file.path(), cluster);
  }

  private void restartNodes(String... names) {
    ClusterFile file = federation.getClusterFile();
    for (String name : names) {
      try {
        federation.restartNode(name);
        file.waitUntilReady(
            file.nodes().stream().filter(node -> node.name().equals(name)).toList(), () -> {});
      } catch (Exception e) {
        throw new IllegalStateException("cannot restart " + name, e);
      }
    }
  }

  /** A source that is not yet attached is unknown, and not empty. */
  private void assertLacksSouth(String sql, String column, List<String> otherValues) {
    assertThat(first.sendQuery(sql).requireError(503, "SOURCE_UNREACHABLE")).contains("south");
    ApiResponse partial = first.sendQuery(ApiClient.createQuery(sql).put("allow_partial", true));
    assertThat(partial.getColumn(column)).isEqualTo(otherValues);
    assertThat(partial.getStrings("/unreachable_sources")).containsExactly("south");
  }

  private void waitUntilAttached() {
    Polling.waitUntil(
        "the new rows are visible",
        () -> first.sendQuery(SEARCH).body().findValuesAsText("id").equals(ALL_IDS));
  }

  private static List<String> listIds(ApiClient client) {
    return client.sendQuery(SEARCH).getColumn("id");
  }

  private static ApiResponse createOrder(ApiClient client, long id, String region) {
    ObjectNode changes = Json.createObject();
    changes.putObject("create").put("region", region).put("reference", "created " + id);
    return client.sendAmendment("orders", id, changes);
  }
}
