package io.docfed.store.jdbc.table;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/**
 * A piece of SQL and the values of its placeholders. Data only ever enters as a parameter.
 *
 * @param parameters a String is the literal of the type that its placeholder is cast to. Others are
 *     {@code long[]} and {@code byte[][]}
 */
public record Sql(String text, List<Object> parameters) {
  public static final Sql TRUE = of("TRUE");
  public static final Sql FALSE = of("FALSE");

  /** Converts the current row of a result. */
  public interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  /** Replaces each {@code {}} of the template with a part: a Sql, or trusted text. */
  public static Sql of(String template, Object... parts) {
    StringBuilder text = new StringBuilder();
    List<Object> parameters = new ArrayList<>();
    int start = 0;
    for (Object part : parts) {
      int end = template.indexOf("{}", start);
      text.append(template, start, end);
      start = end + 2;
      if (part instanceof Sql sql) {
        text.append(sql.text);
        parameters.addAll(sql.parameters);
      } else {
        text.append(part);
      }
    }
    return new Sql(text.append(template, start, template.length()).toString(), parameters);
  }

  public static Sql bind(Object value, String typeName) {
    return new Sql("?::" + typeName, List.of(value));
  }

  public static Sql bindLong(long value) {
    return bind(Long.toString(value), "bigint");
  }

  public static Sql bindArray(List<? extends @Nullable String> literals, String elementType) {
    StringBuilder array = new StringBuilder("{");
    for (String literal : literals) {
      if (array.length() > 1) {
        array.append(',');
      }
      if (literal == null) {
        array.append("NULL");
      } else {
        array.append('"').append(literal.replace("\\", "\\\\").replace("\"", "\\\"")).append('"');
      }
    }
    return bind(array.append('}').toString(), elementType + "[]");
  }

  public static Sql join(String separator, List<Sql> parts) {
    return of(String.join(separator, Collections.nCopies(parts.size(), "{}")), parts.toArray());
  }

  public static Sql and(List<Sql> conditions) {
    List<Sql> effective = conditions.stream().filter(condition -> !condition.equals(TRUE)).toList();
    return effective.isEmpty() ? TRUE : join(" AND ", effective);
  }

  public static Sql and(Sql... conditions) {
    return and(Arrays.asList(conditions));
  }

  /** Returns the disjunction in parentheses, or {@link #FALSE} if every condition is that. */
  public static Sql or(List<Sql> conditions) {
    List<Sql> effective =
        conditions.stream().filter(condition -> !condition.equals(FALSE)).toList();
    return effective.isEmpty() ? FALSE : of("({})", join(" OR ", effective));
  }

  /** Restricts this call of an aggregate function to the rows that satisfy the condition. */
  public Sql filterRows(Sql condition) {
    return condition.equals(TRUE) ? this : of("({} FILTER (WHERE {}))", this, condition);
  }

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Quotes trusted text, for where the planner must see a constant. */
  public static String quoteLiteral(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns the statement with its parameters set. The driver caches its server-side plan. */
  public PreparedStatement prepare(Connection connection) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(text);
    int index = 1;
    for (Object parameter : parameters) {
      if (parameter instanceof String) {
        statement.setObject(index++, parameter, Types.OTHER);
      } else {
        statement.setObject(index++, parameter);
      }
    }
    return statement;
  }

  public void execute(Connection connection) throws SQLException {
    try (PreparedStatement statement = prepare(connection)) {
      statement.execute();
    }
  }

  public <T> List<T> queryRows(Connection connection, RowReader<T> reader) throws SQLException {
    return queryRows(connection, true, reader);
  }

  /** Unless reusesPlan is true, the server plans the statement for these parameter values. */
  public <T> List<T> queryRows(Connection connection, boolean reusesPlan, RowReader<T> reader)
      throws SQLException {
    try (PreparedStatement statement = prepare(connection)) {
      if (!reusesPlan) {
        statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      }
      List<T> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          rows.add(reader.readRow(result));
        }
      }
      return rows;
    }
  }

  public List<String> queryStrings(Connection connection) throws SQLException {
    return queryRows(connection, row -> row.getString(1));
  }

  public long queryLong(Connection connection) throws SQLException {
    return queryRows(connection, row -> row.getLong(1)).getFirst();
  }

  /** Returns whether this query has a row. */
  public boolean queryExists(Connection connection) throws SQLException {
    return of("SELECT EXISTS ({})::int", this).queryLong(connection) != 0;
  }
}
