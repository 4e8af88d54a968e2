package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.Sql;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.CachedQuery;
import org.postgresql.core.Field;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandler;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;

/**
 * Sends several queries in one round trip and one transaction, each as its own prepared statement.
 * JDBC can do that only for one fixed sequence, so this uses the driver's executor. For one use.
 */
final class StatementBatch {
  private final BaseConnection connection;
  private final Map<String, Integer> typeIds;
  private final List<ResultSet> results = new ArrayList<>();

  /** Reads and extends typeIds, which maps a type's name to its OID. */
  StatementBatch(Connection connection, Map<String, Integer> typeIds) throws SQLException {
    this.connection = connection.unwrap(BaseConnection.class);
    this.typeIds = typeIds;
  }

  /**
   * Returns the result of each query that has succeeded. They are valid until the connection's next
   * use.
   */
  List<ResultSet> getResults() {
    return results;
  }

  /** Runs two queries or more, up to the first that fails. */
  void execute(List<Sql> statements) throws SQLException {
    QueryExecutor executor = connection.getQueryExecutor();
    Map<String, CachedQuery> borrowed = new HashMap<>();
    try {
      Query[] prepared = new Query[statements.size()];
      List<NativeQuery> parts = new ArrayList<>(prepared.length);
      for (int i = 0; i < prepared.length; i++) {
        Sql sql = statements.get(i);
        CachedQuery cached = borrowed.get(sql.text());
        if (cached == null) {
          // Without escape processing, the key differs from that of a PreparedStatement.
          cached =
              executor.borrowQueryByKey(
                  executor.createQueryKey(sql.text(), false, true, (String[]) null));
          borrowed.put(sql.text(), cached);
        }
        prepared[i] = cached.query;
        parts.add(
            new NativeQuery(
                cached.query.getNativeSql(),
                new int[sql.parameters().size()],
                true,
                cached.query.getSqlCommand()));
      }
      Query batch = executor.wrap(parts);
      // The new parts would each be parsed and planned again.
      System.arraycopy(
          prepared, 0, Objects.requireNonNull(batch.getSubqueries()), 0, prepared.length);
      executor.execute(
          batch,
          bindParameters(batch, statements),
          createHandler(),
          0,
          0,
          QueryExecutor.QUERY_SUPPRESS_BEGIN);
    } finally {
      borrowed.values().forEach(executor::releaseQuery);
    }
  }

  /** The driver would end the round trip after a statement that has a parameter without a type. */
  private ParameterList bindParameters(Query batch, List<Sql> statements) throws SQLException {
    ParameterList list = batch.createParameterList();
    int index = 1;
    for (Sql sql : statements) {
      for (Sql.Parameter parameter : sql.parameters()) {
        if (parameter.value() instanceof long[] numbers) {
          list.setBinaryParameter(index++, encodeArray(numbers), Oid.INT8_ARRAY);
        } else {
          list.setStringParameter(
              index++, (String) parameter.value(), resolveType(parameter.typeName()));
        }
      }
    }
    return list;
  }

  private int resolveType(String typeName) throws SQLException {
    Integer typeId = typeIds.get(typeName);
    if (typeId == null) {
      typeId =
          (int)
              Sql.of("SELECT {}::oid::bigint", Sql.bind(typeName, "regtype")).queryLong(connection);
      typeIds.put(typeName, typeId);
    }
    return typeId;
  }

  /**
   * Returns PostgreSQL's binary format: one dimension, no NULL, the type, the length and the lower
   * bound.
   */
  private static byte[] encodeArray(long[] numbers) {
    ByteBuffer array =
        ByteBuffer.allocate(5 * Integer.BYTES + numbers.length * (Integer.BYTES + Long.BYTES));
    array.putInt(1).putInt(0).putInt(Oid.INT8).putInt(numbers.length).putInt(1);
    for (long number : numbers) {
      array.putInt(Long.BYTES).putLong(number);
    }
    return array.array();
  }

  private ResultHandler createHandler() throws SQLException {
    BaseStatement owner = connection.createStatement().unwrap(BaseStatement.class);
    return new ResultHandlerBase() {
      @Override
      public void handleWarning(SQLWarning warning) {}

      @Override
      public void handleResultRows(
          Query query, Field[] fields, List<Tuple> rows, @Nullable ResultCursor cursor) {
        try {
          results.add(owner.createResultSet(query, fields, rows, cursor));
        } catch (SQLException e) {
          handleError(e);
        }
      }
    };
  }
}
