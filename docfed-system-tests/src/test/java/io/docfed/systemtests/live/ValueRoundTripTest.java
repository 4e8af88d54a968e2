package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Filters;
import io.docfed.store.mysql.TestServer;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each type's edge values pass through imports, amendments, change streams, scans, a backup and a
 * restore, in every store that docfed writes or follows. A store keeps a value exactly, or refuses
 * it.
 */
class ValueRoundTripTest {
  private record Column(String name, String type, String postgresType, String mysqlType) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("flag", "BOOLEAN", "boolean", "boolean"),
          new Column("small", "INTEGER", "integer", "int"),
          new Column("large", "BIGINT", "bigint", "bigint"),
          new Column("price", "DECIMAL(18,2)", "numeric(18,2)", "decimal(18,2)"),
          new Column("weight", "DOUBLE", "float8", "double"),
          new Column("label", "VARCHAR", "text", "text"),
          new Column("due", "DATE", "date", "date"),
          new Column("seen", "TIMESTAMP", "timestamptz", "datetime(6)"),
          new Column("form", "JSON", "jsonb", "json"),
          new Column("tags", "VARCHAR[]", "text[]", "json"),
          new Column("prices", "DECIMAL(18,2)[]", "numeric(18,2)[]", "json"),
          new Column("times", "TIMESTAMP[]", "timestamp[]", "json"));

  /** The field, the value in a request, its cast to VARCHAR, and the sources that refuse it. */
  private static final String CASES =
      """
      flag   | false                         | false
      small  | -2147483648                   | -2147483648
      small  | 2147483647                    | 2147483647
      large  | -9223372036854775807          | -9223372036854775807
      large  | 9223372036854775807           | 9223372036854775807
      price  | -9999999999999999.99          | -9999999999999999.99
      price  | 0.01                          | 0.01
      weight | 5e-324                        | 5e-324
      weight | 1.7976931348623157e308        | 1.7976931348623157e+308
      weight | 0.30000000000000004           | 0.30000000000000004
      weight | -0.0                          | -0                       | mysql mariadb
      weight | "NaN"                         | NaN                      | mysql mariadb
      weight | "-Infinity"                   | -Infinity                | mysql mariadb
      label  | ""                            |
      label  | "\\ufeff😀'\\"\\\\%_$é"       | \ufeff😀'"\\%_$é
      label  | "NULL \\t"                    | NULL \t
      due    | "0001-01-01"                  | 0001-01-01
      due    | "1582-10-10"                  | 1582-10-10
      due    | "9999-12-31"                  | 9999-12-31
      seen   | "0001-01-01T00:00:00Z"        | 0001-01-01 00:00:00
      seen   | "1969-12-31T23:59:59.999Z"    | 1969-12-31 23:59:59.999
      seen   | "9999-12-31T23:59:59.999999Z" | 9999-12-31 23:59:59.999999    | mongo
      form   | {"b": [], "": {"a.b": null}}  | {"": {"a.b": null}, "b": []}
      form   | "null"                        | "null"
      form   | [0.1, -9223372036854775808]   | [0.1, -9223372036854775808]
      form   | [89014103211118510720]        | [89014103211118510720]   | mysql
      form   | {"$ref": 1}                   | {"$ref": 1}              | mongo
      tags   | []                            | {}
      tags   | ["", null, "NULL", "a,b"]     | {"",NULL,"NULL","a,b"}
      prices | [0.10, -1]                    | {0.10,-1.00}
      prices | [1234567890123456.78]         | {1234567890123456.78}    | mysql
      times  | ["9999-12-31T23:59:59Z"]      | {"9999-12-31 23:59:59"}
      times  | ["0001-01-01T00:00:00Z"]      | {"0001-01-01 00:00:00"}
      """;

  private static final List<String> MANAGED_SOURCES = List.of("embedded", "postgres", "mongo");
  private static final List<String> AMENDED_LIVE_SOURCES = List.of("livepg", "mysql", "mariadb");
  private static final String LIVE_MONGO = "livemongo";

  /** The owner copies each row to the id plus this. */
  private static final int COPY_OFFSET = 10_000;

  private record Case(String field, String json, String text, List<String> refusingSources) {
    static Case parse(String line) {
      String[] cells = (line + "|").split("\\|", -1);
      return new Case(
          cells[0].strip(),
          cells[1].strip(),
          cells[2].replaceAll("^ | +$", ""),
          Arrays.asList(cells[3].strip().split(" ")));
    }

    String formatFields(String source) {
      return "\"site\": \"%s\", \"%s\": %s".formatted(source, field, json);
    }
  }

  private final List<Case> cases = CASES.lines().map(Case::parse).toList();
  private final Map<Integer, String> expectedRowsById = new TreeMap<>();
  private int nextId = 1;

  @Test
  void storesEachValueExactlyOrRefusesIt(@TempDir Path directory) throws Exception {
    assumeTrue(
        LocalPostgres.findPrograms().isPresent() && MongoDatabases.isInstalled(),
        "PostgreSQL or MongoDB is not installed");
    Map<String, TestServer> mysqlServers =
        Map.of(
            "mysql", TestServer.getShared(TestServer.Product.MYSQL),
            "mariadb", TestServer.getShared(TestServer.Product.MARIADB));
    try (PortRange ports = PortRange.reserve();
        LocalPostgres postgres =
            new LocalPostgres(
                directory,
                ports.firstPort(),
                "fsync=off",
                "wal_level=logical",
                "max_slot_wal_keep_size=2GB",
                "max_prepared_transactions=10");
        MongoDatabases mongoServer =
            new MongoDatabases(
                Files.createDirectory(directory.resolve("mongo")),
                "127.0.0.1",
                ports.firstPort() + 1);
        MongoClient mongo = MongoClients.create(formatMongoUrl(ports, "admin"))) {
      postgres.start();
      createPostgresDatabase(postgres, "postgres_site");
      createPostgresDatabase(postgres, "livepg");
      mongo
          .getDatabase(LIVE_MONGO)
          .runCommand(
              Document.parse("{create: 'samples', changeStreamPreAndPostImages: {enabled: true}}"));
      Map<String, String> mysqlNames = new HashMap<>();
      mysqlServers.forEach(
          (source, server) ->
              mysqlNames.put(source, server.createDatabase(formatTable(Column::mysqlType))));

      ObjectNode federation = createFederation();
      for (Map.Entry<String, String> entry :
          Map.of("postgres", "postgres_site", "livepg", "livepg").entrySet()) {
        ObjectNode options = addStore(federation, entry.getKey(), "postgresql");
        postgres
            .getStoreOptions(entry.getValue())
            .forEach((key, value) -> options.put(key, value.toString()));
        // The local times of the first and the last instant are outside the years 1 to 9999.
        options.put("time_zone", entry.getKey().equals("livepg") ? "Etc/GMT+5" : "Etc/GMT-5");
      }
      mongoServer.attachSource(federation, "mongo");
      addStore(federation, LIVE_MONGO, "mongodb")
          .put("url", formatMongoUrl(ports, LIVE_MONGO))
          .withObject("/mapping/samples")
          .put("identity", "_id");
      mysqlServers.forEach(
          (source, server) ->
              addStore(federation, source, "mysql")
                  .put("url", server.getUrl(mysqlNames.get(source)))
                  .put("user", "root")
                  .put("time_zone", "UTC"));

      try (ProcessCluster cluster = new ProcessCluster(federation)) {
        cluster.runUp().requireSuccess();
        ApiClient client = cluster.createClient(0);
        Polling.waitUntilNoFailure(
            "the live sources stream",
            () ->
                LiveCluster.listStatuses(client).stream()
                    .filter(status -> !status.path("state").asText().equals("streaming"))
                    .map(JsonNode::toString)
                    .findFirst()
                    .orElse(null));
        writeValues(client);

        String copy =
            COLUMNS.stream()
                .map(Column::name)
                .collect(
                    Collectors.joining(
                        ", ",
                        "INSERT INTO samples SELECT id + %d, site, ".formatted(COPY_OFFSET),
                        " FROM samples"));
        postgres.execute("livepg", copy);
        mysqlServers.forEach((source, server) -> server.execute(mysqlNames.get(source), copy));
        copyMongoDocuments(mongo);
        assertStoredRows(cluster);

        String backup = cluster.resolvePath("backup").toString();
        cluster.runCommand("backup", "--output", backup).requireSuccess();
        cluster.runCommand("cluster", "down").requireSuccess();
        MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
        createPostgresDatabase(postgres, "postgres_site");
        mongo.getDatabase("mongo").drop();
        cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
        // After a restore, each live source scans its tables.
        cluster.runUp().requireSuccess();
        assertStoredRows(cluster);
      }
    }
  }

  private static String formatMongoUrl(PortRange ports, String databaseName) {
    return "mongodb://127.0.0.1:%d/%s?directConnection=true"
        .formatted(ports.firstPort() + 1, databaseName);
  }

  private static String formatTable(Function<Column, String> columnType) {
    return COLUMNS.stream()
        .map(column -> column.name() + " " + columnType.apply(column))
        .collect(
            Collectors.joining(
                ", ", "CREATE TABLE samples (id bigint PRIMARY KEY, site text NOT NULL, ", ")"));
  }

  private static void createPostgresDatabase(LocalPostgres server, String name) throws Exception {
    server.execute("postgres", "DROP DATABASE IF EXISTS %s WITH (FORCE)".formatted(name));
    server.execute("postgres", "CREATE DATABASE " + name);
    server.execute(name, formatTable(Column::postgresType));
  }

  private static ObjectNode createFederation() throws Exception {
    ObjectNode federation =
        (ObjectNode)
            new YAMLMapper()
                .readTree("{document: samples, identity: {id: BIGINT}, fields: {site: VARCHAR}}");
    COLUMNS.forEach(
        column -> federation.withObject("/fields").put(column.name(), column.type() + "?"));
    MANAGED_SOURCES.forEach(name -> addSource(federation, name));
    AMENDED_LIVE_SOURCES.forEach(
        name -> addSource(federation, name).put("mode", "live").put("amendments", true));
    addSource(federation, LIVE_MONGO).put("mode", "live");
    return federation;
  }

  private static ObjectNode addSource(ObjectNode federation, String name) {
    return federation
        .withObject("/sources/" + name)
        .put("view", "SELECT * FROM samples WHERE site = '%s'".formatted(name));
  }

  /** Returns the store's options. */
  private static ObjectNode addStore(ObjectNode federation, String source, String type) {
    return federation
        .withObject("/sources/" + source + "/store")
        .put("type", type)
        .putObject("options");
  }

  private void writeValues(ApiClient client) {
    List<String> importedLines = new ArrayList<>();
    for (Case value : cases) {
      for (String source : MANAGED_SOURCES) {
        int id = nextId++;
        String line = "{\"id\": %d, %s}".formatted(id, value.formatFields(source));
        if (value.refusingSources().contains(source)) {
          client.sendPost("/v1/imports", line).requireError(400, "INVALID_REQUEST");
        } else {
          importedLines.add(line);
          expectRow(id, source, value);
        }
        createDocument(client, source, value);
      }
      AMENDED_LIVE_SOURCES.forEach(source -> createDocument(client, source, value));
    }
    client.sendPost("/v1/imports", String.join("\n", importedLines)).requireSuccess();
  }

  private void createDocument(ApiClient client, String source, Case value) {
    int id = nextId++;
    String request =
        "{\"amendment_id\": \"a%1$d\", \"type\": \"samples\", \"id\": %1$d, \"create\": {%2$s}}"
            .formatted(id, value.formatFields(source));
    ApiResponse response = sendUntilDecided(() -> client.sendPost("/v1/amendments", request));
    boolean isRefused = value.refusingSources().contains(source);
    assertThat(response.status())
        .as("%s: %s", request, response.body())
        .isEqualTo(isRefused ? 400 : 200);
    if (!isRefused) {
      expectRow(id, source, value);
      if (AMENDED_LIVE_SOURCES.contains(source)) {
        expectRow(id + COPY_OFFSET, source, value);
      }
    }
  }

  /** An overloaded host may delay a source beyond a timeout. */
  private static ApiResponse sendUntilDecided(Supplier<ApiResponse> request) {
    ApiResponse[] response = new ApiResponse[1];
    Polling.waitUntilNoFailure(
        "the request is decided",
        () -> {
          response[0] = request.get();
          return List.of(429, 503, 504).contains(response[0].status())
              ? response[0].body().toString()
              : null;
        });
    return response[0];
  }

  private void expectRow(int id, String source, Case value) {
    expectedRowsById.put(id, "%s %s=%s".formatted(source, value.field(), value.text()));
  }

  /** A live MongoDB source takes no amendments, so its owner copies the managed one's documents. */
  private void copyMongoDocuments(MongoClient mongo) {
    for (Document document :
        mongo.getDatabase("mongo").getCollection("samples").find(Filters.exists("id"))) {
      int id = document.getLong("id").intValue();
      document.put("_id", (long) id + COPY_OFFSET);
      document.put("site", LIVE_MONGO);
      mongo.getDatabase(LIVE_MONGO).getCollection("samples").insertOne(document);
      expectedRowsById.put(
          id + COPY_OFFSET, expectedRowsById.get(id).replaceFirst("mongo", LIVE_MONGO));
    }
  }

  private void assertStoredRows(ProcessCluster cluster) throws Exception {
    String sql =
        COLUMNS.stream()
            .map(column -> "CAST(%1$s AS VARCHAR) AS %1$s".formatted(column.name()))
            .collect(Collectors.joining(", ", "SELECT id, site, ", " FROM samples"));
    ApiClient client = cluster.createClient(0);
    ObjectNode query =
        ApiClient.createQuery(sql).put("freshness", "current").put("page_size", 1000);
    Map<Integer, String> actualRowsById = new TreeMap<>();
    for (JsonNode row :
        sendUntilDecided(() -> client.sendQuery(query)).requireSuccess().get("rows")) {
      actualRowsById.put(
          row.get("id").asInt(),
          COLUMNS.stream()
              .filter(column -> !row.get(column.name()).isNull())
              .map(column -> column.name() + "=" + row.get(column.name()).asText())
              .collect(Collectors.joining(" ", row.get("site").asText() + " ", "")));
    }
    assertThat(Maps.difference(actualRowsById, expectedRowsById)).hasToString("equal");
  }
}
