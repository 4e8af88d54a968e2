package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The view holds no collection, so a page that calls no source came from the cache. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DocumentCacheTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      collections:
        items: {number: INTEGER, price: INTEGER, text: VARCHAR}
        notes: {number: INTEGER}
      sources:
        office: {view: "SELECT id, total FROM orders"}
        warehouse: {view: "SELECT id, items FROM orders"}
        archive: {view: "SELECT id, notes FROM orders", allow_copies: false}
      materialized_views:
        headers: {fields: ["*"]}
      """;
  private static final String PAGE_SQL = "SELECT id, total, items FROM orders ORDER BY id LIMIT 9";
  private static final String SELECT_SQL = "SELECT id, total, _version, items FROM orders";
  private static final int LARGE_ORDER_ID = 9;

  private LocalFederation federation;
  private ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {
    federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FEDERATION),
            IntStream.rangeClosed(0, LARGE_ORDER_ID)
                .mapToObj(id -> createOrder(id).put("id", id))
                .toList(),
            2);
    client = federation.getClient(0);
    federation.waitUntilAViewAnswers("SELECT id FROM orders WHERE total > 0");
  }

  @AfterAll
  void stopFederation() throws Exception {
    federation.close();
  }

  @Test
  void repeatedPageCallsNoSourceUnlessOneForbidsCopies() {
    waitUntilCached(client, ApiClient.createQuery(PAGE_SQL));
    for (int index = 0; index < 300; index++) {
      assertThat(
              listCalledSources(
                  client, ApiClient.createQuery("SELECT * FROM orders ORDER BY id LIMIT 9")))
          .contains("archive");
      assertThat(listCalledSources(client, ApiClient.createQuery(PAGE_SQL).put("use_views", false)))
          .contains("warehouse");
    }
  }

  @Test
  void answersEqualThoseOfTheSourcesForEverySnapshotPolicyAndCollectionSize() {
    Random random = new Random(1);
    ApiClient restricted =
        client.defineUser(
            "restricted",
            Json.parseObject("{\"role\": \"analyst\", \"hidden_fields\": [\"items.price\"]}"));
    List<Integer> sizes = List.of(0, 2, 5000);
    for (int size : sizes) {
      ObjectNode query =
          ApiClient.createQuery(SELECT_SQL + " WHERE id = 1").put("max_collection_size", size);
      waitUntilCached(client, query);
      waitUntilCached(restricted, query);
    }
    List<Long> snapshots = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      snapshots.add(
          amendOrder(federation.getClient(step % 2), random.nextInt(LARGE_ORDER_ID), step));
      for (int index = 0; index < 6; index++) {
        ApiClient user = random.nextBoolean() ? client : restricted;
        ObjectNode query =
            ApiClient.createQuery(SELECT_SQL + " ORDER BY id")
                .put("max_collection_size", sizes.get(random.nextInt(sizes.size())));
        query.put("numbers_as_strings", index == 0);
        if (random.nextInt(3) == 0) {
          query.put("snapshot", snapshots.get(random.nextInt(snapshots.size())));
        }

        // An entry answers only shortly after a fetch, which this query makes.
        user.sendQuery(query.deepCopy().put("sql", SELECT_SQL + " WHERE id = " + LARGE_ORDER_ID))
            .requireSuccess();

        JsonNode rows = user.sendQuery(query).requireSuccess().get("rows");

        assertThat(rows)
            .isEqualTo(user.sendQuery(query.put("use_views", false)).requireSuccess().get("rows"));
      }
    }
  }

  @Test
  void pageStaysTheSameOnceItsJsonIsCached() {
    for (String sql :
        List.of(PAGE_SQL, "SELECT items, id, _version FROM orders ORDER BY id LIMIT 9")) {
      ObjectNode query = ApiClient.createQuery(sql).put("max_collection_size", 2);
      waitUntilCached(client, query);
      for (boolean asStrings : List.of(false, true)) {
        query.put("numbers_as_strings", asStrings);
        JsonNode expected =
            client.sendQuery(query.deepCopy().put("use_views", false)).requireSuccess().get("rows");

        for (int index = 0; index < 100; index++) {
          assertThat(client.sendQuery(query).requireSuccess().get("rows")).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void outageOfASourceShowsAlthoughItsRowsAreCached() throws Exception {
    waitUntilCached(client, ApiClient.createQuery(PAGE_SQL));
    waitUntilCached(client, ApiClient.createQuery(PAGE_SQL).put("max_collection_size", 7));
    amendOrder(client, 1, 1);
    federation.stopSource("warehouse");
    try {
      client.sendQuery(PAGE_SQL).requireError(503, "SOURCE_UNREACHABLE");
      ApiResponse partial =
          client.sendQuery(
              ApiClient.createQuery(PAGE_SQL)
                  .put("max_collection_size", 7)
                  .put("allow_partial", true));
      assertThat(partial.getStrings("/unreachable_sources")).containsExactly("warehouse");
    } finally {
      federation.startStoppedSources();
    }
    client.waitUntilSourcesAreReachable();

    JsonNode answer =
        client
            .sendQuery(ApiClient.createQuery(PAGE_SQL).put("max_collection_size", 7))
            .requireSuccess();
    assertThat(answer.at("/rows/1/items")).isNotEmpty();
  }

  private static void waitUntilCached(ApiClient user, ObjectNode query) {
    Polling.waitUntil(
        "a page calls no source",
        () -> IntStream.range(0, 300).anyMatch(_ -> listCalledSources(user, query).isEmpty()));
  }

  private static List<String> listCalledSources(ApiClient user, ObjectNode query) {
    ApiResponse response = user.sendQuery(query);
    response.requireSuccess();
    return response.getStrings("/stats/sources_contacted");
  }

  /** Returns the snapshot after an update, or after the order is dropped and created again. */
  @CanIgnoreReturnValue
  private static long amendOrder(ApiClient writer, int id, int step) {
    JsonNode changes =
        Json.parse(
            "{\"upsert\": {\"items\": [{\"number\": %d, \"price\": %d, \"text\": \"new\"}]}}"
                .formatted(step % 3, step));
    if (step % 10 == 0) {
      writer.sendAmendment("orders", id, Json.createObject().put("drop", true)).requireSuccess();
      changes = Json.createObject().set("create", createOrder(id).put("total", step + 1));
    }
    return writer.sendAmendment("orders", id, changes).requireSuccess().get("snapshot").asLong();
  }

  /** The items of the large order exceed one batched fetch. */
  private static ObjectNode createOrder(int id) {
    ObjectNode order = Json.createObject().put("total", id + 1);
    ArrayNode items = order.putArray("items");
    for (int number = 0; number < (id == LARGE_ORDER_ID ? 2100 : id % 4); number++) {
      items.addObject().put("number", number).put("price", id + number).put("text", "t" + number);
    }
    return order;
  }
}
