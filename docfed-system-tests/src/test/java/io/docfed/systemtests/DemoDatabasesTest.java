package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.cli.source.DemoDatabases;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.store.mongodb.MongoStoreProvider;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresDatabases;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Authentication at the demo's database servers. */
class DemoDatabasesTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR}
      sources:
        mongodb: {view: "SELECT id, region FROM orders WHERE region = 'N'"}
        postgresql: {view: "SELECT id, region FROM orders WHERE region = 'S'"}
      """;

  @Test
  void refusesAnonymousClientsAndKeepsCredentialsOverRestart(@TempDir Path directory)
      throws Exception {
    Assumptions.assumeTrue(
        PostgresDatabases.isInstalled() && MongoDatabases.isInstalled(),
        "PostgreSQL or MongoDB is not installed");
    Commands.runChecked("chmod", "a+x", directory.toString());
    try (PortRange ports = PortRange.reserve()) {
      String anonymousUrl =
          "mongodb://127.0.0.1:%d/demo_mongodb?directConnection=true"
              .formatted(ports.firstPort() + 1);
      String created;
      try (DemoDatabases databases = new DemoDatabases(directory, ports.firstPort())) {
        created = databases.create(FEDERATION, source -> source.name());
        openMongoStore(created, directory);
        try (MongoClient client = MongoClients.create(anonymousUrl)) {
          assertThatThrownBy(
                  () -> client.getDatabase("demo_mongodb").getCollection("orders").countDocuments())
              .hasMessageContaining("requires authentication");
        }
        assertThatThrownBy(
                () ->
                    DriverManager.getConnection(
                            databases.getPostgres().getUrl("postgres"), "postgres", "wrong")
                        .close())
            .hasMessageContaining("authentication failed");
      }
      for (String name :
          List.of(
              "mongodb/key",
              "mongodb/password",
              "mongodb/data",
              "postgresql/password",
              "postgresql/data")) {
        Path path = directory.resolve("demo-databases").resolve(name);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(name)
            .endsWith("------");
      }

      try (DemoDatabases databases = new DemoDatabases(directory, ports.firstPort())) {
        databases.restart();
        openMongoStore(created, directory);
      }
    }
  }

  private static void openMongoStore(String federationText, Path directory) {
    Federation federation = FederationLoader.parse(federationText);
    new MongoStoreProvider()
        .open(federation.getSchema(), federation.getShards().getFirst(), directory, true)
        .close();
  }
}
