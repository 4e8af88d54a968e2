package io.docfed.peers;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.workload.SqlTemplate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A session on the central warehouse, or on the postgres_fdw coordinator. */
final class PostgresSession extends PeerSession {
  private record PreparedQuery(String name, List<String> parameterNames) {}

  private final boolean isFederated;
  private final Map<String, PreparedQuery> preparedStatements = new HashMap<>();
  private boolean usesGenericPlans = true;

  PostgresSession(Databases databases, boolean isFederated, Duration timeout) throws SQLException {
    super(databases.connect(isFederated ? Databases.COORDINATOR : Databases.CENTRAL));
    this.isFederated = isFederated;
    executeSql(
        "SET plan_cache_mode = force_generic_plan; SET statement_timeout = " + timeout.toMillis());
    executeSql(
        isFederated ? "SET enable_partitionwise_aggregate = on" : "SET enable_mergejoin = off");
  }

  /**
   * Chooses between prepared statements, planned once, and planning each statement with its values.
   */
  void setGenericPlans(boolean usesGenericPlans) {
    this.usesGenericPlans = usesGenericPlans;
  }

  /** One transaction keeps the remote transactions open from stage to stage. */
  @Override
  String runStages(StagedPlan plan) throws SQLException {
    if (!isFederated) {
      return plan.runSearch();
    }
    executeSql("BEGIN");
    try {
      return plan.runSearch();
    } finally {
      executeSql("COMMIT");
    }
  }

  @Override
  List<String[]> queryRows(String template, Parameters parameters) throws SQLException {
    if (!usesGenericPlans) {
      return queryWithLiterals(template, parameters);
    }
    PreparedQuery prepared = preparedStatements.get(template);
    if (prepared == null) {
      SqlTemplate parsed = SqlTemplate.parse(template);
      prepared = new PreparedQuery("s" + preparedStatements.size(), parsed.parameterNames());
      executeSql("PREPARE " + prepared.name() + " AS " + parsed.sql());
      preparedStatements.put(template, prepared);
    }
    String arguments =
        prepared.parameterNames().stream()
            .map(name -> parameters.formatLiteral(name, false))
            .collect(Collectors.joining(","));
    return executeSql(
        "EXECUTE " + prepared.name() + (arguments.isEmpty() ? "" : "(" + arguments + ")"));
  }

  /** Aggregates at the source, so that postgres_fdw moves one row. */
  @Override
  long[] findIds(String table, String filter, Parameters parameters) throws SQLException {
    return queryIdList(
        "SELECT btrim(array_agg(dossier_id)::text, '{}') FROM " + table + " WHERE " + filter,
        parameters);
  }

  @Override
  long[] intersectIds(
      Table first, String firstFilter, Table second, String secondFilter, Parameters parameters)
      throws SQLException {
    return findIds(
        second.toString(),
        secondFilter
            + " AND dossier_id = ANY((SELECT array_agg(dossier_id) FROM "
            + first
            + " WHERE "
            + firstFilter
            + ")::bigint[])",
        parameters);
  }

  @Override
  List<HeaderRow> searchHeaders(HeaderSearch search, Parameters parameters) throws SQLException {
    String select = "SELECT " + Table.HEADER_COLUMNS + " FROM ";
    String headers;
    if (!isFederated) {
      headers = select + search.table() + search.formatTail();
    } else if (search.port() != null) {
      headers = select + "top_" + search.table() + "_" + search.port() + search.formatTail();
    } else {
      String branches =
          CodeLists.PORTS.stream()
              .map(
                  port ->
                      search.pushLimit()
                          ? "("
                              + select
                              + "top_"
                              + search.table()
                              + "_"
                              + port
                              + search.formatTail()
                              + ")"
                          : select + search.table() + "_" + port + " WHERE " + search.filter())
              .collect(Collectors.joining(" UNION ALL "));
      // "+ 0" replaces Merge Append, which is sequential, by an asynchronous Append and a sort.
      headers =
          "SELECT * FROM ("
              + branches
              + ") u"
              + search.formatOrder(" + 0")
              + " LIMIT "
              + search.limit();
    }
    return queryHeaders(
        "SELECT dossier_id, port, row_to_json(t)::text FROM ("
            + headers
            + ") t"
            + search.formatOrder(""),
        parameters);
  }

  @Override
  List<String[]> fetchCollections(List<String> ports, Parameters parameters) throws SQLException {
    String template =
        Table.COLLECTIONS.stream()
            .map(
                table ->
                    """
            SELECT x.dossier_id, '%s', array_to_json(array_agg(r ORDER BY r.%s))::text FROM %s x, LATERAL (SELECT %s) r
            WHERE x.%s%s%s GROUP BY 1"""
                        .formatted(
                            table,
                            table.getKeyName(),
                            table,
                            table.getFieldNames(),
                            BOUND_IDS,
                            table.getSizeCap(),
                            isFederated && table == Table.PARTIES
                                ? " AND x.port IN ('" + String.join("','", ports) + "')"
                                : ""))
            .collect(Collectors.joining(" UNION ALL "));
    // Only literal ports prune the foreign partitions.
    return isFederated ? queryWithLiterals(template, parameters) : queryRows(template, parameters);
  }

  private List<String[]> queryWithLiterals(String template, Parameters parameters)
      throws SQLException {
    return executeSql(
        SqlTemplate.replacePlaceholders(template, name -> parameters.formatLiteral(name, false)));
  }
}
