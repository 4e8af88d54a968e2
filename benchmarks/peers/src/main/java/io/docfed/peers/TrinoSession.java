package io.docfed.peers;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.workload.SqlTemplate;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A session on Trino, which reads the 33 source databases through its PostgreSQL connector. */
final class TrinoSession extends PeerSession {
  TrinoSession(int port, Duration timeout) throws SQLException {
    super(
        DriverManager.getConnection(
            "jdbc:trino://127.0.0.1:"
                + port
                + "/memory/default?user=benchmark&sessionProperties=query_max_run_time:"
                + timeout.toSeconds()
                + "s;statistics_precalculation_for_pushdown_enabled:false;enable_stats_calculator:false;join_reordering_strategy:NONE;join_distribution_type:BROADCAST"));
  }

  /** The views are stored in the memory connector, so they must be created after each start. */
  void createViews() throws SQLException {
    for (String table : List.of("dossiers", "parties")) {
      executeSql(
          "CREATE OR REPLACE VIEW "
              + table
              + " AS "
              + formatUnion(CodeLists.PORTS, table, "SELECT * FROM %s"));
    }
    for (Map.Entry<Table, String> source : Databases.COLLECTION_SOURCES.entrySet()) {
      executeSql(
          "CREATE OR REPLACE VIEW "
              + source.getKey()
              + " AS SELECT * FROM "
              + source.getValue()
              + ".public."
              + source.getKey());
    }
  }

  @Override
  List<String[]> queryRows(String template, Parameters parameters) throws SQLException {
    return executeSql(
        SqlTemplate.replacePlaceholders(
            template.replace(BOUND_IDS, "dossier_id IN :ids"),
            name -> parameters.formatLiteral(name, true)));
  }

  @Override
  long[] findIds(String table, String filter, Parameters parameters) throws SQLException {
    return queryIdList(
        "SELECT array_join(array_agg(dossier_id), ',') FROM " + table + " WHERE " + filter,
        parameters);
  }

  /** A dynamic filter sends the first table's ids to the second. */
  @Override
  long[] intersectIds(
      Table first, String firstFilter, Table second, String secondFilter, Parameters parameters)
      throws SQLException {
    return findIds(
        second.toString(),
        secondFilter
            + " AND dossier_id IN (SELECT dossier_id FROM "
            + first
            + " WHERE "
            + firstFilter
            + ")",
        parameters);
  }

  @Override
  List<HeaderRow> searchHeaders(HeaderSearch search, Parameters parameters) throws SQLException {
    String source = search.table() + search.formatTail();
    if (search.port() != null) {
      source = Databases.getPortDatabase(search.port()) + ".public." + source;
    } else if (search.pushLimit() && !search.filter().contains(BOUND_IDS)) {
      // Trino 434 does not push TopN through a UNION ALL view.
      source =
          "("
              + formatUnion(
                  CodeLists.PORTS,
                  search.table(),
                  "(SELECT " + Table.HEADER_COLUMNS + " FROM %s" + search.formatTail() + ")")
              + ")"
              + search.formatOrder("")
              + " LIMIT "
              + search.limit();
    }
    return queryHeaders(
        "SELECT dossier_id, port, "
            + formatJson(Table.HEADER_COLUMNS, "dossier_id bigint, " + Table.DOSSIERS.getFields())
            + " FROM "
            + source,
        parameters);
  }

  @Override
  List<String[]> fetchCollections(List<String> ports, Parameters parameters) throws SQLException {
    String items =
        Table.COLLECTIONS.stream()
            .map(
                table ->
                    "SELECT dossier_id, '%s' AS kind, %s AS item_key, %s AS body FROM %s x WHERE %s%s"
                        .formatted(
                            table,
                            table == Table.PARTIES ? "0" : table.getKeyName(),
                            formatJson(table.getFieldNames(), table.getFields()),
                            table == Table.PARTIES
                                ? "(" + formatUnion(ports, "parties", "SELECT * FROM %s") + ")"
                                : table,
                            BOUND_IDS,
                            table.getSizeCap()))
            .collect(Collectors.joining(" UNION ALL "));
    // A party's JSON starts with its key, so the body orders the parties.
    return queryRows(
        "SELECT dossier_id, kind, '[' || array_join(array_agg(body ORDER BY item_key, body), ',') || ']' FROM ("
            + items
            + ") GROUP BY 1, 2",
        parameters);
  }

  /** Repeats {@code branch} for each port, with the port's table instead of {@code %s}. */
  private static String formatUnion(List<String> ports, String table, String branch) {
    return ports.stream()
        .map(port -> branch.replace("%s", Databases.getPortDatabase(port) + ".public." + table))
        .collect(Collectors.joining(" UNION ALL "));
  }

  private static String formatJson(String columns, String definitions) {
    return "json_format(CAST(CAST(ROW(" + columns + ") AS ROW(" + definitions + ")) AS JSON))";
  }
}
