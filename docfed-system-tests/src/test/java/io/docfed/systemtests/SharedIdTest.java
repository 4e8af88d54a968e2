package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Queries over a read-only partition, before its node's next periodic id check. */
class SharedIdTest {
  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  @AutoClose private final LocalFederation federation;
  private final ApiClient client;

  SharedIdTest() throws Exception {
    ObjectNode config = RegionDatabases.createDatabases(server);
    config.withObject("/sources/south").put("read_only", true);
    server.execute(
        "south", "INSERT INTO orders SELECT i, 'S', i FROM generate_series(10, 20008, 2) i");
    server.execute(
        "north", "INSERT INTO orders VALUES (15001, 'N', ''); INSERT INTO lines VALUES (15001, 1)");
    federation = LocalFederation.start(config, List.of(), 1);
    client = federation.getClient(0);
  }

  @Test
  void failsEveryQueryThatReadsTheSharedId() throws Exception {
    assertThat(client.sendQuery("SELECT count(*) FROM orders").getColumn("count"))
        .containsExactly("10005");
    server.execute(
        "south",
        "INSERT INTO orders VALUES (15001, 'S', 'shared'); INSERT INTO lines VALUES (15001, 2)");
    for (String sql :
        List.of(
            "SELECT count(*) FROM orders",
            "SELECT count(*) FROM orders WHERE region = 'S'",
            "SELECT region, count(*) FROM orders WHERE id IN (1, 15001) GROUP BY region",
            "SELECT sum(n) FROM lines",
            "SELECT id FROM orders WHERE reference = 'shared'",
            "SELECT * FROM orders WHERE region = 'S' AND id = 15001",
            "SELECT id FROM orders o WHERE id = 15001 AND NOT EXISTS (SELECT 1 FROM o.lines WHERE n = 2)")) {
      assertThat(client.sendQuery(sql).requireError(502, "SOURCE_ERROR"))
          .as(sql)
          .contains("north", "south")
          .doesNotContain("15001");
    }
    assertThat(
            client.sendQuery("SELECT n FROM orders o, o.lines WHERE region = 'N'").getColumn("n"))
        .containsExactly("1");
  }

  @Test
  void needsNoPartitionThatTheFilterExcludes() throws Exception {
    federation.stopSource("north");
    assertThat(
            client.sendQuery("SELECT * FROM orders WHERE region = 'S' AND id = 10").getColumn("id"))
        .containsExactly("10");
    assertThat(client.sendQuery("SELECT * FROM orders WHERE region = 'S' LIMIT 5").getColumn("id"))
        .hasSize(5);
    ApiResponse excluded =
        client.sendQuery(
            ApiClient.createQuery("SELECT count(*) FROM orders WHERE region = 'S' AND id >= 10")
                .put("allow_partial", true));
    assertThat(excluded.getColumn("count")).containsExactly("10000");
    assertThat(excluded.getStrings("/unreachable_sources")).isEmpty();

    String count = "SELECT count(*) FROM orders WHERE id >= 10";
    assertThat(client.sendQuery(count).requireError(503, "SOURCE_UNREACHABLE")).contains("north");
    ApiResponse partial = client.sendQuery(ApiClient.createQuery(count).put("allow_partial", true));
    assertThat(partial.getColumn("count")).containsExactly("10000");
    assertThat(partial.getStrings("/unreachable_sources")).containsExactly("north");
  }

  @Test
  void hiddenIdIsNotCheckedAtOtherPartitions() throws Exception {
    server.execute("south", "INSERT INTO orders VALUES (15001, 'S', 'shared')");
    ApiClient restricted = client.createAnalyst("restricted", "lower(reference) = '12'");
    for (long id : List.of(15001L, 11L)) {
      assertThat(
              restricted
                  .sendQuery("SELECT * FROM orders WHERE region = 'S' AND id = " + id)
                  .getColumn("id"))
          .isEmpty();
    }
    assertThat(restricted.sendQuery("SELECT * FROM orders WHERE id = 12").getColumn("id"))
        .containsExactly("12");
  }
}
