package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.jdbc.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Partial answers while north is unreachable. The read-only partition south has taken its id 3, and
 * has a line of its id 2. The source bank has payments of 2, 3, east's 20, and 99, which has no
 * header.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnverifiedIdTest {
  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  @AutoClose private final LocalFederation federation;

  UnverifiedIdTest() throws Exception {
    LocalPostgres server = fixture.getServer();
    ObjectNode config = RegionDatabases.createDatabases(server);
    server.execute(
        "south",
        """
        CREATE TABLE payments (id bigint, k integer, amount integer NOT NULL, PRIMARY KEY (id, k));
        INSERT INTO payments VALUES (2, 1, 200), (3, 1, 300), (20, 1, 5), (99, 1, 900)""");
    config.withObject("/collections/payments").put("k", "INTEGER").put("amount", "INTEGER");
    ObjectNode south = config.withObject("/sources/south").put("read_only", true);
    config
        .withObject("/sources")
        .set("bank", south.deepCopy().put("view", "SELECT id, payments FROM orders"));
    config
        .withObject("/sources/east")
        .put("view", "SELECT id, region, reference, lines FROM orders WHERE region = 'E'");
    // The periodic check of south's node omits north, which was added after its start.
    ObjectNode original = config.deepCopy();
    original.withObjectProperty("sources").remove("north");
    federation = LocalFederation.startBeforeEdit(original, config, 1);
    federation.restartNode("north-s0-r0");
    federation.restartNode("mediator-1");
    federation.getClusterFile().waitUntilReady(federation.getClusterFile().nodes(), () -> {});
    ApiClient client = federation.getClient(0);
    Polling.waitUntil("north is attached", () -> client.getDocument("orders", 1).status() == 200);
    client
        .sendPost("/v1/imports", "{\"id\": 20, \"region\": \"E\", \"reference\": \"\"}")
        .requireSuccess();

    server.execute("south", "INSERT INTO orders VALUES (99, 'S', '')");
    assertThat(sendPartialQuery("SELECT sum(amount) AS value FROM payments").getColumn("value"))
        .containsExactly("1405");
    server.execute("south", "UPDATE orders SET id = 3; INSERT INTO lines VALUES (2, 2), (3, 7)");
    federation.stopSource("north");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id          | orders ORDER BY id                                                                | 3 20
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.lines)                                     | 3
          n           | lines                                                                             | 7
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments)                                  | 20
          count(*)    | orders o WHERE EXISTS (SELECT 1 FROM o.payments)                                  | 1
          count(*)    | orders o WHERE EXISTS (SELECT 1 FROM o.payments) GROUP BY region                  | 1
          id          | orders o WHERE NOT EXISTS (SELECT 1 FROM o.payments WHERE k = 2)                  | 20
          id          | orders o WHERE (SELECT sum(amount) FROM o.payments) > 1                           | 20
          id          | orders o WHERE region = 'S' OR EXISTS (SELECT 1 FROM o.payments) ORDER BY id      | 3 20
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments) ORDER BY reference, id LIMIT 1   | 20
          amount      | payments                                                                          | 5
          sum(amount) | payments                                                                          | 5
          count(*)    | payments WHERE id IN (2, 3, 99)                                                   | 0
          """)
  void returnsOnlyCertainRows(String value, String from, String expected) {
    ApiResponse response = sendPartialQuery("SELECT " + value + " AS value FROM " + from);
    assertThat(String.join(" ", response.getColumn("value"))).as(from).isEqualTo(expected);
    assertThat(response.getStrings("/unreachable_sources")).containsExactly("north");
  }

  @Test
  void marksCollectionOfAnotherSourceAsMissing() {
    JsonNode row =
        sendPartialQuery("SELECT * FROM orders WHERE region = 'S'").requireSuccess().at("/rows/0");
    assertThat(row.get("lines")).isEqualTo(Json.parse("[{\"n\": 7}]"));
    assertThat(row.get("payments").toString()).isEqualTo("null");
    assertThat(row.get("_missing")).isEqualTo(Json.parse("{\"payments\": [\"north\"]}"));
  }

  private ApiResponse sendPartialQuery(String sql) {
    return federation.getClient(0).sendQuery(ApiClient.createQuery(sql).put("allow_partial", true));
  }
}
