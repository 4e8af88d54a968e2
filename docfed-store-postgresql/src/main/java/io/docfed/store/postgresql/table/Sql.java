package io.docfed.store.postgresql.table;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/** A piece of SQL and the values of its placeholders. Data only ever enters as a parameter. */
public record Sql(String text, List<Parameter> parameters) {
  public static final Sql TRUE = of("TRUE");
  public static final Sql FALSE = of("FALSE");

  private static final Pattern QUOTED_OR_QUESTION_MARK = Pattern.compile("'[^']*'|\"[^\"]*\"|[?]");

  /**
   * The value of a placeholder, and the type that the statement casts it to.
   *
   * @param value a String with a literal of the type, a {@code long[]} or a {@code byte[][]}
   */
  public record Parameter(Object value, String typeName) {}

  /** Converts the current row of a result. */
  public interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  /** Replaces each {@code {}} of the template with a part: a Sql, or trusted text. */
  public static Sql of(String template, Object... parts) {
    Builder sql = new Builder();
    int start = 0;
    for (Object part : parts) {
      int end = template.indexOf("{}", start);
      sql.text.append(template, start, end);
      start = end + 2;
      if (part instanceof Sql fragment) {
        sql.append(fragment);
      } else {
        sql.text.append(part);
      }
    }
    sql.text.append(template, start, template.length());
    return sql.build();
  }

  public static Sql bind(Object value, String typeName) {
    return new Sql("?::" + typeName, List.of(new Parameter(value, typeName)));
  }

  public static Sql bindLong(long value) {
    return bind(Long.toString(value), "bigint");
  }

  public static Sql bindArray(List<? extends @Nullable String> literals, String elementType) {
    StringBuilder array = new StringBuilder("{");
    for (String literal : literals) {
      if (literal == null) {
        return of("{}::{}[]", bindNullableTexts(literals), elementType);
      }
      if (array.length() > 1) {
        array.append(',');
      }
      array.append('"').append(literal.replace("\\", "\\\\").replace("\"", "\\\"")).append('"');
    }
    return bind(array.append('}').toString(), elementType + "[]");
  }

  /**
   * Like {@link #bindArray} of the type text, with one statement for arrays with and without nulls.
   * An array literal has no NULL if array_nulls is off, so an unused text stands for it.
   */
  public static Sql bindNullableTexts(List<? extends @Nullable String> texts) {
    String marker = "";
    while (texts.stream().anyMatch(marker::equals)) {
      marker = UUID.randomUUID().toString();
    }
    List<String> literals = new ArrayList<>(texts.size());
    for (String text : texts) {
      literals.add(text == null ? marker : text);
    }
    return of("array_replace({}, {}, NULL)", bindArray(literals, "text"), bind(marker, "text"));
  }

  public static Sql join(String separator, List<Sql> parts) {
    return joinExcept(separator, parts, null);
  }

  private static Sql joinExcept(String separator, List<Sql> parts, @Nullable Sql neutralPart) {
    Builder sql = new Builder();
    int count = 0;
    for (Sql part : parts) {
      if (neutralPart == null || !part.text.equals(neutralPart.text)) {
        sql.text.append(count++ == 0 ? "" : separator);
        sql.append(part);
      }
    }
    return count == 0 && neutralPart != null ? neutralPart : sql.build();
  }

  public static Sql and(List<Sql> conditions) {
    return joinExcept(" AND ", conditions, TRUE);
  }

  public static Sql and(Sql... conditions) {
    return and(Arrays.asList(conditions));
  }

  /** Returns the disjunction in parentheses, or {@link #FALSE} if every condition is that. */
  public static Sql or(List<Sql> conditions) {
    Sql disjunction = joinExcept(" OR ", conditions, FALSE);
    return disjunction.equals(FALSE) ? FALSE : of("({})", disjunction);
  }

  /** Restricts this call of an aggregate function to the rows that satisfy the condition. */
  public Sql filterRows(Sql condition) {
    return condition.equals(TRUE) ? this : of("({} FILTER (WHERE {}))", this, condition);
  }

  /** Returns about the size of the text and the parameters on the wire. */
  public int estimateBytes() {
    int byteCount = text.length();
    for (Parameter parameter : parameters) {
      byteCount +=
          parameter.value() instanceof long[] numbers
              ? numbers.length * (Integer.BYTES + Long.BYTES)
              : parameter.value().toString().length();
    }
    return byteCount;
  }

  /** Doubles each ? outside of quotes in SQL from the catalog, so that it is no placeholder. */
  public static String escapeOperators(String text) {
    return QUOTED_OR_QUESTION_MARK
        .matcher(text)
        .replaceAll(match -> match.group().equals("?") ? "??" : "$0");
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
    for (Parameter parameter : parameters) {
      if (parameter.value() instanceof String) {
        statement.setObject(index++, parameter.value(), Types.OTHER);
      } else {
        statement.setObject(index++, parameter.value());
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
    return query(connection, reusesPlan, result -> readRows(result, reader));
  }

  /** Like {@link #queryRows}, but the reader gets the result before its first row. */
  public <T> T query(Connection connection, boolean reusesPlan, RowReader<T> reader)
      throws SQLException {
    try (PreparedStatement statement = prepare(connection)) {
      if (!reusesPlan) {
        statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      }
      try (ResultSet result = statement.executeQuery()) {
        return reader.readRow(result);
      }
    }
  }

  public static <T> List<T> readRows(ResultSet result, RowReader<T> reader) throws SQLException {
    List<T> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(reader.readRow(result));
    }
    return rows;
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

  private static final class Builder {
    final StringBuilder text = new StringBuilder(128);
    private final List<Parameter> parameters = new ArrayList<>();

    void append(Sql sql) {
      text.append(sql.text);
      for (int i = 0; i < sql.parameters.size(); i++) {
        parameters.add(sql.parameters.get(i));
      }
    }

    Sql build() {
      return new Sql(text.toString(), parameters);
    }
  }
}
