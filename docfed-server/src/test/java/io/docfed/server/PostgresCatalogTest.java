package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresCatalogTest extends JdbcTestBase {
  @Test
  void listsTablesAndColumnsThroughDatabaseMetaData() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(readColumn(metadata.getTables(null, null, "%", new String[] {"TABLE"}), 3))
        .containsExactly("lines", "orders", "reviews");
    assertThat(readColumn(metadata.getTables(null, "public", "ord%", null), 3))
        .containsExactly("orders");
    assertThat(readColumn(metadata.getColumns(null, null, "lines", "%"), 4))
        .containsExactly("order_id", "line_number", "product", "price");
    assertThat(readColumn(metadata.getColumns(null, "public", "lines", null), 6))
        .containsExactly("int8", "int4", "varchar", "numeric");
    assertThat(readColumn(metadata.getColumns(null, null, "orders", "total"), 9))
        .containsExactly("2");
    assertThat(readColumn(metadata.getColumns(null, null, "orders", "lines"), 6))
        .containsExactly("jsonb");
    assertThat(readColumn(metadata.getColumns(null, null, "orders", "due\\_date"), 17))
        .containsExactly("6");
    assertThat(readColumn(metadata.getSchemas(), 1)).contains("public");
    assertThat(readColumn(metadata.getCatalogs(), 1)).containsExactly("docfed");
    assertThat(readColumn(metadata.getPrimaryKeys(null, null, "orders"), 4)).isEmpty();
    assertThat(readColumn(metadata.getImportedKeys(null, null, "lines"), 4)).isEmpty();
    assertThat(readColumn(metadata.getIndexInfo(null, null, "lines", false, true), 6)).isEmpty();
    assertThat(readColumn(metadata.getTypeInfo(), 1)).contains("numeric");
    assertThat(connection.getSchema()).isEqualTo("public");
  }

  @Test
  void boundsTheWorkOfACatalogQuery() {
    assertFails(
        "SELECT count(*) FROM pg_attribute a, pg_attribute b, pg_attribute c, pg_attribute d, pg_attribute e, pg_attribute f",
        "54000",
        "steps");
  }

  @Test
  void answersEveryMethodOfDatabaseMetaData() throws SQLException, IllegalAccessException {
    DatabaseMetaData metadata = connection.getMetaData();
    Map<Class<?>, Object> argumentsByType = Map.of(int.class, 1, boolean.class, false);
    for (Method method : DatabaseMetaData.class.getDeclaredMethods()) {
      try {
        method.invoke(
            metadata,
            Arrays.stream(method.getParameterTypes()).map(argumentsByType::get).toArray());
      } catch (InvocationTargetException e) {
        assertThat(e.getCause())
            .as(method.getName())
            .isInstanceOf(SQLFeatureNotSupportedException.class)
            .hasMessageContaining("not yet implemented");
      }
    }
    assertThat(metadata.getSQLKeywords().split(","))
        .contains("ilike", "limit")
        .doesNotContain("select");
    assertThat(readColumn(metadata.getTypeInfo(), 1)).contains("_int8", "timestamptz");
  }

  @Test
  void filtersAJoinBeforeItEnumeratesTheCrossProduct() throws SQLException {
    StringBuilder tables = new StringBuilder("pg_attribute a0");
    StringBuilder conditions = new StringBuilder("a0.attname = 'total'");
    for (int i = 1; i < 10; i++) {
      tables.append(", pg_attribute a" + i);
      conditions.append(" AND a%d.attname = a%d.attname".formatted(i, i - 1));
    }
    assertThat(readColumn("SELECT a9.attname FROM " + tables + " WHERE " + conditions))
        .containsExactly("total");
    assertThat(readColumn("SELECT 1 FROM " + tables + ", pg_constraint")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT E'a\\tb' = 'a\tb' AND 0x10 = 1_6 /* /* */ */ FROM pg_database => t
          SELECT 10::float8 > 9::float8 => t
          SELECT 'v' IN ('r'::"char", 'view') AND NOT 'view' NOT IN ('r'::"char", 'value') FROM pg_database => t
          SELECT count(*) FROM pg_class WHERE relname NOT IN ((SELECT datname FROM pg_database WHERE false)) => 3
          SELECT quote_ident('a b') || quote_literal(true) || 1 => "a b"'true'1
          SELECT 'lines'::regclass::oid::regclass => lines
          SELECT oid::regtype FROM pg_type WHERE typname = '_int8' => bigint[]
          SELECT ARRAY['a b', NULL, 'null'] || nspname FROM pg_namespace WHERE oid = '11' => {"a b",NULL,"null",pg_catalog}
          SELECT pg_catalog.pg_class.relname FROM pg_class WHERE relname <> ALL ('{lines}') ORDER BY 1 DESC => reviews orders
          SELECT relname FROM pg_class WHERE relname NOT IN ('lines', NULL) UNION ALL VALUES ('none') => none
          SELECT attname FROM pg_attribute WHERE attname LIKE '%e/_d%' ESCAPE '/' => due_date
          SELECT attnum FROM pg_attribute WHERE attnum BETWEEN 9 AND 10 AND attname ~* '^[_R]' ORDER BY attnum::text => 10 9
          SELECT count(*) FROM pg_attribute GROUP BY attrelid HAVING max(attnum) < 10 ORDER BY 1 => 3 4
          SELECT string_agg(DISTINCT relname, ',') FILTER (WHERE relname > 'm') FROM pg_class, pg_type => orders,reviews
          SELECT array_agg(attnum ORDER BY attname) FROM pg_attribute WHERE attrelid = 'lines'::regclass => {2,1,4,3}
          SELECT count(*) || coalesce(avg(indnatts)::text, 'null') FROM pg_index => 0null
          SELECT count(*) FROM pg_index i RIGHT JOIN pg_class c ON true WHERE i.indrelid IS NULL => 3
          SELECT n FROM pg_database, unnest(ARRAY[5, NULL, 7]) WITH ORDINALITY t(v, n) ORDER BY v DESC NULLS LAST OFFSET 1 => 1 2
          WITH RECURSIVE t(n) AS (SELECT 1 FROM pg_database UNION SELECT n % 3 + 1 FROM t) SELECT n FROM t => 1 2 3
          SELECT table_name FROM information_schema.tables JOIN information_schema.columns USING (table_schema, table_name) WHERE column_name = 'price' => lines
          SELECT a || b FROM (SELECT unnest(current_schemas(true)) a, unnest(ARRAY[1, 2, 3]) b) t => pg_catalog1 public2 null
          SELECT trim(s[2]) FROM string_to_array(current_setting('DateStyle'), ',') s => MDY
          SELECT typinput FROM pg_type LEFT JOIN pg_proc p ON p.oid = typinput WHERE typname = '_oid' => array_in
          SELECT set_config('jit', 'on', true) || current_setting('JIT') => onon
          """)
  void computesAsPostgresqlDoes(String sql, String expected) throws SQLException {
    assertThat(String.join(" ", readColumn(sql))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 10::float8 > 9::float8 FROM pg_database => 0A000 => a cast to "float8"
          SELECT '10'::money > '9'::money => 0A000 => money
          SELECT 'abc'::varchar(1) FROM pg_database => 0A000 => varchar(1)
          SELECT 'a' < 'B' COLLATE "en_US" FROM pg_database => 0A000 => collation
          SELECT avg(attnum) FROM pg_attribute => 0A000 => avg
          SELECT 1 FROM pg_class FULL JOIN pg_type ON true => 0A000 => FULL
          SELECT 1 FROM pg_class, orders => 0A000 => orders
          SELECT trim(BOTH 'l' FROM relname) FROM pg_class => 0A000 => trim
          SELECT relname, count(*) FROM pg_class => 42803 => GROUP BY
          SELECT relname = 1 FROM pg_class => 42601 => name and integer
          SELECT 9223372036854775807 + 1 FROM pg_database => 22003 => bigint out of range
          SELECT 70000::int2 FROM pg_database => 22003 => smallint out of range
          SELECT absent FROM pg_class LEFT JOIN pg_index ON true => 42703 => absent
          SELECT 'absent'::regclass => 42P01 => absent
          WITH RECURSIVE t AS (SELECT datname::text FROM pg_database UNION ALL SELECT datname || datname FROM t) SELECT * FROM t => 54000 => steps
          """)
  void refusesWhatItCannotCompute(String sql, String sqlState, String messagePart) {
    assertFails(sql, sqlState, messagePart);
  }
}
