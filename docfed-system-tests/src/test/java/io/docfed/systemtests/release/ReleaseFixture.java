package io.docfed.systemtests.release;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Resources;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;

/**
 * A cluster directory and a backup that an earlier release wrote, with servers for its databases.
 * {@code releases/write_fixture.py} in the test resources describes the data.
 */
final class ReleaseFixture implements AutoCloseable {
  /** The source whose tables the owner has created. */
  private static final String ADOPTED_DATABASE = "south";

  private static final String MONGODB_DATABASE = "archive";
  private static final String MONGODB_HOST = "127.0.0.1";
  private static final int MONGODB_PORT_OFFSET = 290;

  private final String release;
  private final ObjectNode federation;
  private final ProcessCluster cluster;
  private final PostgresServer postgres;
  private @Nullable MongoDatabases mongodb;

  /** Extracts the files of the release, which is named by its commit. The databases are absent. */
  ReleaseFixture(String release) throws Exception {
    this.release = release;
    federation = (ObjectNode) new YAMLMapper().readTree(getResource("federation.yaml"));
    Assumptions.assumeTrue(
        listSourceNames("mongodb").isEmpty() || MongoDatabases.isInstalled(),
        "mongod is not installed");
    postgres = PostgresServer.start();
    cluster = new ProcessCluster(federation);
    extractArchive();
    if (!listSourceNames("mongodb").isEmpty()) {
      mongodb = new MongoDatabases(cluster.resolvePath("mongodb"), MONGODB_HOST, getMongoPort());
    }
    cluster.setEnvironment("PGPASSWORD", Files.readString(postgres.getServer().getPasswordFile()));
    replaceServerAddresses();
  }

  ProcessCluster getCluster() {
    return cluster;
  }

  JsonNode readAnswers(String fileName) throws IOException {
    return Json.parse(Files.readString(cluster.resolvePath(fileName)));
  }

  /** Creates the databases as the release left them. */
  void loadDatabaseDumps() throws Exception {
    LocalPostgres server = postgres.getServer();
    for (String name : listSourceNames("postgresql")) {
      server.execute("postgres", "CREATE DATABASE " + name);
      server.execute(name, Files.readString(cluster.resolvePath(name + ".sql")));
    }
    if (mongodb != null) {
      try (MongoClient client =
          MongoClients.create(
              "mongodb://%s:%d/?directConnection=true".formatted(MONGODB_HOST, getMongoPort()))) {
        for (String line : Files.readAllLines(cluster.resolvePath(MONGODB_DATABASE + ".jsonl"))) {
          client.getDatabase(MONGODB_DATABASE).runCommand(BsonDocument.parse(line));
        }
      }
    }
  }

  /** Creates the databases as targets of a restore. */
  void createEmptyDatabases() throws Exception {
    LocalPostgres server = postgres.getServer();
    for (String name : listSourceNames("postgresql")) {
      server.execute("postgres", "CREATE DATABASE " + name);
    }
    server.execute(
        ADOPTED_DATABASE, Resources.toString(getResource("tables.sql"), StandardCharsets.UTF_8));
  }

  /**
   * Moves the nodes from the release's ports, on which another process may listen, to the test's.
   */
  void moveNodesToReservedPorts() throws IOException {
    Path file = cluster.resolvePath("cluster/cluster.yaml");
    String text = Files.readString(file);
    Pattern port = Pattern.compile("(?<=127\\.0\\.0\\.1:)\\d+");
    int firstPort =
        port.matcher(text)
            .results()
            .mapToInt(match -> Integer.parseInt(match.group()))
            .min()
            .orElseThrow();
    Files.writeString(
        file,
        port.matcher(text)
            .replaceAll(
                match ->
                    Integer.toString(
                        Integer.parseInt(match.group()) - firstPort + cluster.getFirstPort())));
  }

  private List<String> listSourceNames(String storeType) {
    return federation
        .get("sources")
        .propertyStream()
        .filter(source -> source.getValue().at("/store/type").asText().equals(storeType))
        .map(source -> source.getKey())
        .toList();
  }

  private URL getResource(String fileName) {
    return Resources.getResource("releases/" + release + "/" + fileName);
  }

  private int getMongoPort() {
    return cluster.getFirstPort() + MONGODB_PORT_OFFSET;
  }

  private void extractArchive() throws IOException {
    try (ZipInputStream archive = new ZipInputStream(getResource("fixture.zip").openStream())) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path path = cluster.resolvePath(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(archive, path);
        }
      }
    }
  }

  private void replaceServerAddresses() throws IOException {
    for (Path file :
        Stream.of("federation.yaml", "cluster/federation.yaml", "backup/federation.yaml")
            .map(cluster::resolvePath)
            .toList()) {
      Files.writeString(
          file,
          Files.readString(file)
              .replaceAll("(postgresql://127.0.0.1):\\d+", "$1:" + postgres.getServer().getPort())
              .replaceAll("(mongodb://127.0.0.1):\\d+", "$1:" + getMongoPort()));
    }
  }

  @Override
  public void close() throws IOException {
    try (postgres;
        cluster) {
      if (mongodb != null) {
        mongodb.close();
      }
    }
  }
}
