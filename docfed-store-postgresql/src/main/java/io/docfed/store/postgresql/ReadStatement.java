package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * A subquery as one statement.
 *
 * @param hasOnePlan whether the best plan is the same for all parameter values
 * @param sizeClass distinguishes executions of one text whose costs differ by orders of magnitude
 * @param reader converts the whole result. It returns nothing if that needs further statements
 */
record ReadStatement<T>(
    Sql sql, boolean hasOnePlan, int sizeClass, Sql.RowReader<Optional<T>> reader) {
  /** Returns about the logarithm of the count to the base 4. */
  static int classifySize(int count) {
    return (Integer.SIZE + 1 - Integer.numberOfLeadingZeros(count)) / 2;
  }

  /** Runs a statement whose reader needs no further one. */
  T run(Connection connection) throws SQLException {
    return sql.query(connection, hasOnePlan, reader).orElseThrow();
  }
}
