package io.docfed.systemtests.feed;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Polling;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What ordinary queries have answered one user after each commit. The feed, the alerts and the past
 * documents of that user must agree with it.
 */
public final class RecordedHistory {
  private final Supplier<ApiClient> client;
  private final Map<String, String> conditionsBySearchId = new LinkedHashMap<>();
  private final NavigableMap<Long, Map<Long, JsonNode>> documentsBySnapshot = new TreeMap<>();
  private final Map<String, Set<Long>> matchesBySearchId = new HashMap<>();
  private final List<String> expectedAlerts = new ArrayList<>();

  /** Saves a search of the type {@code orders} for each condition, and records the first state. */
  public RecordedHistory(Supplier<ApiClient> client, List<String> conditions) {
    this.client = client;
    for (String condition : conditions) {
      ApiResponse saved =
          saveSearch(client.get(), "SELECT * FROM orders o WHERE " + condition + " LIMIT 1");
      assertThat(saved.status()).as("%s", saved.body()).isEqualTo(201);
      conditionsBySearchId.put(saved.body().path("id").asText(), condition);
    }
    recordState();
  }

  public static ApiResponse saveSearch(ApiClient client, String sql, Object... parameters) {
    return client.sendPost(
        "/v1/saved-searches",
        ApiClient.createQuery(sql, parameters).put("name", "test").toString());
  }

  /** Must be called after every commit that changes a document. */
  public void recordState() {
    JsonNode answer =
        client
            .get()
            .sendQuery(ApiClient.createQuery("SELECT * FROM orders").put("freshness", "current"))
            .requireSuccess();
    long snapshot = answer.path("snapshot").asLong();
    documentsBySnapshot.put(snapshot, indexDocuments(answer));
    conditionsBySearchId.forEach(
        (searchId, condition) -> {
          Set<Long> matches =
              indexDocuments(
                      client
                          .get()
                          .sendQuery("SELECT order_id FROM orders o WHERE " + condition)
                          .requireSuccess())
                  .keySet();
          Set<Long> previous =
              requireNonNullElse(matchesBySearchId.put(searchId, matches), matches);
          for (long id : Sets.symmetricDifference(matches, previous)) {
            expectedAlerts.add(
                describeAlert(
                    searchId,
                    snapshot,
                    matches.contains(id) ? "started_matching" : "stopped_matching",
                    id));
          }
        });
  }

  private static Map<Long, JsonNode> indexDocuments(JsonNode answer) {
    return Maps.uniqueIndex(answer.path("rows"), row -> row.path("order_id").asLong());
  }

  private static String describeAlert(String searchId, long snapshot, String event, long id) {
    return "%d %s %s %d".formatted(snapshot, searchId, event, id);
  }

  public int getExpectedAlertCount() {
    return expectedAlerts.size();
  }

  public long getLastSnapshot() {
    return documentsBySnapshot.lastKey();
  }

  /** Reads the alerts in small pages, and requires each once and in order. */
  public void assertAlertsAreExact() {
    List<JsonNode> alerts = new ArrayList<>();
    StringBuilder position = new StringBuilder("0-0");
    Polling.waitUntil(
        "all alerts have arrived",
        () -> {
          JsonNode page;
          do {
            page = client.get().sendGet("/v1/alerts?limit=7&after=" + position).requireSuccess();
            page.path("alerts").forEach(alerts::add);
            position.replace(0, position.length(), page.path("next_after").asText());
          } while (page.path("has_more").asBoolean());
          return alerts.size() >= expectedAlerts.size()
              || alerts.stream().anyMatch(alert -> alert.hasNonNull("reason"));
        });
    assertThat(alerts).allSatisfy(alert -> assertThat(alert.path("reason").textValue()).isNull());
    assertThat(alerts)
        .map(
            alert ->
                describeAlert(
                    alert.path("search_id").asText(),
                    documentsBySnapshot.ceilingKey(alert.path("snapshot").asLong()),
                    alert.path("event").asText(),
                    alert.path("id").asLong()))
        .containsExactlyInAnyOrderElementsOf(expectedAlerts);
    assertThat(alerts).map(alert -> alert.path("snapshot").asLong()).isSorted();
    assertThat(alerts).map(alert -> alert.path("key")).doesNotHaveDuplicates();
  }

  /** Requires every id to read as recorded, or as absent if the user cannot see it now. */
  public void assertPastDocumentsAreExact(Collection<Long> ids, boolean hasRowFilter) {
    documentsBySnapshot.forEach(
        (snapshot, documents) -> {
          for (long id : ids) {
            ApiResponse response =
                client.get().sendGet("/v1/documents/orders/" + id + "/as-of?snapshot=" + snapshot);
            if (documents.containsKey(id)
                && (!hasRowFilter || documentsBySnapshot.lastEntry().getValue().containsKey(id))) {
              assertThat(response.body())
                  .as("order %d at %d", id, snapshot)
                  .isEqualTo(documents.get(id));
            } else {
              assertThat(response.status())
                  .as("order %d at %d: %s", id, snapshot, response.body())
                  .isEqualTo(404);
            }
          }
        });
  }

  /**
   * Applies the feed to a copy of the first state, which must pass through every recorded one. The
   * feed may name only documents that the user could see before or after the commit. Of a document
   * whose last version is hidden, it may have nothing but a hide each time that it disappears.
   *
   * @param unrestricted has recorded each state just before this history
   */
  public void assertFeedReproducesEveryState(
      Map<String, String> keysByCollection, RecordedHistory unrestricted) {
    Map<Long, Long> lastSnapshotsById = new HashMap<>();
    unrestricted.documentsBySnapshot.forEach(
        (snapshot, documents) ->
            documents.keySet().forEach(id -> lastSnapshotsById.put(id, snapshot)));
    Predicate<Long> isListed =
        id ->
            documentsBySnapshot.ceilingEntry(lastSnapshotsById.get(id)).getValue().containsKey(id);
    Map<Long, ObjectNode> copy =
        new HashMap<>(
            Maps.transformValues(
                documentsBySnapshot.firstEntry().getValue(), RecordedHistory::removeVersion));
    Deque<JsonNode> commits = new ArrayDeque<>();
    for (long position = documentsBySnapshot.firstKey(); position < getLastSnapshot(); ) {
      JsonNode page =
          client.get().sendGet("/v1/changes?limit=5&after=" + position).requireSuccess();
      page.path("commits").forEach(commits::add);
      position = page.path("next_after").asLong();
    }
    assertThat(commits)
        .map(commit -> commit.path("snapshot").asLong())
        .isSorted()
        .doesNotHaveDuplicates();
    documentsBySnapshot.forEach(
        (snapshot, documents) -> {
          while (!commits.isEmpty() && commits.getFirst().path("snapshot").asLong() <= snapshot) {
            JsonNode commit = commits.removeFirst();
            assertThat(commit.path("resynchronize").asBoolean()).as("%s", commit).isFalse();
            for (JsonNode change : commit.path("documents")) {
              long id = change.path("id").asLong();
              if (isListed.test(id)) {
                applyChange(change, copy, documents, keysByCollection);
              } else {
                assertThat(change.path("operation").asText()).as("%s", change).isEqualTo("hide");
                assertThat(copy.remove(id)).as("%s was visible", change).isNotNull();
              }
            }
          }
          // The copy of a reader who was not behind has had the omitted versions.
          documents.forEach(
              (id, document) -> {
                if (!isListed.test(id)) {
                  copy.put(id, removeVersion(document));
                }
              });
          assertThat(copy)
              .as("the copy at %d", snapshot)
              .isEqualTo(Maps.transformValues(documents, RecordedHistory::removeVersion));
        });
  }

  private static ObjectNode removeVersion(JsonNode document) {
    return document.<ObjectNode>deepCopy().without("_version");
  }

  private static void applyChange(
      JsonNode change,
      Map<Long, ObjectNode> copy,
      Map<Long, JsonNode> documents,
      Map<String, String> keysByCollection) {
    long id = change.path("id").asLong();
    assertThat(copy.containsKey(id) || documents.containsKey(id))
        .as("%s is visible", change)
        .isTrue();
    if (change.path("operation").asText().equals("create")
        && change.path("user").asText().equals("owner")) {
      assertThat(change.has("needs_reload"))
          .as("%s needs no flag to be complete", change)
          .isFalse();
    }
    switch (change.path("needs_reload").asBoolean()
        ? "reload"
        : change.path("operation").asText()) {
      case "drop", "hide" -> copy.remove(id);
      case "reload" ->
          copy.compute(
              id, (_, _) -> documents.containsKey(id) ? removeVersion(documents.get(id)) : null);
      case "create" -> {
        // Only the id and the empty collections come from the query.
        ObjectNode created = removeVersion(documents.get(id));
        created
            .valueStream()
            .filter(JsonNode::isArray)
            .forEach(items -> ((ArrayNode) items).removeAll());
        change.path("changes").forEach(row -> applyRow(row, created, keysByCollection));
        copy.put(id, created);
      }
      default ->
          change.path("changes").forEach(row -> applyRow(row, copy.get(id), keysByCollection));
    }
  }

  private static void applyRow(
      JsonNode row, ObjectNode document, Map<String, String> keysByCollection) {
    if (row.path("collection").isNull()) {
      document.setAll((ObjectNode) row.path("after"));
      return;
    }
    String collection = row.path("collection").asText();
    Map<JsonNode, JsonNode> items =
        new TreeMap<>(
            Comparator.<JsonNode>comparingLong(JsonNode::asLong).thenComparing(JsonNode::toString));
    document
        .path(collection)
        .forEach(item -> items.put(item.path(keysByCollection.get(collection)), item));
    items.compute(row.path("key"), (_, _) -> row.path("after").isNull() ? null : row.path("after"));
    document.putArray(collection).addAll(items.values());
  }

  /** Makes the log advance its horizon until no recorded snapshot can be read from the sources. */
  public static void expireSnapshot(ApiClient administrator, long snapshot, Runnable committer) {
    Polling.waitUntil(
        "snapshot " + snapshot + " has expired",
        () -> {
          committer.run();
          return administrator
                  .sendQuery(
                      ApiClient.createQuery("SELECT 1 FROM orders WHERE false")
                          .put("snapshot", snapshot))
                  .status()
              == 410;
        });
  }
}
