package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.InMemoryFederation.CallHook;
import io.docfed.systemtests.fixture.InMemoryFederation.Page;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Answers while north is unreachable. The read-only partition south has taken its id 3. The source
 * bank has payments of north's 2 and 3, of east's 20, and of 99, which has no header.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnverifiedIdTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, reference: VARCHAR}
      collections:
        lines: {n: INTEGER}
        payments: {k: INTEGER, amount: INTEGER}
      sources:
        north: {view: "SELECT id, region, reference, lines FROM orders WHERE region = 'N'"}
        east: {view: "SELECT id, region, reference, lines FROM orders WHERE region = 'E'"}
        south: {view: "SELECT id, region, reference, lines FROM orders WHERE region = 'S'", read_only: true}
        bank: {view: "SELECT id, payments FROM orders", read_only: true}
      """;
  private static final List<JsonNode> ORDERS =
      Stream.of(
              "{'id': 2, 'region': 'N', 'reference': 'b', 'payments': [{'k': 1, 'amount': 200}]}",
              "{'id': 3, 'region': 'N', 'reference': 'ann', 'payments': [{'k': 1, 'amount': 300}]}",
              "{'id': 3, 'region': 'S', 'reference': 'bob', 'lines': [{'n': 7}]}",
              "{'id': 20, 'region': 'E', 'reference': 'e', 'payments': [{'k': 1, 'amount': 5}]}",
              "{'id': 99, 'region': 'E', 'reference': '', 'payments': [{'k': 1, 'amount': 900}]}")
          .map(text -> Json.parse(text.replace('\'', '"')))
          .toList();

  @AutoClose private InMemoryFederation federation;

  @BeforeAll
  void loadOrders(@TempDir Path directory) throws IOException {
    federation =
        new InMemoryFederation(FEDERATION, List.of(ORDERS.getFirst()), List.of(), directory);
    federation.addState(
        ORDERS, (source, id) -> source.name().equals("bank") || !id.equals(DocumentId.of(99)));
  }

  @BeforeEach
  void stopNorth() {
    federation.callHook =
        (shard, _) -> shard.source().name().equals("north") ? CallHook.UNREACHABLE : 1;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id          | orders ORDER BY id                                                              | 3 20
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.lines)                                   | 3
          n           | lines                                                                           | 7
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments)                                | 20
          count(*)    | orders o WHERE EXISTS (SELECT 1 FROM o.payments)                                | 1
          count(*)    | orders o WHERE EXISTS (SELECT 1 FROM o.payments) GROUP BY region                | 1
          id          | orders o WHERE NOT EXISTS (SELECT 1 FROM o.payments WHERE k = 2)                | 20
          id          | orders o WHERE (SELECT sum(amount) FROM o.payments) > 1                         | 20
          id          | orders o WHERE region = 'S' OR EXISTS (SELECT 1 FROM o.payments) ORDER BY id    | 3 20
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments) ORDER BY reference, id LIMIT 1 | 20
          amount      | payments                                                                        | 5
          sum(amount) | payments                                                                        | 5
          count(*)    | payments WHERE id IN (2, 3, 99)                                                 | 0
          """)
  void returnsOnlyCertainRows(String value, String from, String expected) {
    Page page = runQuery("SELECT " + value + " AS value FROM " + from, true);
    assertThat(
            page.rows().stream()
                .map(row -> row.get("value").asText())
                .collect(Collectors.joining(" ")))
        .isEqualTo(expected);
    assertThat(page.summary().unreachableSources()).containsExactly("north");
  }

  @ParameterizedTest
  @ValueSource(strings = {"region = 'S'", "id = 3", "region = 'S' ORDER BY reference"})
  void marksCollectionOfAnotherSourceAsMissing(String clause) {
    JsonNode row = runQuery("SELECT * FROM orders WHERE " + clause, true).rows().getFirst();
    assertThat(row.get("lines")).isEqualTo(Json.parse("[{\"n\": 7}]"));
    assertThat(row.get("payments").toString()).isEqualTo("null");
    assertThat(row.get("_missing")).isEqualTo(Json.parse("{\"payments\": [\"north\"]}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders WHERE region = 'S'",
        "SELECT * FROM orders WHERE id = 3",
        "SELECT payments FROM orders WHERE region = 'S' ORDER BY reference",
        "SELECT sum(amount) FROM orders o, o.payments WHERE region = 'S'",
        "SELECT (SELECT count(*) FROM o.payments) FROM orders o WHERE region = 'S'",
        "SELECT count(*) FROM orders o WHERE region = 'S' AND EXISTS (SELECT 1 FROM o.payments)",
        "SELECT id FROM orders o WHERE region = 'S' AND NOT EXISTS (SELECT 1 FROM o.payments)",
        "SELECT id FROM orders o WHERE region = 'S' AND (SELECT count(*) FROM o.payments) = 0"
      })
  void refusesToJoinTheHeaderToAnotherSource(String sql) {
    assertThatThrownBy(() -> runQuery(sql, false))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getUnreachableSources()).containsExactly("north"));

    federation.callHook = (_, _) -> 1;
    assertThatThrownBy(() -> runQuery(sql, false))
        .hasMessageContainingAll("north", "south", "the same");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, reference, lines FROM orders WHERE region = 'S'",
        "SELECT id FROM orders o WHERE region = 'S' AND NOT EXISTS (SELECT 1 FROM o.lines WHERE n = 1)",
        "SELECT * FROM orders WHERE region = 'E'",
        "SELECT * FROM orders WHERE id = 20"
      })
  void needsNoOtherPartitionWithoutSuchAJoin(String sql) {
    Page page = runQuery(sql, true);
    assertThat(page.rows()).hasSize(1);
    assertThat(page.summary().isComplete()).isTrue();
  }

  /** Whichever call fails, the check is never skipped. */
  @Test
  void neverJoinsTheSharedIdAfterAFailedCall() {
    for (int failedIndex : IntStream.range(0, 8).toArray()) {
      AtomicInteger callCount = new AtomicInteger();
      federation.callHook =
          (_, _) -> callCount.getAndIncrement() == failedIndex ? CallHook.UNREACHABLE : 1;
      assertThatThrownBy(() -> runQuery("SELECT * FROM orders WHERE region = 'S'", false))
          .isInstanceOf(DocfedException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "reference <> 'ann' AND reference <> 'bob', true",
    "reference <> 'ann' AND reference <> 'bob', false",
    "reference = 'e', true",
    "reference = 'e', false"
  })
  void hiddenSharedIdGetsTheResponseOfAnAbsentId(String rowFilter, boolean isNorthRunning) {
    if (isNorthRunning) {
      federation.callHook = (_, _) -> 1;
    }
    Principal user = new Principal("analyst", Role.ANALYST, new AccessPolicy(rowFilter, Set.of()));
    Page hidden = runQuery("SELECT * FROM orders WHERE id = 3", true, user);
    Page absent = runQuery("SELECT * FROM orders WHERE id = 4", true, user);

    assertThat(hidden.rows()).isEmpty();
    assertThat(hidden.summary()).isEqualTo(absent.summary());
    assertThat(runQuery("SELECT id FROM orders", true, user).rows()).isNotEmpty();
  }

  @Test
  void sharedIdWithAVisibleHeaderIsReported() {
    federation.callHook = (_, _) -> 1;
    Principal user =
        new Principal("analyst", Role.ANALYST, new AccessPolicy("reference <> 'ann'", Set.of()));
    assertThatThrownBy(() -> runQuery("SELECT id FROM orders WHERE id = 3", false, user))
        .hasMessageContaining("north and south hold rows with the same id");
  }

  private Page runQuery(String sql, boolean allowPartial) {
    return runQuery(sql, allowPartial, Principal.ADMINISTRATOR);
  }

  private Page runQuery(String sql, boolean allowPartial, Principal user) {
    return federation.execute(
        InMemoryFederation.createRequest(sql, List.of(), 100, allowPartial, false), user);
  }
}
