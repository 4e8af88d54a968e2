package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One mediator writes, so each search of the other starts at a snapshot that lacks those writes.
 */
class EarlyReadTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      collections:
        items: {number: INTEGER, price: INTEGER}
      sources:
        office: {view: "SELECT id, total FROM orders"}
        warehouse: {view: "SELECT id, items FROM orders"}
      materialized_views:
        headers: {fields: ["*"]}
      """;
  private static final int ORDER_COUNT = 8;
  private static final int VALUE_COUNT = 4;
  private static final List<String> SEARCHES =
      List.of(
          "SELECT * FROM orders WHERE total = $1 ORDER BY id DESC LIMIT 3",
          "SELECT * FROM orders WHERE total <> $1 ORDER BY total LIMIT 3 OFFSET 1",
          "SELECT * FROM orders WHERE id = $1",
          "SELECT id FROM orders o WHERE NOT EXISTS (SELECT 1 FROM o.items WHERE price > $1) ORDER BY id",
          "SELECT o.id, price FROM orders o JOIN o.items i ON price = $1 ORDER BY o.id",
          "SELECT id, (SELECT sum(price) FROM o.items) AS s FROM orders o WHERE total = $1 ORDER BY id",
          "SELECT id, (SELECT max(total) FROM orders) AS m FROM orders WHERE id = $1",
          "SELECT id, (SELECT count(*) FROM orders p WHERE p.total = o.total) AS n FROM orders o WHERE id = $1");

  private final Random random = new Random(1);

  @Test
  void everyAnswerIsThatOfASnapshotWithAllAcknowledgedAmendments() throws Exception {
    try (LocalFederation federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FEDERATION),
            IntStream.range(0, ORDER_COUNT).mapToObj(id -> drawOrder().put("id", id)).toList(),
            2,
            Json.parseObject("{\"mediator\": {\"early_reads\": \"always\"}}"))) {
      ApiClient reader = federation.getClient(0);
      ApiClient writer = federation.getClient(1);
      boolean[] isDropped = new boolean[ORDER_COUNT];
      for (int step = 0; step < 300; step++) {
        long snapshot = 0;
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
          int id = random.nextInt(ORDER_COUNT);
          ObjectNode changes = drawChanges(isDropped[id]);
          isDropped[id] = changes.has("drop");
          snapshot =
              writer.sendAmendment("orders", id, changes).requireSuccess().get("snapshot").asLong();
        }
        ObjectNode query =
            ApiClient.createQuery(SEARCHES.get(step % SEARCHES.size()), random.nextInt(VALUE_COUNT))
                .put("page_size", 2);

        List<ApiResponse> pages = reader.fetchAllPages(query);

        assertThat(pages.getFirst().requireSuccess().get("snapshot").asLong()).isEqualTo(snapshot);
        assertThat(listRows(pages))
            .as(query.toString())
            .isEqualTo(listRows(writer.fetchAllPages(query.put("use_views", false))));
      }
    }
  }

  private static List<JsonNode> listRows(List<ApiResponse> pages) {
    return pages.stream().flatMap(page -> page.requireSuccess().get("rows").valueStream()).toList();
  }

  private ObjectNode drawChanges(boolean isDropped) {
    ObjectNode changes = Json.createObject();
    ObjectNode order = drawOrder();
    if (isDropped) {
      return changes.set("create", order);
    }
    return switch (random.nextInt(5)) {
      case 0 -> changes.put("drop", true);
      case 1, 2 -> changes.set("set", order.retain("total"));
      default -> changes.set("upsert", order.retain("items"));
    };
  }

  private ObjectNode drawOrder() {
    ObjectNode order = Json.createObject().put("total", random.nextInt(VALUE_COUNT));
    order.putArray("items").addObject().put("number", 1).put("price", random.nextInt(VALUE_COUNT));
    return order;
  }
}
