package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The owner of a read-only source deletes a document, or inserts it again, between any two
 * subqueries. Each answer must be the one with the whole document, or the one without it.
 */
class ReadOnlyDeletionTest {
  /** Later subqueries repeat the states of these. */
  private static final int SUBQUERY_COUNT = 5;

  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {status: VARCHAR, note: VARCHAR}
      collections:
        items: {line: INTEGER, quantity: INTEGER}
        payments: {number: INTEGER}
      sources:
        shop:
          view: SELECT id, status, items FROM orders
          read_only: true
          capabilities: %s
        notes: {view: "SELECT id, note FROM orders"}
        bank: {view: "SELECT id, payments FROM orders", read_only: true}
      """;
  private static final String ORDER =
      """
      {"id": %d, "status": "OPEN", "note": "n", "items": [{"line": 1, "quantity": 5}],
       "payments": [{"number": 1}]}
      """;
  private static final List<String> OUTPUTS =
      List.of(
          "SELECT id FROM orders o WHERE %s",
          "SELECT * FROM orders o WHERE %s",
          "SELECT id, note FROM orders o WHERE %s",
          "SELECT id, payments FROM orders o WHERE %s",
          "SELECT id FROM orders o WHERE %s ORDER BY note LIMIT 5",
          "SELECT id, (SELECT count(*) FROM o.items) AS n FROM orders o WHERE %s",
          "SELECT count(*) FROM orders o WHERE %s",
          "SELECT count(*) AS a, count(1) AS b FROM orders o WHERE %s",
          "SELECT note, count(*) FROM orders o WHERE %s GROUP BY note",
          "SELECT status, count(*) FROM orders o WHERE %s GROUP BY status",
          "SELECT sum(quantity) FROM orders o JOIN items USING (id) WHERE %s",
          "SELECT count(*) FROM orders o JOIN payments USING (id) WHERE %s",
          "SELECT id, line FROM orders o LEFT JOIN items USING (id) WHERE %s");
  private static final List<String> FILTERS =
      List.of(
          "true",
          "NOT EXISTS (SELECT 1 FROM o.items)",
          "o.id = 2 AND NOT EXISTS (SELECT 1 FROM o.items WHERE quantity > 1)",
          "note = 'n' AND NOT EXISTS (SELECT 1 FROM o.items)",
          "status = 'OPEN' AND NOT EXISTS (SELECT 1 FROM o.items)",
          "(SELECT count(*) FROM o.items) < 1",
          "coalesce((SELECT sum(quantity) FROM o.items), 0) < 5",
          "(SELECT max(quantity) FROM o.items) IS NULL",
          "(SELECT count(*) FROM o.items) < (SELECT count(*) FROM o.payments)",
          "NOT EXISTS (SELECT 1 FROM o.items) OR EXISTS (SELECT 1 FROM o.items WHERE quantity > 9)",
          "NOT EXISTS (SELECT 1 FROM o.items) OR note = 'x'",
          "status IS DISTINCT FROM 'OPEN'");

  @ParameterizedTest
  @ValueSource(
      strings = {"{}", "{equality: [status], range: [quantity], count: true, aggregates: true}"})
  void deletedDocumentNeverReadsAsEmpty(String capabilities, @TempDir Path directory)
      throws IOException {
    List<JsonNode> orders = Stream.of(1, 2).map(ORDER::formatted).map(Json::parse).toList();
    try (InMemoryFederation federation =
        new InMemoryFederation(FEDERATION.formatted(capabilities), orders, List.of(), directory)) {
      federation.addState(orders.subList(0, 1), (_, _) -> true);
      assertThat(listWrongStatements(federation)).isEmpty();
    }
  }

  @Test
  void itemsWithoutAHeaderAreNeverAggregated(@TempDir Path directory) throws IOException {
    String order = ORDER.formatted(2);
    try (InMemoryFederation federation =
        new InMemoryFederation(
            FEDERATION.formatted("{aggregates: true}"),
            List.of(Json.parse(order)),
            List.of(),
            directory)) {
      federation.addStateWithoutHeaders(List.of(Json.parse(order.replace("5", "3"))));
      assertThat(listWrongStatements(federation)).isEmpty();
    }
  }

  private static List<String> listWrongStatements(InMemoryFederation federation) {
    return OUTPUTS.stream()
        .flatMap(output -> FILTERS.stream().map(output::formatted))
        .filter(sql -> !showsOneState(federation, sql))
        .toList();
  }

  /** Each bit of a pattern is the state that one subquery to the shop reads. */
  private static boolean showsOneState(InMemoryFederation federation, String sql) {
    QueryRequest request =
        InMemoryFederation.createRequest(sql, List.of(), QueryRequest.UNPAGED, false, false);
    List<List<JsonNode>> answers = new ArrayList<>();
    for (int pattern = 0; pattern < 1 << SUBQUERY_COUNT; pattern++) {
      int states = pattern;
      AtomicInteger callCount = new AtomicInteger();
      federation.callHook =
          (shard, _) ->
              shard.source().name().equals("shop")
                  ? (states >> (callCount.getAndIncrement() % SUBQUERY_COUNT)) & 1
                  : 0;
      answers.add(federation.readAllRows(request, Principal.ADMINISTRATOR));
    }
    return List.of(answers.getFirst(), answers.getLast()).containsAll(answers);
  }
}
