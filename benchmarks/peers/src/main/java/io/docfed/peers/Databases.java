package io.docfed.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Maps;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsStores;
import io.docfed.benchmark.owner.OwnerDatabases;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The databases of the one PostgreSQL server: one for each source, and the postgres_fdw
 * coordinator. The central warehouse is stored in the tariff database, so that the largest table is
 * stored once.
 *
 * @param hasSeparateServers whether each source has a server of its own instead, on the ports after
 *     the coordinator's in the order of {@link #SOURCE_NAMES}. There is no warehouse then
 */
record Databases(int firstPort, boolean hasSeparateServers) {
  static final String CENTRAL = "tariff";
  static final String COORDINATOR = "coordinator";
  static final List<String> PORT_NAMES =
      CodeLists.PORTS.stream().map(Databases::getPortDatabase).toList();
  static final Map<Table, String> COLLECTION_SOURCES =
      Map.of(Table.LINE_ITEMS, "tariff", Table.INSPECTIONS, "lab", Table.PAYMENTS, "treasury");
  static final List<String> SOURCE_NAMES =
      Stream.concat(Stream.of("tariff", "lab", "treasury"), PORT_NAMES.stream()).toList();

  /** Exported by servers.sh. */
  private static final String PASSWORD_VARIABLE = "PGPASSWORD";

  static String getPortDatabase(String portCode) {
    return "port" + portCode.substring(1);
  }

  int getPort(String database) {
    return firstPort + (hasSeparateServers ? SOURCE_NAMES.indexOf(database) + 1 : 0);
  }

  /** Returns the tables of a source's database. */
  List<Table> listTables(String database) {
    return Arrays.stream(Table.values())
        .filter(
            table ->
                (database.equals(CENTRAL) && !hasSeparateServers)
                    || (COLLECTION_SOURCES.containsKey(table)
                        ? database.equals(COLLECTION_SOURCES.get(table))
                        : PORT_NAMES.contains(database)))
        .toList();
  }

  /** Returns docfed's store on a source's database. */
  CustomsStores.Assignment assignStore(String source, boolean isLive) {
    return new CustomsStores.Assignment(
        "postgresql",
        Map.of(
            "url",
            formatUrl(source),
            "user",
            "postgres",
            "password_env",
            PASSWORD_VARIABLE,
            "time_zone",
            "UTC"),
        isLive);
  }

  private String formatUrl(String source) {
    return "jdbc:postgresql://127.0.0.1:%d/%s?sslmode=disable&gssEncMode=disable"
        .formatted(getPort(source.replace("-", "")), source.replace("-", ""));
  }

  /** Returns the databases of the sources whose names in the federation file are selected. */
  OwnerDatabases listOwners(Predicate<String> isSelected) {
    return new OwnerDatabases(
        Maps.toMap(
            Stream.concat(
                    COLLECTION_SOURCES.values().stream(),
                    CodeLists.PORTS.stream().map(OwnerDatabases::formatPortSource))
                .filter(isSelected)
                .toList(),
            source ->
                () ->
                    DriverManager.getConnection(
                        formatUrl(source), "postgres", System.getenv(PASSWORD_VARIABLE))));
  }

  /**
   * Returns the edited federation file. A read-only source would test each row for its view. But a
   * port's database holds only that port's rows, as the partition bounds of postgres_fdw also
   * assume, so the mapping makes the port a constant.
   */
  static String editFederation(String federationText, boolean isReadOnly, boolean hasNoViews)
      throws IOException {
    YAMLMapper mapper = new YAMLMapper();
    ObjectNode federation = (ObjectNode) mapper.readTree(federationText);
    if (hasNoViews) {
      federation.putObject("materialized_views");
    }
    for (JsonNode source : isReadOnly ? federation.path("sources") : mapper.createObjectNode()) {
      ((ObjectNode) source).put("read_only", true);
      if (source.has("parameters")) {
        source
            .withObject("/store/options/mapping/dossiers/fields/port")
            .set("constant", source.at("/parameters/0"));
      }
    }
    return mapper.writeValueAsString(federation);
  }

  void createDatabase(String database) throws SQLException {
    try (Connection connection = connect(getPort(database), "postgres");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + database + " STRATEGY file_copy");
    }
  }

  Connection connect(String database) throws SQLException {
    return connect(getPort(database), database);
  }

  private static Connection connect(int port, String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + port
            + "/"
            + database
            + "?sslmode=disable&gssEncMode=disable&preferQueryMode=simple",
        "postgres",
        System.getenv(PASSWORD_VARIABLE));
  }

  void executeStatements(String database, List<String> statements) throws SQLException {
    try (Connection connection = connect(database);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
