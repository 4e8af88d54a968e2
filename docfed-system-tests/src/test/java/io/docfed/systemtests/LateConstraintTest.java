package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The owner adds a constraint that refuses a commit which the node has yet to write. */
class LateConstraintTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: BIGINT}
      materialized_views: {}
      sources:
        shop: {view: "SELECT * FROM orders", store: {type: postgresql}}
      """;

  @AutoClose private final PostgresServer postgres = PostgresServer.start();
  @AutoClose private LocalFederation federation;

  LateConstraintTest() throws Exception {}

  @Test
  void acceptsTheAmendmentsOfOtherDocumentsAndWritesAllOnceItIsDropped() throws Exception {
    ObjectNode config = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    config
        .withObject("/sources/shop/store")
        .set("options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres")));
    try (Connection owner = postgres.getServer().connect("postgres")) {
      Sql.of(
              "CREATE TABLE orders (id bigint PRIMARY KEY, total bigint NOT NULL); INSERT INTO orders VALUES (1, 5), (2, 5)")
          .execute(owner);
      federation = LocalFederation.start(config, List.of(), 1);
      ApiClient client = federation.getClient(0);
      // Only the write of a commit updates the checksums, so their lock lets the dry run pass.
      owner.setAutoCommit(false);
      Sql.of("LOCK docfed.checksums IN SHARE MODE").execute(owner);
      setTotal(1, 500).requireSuccess();
      Sql.of("ALTER TABLE orders ADD CONSTRAINT is_small CHECK (total < 100)").execute(owner);
      owner.commit();
      owner.setAutoCommit(true);
      Polling.waitUntil(
          "the node reports the constraint",
          () -> client.listUnreadySourceNodes().toString().contains("cannot apply commit"));

      for (long total : List.of(6L, 7L)) {
        Polling.waitUntil("order 2 is amended", () -> setTotal(2, total).status() == 200);
      }
      assertThat(setTotal(2, 600).status()).isNotEqualTo(200);
      Polling.waitUntil(
          "the node answers with the waiting commits",
          () ->
              client.sendQuery("SELECT sum(total) AS n FROM orders").body().at("/rows/0/n").asLong()
                  == 507);

      Sql.of("ALTER TABLE orders DROP CONSTRAINT is_small").execute(owner);
      Polling.waitUntil(
          "the node has written all commits",
          () -> Sql.of("SELECT sum(total) FROM orders").queryLong(owner) == 507);
    }
  }

  private ApiResponse setTotal(long id, long total) {
    ObjectNode change = Json.createObject();
    change.putObject("set").put("total", total);
    return federation.getClient(0).sendAmendment("orders", id, change);
  }
}
