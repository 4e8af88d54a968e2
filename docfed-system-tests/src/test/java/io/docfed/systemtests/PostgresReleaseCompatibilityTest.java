package io.docfed.systemtests;

import com.google.common.io.Resources;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/**
 * The same checks on what commit 77807e3b wrote, with an adopted PostgreSQL source and materialized
 * views. {@code release-77807e3b/write_fixture.py} in the test resources describes the data.
 */
class PostgresReleaseCompatibilityTest extends ReleaseCompatibilityTest {
  private static final String DATABASE = "south";
  private static final String FIXTURE_URL = "jdbc:postgresql://127.0.0.1:18490/" + DATABASE;

  private static PostgresServer postgres;

  @BeforeAll
  static void startDatabaseServer() throws Exception {
    postgres = PostgresServer.start();
  }

  @AfterAll
  static void stopDatabaseServer() throws IOException {
    if (postgres != null) {
      postgres.close();
    }
  }

  @Override
  String getFixtureDirectory() {
    return "/release-77807e3b/";
  }

  @Override
  void prepareDatabases(ProcessCluster cluster, boolean isRestoreTarget) throws Exception {
    LocalPostgres server = postgres.getServer();
    server.execute("postgres", "DROP DATABASE IF EXISTS " + DATABASE + " WITH (FORCE)");
    server.execute("postgres", "CREATE DATABASE " + DATABASE);
    server.execute(
        DATABASE,
        isRestoreTarget
            ? Resources.toString(
                getClass().getResource(getFixtureDirectory() + "tables.sql"),
                StandardCharsets.UTF_8)
            : Files.readString(cluster.resolvePath("south.sql")));
    cluster.setEnvironment("PGPASSWORD", Files.readString(server.getPasswordFile()));
    for (Path file :
        Stream.of("federation.yaml", "cluster/federation.yaml")
            .map(cluster::resolvePath)
            .toList()) {
      Files.writeString(file, Files.readString(file).replace(FIXTURE_URL, server.getUrl(DATABASE)));
    }
  }
}
