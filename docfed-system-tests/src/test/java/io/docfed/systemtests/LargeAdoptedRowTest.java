package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An adopted header that does not fit a log entry twice. */
class LargeAdoptedRowTest {
  private static final List<String> FIELD_NAMES =
      IntStream.range(0, 9).mapToObj(i -> "text_" + i).toList();
  private static final int TEXT_LENGTH = 1_000_000;

  private final ObjectNode config =
      (ObjectNode)
          new YAMLMapper()
              .readTree(
                  "{document: orders, identity: {id: BIGINT}, fields: {state: VARCHAR}, sources: {shop: {view: 'SELECT * FROM orders'}}}");

  LargeAdoptedRowTest() throws Exception {
    FIELD_NAMES.forEach(name -> config.withObject("/fields").put(name, "VARCHAR"));
  }

  @Test
  void amendsPostgresHeader() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      postgres
          .getServer()
          .execute("postgres", "CREATE TABLE orders (id bigint PRIMARY KEY, state text)");
      for (String name : FIELD_NAMES) {
        postgres
            .getServer()
            .execute(
                "postgres",
                "ALTER TABLE orders ADD %1$s text, ALTER %1$s SET DEFAULT repeat('x', %2$d)"
                    .formatted(name, TEXT_LENGTH));
      }
      postgres.getServer().execute("postgres", "INSERT INTO orders VALUES (1, 'NEW')");
      config
          .withObject("/sources/shop/store")
          .put("type", "postgresql")
          .set(
              "options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres")));
      assertAmendsHeader();
    }
  }

  @Test
  void amendsMongoHeader(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "shop");
      Document header = Document.parse("{id: 1, state: 'NEW'}");
      FIELD_NAMES.forEach(name -> header.put(name, "x".repeat(TEXT_LENGTH)));
      try (MongoClient owner =
          MongoClients.create(config.at("/sources/shop/store/options/url").asText())) {
        owner.getDatabase("shop").getCollection("orders").insertOne(header);
      }
      assertAmendsHeader();
    }
  }

  private void assertAmendsHeader() throws Exception {
    try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
      ApiClient client = federation.getClient(0);
      String request =
          "{\"amendment_id\": \"release\", \"type\": \"orders\", \"id\": 1, \"set\": {\"state\": \"RELEASED\"}}";
      // On a busy machine, the outcome of a large commit can be pending at first.
      Polling.waitUntil(
          "the amendment is decided",
          () -> client.sendPost("/v1/amendments", request).status() != 202);
      client.sendPost("/v1/amendments", request).requireSuccess();

      federation.restartNodes(config, "shop-s0-r0");
      client.waitUntilSourcesAreReachable();

      ApiResponse answer = client.sendQuery("SELECT state, length(text_8) AS size FROM orders");
      assertThat(answer.getColumn("state")).containsExactly("RELEASED");
      assertThat(answer.getColumn("size")).containsExactly(String.valueOf(TEXT_LENGTH));
    }
  }
}
