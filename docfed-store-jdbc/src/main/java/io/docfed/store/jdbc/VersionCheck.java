package io.docfed.store.jdbc;

import io.docfed.store.jdbc.table.CatalogVersion;
import io.docfed.store.jdbc.table.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks whether a read-only source's tables' definitions are the bound ones, mostly without
 * reading the catalog, which takes longer than a quick subquery.
 *
 * <p>The server converts the literal {@code 'now'} when it analyzes a prepared statement, and
 * analyzes it again after any DDL on a relation that it names. So a time that has passed the full
 * comparison once proves that nothing has changed since. Thread-safe.
 */
final class VersionCheck implements ReadPipeline.Postcondition {
  private static final int MAX_TIME_COUNT = 1024;

  private final CatalogVersion version;
  private final Sql comparison;
  private final Set<Double> verifiedTimes = ConcurrentHashMap.newKeySet();

  VersionCheck(CatalogVersion version) {
    this.version = version;
    comparison =
        Sql.of(
            "SELECT WHERE {} = {}",
            CatalogVersion.formatExpression(version.arguments()),
            Sql.quoteLiteral(version.text()));
  }

  /** Reads the catalog. */
  boolean isCurrent(Connection connection) throws SQLException {
    return comparison.queryExists(connection);
  }

  @Override
  public Sql getSelectList() {
    return Sql.of(
        "date_part('epoch', 'now'::timestamptz), cardinality({}) + cardinality({})",
        version.arguments().get(0),
        version.arguments().get(1));
  }

  @Override
  public boolean holds(Connection connection, ResultSet row, int firstIndex) throws SQLException {
    double analysisTime = row.getDouble(firstIndex);
    // A change of an enum's labels invalidates no statement.
    if (!version.hasEnums() && verifiedTimes.contains(analysisTime)) {
      return true;
    }
    if (!isCurrent(connection)) {
      return false;
    }
    if (verifiedTimes.size() >= MAX_TIME_COUNT) {
      verifiedTimes.clear();
    }
    verifiedTimes.add(analysisTime);
    return true;
  }
}
