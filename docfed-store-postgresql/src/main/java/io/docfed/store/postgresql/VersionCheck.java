package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.CatalogVersion;
import io.docfed.store.postgresql.table.Sql;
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

  /**
   * The files that hold the rows of some relations: theirs, their partitions', and those of the
   * tables that a view reads. No snapshot hides a new file.
   */
  private static final String FILES =
      "(SELECT string_agg(concat(id, '/', pg_relation_filenode(id)), ' ' ORDER BY id) FROM {})";

  private final CatalogVersion version;
  private final Sql comparison;
  private final Set<Long> verifiedTimes = ConcurrentHashMap.newKeySet();

  VersionCheck(Connection connection, CatalogVersion version) throws SQLException {
    this.version = version;
    Sql files =
        Sql.of(
            FILES, CatalogTable.selectReadRelations(Sql.of("{}", version.arguments().getFirst())));
    comparison =
        Sql.of(
            "SELECT WHERE {} = {} AND {} = {}",
            CatalogVersion.formatExpression(version.arguments()),
            Sql.quoteLiteral(version.text()),
            files,
            Sql.quoteLiteral(Sql.of("SELECT {}", files).queryStrings(connection).getFirst()));
  }

  /** Reads the catalog. */
  boolean isCurrent(Connection connection) throws SQLException {
    return comparison.queryExists(connection);
  }

  @Override
  public Sql getSelectList() {
    return Sql.of(
        "(1e6 * date_part('epoch', 'now'::timestamptz))::bigint, cardinality({}) + cardinality({})",
        version.arguments().get(0),
        version.arguments().get(1));
  }

  @Override
  public boolean holds(Connection connection, ResultSet row, int firstIndex) throws SQLException {
    long analysisTime = row.getLong(firstIndex);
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
