package io.docfed.peers;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client's connection to a peer, and the stages whose SQL differs between the peers. */
abstract class PeerSession implements AutoCloseable {
  /** The condition that binds the parameter {@code ids}. */
  static final String BOUND_IDS = "dossier_id = ANY(:ids)";

  /** A header as JSON, with the columns that later stages need. */
  record HeaderRow(long id, String port, String json) {}

  /**
   * A search of the headers of all ports, or of one.
   *
   * @param table {@code dossiers} or {@code party_dossiers}
   * @param pushLimit whether each port should sort and limit, which is faster only if it has many
   *     matches
   */
  record HeaderSearch(
      String table,
      String filter,
      String orderField,
      int limit,
      @Nullable String port,
      boolean pushLimit) {
    String formatOrder(String suffix) {
      return " ORDER BY "
          + (orderField.equals("dossier_id") ? "" : orderField + " DESC, ")
          + "dossier_id"
          + suffix
          + " DESC";
    }

    String formatTail() {
      return " WHERE " + filter + formatOrder("") + " LIMIT " + limit;
    }
  }

  private final Connection connection;

  PeerSession(Connection connection) {
    this.connection = connection;
  }

  abstract List<String[]> queryRows(String template, Parameters parameters) throws SQLException;

  /** Returns the ids of the matching rows, possibly repeated. */
  abstract long[] findIds(String table, String filter, Parameters parameters) throws SQLException;

  /** Returns the ids that match at both tables, where the first is the more selective. */
  abstract long[] intersectIds(
      Table first, String firstFilter, Table second, String secondFilter, Parameters parameters)
      throws SQLException;

  abstract List<HeaderRow> searchHeaders(HeaderSearch search, Parameters parameters)
      throws SQLException;

  /**
   * Returns (id, collection name, JSON array) for the parameter {@code ids}, without empty arrays.
   */
  abstract List<String[]> fetchCollections(List<String> ports, Parameters parameters)
      throws SQLException;

  /** Runs the stages of one search. */
  String runStages(StagedPlan plan) throws SQLException {
    return plan.runSearch();
  }

  @CanIgnoreReturnValue
  final List<String[]> executeSql(String sql) throws SQLException {
    List<String[]> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        int columnCount = result.getMetaData().getColumnCount();
        while (result.next()) {
          String[] row = new String[columnCount];
          for (int column = 0; column < columnCount; column++) {
            row[column] = result.getString(column + 1);
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }

  /**
   * Runs a statement whose one value is a comma-separated list of ids, empty or NULL if there is
   * none.
   */
  final long[] queryIdList(String template, Parameters parameters) throws SQLException {
    String list = Strings.nullToEmpty(queryRows(template, parameters).getFirst()[0]);
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(list)
        .mapToLong(Long::parseLong)
        .toArray();
  }

  final List<HeaderRow> queryHeaders(String template, Parameters parameters) throws SQLException {
    return queryRows(template, parameters).stream()
        .map(row -> new HeaderRow(Long.parseLong(row[0]), row[1], row[2]))
        .toList();
  }

  @Override
  public final void close() throws SQLException {
    connection.close();
  }
}
