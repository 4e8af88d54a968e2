package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A parameter gives the answer that a literal of its described type gives. */
class ParameterTypeTest extends JdbcTestBase {
  /** The driver turns ? into $1, and sends a value of type OTHER without declaring a type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT sum(price * ?) + sum(line_number * $1) FROM lines | 0.19 | numeric
          SELECT count(*) FILTER (WHERE price > ?) FROM lines WHERE line_number < $1 | 1.4 | numeric
          SELECT count(*) FROM orders WHERE ?::timestamp IS NULL OR due_date < $1 | 2026-12-24 12:00 | timestamp
          SELECT count(*) + 0 * ?::int FROM lines WHERE line_number::text = $1::text | 01 | int4
          SELECT max(?::text) FROM lines WHERE line_number = $1::int | 01 | varchar
          """)
  void reusedParameterHasOneValue(String sql, String value, String typeName) throws SQLException {
    String literal = "'" + value + "'::" + typeName;
    List<String> expected = readColumn(sql.replace("?", literal).replace("$1", literal));
    PreparedStatement statement = connection.prepareStatement(sql);
    assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo(typeName);

    statement.setObject(1, value, Types.OTHER);

    assertThat(readColumn(statement.executeQuery(), 1)).isEqualTo(expected).doesNotContain("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          due_date = ANY (?)                                  | timestamptz | 2026-12-24 00:00:00+01 | 1
          due_date = ANY (?)                                  | timestamptz | 2026-12-24 01:00:00+01 | 0
          due_date = ANY (?::timestamptz[])                   | date        | 2026-12-24             | 1
          due_date = ANY (?::timestamptz[])                   | varchar     | 2026-12-24 00:00:00    | 1
          due_date = ANY (?::date[])                          | timestamptz | 2026-12-24 00:30:00+01 | 1
          due_date = ANY (?)                                  | timestamp   | 2026-12-24 00:00:00    | 1
          due_date < ALL (?)                                  | timestamp   | 2026-12-24 12:00:00    | 1
          due_date::timestamptz = ANY (?)                     | date        | 2026-12-24             | 1
          due_date::timestamptz = ANY (?::date[])             | varchar     | 2026-12-24             | 1
          """)
  void arrayElementsUseTheSessionTimeZone(
      String condition, String elementType, String element, String expectedCount)
      throws SQLException {
    execute("SET TIME ZONE 'Europe/Berlin'");
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT count(*) FROM orders WHERE order_id = 3 AND " + condition);

    statement.setArray(1, connection.createArrayOf(elementType, new String[] {element}));

    assertThat(readColumn(statement.executeQuery(), 1)).containsExactly(expectedCount);
  }
}
