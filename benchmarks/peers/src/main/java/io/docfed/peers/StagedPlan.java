package io.docfed.peers;

import static io.docfed.peers.Conditions.CARRIER;
import static io.docfed.peers.Conditions.COMMODITY;
import static io.docfed.peers.Conditions.DISPUTED;
import static io.docfed.peers.Conditions.FAILED;
import static io.docfed.peers.Conditions.PAID_DUTY;
import static io.docfed.peers.Conditions.RADIOLOGICAL;
import static io.docfed.peers.Conditions.TRADER;
import static io.docfed.peers.Conditions.UNPAID;
import static io.docfed.peers.Conditions.UNPAID_DUTY;
import static io.docfed.peers.Conditions.VALUABLE;
import static io.docfed.peers.PeerSession.BOUND_IDS;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.Search;
import io.docfed.peers.PeerSession.HeaderRow;
import io.docfed.peers.PeerSession.HeaderSearch;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One search by a hand-written plan that the client runs: find ids at the most selective source,
 * filter them at the next, take the top 50 headers, and fetch only those dossiers' collections.
 */
final class StagedPlan {
  private static final int MIN_IDS_TO_PUSH_LIMIT = 200;

  private final PeerSession session;
  private final Search search;
  private final Parameters parameters;
  private final String window;
  private final String idRange;

  StagedPlan(PeerSession session, CustomsGenerator data, Search search) {
    this.session = session;
    this.search = search;
    parameters = new Parameters(data, search);
    window = Conditions.formatWindow(search);
    idRange = Conditions.formatIdRange(search);
  }

  /** Returns the rows as a JSON array. */
  String runSearch() throws SQLException {
    return switch (search.queryClass()) {
      case CARRIER_FAILED_UNPAID ->
          assembleDossiers(searchByIds(findFailedAndUnpaid(), CARRIER, null));
      case LOOKUP ->
          assembleDossiers(
              searchHeaders(
                  "dossiers", Conditions.formatLookup(search), Search.RESULT_LIMIT, false));
      case TRADER_HISTORY ->
          assembleDossiers(
              searchHeaders("party_dossiers", TRADER + window, Search.RESULT_LIMIT, true));
      case COMMODITY_UNPAID -> assembleDossiers(findCommodityUnpaid());
      case RARE_INSPECTION ->
          assembleDossiers(
              searchByIds(
                  findIds(Table.INSPECTIONS, RADIOLOGICAL),
                  "transport_mode = :mode AND " + VALUABLE,
                  null));
      case NEVER_INSPECTED -> assembleDossiers(findNeverInspected());
      case EITHER_RISK ->
          assembleDossiers(
              searchByIds(
                  Longs.concat(
                      findIds(Table.INSPECTIONS, FAILED), findIds(Table.PAYMENTS, DISPUTED)),
                  "port = :port",
                  search.port()));
      case TOP_VALUE ->
          assembleDossiers(searchByIds(findIds(Table.INSPECTIONS, FAILED), "true", null));
      case DUTY_GAP -> assembleDossiers(findDutyGaps());
      case COUNT_BY_PORT ->
          bindIds(findIds(Table.INSPECTIONS, FAILED)) == 0
              ? "[]"
              : formatCounts(
                  session.queryRows(
                      "SELECT port, count(*) FROM dossiers WHERE "
                          + BOUND_IDS
                          + " AND "
                          + CARRIER
                          + window
                          + " GROUP BY port",
                      parameters));
    };
  }

  static String formatCounts(List<String[]> rows) {
    return rows.stream()
        .map(row -> "{\"port\":\"" + row[0] + "\",\"dossier_count\":" + row[1] + "}")
        .sorted()
        .collect(Collectors.joining(",", "[", "]"));
  }

  /**
   * Both sets are small, so PostgreSQL reads them whole; in Trino a second statement costs more
   * than a join.
   */
  private long[] findFailedAndUnpaid() throws SQLException {
    if (session instanceof TrinoSession) {
      return session.intersectIds(
          Table.INSPECTIONS, FAILED + idRange, Table.PAYMENTS, UNPAID_DUTY + idRange, parameters);
    }
    long[] failed = sortDistinct(findIds(Table.INSPECTIONS, FAILED));
    return Arrays.stream(findIds(Table.PAYMENTS, UNPAID_DUTY))
        .filter(id -> Arrays.binarySearch(failed, id) >= 0)
        .toArray();
  }

  private List<HeaderRow> findCommodityUnpaid() throws SQLException {
    // Trino pushes LIKE down, and PostgreSQL's generic plans need the range.
    String commodity =
        session instanceof TrinoSession
            ? "hs_code LIKE :pattern AND origin_country = :origin"
            : COMMODITY;
    long[] ids =
        sortDistinct(
            session.intersectIds(
                Table.LINE_ITEMS,
                commodity + idRange,
                Table.PAYMENTS,
                UNPAID + idRange,
                parameters));
    List<HeaderRow> headers = new ArrayList<>();
    for (int end = ids.length, size = 150;
        end > 0 && headers.size() < Search.RESULT_LIMIT;
        end -= size, size *= 4) {
      headers.addAll(
          searchByIds(Arrays.copyOfRange(ids, Math.max(0, end - size), end), "true", null));
    }
    return headers;
  }

  private List<HeaderRow> findNeverInspected() throws SQLException {
    int batchSize = 70;
    List<HeaderRow> headers = new ArrayList<>();
    List<HeaderRow> batch;
    do {
      batch =
          searchHeaders(
              "dossiers",
              CARRIER + " AND " + VALUABLE + " AND dossier_id <= :high",
              batchSize,
              true);
      if (bindIds(batch.stream().mapToLong(HeaderRow::id).toArray()) > 0) {
        long[] inspected = findIds(Table.INSPECTIONS, BOUND_IDS);
        batch.stream()
            .filter(header -> !Longs.contains(inspected, header.id()))
            .forEach(headers::add);
        parameters.setValue("high", batch.getLast().id() - 1);
      }
    } while (batch.size() == batchSize && headers.size() < Search.RESULT_LIMIT);
    return headers;
  }

  private List<HeaderRow> findDutyGaps() throws SQLException {
    String template =
        """
        SELECT dossier_id
        FROM (SELECT dossier_id, sum(duty) AS duty FROM line_items WHERE %s GROUP BY 1 HAVING sum(duty) > :threshold) l
        LEFT JOIN (SELECT dossier_id, sum(amount) AS paid FROM payments WHERE %s AND %s GROUP BY 1) p USING (dossier_id)
        WHERE duty - coalesce(paid, 0) > :threshold"""
            .formatted(BOUND_IDS, BOUND_IDS, PAID_DUTY);
    long[] candidates = sortDistinct(findIds(Table.PARTIES, TRADER + window));
    List<Long> matches = new ArrayList<>();
    for (int end = candidates.length, size = 2000;
        end > 0 && matches.size() < Search.RESULT_LIMIT;
        end -= size, size = Math.min(2 * size, 8000)) {
      bindIds(Arrays.copyOfRange(candidates, Math.max(0, end - size), end));
      session.queryRows(template, parameters).forEach(row -> matches.add(Long.valueOf(row[0])));
    }
    return searchByIds(Longs.toArray(matches), "true", null);
  }

  private long[] findIds(Table table, String filter) throws SQLException {
    return session.findIds(table.toString(), filter + idRange, parameters);
  }

  private List<HeaderRow> searchByIds(long[] ids, String filter, @Nullable String port)
      throws SQLException {
    int idCount = bindIds(ids);
    return idCount == 0
        ? List.of()
        : session.searchHeaders(
            new HeaderSearch(
                "dossiers",
                BOUND_IDS + " AND " + filter + window,
                search.queryClass().getOrderField(),
                Search.RESULT_LIMIT,
                port,
                idCount > MIN_IDS_TO_PUSH_LIMIT),
            parameters);
  }

  private List<HeaderRow> searchHeaders(String table, String filter, int limit, boolean pushLimit)
      throws SQLException {
    return session.searchHeaders(
        new HeaderSearch(
            table, filter, search.queryClass().getOrderField(), limit, null, pushLimit),
        parameters);
  }

  private String assembleDossiers(List<HeaderRow> matches) throws SQLException {
    List<HeaderRow> headers = matches.subList(0, Math.min(Search.RESULT_LIMIT, matches.size()));
    if (bindIds(headers.stream().mapToLong(HeaderRow::id).toArray()) == 0) {
      return "[]";
    }
    Map<String, String> collections = new HashMap<>();
    for (String[] row :
        session.fetchCollections(
            headers.stream().map(HeaderRow::port).distinct().toList(), parameters)) {
      collections.put(row[0] + row[1], row[2]);
    }
    StringBuilder rows = new StringBuilder();
    for (HeaderRow header : headers) {
      rows.append(rows.isEmpty() ? '[' : ',').append(header.json(), 0, header.json().length() - 1);
      for (Table table : Table.COLLECTIONS) {
        rows.append(",\"")
            .append(table)
            .append("\":")
            .append(collections.getOrDefault(header.id() + table.toString(), "[]"));
      }
      rows.append('}');
    }
    return rows.append(']').toString();
  }

  /** Sets the parameter {@code ids}, and returns its length. */
  @CanIgnoreReturnValue
  private int bindIds(long[] ids) {
    long[] distinctIds = sortDistinct(ids);
    parameters.setValue("ids", distinctIds);
    return distinctIds.length;
  }

  private static long[] sortDistinct(long[] ids) {
    long[] sorted = ids.clone();
    Arrays.sort(sorted);
    return IntStream.range(0, sorted.length)
        .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
        .mapToLong(index -> sorted[index])
        .toArray();
  }
}
