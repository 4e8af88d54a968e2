package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A view that holds all that a search reads answers it while every source is stopped. */
class ViewOnlyTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {customer: VARCHAR, total: INTEGER}
      collections:
        items: {number: INTEGER, price: INTEGER, text: VARCHAR}
      sources:
        office: {view: "SELECT id, * FROM orders"}
        warehouse: {view: "SELECT id, items FROM orders"}
      materialized_views:
        large: {fields: ["*", items], where: total >= 100}
      """;
  private static final List<String> SEARCHES =
      List.of(
          "SELECT * FROM orders WHERE total >= 200 ORDER BY id LIMIT 3 OFFSET 2",
          "SELECT * FROM orders WHERE total >= 200 ORDER BY customer, total LIMIT 4",
          "SELECT id, items FROM orders WHERE total >= 200 ORDER BY customer LIMIT 4",
          "SELECT id, (SELECT sum(price) FROM o.items) AS s, (SELECT count(*) FROM o.items) AS n FROM orders o WHERE total >= 200",
          "SELECT o.id, i.number FROM orders o JOIN o.items i ON true WHERE total BETWEEN 200 AND 700",
          "SELECT * FROM orders WHERE total >= 800");

  @Test
  void answersEveryFormOfFetchWithoutTheSources() throws Exception {
    List<ObjectNode> orders = IntStream.range(0, 10).mapToObj(ViewOnlyTest::createOrder).toList();
    try (LocalFederation federation =
        LocalFederation.start((ObjectNode) new YAMLMapper().readTree(FEDERATION), orders, 1)) {
      ApiClient client = federation.getClient(0);
      List<List<JsonNode>> expected =
          SEARCHES.stream().map(sql -> fetchRows(client, sql, false)).toList();
      Polling.waitUntil(
          "the view covers the import",
          () -> {
            ApiResponse response = client.sendQuery("SELECT id FROM orders WHERE total >= 100");
            return response.status() == 200
                && response.getStrings("/stats/sources_contacted").isEmpty();
          });

      federation.stopSource("office");
      federation.stopSource("warehouse");

      for (int index = 0; index < SEARCHES.size(); index++) {
        assertThat(fetchRows(client, SEARCHES.get(index), true))
            .as(SEARCHES.get(index))
            .isEqualTo(expected.get(index));
      }
    }
  }

  private static List<JsonNode> fetchRows(ApiClient client, String sql, boolean usesViews) {
    return client
        .fetchAllPages(ApiClient.createQuery(sql).put("page_size", 5).put("use_views", usesViews))
        .stream()
        .flatMap(page -> page.requireSuccess().get("rows").valueStream())
        .toList();
  }

  /** Orders 4 and 8 have no items, and the items of order 9 need several chunks. */
  private static ObjectNode createOrder(int id) {
    ObjectNode order =
        Json.createObject().put("id", id).put("customer", "C" + id).put("total", id * 100);
    ArrayNode items = order.putArray("items");
    for (int number = 0; number < (id == 9 ? 6000 : id % 4); number++) {
      items
          .addObject()
          .put("number", number)
          .put("price", id + number)
          .put("text", "x".repeat(200));
    }
    return order;
  }
}
