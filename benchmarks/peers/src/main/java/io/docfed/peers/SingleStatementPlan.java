package io.docfed.peers;

import static io.docfed.peers.Conditions.CARRIER;
import static io.docfed.peers.Conditions.FAILED;
import static io.docfed.peers.Conditions.TRADER;
import static io.docfed.peers.Conditions.VALUABLE;

import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.Search;
import java.sql.SQLException;
import java.util.stream.Collectors;

/**
 * A search as one statement on the central warehouse, with the window's id range on every table.
 */
final class SingleStatementPlan {
  private static final String COLLECTION_COLUMNS =
      Table.COLLECTIONS.stream()
          .map(
              table ->
                  "(SELECT coalesce(array_agg(r), '{}') FROM (SELECT %s FROM %s x WHERE x.dossier_id = t.dossier_id%s ORDER BY 1) r) AS %s"
                      .formatted(table.getFieldNames(), table, table.getSizeCap(), table))
          .collect(Collectors.joining(", "));

  private SingleStatementPlan() {}

  /** Returns the rows as a JSON array. {@code classFilter} lacks the date window. */
  static String runSearch(
      PeerSession session, CustomsGenerator data, Search search, String classFilter)
      throws SQLException {
    Parameters parameters = new Parameters(data, search);
    String filter =
        classFilter + Conditions.formatWindow(search) + Conditions.formatIdRange(search);
    if (search.queryClass() == QueryClass.COUNT_BY_PORT) {
      return StagedPlan.formatCounts(
          session.queryRows(
              "SELECT port, count(*) FROM dossiers d WHERE " + filter + " GROUP BY port",
              parameters));
    }
    String table = search.queryClass() == QueryClass.TRADER_HISTORY ? "party_dossiers" : "dossiers";
    var headers =
        new PeerSession.HeaderSearch(
            table, filter, search.queryClass().getOrderField(), Search.RESULT_LIMIT, null, true);
    return session
        .queryRows(
            "SELECT row_to_json(o)::text FROM (SELECT t.*, "
                + COLLECTION_COLUMNS
                + " FROM (SELECT "
                + Table.HEADER_COLUMNS
                + " FROM "
                + table
                + " d"
                + headers.formatTail()
                + ") t) o"
                + headers.formatOrder(""),
            parameters)
        .stream()
        .map(row -> row[0])
        .collect(Collectors.joining(",", "[", "]"));
  }

  /** Returns the class's filter as subqueries on the collections' tables. */
  static String formatFilter(Search search) {
    String failed = formatExists(search, Table.INSPECTIONS, FAILED);
    return switch (search.queryClass()) {
      case CARRIER_FAILED_UNPAID ->
          CARRIER
              + " AND "
              + failed
              + " AND "
              + formatExists(search, Table.PAYMENTS, Conditions.UNPAID_DUTY);
      case LOOKUP -> Conditions.formatLookup(search);
      case TRADER_HISTORY -> TRADER;
      case COMMODITY_UNPAID ->
          formatExists(search, Table.LINE_ITEMS, Conditions.COMMODITY)
              + " AND "
              + formatExists(search, Table.PAYMENTS, Conditions.UNPAID);
      case RARE_INSPECTION ->
          formatExists(search, Table.INSPECTIONS, Conditions.RADIOLOGICAL)
              + " AND transport_mode = :mode AND "
              + VALUABLE;
      case NEVER_INSPECTED ->
          CARRIER
              + " AND "
              + VALUABLE
              + " AND NOT "
              + formatExists(search, Table.INSPECTIONS, "true");
      case EITHER_RISK ->
          "port = :port AND ("
              + failed
              + " OR "
              + formatExists(search, Table.PAYMENTS, Conditions.DISPUTED)
              + ")";
      case TOP_VALUE -> failed;
      case DUTY_GAP ->
          formatExists(search, Table.PARTIES, TRADER)
              + " AND (SELECT sum(duty) FROM line_items l WHERE l.dossier_id = d.dossier_id)"
              + " - coalesce((SELECT sum(amount) FROM payments p WHERE p.dossier_id = d.dossier_id AND "
              + Conditions.PAID_DUTY
              + "), 0) > :threshold";
      case COUNT_BY_PORT -> CARRIER + " AND " + failed;
    };
  }

  private static String formatExists(Search search, Table table, String filter) {
    return "EXISTS (SELECT 1 FROM "
        + table
        + " x WHERE x.dossier_id = d.dossier_id AND "
        + filter
        + Conditions.formatIdRange(search)
        + ")";
  }
}
