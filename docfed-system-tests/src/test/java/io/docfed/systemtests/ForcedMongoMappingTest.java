package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.PortRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced mapping that names other collections or properties of a MongoDB database. */
class ForcedMongoMappingTest {
  private static final YAMLMapper YAML = new YAMLMapper();
  private static final String NODE = "shop-s0-r0";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {state: VARCHAR}
      collections: {lines: {n: INTEGER, label: VARCHAR}}
      sources: {shop: {view: "SELECT id, state, lines FROM orders"}}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{orders: {name: other_orders}, lines: {name: other_lines}}",
        "{orders: {fields: {state: other}}, lines: {fields: {label: other}}}"
      })
  void keepsCreatesUpdatesAndDrops(String mapping, @TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    ObjectNode config = (ObjectNode) YAML.readTree(FEDERATION);
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "shop");
      try (MongoClient owner =
          MongoClients.create(config.at("/sources/shop/store/options/url").asText())) {
        insertRows(owner.getDatabase("shop"), "", "old");
        insertRows(owner.getDatabase("shop"), "other_", "owner");
      }
      try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
        ApiClient client = federation.getClient(0);
        // The store opens another collection only if it has the same document count.
        commitAmendment(client, 1, "{set: {state: new}, insert: {lines: [{n: 2, label: new}]}}");
        commitAmendment(client, 2, "{drop: true}");
        commitAmendment(client, 4, "{create: {state: created}}");

        federation.stopNode(NODE);
        Files.createFile(
            federation.getClusterFile().path().resolveSibling(NODE + "/data/force-adoption"));
        config.withObject("/sources/shop/store/options").set("mapping", YAML.readTree(mapping));
        federation.restartNodes(config, NODE);
        client.waitUntilSourcesAreReachable();

        ApiResponse answer = client.sendQuery("SELECT state, lines FROM orders ORDER BY id");
        assertThat(answer.getColumn("state")).containsExactly("new", "owner", "created");
        assertThat(answer.requireSuccess().get("rows").findValuesAsText("label"))
            .containsExactly("owner", "new", "owner");
      }
    }
  }

  private static void insertRows(MongoDatabase database, String namePrefix, String value) {
    for (int id = 1; id <= 3; id++) {
      Document row = new Document("id", id).append("other", "owner");
      database
          .getCollection(namePrefix + "orders")
          .insertOne(new Document(row).append("state", value));
      database
          .getCollection(namePrefix + "lines")
          .insertOne(new Document(row).append("n", 1).append("label", value));
    }
  }

  private static void commitAmendment(ApiClient client, long id, String body) throws Exception {
    client.sendAmendment("orders", id, (ObjectNode) YAML.readTree(body)).requireSuccess();
  }
}
