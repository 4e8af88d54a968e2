package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.Rebaselines;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rebaseline keeps every row of the owner's, and accounts for every acknowledged commit. These
 * tests do not depend on the store's type.
 */
abstract class RebaselineTest {
  private static final YAMLMapper YAML = new YAMLMapper();
  static final String NODE = "shop-s0-r0";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {state: VARCHAR}
      collections: {lines: {n: INTEGER, label: VARCHAR}}
      sources: {shop: {view: "SELECT id, state, lines FROM orders"}}
      """;
  static final Map<Integer, String> INITIAL_STATES = Map.of(1, "old", 2, "old", 3, "old");

  final ObjectNode config = (ObjectNode) YAML.readTree(FEDERATION);
  LocalFederation federation;

  RebaselineTest() throws Exception {}

  /** Each order gets the lines 1 and 2, with its state as their label. */
  abstract void createOrders(String namePrefix, Map<Integer, String> statesById) throws Exception;

  /** Also releases the database. */
  abstract void dropOrders() throws Exception;

  /** Returns a text that changes with every write to the owner's rows. */
  abstract String dumpRows() throws Exception;

  void startFederation() throws Exception {
    createOrders("", INITIAL_STATES);
    federation = LocalFederation.start(config, List.of(), 1);
  }

  @AfterEach
  void stopFederation() throws Exception {
    if (federation != null) {
      federation.close();
    }
  }

  Rebaselines.Result acceptOrders(Map<Integer, String> statesById) throws Exception {
    federation.eraseNode(NODE);
    dropOrders();
    createOrders("", statesById);
    return acceptDatabase();
  }

  Rebaselines.Result acceptDatabase() throws Exception {
    String rows = dumpRows();
    Rebaselines.Result result = new Rebaselines(federation, config).acceptAndRestart(NODE);
    assertThat(dumpRows()).as("the owner's rows").isEqualTo(rows);
    return result;
  }

  @Test
  void listsWhatAnOlderCopyLacksAndRestoresIt() throws Exception {
    startFederation();
    commitAmendment(1, "{set: {state: first}, upsert: {lines: [{n: 2, label: new}]}}");
    commitAmendment(1, "{set: {state: new}, insert: {lines: [{n: 3, label: 'a \"b\"'}]}}");
    commitAmendment(2, "{set: {state: new}}");
    commitAmendment(2, "{drop: true}");
    commitAmendment(3, "{delete: {lines: [2]}}");
    commitAmendment(5, "{create: {state: old, lines: [{n: 1, label: new}]}}");
    commitAmendment(5, "{set: {state: new}}");
    importOrder("{id: 6, state: new, lines: [{n: 1, label: new}]}");
    List<String> amended = queryOrders();

    Rebaselines.Result result = acceptOrders(INITIAL_STATES);

    assertThat(queryOrders())
        .containsExactly("1 old [old, old]", "2 old [old, old]", "3 old [old, old]");
    assertThat(result.listDifferences())
        .containsExactly(
            "1: lines 2 has another label",
            "1: the header has another state; lines 3 is absent",
            "2: the header is not deleted; lines 1 is not deleted; lines 2 is not deleted",
            "3: lines 2 is not deleted",
            "5: lines 1 is absent",
            "5: the header is absent",
            "6: the header is absent; lines 1 is absent");
    for (int round = 0; round < 2; round++) {
      result.sendRequests(federation.getClient(0));
      assertThat(queryOrders()).isEqualTo(amended);
    }
    assertThat(acceptDatabase().listDifferences()).isEmpty();
    assertThat(queryOrders()).isEqualTo(amended);
  }

  /** The copy lacks an adopted order that was amended, and has other values for a dropped one. */
  @Test
  void listsTheAmendmentsOfACopyFromBeforeTheFirstAdoption() throws Exception {
    startFederation();
    commitAmendment(2, "{set: {state: new}}");
    commitAmendment(3, "{drop: true}");

    Rebaselines.Result result = acceptOrders(Map.of(1, "old", 3, "older"));

    assertThat(result.listDifferences())
        .map(difference -> difference.replaceFirst(";.*", ""))
        .containsExactly("2: the header is absent", "3: the header is not deleted");
    assertThat(queryOrders()).containsExactly("1 old [old, old]", "3 older [older, older]");
    result.sendRequests(federation.getClient(0));
    assertThat(queryOrders()).containsExactly("1 old [old, old]", "2 new []");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsANewItemThatEqualsADeletedOne(boolean holdsHeaders) throws Exception {
    if (!holdsHeaders) {
      config.withObject("/sources/shop").put("view", "SELECT id, lines FROM orders");
      config.withObject("/sources/headers").put("view", "SELECT id, state FROM orders");
    }
    startFederation();
    if (!holdsHeaders) {
      commitAmendment(1, "{create: {state: old}}");
    }
    commitAmendment(1, "{delete: {lines: [2]}}");

    Rebaselines.Result result = acceptOrders(Map.of(1, "old"));

    assertThat(result.listDifferences()).containsExactly("1: lines 2 is not deleted");
    assertThat(queryOrders()).containsExactly("1 old [old, old]");
    result.sendRequests(federation.getClient(0));
    assertThat(queryOrders()).containsExactly("1 old [old]");
  }

  @Test
  void anotherTableKeepsTheItemThatAnEarlierRebaselineHasAccepted() throws Exception {
    startFederation();
    commitAmendment(1, "{delete: {lines: [2]}}");
    commitAmendment(2, "{set: {state: own}}");
    assertThat(acceptOrders(Map.of(1, "own", 2, "own")).listDifferences()).hasSize(1);
    federation.stopNode(NODE);
    createOrders("other_", Map.of(1, "own", 2, "other", 4, "other"));
    config
        .withObject("/sources/shop/store/options")
        .set(
            "mapping", YAML.readTree("{orders: {name: other_orders}, lines: {name: other_lines}}"));

    Rebaselines.Result result = acceptDatabase();

    assertThat(result.listDifferences()).containsExactly("2: the header has another state");
    result.sendRequests(federation.getClient(0));
    federation.restartNodes(config, NODE);
    assertThat(queryOrders())
        .containsExactly("1 own [own, own]", "2 own [other, other]", "4 other [other, other]");
  }

  @Test
  void decisionCoversOnlyTheSameDifference() throws Exception {
    startFederation();
    commitAmendment(5, "{create: {state: new, lines: [{n: 1, label: own}, {n: 2, label: own}]}}");
    commitAmendment(1, "{delete: {lines: [2]}}");
    Map<Integer, String> ownerStates = Map.of(1, "own", 5, "own");
    assertThat(acceptOrders(ownerStates).listDifferences()).hasSize(2);
    assertThat(acceptOrders(ownerStates).listDifferences()).isEmpty();

    assertThat(acceptOrders(Map.of(1, "old")).listDifferences())
        .containsExactly(
            "5: the header is absent; lines 1 is absent; lines 2 is absent",
            "1: lines 2 is not deleted");
    assertThat(acceptOrders(Map.of(1, "own", 5, "third")).listDifferences())
        .singleElement()
        .asString()
        .startsWith("5: the header has another state");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysNothingIntoAReleasedDatabaseWithTheAdoptedRows(boolean isRebaselineInterrupted)
      throws Exception {
    startFederation();
    commitAmendment(2, "{drop: true}");
    federation.eraseNode(NODE);
    dropOrders();
    createOrders("", INITIAL_STATES);
    String rows = dumpRows();
    if (isRebaselineInterrupted) {
      interruptRebaseline();
    }

    federation.startNode(NODE, config);
    Polling.waitUntil(
        "the node has refused or changed its database",
        () ->
            !dumpRows().equals(rows)
                || federation
                    .getClient(0)
                    .listUnreadySourceNodes()
                    .toString()
                    .contains("source rebaseline"));

    assertThat(dumpRows()).isEqualTo(rows);
    assertThat(acceptDatabase().listDifferences()).hasSize(1);
    assertThat(queryOrders()).hasSize(3);
  }

  @Test
  void raisesEveryVersionAndExpiresEarlierSnapshots() throws Exception {
    startFederation();
    ApiClient client = federation.getClient(0);
    long lastVersion = commitAmendment(1, "{set: {state: own}}");
    ObjectNode query = ApiClient.createQuery("SELECT id FROM orders");
    query.set("snapshot", client.sendQuery(query).requireSuccess().get("snapshot"));

    assertThat(acceptOrders(Map.of(1, "own", 2, "own")).listDifferences()).isEmpty();

    assertThat(queryOrders()).hasSize(2);
    assertThat(client.sendQuery("SELECT _version FROM orders").getColumn("_version"))
        .hasSize(2)
        .allSatisfy(version -> assertThat(Long.parseLong(version)).isGreaterThan(lastVersion));
    client.sendQuery(query).requireError(410, "SNAPSHOT_EXPIRED");
    client
        .sendAmendment("orders", 2, YAML.readTree("{expected_version: 1, set: {state: stale}}"))
        .requireError(409, "VERSION_CONFLICT");
  }

  @Test
  void interruptedRunChangesNoRowAndCanBeRepeated() throws Exception {
    startFederation();
    commitAmendment(1, "{set: {state: new}}");
    assertThat(queryOrders()).hasSize(3);
    String rows = dumpRows();

    interruptRebaseline();
    federation.startNode(NODE, config);
    waitForRefusal("docfed source rebaseline shop");

    assertThat(dumpRows()).isEqualTo(rows);
    assertThat(acceptDatabase().listDifferences()).isEmpty();
    assertThat(queryOrders()).startsWith("1 new [old, old]");
  }

  private void interruptRebaseline() {
    assertThatThrownBy(
            () ->
                new Rebaselines(federation, config)
                    .accept(
                        NODE,
                        _ -> {
                          throw new IllegalStateException("interrupted");
                        }))
        .hasMessage("interrupted");
  }

  void waitForRefusal(String reason) {
    Polling.waitUntil(
        "the node reports " + reason,
        () -> federation.getClient(0).listUnreadySourceNodes().toString().contains(reason));
  }

  void importOrder(String order) throws Exception {
    federation.getClusterFile().importDocuments(List.of(YAML.readTree(order)));
  }

  List<String> queryOrders() {
    federation.getClient(0).waitUntilSourcesAreReachable();
    JsonNode answer =
        federation.getClient(0).sendQuery("SELECT * FROM orders ORDER BY id").requireSuccess();
    return answer
        .get("rows")
        .valueStream()
        .map(
            row ->
                "%s %s %s"
                    .formatted(
                        row.get("id"), row.get("state").asText(), row.findValuesAsText("label")))
        .toList();
  }

  /** Returns the document's new version. */
  @CanIgnoreReturnValue
  long commitAmendment(long id, String body) throws Exception {
    ApiResponse response = federation.getClient(0).sendAmendment("orders", id, YAML.readTree(body));
    return response.requireSuccess().get("snapshot").asLong();
  }
}
