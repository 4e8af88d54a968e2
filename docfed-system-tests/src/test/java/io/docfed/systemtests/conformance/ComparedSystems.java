package io.docfed.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.docfed.systemtests.conformance.Table.Attribute;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** A federation and a PostgreSQL server that hold the same documents. */
final class ComparedSystems implements AutoCloseable {
  private static final int DOCUMENT_COUNT = 60;

  private final PostgresServer server = PostgresServer.start();
  private final Connection postgres = server.connect();
  private final LocalFederation federation;
  private final String restrictedToken;

  /**
   * The settings under which both systems run a statement.
   *
   * @param isRestricted whether a row filter applies. PostgreSQL then reads a schema that holds
   *     only the permitted documents
   */
  record Session(String zone, boolean useViews, boolean isRestricted) {}

  ComparedSystems(long seed, int mediatorCount) throws Exception {
    this(new CustomsConfig(3).toTree(), generateDocuments(seed, DOCUMENT_COUNT), mediatorCount);
  }

  ComparedSystems(ObjectNode definition, List<ObjectNode> documents, int mediatorCount)
      throws Exception {
    try {
      try (Statement statement = postgres.createStatement()) {
        statement.execute(
            "CREATE EXTENSION pg_trgm SCHEMA pg_catalog; CREATE EXTENSION fuzzystrmatch SCHEMA pg_catalog");
      }

      loadSchema("public", documents);
      loadSchema(
          "restricted",
          documents.stream()
              .filter(document -> !document.get("port").asText().equals("P02"))
              .toList());
      ObjectNode settings = Json.createObject();
      settings.putArray(ClusterFile.VIEW_SHARDS_KEY).add(0);
      federation = LocalFederation.start(definition, documents, mediatorCount, settings);
    } catch (Exception e) {
      server.close();
      throw e;
    }
    federation.getClient(0).waitUntilViewsAreBuilt();
    restrictedToken =
        federation.getClient(0).createAnalyst("restricted", "port IN ('P01', 'P03')").token();
  }

  @Override
  public void close() throws Exception {
    try (server;
        postgres;
        federation) {
      // Closes all, even if one fails.
    }
  }

  LocalFederation getFederation() {
    return federation;
  }

  ApiClient getClient(int mediatorIndex, Session session) {
    ApiClient client = federation.getClient(mediatorIndex);
    return session.isRestricted() ? new ApiClient(client.address(), restrictedToken) : client;
  }

  /** Runs a statement on both of PostgreSQL's schemas. */
  void updatePostgres(String sql) throws SQLException {
    try (Statement statement = postgres.createStatement()) {
      statement.execute(
          "SET search_path = public; %s; SET search_path = restricted; %<s".formatted(sql));
    }
  }

  /** Connects to the federation by the PostgreSQL protocol. */
  Connection connectToDocfed(Session session) throws SQLException {
    ApiClient client = getClient(0, session);
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + (client.address().getPort() + 1) + "/docfed",
        session.isRestricted() ? "restricted" : "admin",
        client.token());
  }

  /** Expects INVALID_QUERY, with PostgreSQL's SQLSTATE. */
  void assertBothRefuse(String sql, Session session) throws SQLException {
    assertThatThrownBy(() -> queryPostgres(sql, session)).isInstanceOf(SQLException.class);
    federation.getClient(0).sendQuery(sql).requireError(400, "INVALID_QUERY");
    try (Connection docfed = connectToDocfed(session)) {
      assertThat(findSqlState(docfed, sql)).as(sql).isEqualTo(findSqlState(postgres, sql));
    }
  }

  static String describeDifference(
      GeneratedStatement statement, List<List<String>> actual, List<List<String>> expected) {
    int index = Arrays.mismatch(actual.toArray(), expected.toArray());
    return "%s %s%n  row %d is %s of %d, expected %s of %d%n"
        .formatted(
            statement.docfedSql(),
            statement.parameters(),
            index,
            Iterables.get(actual, index, null),
            actual.size(),
            Iterables.get(expected, index, null),
            expected.size());
  }

  private static String findSqlState(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return null;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  static ObjectNode createRequest(GeneratedStatement statement, int pageSize, Session session) {
    return ApiClient.createQuery(statement.docfedSql(), statement.parameters().toArray())
        .put("page_size", pageSize)
        .put("time_zone", session.zone())
        .put("use_views", session.useViews());
  }

  List<List<String>> queryDocfed(GeneratedStatement statement, int pageSize, Session session) {
    return formatPages(
        getClient(0, session).fetchAllPages(createRequest(statement, pageSize, session)));
  }

  /** A failure becomes the last row, so that it is reported with its statement. */
  static List<List<String>> formatPages(List<ApiResponse> pages) {
    List<List<String>> rows = new ArrayList<>();
    for (ApiResponse page : pages) {
      for (JsonNode row : page.body().path("rows")) {
        rows.add(
            row.valueStream()
                .map(
                    value ->
                        format(
                            value.isNumber()
                                ? value.decimalValue()
                                : value.isNull() ? null : value.asText()))
                .toList());
      }
      if (page.body().has("error")) {
        rows.add(List.of(page.body().get("error").toString()));
      }
    }
    return rows;
  }

  List<List<String>> queryPostgres(String sql, Session session) throws SQLException {
    try (Statement setting = postgres.createStatement()) {
      setting.execute(
          "SET TimeZone = '%s'; SET search_path = %s"
              .formatted(session.zone(), session.isRestricted() ? "restricted" : "public"));
    }
    return readRows(postgres, sql);
  }

  static List<List<String>> readRows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          boolean isTimestamp = result.getMetaData().getColumnType(i) == Types.TIMESTAMP;
          row.add(
              format(isTimestamp ? result.getObject(i, LocalDateTime.class) : result.getObject(i)));
        }
        rows.add(row);
      }
      return rows;
    } catch (SQLException e) {
      throw new SQLException(sql, e);
    }
  }

  /** Numbers compare by value, since a group may show 1.0 or 1.00. Casts to text compare scales. */
  private static String format(Object value) {
    return switch (value) {
      case null -> "NULL";
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      case LocalDateTime time ->
          time.toInstant(ZoneOffset.UTC).toString().replaceAll("(\\.\\d{3})Z", "$1000Z");
      default -> value.toString();
    };
  }

  static List<ObjectNode> generateDocuments(long seed, int documentCount) {
    Random random = new Random(seed);
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < documentCount; i++) {
      long id = i == 1 ? (1L << 53) + 1 : i == 2 ? Long.MAX_VALUE : 3L * i;
      ObjectNode document = generateRow(Table.HEADER, random).put("dossier_id", id);
      for (Table collection : Table.COLLECTIONS) {
        Attribute key = collection.attributes().getFirst();
        ArrayNode items = document.putArray(collection.name());
        double density = random.nextDouble();
        for (String value : key.values()) {
          if (random.nextDouble() < density) {
            items.add(generateRow(collection, random).put(key.name(), value));
          }
        }
      }
      documents.add(document);
    }
    return documents;
  }

  private static ObjectNode generateRow(Table table, Random random) {
    ObjectNode row = Json.createObject();
    for (Attribute attribute : table.attributes()) {
      String value = attribute.values().get(random.nextInt(attribute.values().size()));
      row.put(attribute.name(), value.equals("null") ? null : value);
    }
    return row;
  }

  private void loadSchema(String name, List<ObjectNode> documents) throws SQLException {
    try (Statement create = postgres.createStatement()) {
      create.execute("CREATE SCHEMA IF NOT EXISTS %s; SET search_path = %<s".formatted(name));
    }
    loadTable(Table.HEADER, documents);
    for (Table collection : Table.COLLECTIONS) {
      loadTable(collection, documents);
    }
  }

  private void loadTable(Table table, List<ObjectNode> documents) throws SQLException {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (ObjectNode document : documents) {
      for (JsonNode row :
          table.isHeader() ? List.<JsonNode>of(document) : document.get(table.name())) {
        rows.add(((ObjectNode) row).deepCopy().set("dossier_id", document.get("dossier_id")));
      }
    }
    String columns =
        table.attributes().stream()
            .map(attribute -> attribute.name() + " " + attribute.getSqlType())
            .collect(Collectors.joining(", "));
    String key = table.isHeader() ? "" : ", " + table.attributes().getFirst().name();
    try (Statement create = postgres.createStatement();
        PreparedStatement insert =
            postgres.prepareStatement(
                "INSERT INTO %s SELECT * FROM json_populate_recordset(NULL::%<s, ?::json)"
                    .formatted(table.name()))) {
      create.execute(
          "CREATE TABLE %s (dossier_id BIGINT, %s, PRIMARY KEY (dossier_id%s))"
              .formatted(table.name(), columns, key));
      insert.setString(1, rows.toString());
      insert.execute();
    }
  }
}
