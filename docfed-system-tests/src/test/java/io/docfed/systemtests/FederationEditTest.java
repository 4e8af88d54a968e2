package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.plan.DefinitionPlan;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.id.DocumentId;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CommitPause;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that show further rows of databases: added sources and wider views. */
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
    ApiResponse page = second.sendQuery(ApiClient.createQuery(SEARCH).put("page_size", 3));

    federation.applyDefinition(edited);

    assertThat(listIds(first)).isEqualTo(ALL_IDS);
    assertThat(listIds(second)).isEqualTo(ALL_IDS);
    createOrder(first, ADOPTED_ID, "N").requireError(409, "ALREADY_EXISTS");
    assertThat(first.fetchNextPage(page).getColumn("id")).containsExactly("4");

    federation.restartNodes(edited, SOUTH_NODE);
    Polling.waitUntil("south answers", () -> first.sendQuery(SEARCH).status() == 200);
    assertThat(listIds(first)).isEqualTo(ALL_IDS);
    assertThat(first.fetchNextPage(page).getColumn("id")).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mediatorThatMissedTheChangeReadsTheAddedSource(boolean isReadOnly) throws Exception {
    edited.withObject("/sources/south").put("read_only", isReadOnly);
    startCluster();
    federation.stopNode("mediator-2");
    federation.applyDefinition(edited);

    federation.restartNodes(original, "mediator-2");

    assertThat(listIds(second)).isEqualTo(ALL_IDS);
  }

  @Test
  void rejectsCreateThatWasPreparedBeforeTheAddition() throws Exception {
    startCluster();
    CommitPause.runBeforeNextCommit(
        DocumentId.of(ADOPTED_ID),
        () -> assertThatNoException().isThrownBy(() -> federation.applyDefinition(edited)));

    createOrder(second, ADOPTED_ID, "N").requireError(409, "ALREADY_EXISTS");

    assertThat(first.sendQuery("SELECT count(*) FROM orders").getColumn("count"))
        .containsExactly("5");
  }

  @Test
  void rejectsImportThatCheckedItsIdsBeforeTheAddition() throws Exception {
    startCluster();
    ClusterConfig config = ClusterConfig.loadWithoutFederation(federation.getClusterFile().path());
    try (ClusterConnection unbound = new ClusterConnection(config);
        ClusterConnection connection = unbound.connectToActiveDefinition();
        CommitLog log =
            CommitLogs.connect(
                connection.getConfig().federation(),
                config.getTopology(),
                connection.getTransport())) {
      long checkedSnapshot = log.readSnapshot(Deadline.createUnlimited()).number();
      federation.applyDefinition(edited);

      assertThatThrownBy(
              () ->
                  log.commitImport(
                      "late",
                      checkedSnapshot,
                      Map.of("north", new byte[0]),
                      _ -> true,
                      Deadline.createUnlimited()))
          .isInstanceOf(DefinitionChangedException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesASourceWhileADocumentHasOneOfItsIds(boolean isReadOnly) throws Exception {
    edited.withObject("/sources/south").put("read_only", isReadOnly);
    startCluster();
    createOrder(second, ADOPTED_ID, "N").requireSuccess();

    assertThatThrownBy(() -> federation.applyDefinition(edited))
        .hasMessageContaining(ADOPTED_ID + ", which is a document of source north");

    String regions = "SELECT region FROM orders WHERE id > 4";
    assertThat(first.sendQuery(regions).getColumn("region")).containsExactly("N");
    createOrder(first, 6, "N").requireSuccess();
    // The refused database still belongs to its owner.
    server.execute("south", "UPDATE orders SET id = 7");
    federation.applyDefinition(edited);
    assertThat(first.sendQuery(regions + " ORDER BY id").getColumn("region"))
        .containsExactly("N", "S", "N");
  }

  /**
   * Either the creation or the change must fail, at whichever step of the change the first comes.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 700, 1200})
  void neverCommitsADocumentBesideAnAddedOneWithItsId(int delayMillis) throws Exception {
    startCluster();
    FutureTask<DefinitionPlan> change = new FutureTask<>(() -> federation.applyDefinition(edited));
    Thread.startVirtualThread(change);
    Thread.sleep(delayMillis);

    ApiResponse creation = createOrder(second, ADOPTED_ID, "N");

    if (creation.status() == 200) {
      assertThatThrownBy(change::get).hasMessageContaining("id " + ADOPTED_ID);
    } else {
      creation.requireError(409, "ALREADY_EXISTS");
      var _ = change.get();
    }
    assertThat(first.sendQuery("SELECT region FROM orders WHERE id > 4").getColumn("region"))
        .containsExactly(creation.status() == 200 ? "N" : "S");
  }

  @Test
  void addsHeadersTogetherWithTheirOtherFragments() throws Exception {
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

    federation.applyDefinition(edited);

    assertThat(listIds(first)).isEqualTo(ALL_IDS);
    assertThat(first.sendQuery("SELECT n FROM notes").getColumn("n")).containsExactly("9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"set\": {\"region\": \"W\"}}", "{\"set\": {\"note\": \"new\"}}"})
  void acceptsValuesOutsideTheOldViewOnlyOnceTheChangeIsActive(String change) throws Exception {
    widenEmbeddedNorthAndAddField();
    startCluster();
    createOrder(first, 1, "N").requireSuccess();
    federation.restartNodes(edited, NORTH_NODE, "mediator-1");
    first.waitUntilSourcesAreReachable();
    assertThat(first.sendAmendment("orders", 1, Json.parse(change)).status()).isEqualTo(400);

    federation.applyDefinition(edited);

    second.sendAmendment("orders", 1, Json.parse(change)).requireSuccess();
  }

  @Test
  void sourceNodeWithAnEarlierFileServesTheWidenedReadOnlyView() throws Exception {
    widenReadOnlyNorth();
    startCluster();
    federation.applyDefinition(edited);
    assertThat(
            second
                .sendQuery("SELECT id FROM orders WHERE region = 'N' ORDER BY id")
                .getColumn("id"))
        .isEqualTo(NORTH_IDS);
    assertThat(listIds(first)).isEqualTo(ALL_IDS);

    federation.revertNode(NORTH_NODE);

    Polling.waitUntil("north answers", () -> first.sendQuery(SEARCH).status() == 200);
    assertThat(listIds(first)).isEqualTo(ALL_IDS);
  }

  @Test
  void replicaThatMissedTheChangeAppliesItsValues() throws Exception {
    widenEmbeddedNorthAndAddField();
    original.withObject("/sources/north").put("replicas", 2);
    edited.withObject("/sources/north").put("replicas", 2);
    startCluster();
    federation.stopNode("north-s0-r1");
    federation.applyDefinition(edited);
    createOrder(first, 1, "W").requireSuccess();
    first.sendAmendment("orders", 1, Json.parse("{\"set\": {\"note\": \"new\"}}")).requireSuccess();

    federation.restartNodes(original, "north-s0-r1");
    first.waitUntilSourcesAreReachable();
    federation.stopNode(NORTH_NODE);

    assertThat(first.sendQuery("SELECT note FROM orders WHERE region = 'W'").getColumn("note"))
        .containsExactly("new");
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
    first.waitUntilSourcesAreReachable();
    second.waitUntilSourcesAreReachable();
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
