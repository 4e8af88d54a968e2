package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A text index also lists hidden documents, so the patterns of a user with a row filter must not
 * reach it. The orders of zone 0 are hidden, and only they have the word "uranium".
 */
class TextIndexRowFilterTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {zone: INTEGER, status: VARCHAR, remark: VARCHAR}
      collections:
        lines: {number: INTEGER, product: VARCHAR}
      sources:
        shop:
          view: SELECT id, zone, status, remark, lines FROM orders
          capabilities: {equality: [zone, status], text: [remark, lines.product]}
      materialized_views:
        everything: {fields: ["*", lines], text_indexes: [remark, lines.product]}
      """;
  private static final List<String> SEARCHES =
      List.of(
          "SELECT id FROM orders WHERE remark LIKE '%WORD%'",
          "SELECT id FROM orders WHERE remark ILIKE '%WORD%' OR id = 0 ORDER BY remark",
          "SELECT id FROM orders WHERE id < 9 AND remark LIKE 'raw%WORD%'",
          "SELECT id FROM orders WHERE lower(remark) LIKE '%WORD%'",
          "SELECT id FROM orders WHERE to_tsvector('simple', remark) @@ plainto_tsquery('simple', 'WORD')",
          "SELECT id FROM orders WHERE remark % 'raw WORD'",
          "SELECT id FROM orders d WHERE EXISTS (SELECT 1 FROM d.lines WHERE product LIKE '%WORD%')",
          "SELECT id FROM orders d WHERE NOT EXISTS (SELECT 1 FROM d.lines WHERE product LIKE '%WORD%')",
          "SELECT count(*) FROM orders WHERE remark LIKE '%WORD%'",
          "SELECT status, count(*) FROM orders d JOIN lines USING (id) WHERE product LIKE '%WORD%' GROUP BY 1");

  private final AtomicInteger textFilterCount = new AtomicInteger();
  @TempDir private Path directory;
  private InMemoryFederation federation;

  @BeforeEach
  void start() throws IOException {
    federation =
        new InMemoryFederation(
            FEDERATION,
            IntStream.rangeClosed(1, 200).mapToObj(TextIndexRowFilterTest::createOrder).toList(),
            List.of(),
            directory);
    federation.getViews().subqueryListener = this::countTextFilters;
    federation.callHook =
        (_, subquery) -> {
          countTextFilters(subquery);
          return 0;
        };
  }

  @AfterEach
  void stop() throws IOException {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone = 1", "status <> 'SECRET'", "status <> 'SECRET' OR zone % 2 = 1"})
  void noStoreSearchesForTheUsersPattern(String rowFilter) {
    for (boolean usesViews : List.of(true, false)) {
      for (String search : SEARCHES) {
        for (String word : List.of("uranium", "steel")) {
          String sql = search.replace("WORD", word);
          Object expected =
              execute(
                  sql.replace(" orders ", " (SELECT * FROM orders WHERE zone = 1) orders ")
                      .replace(") orders d ", ") d "),
                  usesViews,
                  Principal.ADMINISTRATOR);
          textFilterCount.set(0);
          assertThat(execute(sql, usesViews, createUser(rowFilter))).as(sql).isEqualTo(expected);
          assertThat(textFilterCount).as("%s, with views: %s", sql, usesViews).hasValue(0);
        }
      }
    }
  }

  @Test
  void rowFilterAndUserWithoutOneKeepTheIndex() {
    for (boolean usesViews : List.of(true, false)) {
      textFilterCount.set(0);
      assertThat(execute("SELECT id FROM orders", usesViews, createUser("remark LIKE '%steel%'")))
          .hasSize(100);
      assertThat(textFilterCount.getAndSet(0)).isPositive();
      assertThat(
              execute(
                  "SELECT id FROM orders WHERE remark LIKE '%uranium%'",
                  usesViews, Principal.ADMINISTRATOR))
          .hasSize(100);
      assertThat(textFilterCount).hasPositiveValue();
    }
  }

  private static ObjectNode createOrder(int id) {
    boolean isHidden = id % 2 == 0;
    String text = isHidden ? "raw uranium" : "raw steel";
    ObjectNode order =
        Json.createObject()
            .put("id", id)
            .put("zone", id % 2)
            .put("status", isHidden ? "SECRET" : "OPEN")
            .put("remark", text);
    order.withArrayProperty("lines").addObject().put("number", 1).put("product", text);
    return order;
  }

  private static Principal createUser(String rowFilter) {
    return new Principal("analyst", Role.ANALYST, new AccessPolicy(rowFilter, Set.of()));
  }

  private List<?> execute(String sql, boolean usesViews, Principal user) {
    return federation
        .execute(
            InMemoryFederation.createRequest(
                sql, List.of(), QueryRequest.UNPAGED, false, usesViews),
            user)
        .rows();
  }

  private void countTextFilters(Subquery<?> subquery) {
    List<Selection> selections =
        switch (subquery) {
          case Subquery.Find find -> List.of(find.selection());
          case Subquery.FindAny any ->
              any.listFinds().stream().map(Subquery.Find::selection).toList();
          case Subquery.Count count -> List.of(count.selection());
          case Subquery.Bounds bounds -> List.of(bounds.selection());
          case Subquery.Aggregate aggregate -> List.of(aggregate.selection());
          default -> List.of();
        };
    selections.stream()
        .flatMap(selection -> selection.atoms().stream())
        .flatMap(atom -> atom.filters().stream())
        .filter(FieldFilter.Text.class::isInstance)
        .forEach(_ -> textFilterCount.incrementAndGet());
  }
}
