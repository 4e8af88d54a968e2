package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Principal;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read-only document of about 20 MB, whose header and items all have one revision. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeReadOnlyDocumentTest {
  private static final int ITEM_COUNT = 5000;
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {revision: INTEGER}
      collections:
        items: {n: INTEGER, item_revision: INTEGER, mark: INTEGER, label: VARCHAR}
      sources:
        shop: {view: "SELECT id, revision, items FROM orders", read_only: true, capabilities: {equality: [revision]}}
      """;

  @AutoClose private InMemoryFederation federation;

  @BeforeAll
  void loadOrder(@TempDir Path directory) throws IOException {
    federation = new InMemoryFederation(FEDERATION, List.of(createOrder(0)), List.of(), directory);
    federation.addState(List.of(createOrder(1)), (_, _) -> true);
  }

  /** The marked item is the last in revision 0, and the first in revision 1. */
  private static ObjectNode createOrder(int revision) {
    ObjectNode order = Json.createObject().put("id", 1).put("revision", revision);
    ArrayNode items = order.putArray("items");
    for (int n = 1; n <= ITEM_COUNT; n++) {
      items
          .addObject()
          .put("n", n)
          .put("item_revision", revision)
          .put("mark", n == (revision == 0 ? ITEM_COUNT : 1) ? 1 : 0)
          .put("label", "x".repeat(4000));
    }
    return order;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 100})
  void showsOneRevisionWheneverItsOwnerChangesIt(int changeIndex) {
    AtomicInteger callCount = new AtomicInteger();
    federation.callHook = (_, _) -> callCount.getAndIncrement() < changeIndex ? 0 : 1;

    JsonNode order = runQuery("SELECT * FROM orders WHERE id = 1").getFirst();
    assertThat(order.findValues("item_revision"))
        .hasSize(ITEM_COUNT)
        .containsOnly(order.get("revision"));

    callCount.set(0);
    assertThat(
            runQuery("SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.items WHERE mark = 1)"))
        .hasSize(1);
  }

  @Test
  void failsWhileItChangesDuringEveryRead() {
    AtomicInteger callCount = new AtomicInteger();
    federation.callHook = (_, _) -> callCount.getAndIncrement() % 2;
    assertThatThrownBy(() -> runQuery("SELECT * FROM orders WHERE id = 1"))
        .hasMessageContaining("run the query again");
  }

  private List<JsonNode> runQuery(String sql) {
    return federation.readAllRows(
        InMemoryFederation.createRequest(sql, List.of(), 10, false, false),
        Principal.ADMINISTRATOR);
  }
}
