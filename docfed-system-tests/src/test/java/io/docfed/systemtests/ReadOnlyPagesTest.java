package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of a read-only source changes sort keys between the pages of an answer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReadOnlyPagesTest {
  private static final int ORDER_COUNT = 10_500;
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {risk: INTEGER, label: VARCHAR}
      collections:
        lines: {n: INTEGER, weight: INTEGER}
      sources:
        shop: {view: "SELECT id, risk, label, lines FROM orders", read_only: true}
      """;

  @AutoClose private InMemoryFederation federation;

  /**
   * State 1 reverses the order. State 2 has lost order 6, and gained order 0, which sorts first.
   */
  @BeforeAll
  void loadOrders(@TempDir Path directory) throws IOException {
    federation =
        new InMemoryFederation(FEDERATION, createOrders(1, id -> id), List.of(), directory);
    federation.addState(createOrders(1, id -> ORDER_COUNT - id), (_, _) -> true);
    federation.addState(createOrders(0, id -> id), (_, id) -> !id.equals(DocumentId.of(6)));
  }

  private static List<ObjectNode> createOrders(int firstId, IntUnaryOperator risk) {
    return IntStream.rangeClosed(firstId, ORDER_COUNT)
        .mapToObj(
            id -> {
              ObjectNode order =
                  Json.createObject()
                      .put("id", id)
                      .put("risk", risk.applyAsInt(id))
                      .put("label", "%05d".formatted(risk.applyAsInt(id)));
              ArrayNode lines = order.putArray("lines");
              for (int n = 1; n <= 2; n++) {
                lines.addObject().put("n", n).put("weight", risk.applyAsInt(2 * id - 2 + n));
              }
              return order;
            })
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM orders WHERE id <= 20 ORDER BY risk",
        "SELECT * FROM orders WHERE id <= 20 ORDER BY label DESC",
        "SELECT id, lines FROM orders WHERE id <= 20 ORDER BY -risk LIMIT 20"
      })
  void pagesHaveEachDocumentOnce(String sql) {
    assertThat(listIds(sql, 3, 1)).containsExactlyInAnyOrderElementsOf(createRange(1, 20));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 2 * id - 2 + n AS id FROM lines l WHERE l.id <= 10 ORDER BY weight",
        "SELECT 2 * id - 2 + n AS id FROM lines l WHERE l.id <= 10 ORDER BY l.id, weight",
        "SELECT 2 * o.id - 2 + n AS id FROM orders o JOIN lines USING (id) WHERE o.id <= 10 ORDER BY risk",
        "SELECT DISTINCT o.* FROM orders o JOIN lines USING (id) WHERE id <= 20 ORDER BY risk",
        "SELECT id, count(*) FROM orders JOIN lines USING (id) WHERE id <= 20 GROUP BY id, risk ORDER BY risk",
        "SELECT id FROM lines WHERE id <= 20 GROUP BY id ORDER BY sum(weight)",
        "SELECT o.id % 20 + 1 AS id FROM orders o WHERE o.id <= 40 GROUP BY 1 ORDER BY sum(risk)",
        "SELECT min(id) AS id FROM orders o WHERE o.id <= 20 GROUP BY 'a group key of more than 63 characters, which a cursor holds as a hash' || o.id ORDER BY sum(risk)",
        "SELECT id FROM orders WHERE id <= 20 ORDER BY abs(id - (SELECT risk FROM orders WHERE id = 1))"
      })
  void pagesHaveEachJoinedRowOrGroupOnce(String sql) {
    for (int state = 0; state <= 1; state++) {
      assertThat(listIds(sql, 3, state)).containsExactlyInAnyOrderElementsOf(createRange(1, 20));
    }
  }

  @Test
  void pagesKeepTheOffsetOfTheFirstPage() {
    assertThat(
            listIds("SELECT id FROM lines WHERE id <= 20 AND n = 1 ORDER BY weight OFFSET 4", 3, 1))
        .containsExactlyInAnyOrderElementsOf(createRange(5, 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 10_100})
  void pageBeyondThePlannedRowsFailsIfARowHasCrossedTheCursor(int pageSize) {
    String sql = "SELECT id FROM orders ORDER BY risk OFFSET 2";
    assertExpires(sql, pageSize, 1);
    assertThat(listIds(sql, pageSize, 0)).isEqualTo(createRange(3, ORDER_COUNT));
  }

  @Test
  void pagesInIdentityOrderIgnoreChangesOfEarlierDocuments() {
    assertThat(listIds("SELECT 2 * id - 2 + n AS id FROM lines l ORDER BY l.id, weight", 2501, 2))
        .isEqualTo(createRange(1, 2 * ORDER_COUNT));
  }

  @Test
  void pageOfAUnionFailsIfEarlierRowsHaveChanged() {
    String sql = "SELECT id FROM orders WHERE id BETWEEN 1 AND 7 UNION ALL SELECT 8";
    assertExpires(sql, 3, 2);
    assertThat(listIds(sql, 3, 1)).containsExactlyInAnyOrderElementsOf(createRange(1, 8));
  }

  private void assertExpires(String sql, int pageSize, int laterState) {
    assertThatThrownBy(() -> listIds(sql, pageSize, laterState))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED));
  }

  @Test
  void laterPagesOmitDeletedAndInsertedDocuments() {
    assertThat(listIds("SELECT id FROM orders WHERE id <= 8 ORDER BY risk", 3, 2))
        .containsExactly(1, 2, 3, 4, 5, 7, 8);
  }

  @Test
  void pagesContinueBeyondTheIdsOfOneCursor() {
    assertThat(listIds("SELECT id FROM orders ORDER BY risk", 300, 0))
        .isEqualTo(createRange(1, ORDER_COUNT));
    assertThat(listIds("SELECT id FROM orders ORDER BY label LIMIT 10400 OFFSET 5", 300, 0))
        .isEqualTo(createRange(6, 10_405));
  }

  private static List<Integer> createRange(int first, int last) {
    return IntStream.rangeClosed(first, last).boxed().toList();
  }

  private List<Integer> listIds(String sql, int pageSize, int laterState) {
    federation.callHook = (_, _) -> 0;
    InMemoryFederation.Page first =
        federation.execute(
            InMemoryFederation.createRequest(sql, List.of(), pageSize, false, false),
            Principal.ADMINISTRATOR);
    federation.callHook = (_, _) -> laterState;
    return federation.readToEnd(first, Principal.ADMINISTRATOR).rows().stream()
        .map(row -> row.get("id").asInt())
        .toList();
  }
}
