package io.docfed.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Restores a backup of format 1 of a source that holds a secondary part of the header. */
class HeaderlessItemsTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER, note: "VARCHAR?"}
      collections: {items: {number: INTEGER}}
      sources:
        root: {view: "SELECT id, total FROM orders", store: {type: postgresql}}
        shop: {view: "SELECT id, note, items FROM orders", store: {type: postgresql}}
      """;
  private static final String ROOT_TABLES =
      "CREATE TABLE orders (id bigint PRIMARY KEY, total integer NOT NULL);";
  private static final String SHOP_TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, note text);
      CREATE TABLE items (id bigint, number integer, PRIMARY KEY (id, number));""";

  @Test
  void keepsTheDatabaseOrNamesTheDocumentsWhoseItemsMayBeMissing() throws Exception {
    try (PostgresServer postgres = PostgresServer.start();
        ProcessCluster cluster = new ProcessCluster(createFederation(postgres.getServer()))) {
      LocalPostgres server = postgres.getServer();
      createDatabase(server, "root", ROOT_TABLES + "INSERT INTO orders VALUES (1, 10), (2, 20)");
      createDatabase(
          server,
          "shop",
          SHOP_TABLES + "INSERT INTO orders VALUES (1, 'a'); INSERT INTO items VALUES (1, 1)");
      cluster.runUp("--no-warm-up").requireSuccess();
      JsonNode expected = readOrders(cluster);
      Path backup = cluster.resolvePath("backup");
      cluster.runCommand("backup", "--output", backup.toString()).requireSuccess();
      // That format's files are the same whether or not order 2 has items.
      Path manifest = backup.resolve("backup.properties");
      Files.writeString(manifest, Files.readString(manifest).replaceAll("format=.*", "format=1"));

      deleteNodesAndRoot(cluster, server);
      Commands.Result kept = cluster.runCommand("restore", "--all", "--from", backup.toString());
      kept.requireSuccess();
      assertThat(kept.standardError()).contains("shop keeps its database");
      cluster.runUp("--no-warm-up").requireSuccess();
      assertThat(readOrders(cluster)).isEqualTo(expected);

      deleteNodesAndRoot(cluster, server);
      createDatabase(server, "shop", SHOP_TABLES);
      Commands.Result refused = cluster.runCommand("restore", "--all", "--from", backup.toString());
      assertThat(refused.exitCode()).isEqualTo(1);
      assertThat(refused.standardError()).contains("omitted the items at shop", "id [2]");

      cluster
          .runCommand("restore", "--all", "--from", backup.toString(), "--accept-missing-items")
          .requireSuccess();
      cluster.runUp("--no-warm-up").requireSuccess();
      assertThat(readOrders(cluster)).isEqualTo(expected);
    }
  }

  private static ObjectNode createFederation(LocalPostgres server) throws Exception {
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    for (var source : federation.get("sources").properties()) {
      source
          .getValue()
          .withObject("/store")
          .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(source.getKey())));
    }
    return federation;
  }

  private static void createDatabase(LocalPostgres server, String name, String statements)
      throws Exception {
    server.execute("postgres", "DROP DATABASE IF EXISTS " + name + " WITH (FORCE)");
    server.execute("postgres", "CREATE DATABASE " + name);
    server.execute(name, statements);
  }

  private static void deleteNodesAndRoot(ProcessCluster cluster, LocalPostgres server)
      throws Exception {
    cluster.runCommand("cluster", "down").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
    createDatabase(server, "root", ROOT_TABLES);
  }

  private static JsonNode readOrders(ProcessCluster cluster) throws Exception {
    return cluster
        .createClient(0)
        .sendQuery("SELECT * FROM orders ORDER BY id")
        .requireSuccess()
        .get("rows");
  }
}
