package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Documents whose headers belong to an owner's database, with a collection in an embedded store.
 */
class ReadOnlyHeaderAmendmentTest {
  @AutoClose private final PostgresServer fixture = PostgresServer.start();

  ReadOnlyHeaderAmendmentTest() throws Exception {}

  @Test
  void amendsTheEmbeddedCollectionAndShowsTheNewVersion() throws Exception {
    ObjectNode config = RegionDatabases.createDatabases(fixture.getServer());
    config.withObject("/sources/north").put("read_only", true);
    config.withObject("/sources/south").put("read_only", true);
    config.withObject("/collections/notes").put("number", "INTEGER");
    config.withObject("/sources/notes").put("view", "SELECT id, notes FROM orders");
    JsonNode insert =
        Json.parse("{\"expected_version\": 0, \"insert\": {\"notes\": [{\"number\": 9}]}}");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      JsonNode version = client.sendAmendment("orders", 2, insert).requireSuccess().get("version");

      JsonNode order = client.getDocument("orders", 2).requireSuccess();
      assertThat(order.get("notes").toString()).isEqualTo("[{\"number\":9}]");
      assertThat(order.get("_version")).isEqualTo(version);
      assertThat(client.sendQuery("SELECT id FROM orders WHERE _version > 0").getColumn("id"))
          .containsExactly("2");
      assertThat(client.sendQuery("SELECT max(_version) AS v FROM orders").getColumn("v"))
          .containsExactly(version.asText());
      client.sendAmendment("orders", 2, insert).requireError(409, "VERSION_CONFLICT");
      client.sendAmendment("orders", 5, insert).requireError(404, "NOT_FOUND");
    }
  }

  @Test
  void documentThatIsReadInChunksShowsTheNewVersion() throws Exception {
    ObjectNode config = RegionDatabases.createDatabases(fixture.getServer());
    fixture
        .getServer()
        .execute(
            "north",
            """
            ALTER TABLE lines ADD body text NOT NULL;
            INSERT INTO lines SELECT 2, n, repeat('x', 1000000) FROM generate_series(1, 18) n
            """);
    config.withObject("/sources/north").put("read_only", true);
    config.withObject("/sources").remove("south");
    config.withObject("/collections/lines").put("body", "VARCHAR");
    config.withObject("/collections/notes").put("number", "INTEGER");
    config.withObject("/sources/notes").put("view", "SELECT id, notes FROM orders");
    JsonNode insert = Json.parse("{\"insert\": {\"notes\": [{\"number\": 9}]}}");
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      JsonNode version = client.sendAmendment("orders", 2, insert).requireSuccess().get("version");

      JsonNode order = client.getDocument("orders", 2).requireSuccess();
      assertThat(order.get("lines").size()).isEqualTo(18);
      assertThat(order.get("_version")).isEqualTo(version);
      assertThat(client.sendQuery("SELECT * FROM orders WHERE id = 2").getColumn("_version"))
          .containsExactly(version.asText());
    }
  }
}
