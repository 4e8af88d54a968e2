package io.docfed.store.postgresql;

import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.RowSample;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.value.Row;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Estimates sizes with the database's planner, and samples rows. */
final class StatisticsQuery {
  /** The planner's estimate is arbitrary for a table that was never analyzed. */
  private static final int MAX_EXACT_COUNT = 20_000;

  /** Rows of one page are alike, so only one in this many of the sampled pages' rows is kept. */
  private static final int PAGE_OVERSAMPLING = 50;

  private static final Pattern ROW_ESTIMATE = Pattern.compile("rows=(\\d+)");

  private StatisticsQuery() {}

  static StatisticsResult run(Connection connection, List<MappedTable> tables, int sampleSize)
      throws SQLException {
    long documentCount = 0;
    IdRange idRange = IdRange.empty(tables.getFirst().getIdentity().getMapping().getField().type());
    List<StatisticsResult.FragmentSample> samples = new ArrayList<>();
    for (MappedTable table : tables) {
      long rowCount = estimateCount(connection, Sql.of("SELECT FROM {} t", table.getRelation()));
      samples.add(
          new StatisticsResult.FragmentSample(
              table.getMapping().getFragment().index(),
              rowCount,
              sampleRows(connection, table, rowCount, sampleSize)));
      if (table.isHeader() || !tables.getFirst().isHeader()) {
        Sql ids =
            Sql.of(
                "SELECT DISTINCT {} FROM {} t",
                table.getIdentity().getValue("t"),
                table.getRelation());
        documentCount =
            Math.max(documentCount, table.isHeader() ? rowCount : estimateCount(connection, ids));
        idRange = idRange.span(readIdRange(connection, table, idRange));
      }
    }
    return new StatisticsResult(documentCount, idRange, samples);
  }

  private static long estimateCount(Connection connection, Sql query) throws SQLException {
    Matcher matcher =
        ROW_ESTIMATE.matcher(Sql.of("EXPLAIN {}", query).queryStrings(connection).getFirst());
    long estimate = matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    return estimate > MAX_EXACT_COUNT
        ? estimate
        : Sql.of("SELECT count(*) FROM ({} LIMIT {}) d", query, MAX_EXACT_COUNT)
            .queryLong(connection);
  }

  private static IdRange readIdRange(Connection connection, MappedTable table, IdRange defaultRange)
      throws SQLException {
    Sql ids =
        Sql.of(
            "SELECT {} FROM {} t WHERE {} AND NOT ({}) ORDER BY 1",
            table.getIdentity().getSortKey("t"),
            table.getRelation(),
            table.matchRange("t", IdRange.atLeast(table.getSmallestId())),
            table.getIdentity().matchOutOfRange("t"));
    List<DocumentId> ends =
        Sql.of("({} LIMIT 1) UNION ALL ({} DESC LIMIT 1)", ids, ids)
            .queryRows(connection, row -> table.readId(row, 1));
    return ends.isEmpty()
        ? defaultRange
        : IdRange.closed(Collections.min(ends), Collections.max(ends));
  }

  /**
   * A row that does not fit the view is omitted: it is an error only for the queries that read it.
   */
  private static List<Row> sampleRows(
      Connection connection, MappedTable table, long rowCount, int sampleSize) throws SQLException {
    List<Field> fields = table.getMapping().view().fields();
    String percent =
        String.valueOf(
            Math.min(100, 100.0 * PAGE_OVERSAMPLING * sampleSize / Math.max(1, rowCount)));
    // The driver buffers the whole result, so the server ends it at the byte limit.
    String rowBytes =
        table.listColumns().stream()
            .map(
                column ->
                    "coalesce(octet_length(t.%s::text), 0)::bigint".formatted(column.getSqlName()))
            .collect(Collectors.joining(" + "));
    return Sql.of(
            "SELECT {} FROM (SELECT t.*,"
                + " sum({}) OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS docfed_offset"
                + " FROM (SELECT {} FROM {} ORDER BY random() LIMIT {}) t) t"
                + " WHERE coalesce(docfed_offset, 0) < {}",
            table.selectFields("t", fields),
            rowBytes,
            MappedTable.joinNames(table.listColumns()),
            table.selectSample(Sql.bind(percent, "real")),
            Sql.bindLong(sampleSize),
            Sql.bindLong(RowSample.MAX_BYTES))
        .queryRows(connection, row -> tryReadRow(table, fields, row))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<Row> tryReadRow(MappedTable table, List<Field> fields, ResultSet row)
      throws SQLException {
    try {
      return Optional.of(table.readRow(fields, row, 1).truncateTexts(RowSample.MAX_TEXT_LENGTH));
    } catch (DocfedException e) {
      return Optional.empty();
    }
  }
}
