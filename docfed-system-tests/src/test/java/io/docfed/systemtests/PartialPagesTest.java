package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.DocfedException;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.InMemoryFederation.CallHook;
import io.docfed.systemtests.fixture.InMemoryFederation.Page;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A source fails or returns between the pages of an answer whose order depends on it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PartialPagesTest {
  private static final Principal USER = Principal.ADMINISTRATOR;
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, carrier: INTEGER, remark: VARCHAR}
      sources:
        north: {view: "SELECT * FROM orders WHERE region = 'N'"}
        south: {view: "SELECT * FROM orders WHERE region = 'S'", shards: 2}
      """;

  @AutoClose private InMemoryFederation federation;

  @BeforeAll
  void loadOrders(@TempDir Path directory) throws IOException {
    List<ObjectNode> orders =
        IntStream.range(0, 48)
            .mapToObj(
                index ->
                    Json.createObject()
                        .put("id", index * 1_000_003L)
                        .put("region", index % 3 == 0 ? "N" : "S")
                        .put("carrier", index % 3 == 0 ? index % 9 + index / 12 : index % 7)
                        .put("remark", "%02d".formatted(index) + "x".repeat(140_000)))
            .toList();
    federation = new InMemoryFederation(FEDERATION, orders, List.of(), directory);
  }

  @AfterEach
  void clearFaults() {
    federation.stoppedSources.clear();
    federation.callHook = (_, _) -> 0;
  }

  static List<String> listQueries() {
    return List.of(
        "SELECT carrier, count(*) AS n FROM orders GROUP BY carrier ORDER BY n DESC",
        "SELECT id FROM orders WHERE carrier < 3 UNION ALL SELECT id FROM orders WHERE carrier >= 3",
        "SELECT * FROM (SELECT id, carrier FROM orders WHERE carrier > 0 LIMIT 1000) t ORDER BY carrier",
        "SELECT id FROM orders ORDER BY remark");
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void pageIsRefusedUntilASourceOfTheEarlierPagesReturns(String sql) {
    Page first = readFirstPage(sql, 3);
    federation.stoppedSources.add("south");
    assertThatThrownBy(() -> federation.resume(first, USER))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getUnreachableSources()).containsExactly("south"));

    federation.stoppedSources.clear();
    assertThat(federation.readToEnd(first, USER).rows()).isEqualTo(readFirstPage(sql, 100).rows());
  }

  @Test
  void pageThatEndsWithinADocumentOfItemsNeedsNoHeaderSource(@TempDir Path directory)
      throws IOException {
    String config =
        """
        document: orders
        identity: {id: BIGINT}
        fields: {region: VARCHAR}
        collections: {lines: {number: INTEGER}}
        sources:
          headers: {view: "SELECT id, region FROM orders"}
          shop: {view: "SELECT id, lines FROM orders"}
        """;
    List<JsonNode> orders =
        IntStream.range(0, 4)
            .mapToObj(
                id ->
                    Json.parse(
                        "{\"id\": %d, \"region\": \"N\", \"lines\": [{\"number\": 1}, {\"number\": 2}, {\"number\": 3}]}"
                            .formatted(id)))
            .toList();
    try (InMemoryFederation items = new InMemoryFederation(config, orders, List.of(), directory)) {
      items.stoppedSources.add("headers");
      String sql = "SELECT id, number FROM lines";

      assertThat(items.readAllRows(QueryRequest.of(sql).withPageSize(2), USER))
          .hasSize(12)
          .isEqualTo(items.readAllRows(QueryRequest.of(sql), USER));
    }
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void laterPagesOmitAShardThatHasReturned(String sql) {
    federation.callHook =
        (shard, _) ->
            shard.source().name().equals("south") && shard.number() == 0 ? CallHook.UNREACHABLE : 0;
    Page whole = readFirstPage(sql, 100);
    Page first = readFirstPage(sql, 3);
    clearFaults();

    Page all = federation.readToEnd(first, USER);
    assertThat(all.rows()).isEqualTo(whole.rows());
    assertThat(all.summary().unreachableSources()).containsExactly("south");
  }

  private Page readFirstPage(String sql, int pageSize) {
    return federation.execute(
        InMemoryFederation.createRequest(sql, List.of(), pageSize, true, false), USER);
  }
}
