package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.store.mysql.TestServer.Product;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Each value must be the expected one both in the binary log and in a scan. */
@ParameterizedClass
@EnumSource
class ColumnTypeTest {
  private static final String LENIENT_MODE =
      "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+02:00'; ";

  @Parameter Product product;

  /** Each pair is a literal and the field's value, separated by an arrow. */
  private void assertValues(String columnType, String fieldType, String options, String... pairs)
      throws Exception {
    List<String> expected = new ArrayList<>();
    StringJoiner values = new StringJoiner(", ");
    for (String pair : pairs) {
      String[] parts = pair.split(" -> ", 2);
      values.add("(%d, %s, 7)".formatted(expected.size(), parts[0]));
      expected.add("%d|%s|7".formatted(expected.size(), parts[parts.length - 1]));
    }
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product),
            "CREATE TABLE orders (id int PRIMARY KEY, v %s NULL, tail int)".formatted(columnType),
            "identity: {id: BIGINT}, fields: {v: '%s?', tail: INTEGER}".formatted(fieldType),
            options)) {
      source.load();
      source.execute(LENIENT_MODE + "INSERT INTO orders VALUES " + values);
      assertThat(source.readMirror()).as("the stream of " + columnType).isEqualTo(expected);
      source.load();
      assertThat(source.readMirror()).as("the scan of " + columnType).isEqualTo(expected);
    }
  }

  @Test
  void readsIntegers() throws Exception {
    assertValues("tinyint", "INTEGER", "", "-128", "127", "null");
    assertValues("tinyint unsigned", "INTEGER", "", "255");
    assertValues("smallint unsigned", "INTEGER", "", "65535");
    assertValues("mediumint", "INTEGER", "", "-8388608", "-1", "8388607");
    assertValues("mediumint unsigned", "INTEGER", "", "16777215");
    assertValues("int unsigned", "INTEGER", "", "2147483647", "2147483648 -> invalid");
    assertValues("int zerofill", "VARCHAR", "", "42", "4294967295");
    assertValues("bigint", "BIGINT", "", "-9223372036854775807", "9223372036854775807");
    assertValues(
        "bigint unsigned", "BIGINT", "", "9223372036854775807", "18446744073709551615 -> invalid");
    assertValues("bigint unsigned", "VARCHAR", "", "18446744073709551615");
    assertValues("boolean", "BOOLEAN", "", "true", "false", "2 -> invalid");
    assertValues("bit(1)", "BOOLEAN", "", "true", "false");
    assertValues("bit(10)", "INTEGER", "", "513", "48");
    assertValues("bit(64)", "VARCHAR", "", "18446744073709551614");
    assertValues("year", "INTEGER", "", "1901", "2155", "0");
  }

  @Test
  void readsFractions() throws Exception {
    assertValues("decimal(12,2)", "DECIMAL(12,2)", "", "-9999999999.99", "0.05", "-0.01", "0.00");
    assertValues("decimal(6,3) zerofill", "VARCHAR", "", "1.500");
    assertValues("decimal(6,3)", "DECIMAL(6,2)", "", "1.500 -> 1.50", "1.501 -> invalid");
    assertValues("decimal(9,9)", "VARCHAR", "", "-0.000000001");
    assertValues(
        "decimal(65,30)",
        "VARCHAR",
        "",
        "-12345678901234567890123456789012345.000000001234567890123456789012");
    assertValues("float", "DOUBLE", "", "0.1", "16777215 -> 1.6777215E7", "1.2345678");
    assertValues("float(7,2)", "DECIMAL(7,2)", "", "19.99");
    assertValues("double(9,2)", "DOUBLE", "", "19.99", "1.14", "-0.07");
    assertValues("double(10,2)", "DECIMAL(10,2)", "", "1.14", "-0.07");
    assertValues("float(12,2)", "DECIMAL(12,2)", "", "1234567.88", "1234567.62");
    assertValues(
        "double", "DOUBLE", "", "0.30000000000000004", "-1.7976931348623157E308", "4.9E-324");
  }

  @Test
  void readsTimes() throws Exception {
    assertValues(
        "date",
        "DATE",
        "",
        "'9999-12-31' -> 9999-12-31",
        "'0000-00-00' -> invalid",
        "'2026-02-30' -> invalid",
        "'2026-00-01' -> invalid");
    assertValues(
        "date",
        "DATE",
        "zero_dates_as_null: true",
        "'0000-00-00' -> null",
        "'2026-00-00' -> invalid");
    assertValues(
        "datetime(3)",
        "TIMESTAMP",
        "time_zone: Europe/Paris",
        "'2026-07-01 12:00:00.125' -> 2026-07-01T10:00:00.125",
        "'2026-03-29 02:30:00' -> invalid",
        "'0000-00-00' -> invalid");
    assertValues(
        "datetime",
        "VARCHAR",
        "",
        "'2026-02-30 23:59:59' -> 2026-02-30 23:59:59",
        "0 -> 0000-00-00 00:00:00");
    assertValues(
        "timestamp(6)",
        "TIMESTAMP",
        "time_zone: Asia/Tokyo",
        "'2038-01-19 05:14:07.999999' -> 2038-01-19T03:14:07.999999",
        "0 -> invalid");
    assertValues(
        "timestamp(1)",
        "TIMESTAMP",
        "zero_dates_as_null: true",
        "'2026-01-01 02:00:01.5' -> 2026-01-01T00:00:01.500",
        "0 -> null");
    assertValues("time", "VARCHAR", "", "'-838:59:59' -> -838:59:59", "'1:2:3' -> 01:02:03");
    assertValues(
        "time(2)",
        "VARCHAR",
        "",
        "'-00:00:00.01' -> -00:00:00.01",
        "'-10:00:01.99' -> -10:00:01.99");
    assertValues("time(5)", "VARCHAR", "", "'-00:00:01.00001' -> -00:00:01.00001");
  }

  @Test
  void readsTexts() throws Exception {
    assertValues("char(100)", "VARCHAR", "", "' é😀  ' ->  é😀", "'' -> ");
    assertValues("char(5) CHARACTER SET utf16", "VARCHAR", "", "'a😀 ' -> a😀", "'Ġ†' -> Ġ†");
    assertValues("varchar(5)", "VARCHAR", "", "'a  ' -> a  ", "'\uFFFD' -> \uFFFD");
    assertValues(
        "varchar(300) CHARACTER SET latin1", "VARCHAR", "", "'€é?' -> €é?", "X'81' -> \u0081");
    assertValues(
        "varchar(9) CHARACTER SET cp1251", "VARCHAR", "", "'Жук' -> Жук", "X'98' -> invalid");
    assertValues(
        "tinytext CHARACTER SET utf32", "VARCHAR", "", "'😀' -> 😀", "'\uFEFFa' -> \uFEFFa");
    assertValues("mediumtext", "VARCHAR", "", "repeat('é', 40000) -> " + "é".repeat(40000));
    assertValues("longtext", "VARCHAR", "", "repeat('x', 17000000) -> invalid");
    assertValues(
        "enum('a''b', 'x\\\\y', 'n\\nl', 'é,(3)') CHARACTER SET latin1",
        "VARCHAR",
        "",
        "1 -> a'b",
        "2 -> x\\y",
        "3 -> n\nl",
        "4 -> é,(3)",
        "'other' -> invalid");
    assertValues(formatLabels("enum", 300), "VARCHAR", "", "'l299' -> l299");
    assertValues(formatLabels("set", 64), "VARCHAR", "", "'l63,l0' -> l0,l63", "'' -> ");
    assertValues("set('a', 'b')", "VARCHAR[]", "", "'b,a' -> [a, b]");
    assertValues(
        "enum('O', 'C', 'X')",
        "BOOLEAN",
        "mapping: {orders: {fields: {v: {codes: {O: true, C: false}}}}}",
        "'O' -> true",
        "'X' -> invalid");
  }

  private static String formatLabels(String typeName, int count) {
    return IntStream.range(0, count)
        .mapToObj("'l%d'"::formatted)
        .collect(Collectors.joining(", ", typeName + "(", ")"));
  }

  @Test
  void readsJsonAsAQueryShowsIt() throws Exception {
    Random random = new Random(1);
    List<String> literals =
        new ArrayList<>(
            List.of(
                "'null'",
                "'\"a\\\\u0001\\\\\"\\\\\\\\é\"'",
                "'{\"b\": [true, false, null, {}], \"aa\": -32768, \"c\": 65535, \"d\": 4294967295, \"e\": -2147483649, \"f\": 18446744073709551615}'",
                "'[1.0, 1e14, 1e15, 1e22, 1e-16, 0.1, -0.0, 1234567890123456.5]'",
                "json_array(1.50, -0.000000000001, DATE '2020-01-02', TIMESTAMP '2020-01-02 03:04:05.5', TIME '-03:04:05', repeat(X'41', 100))",
                "json_object('long', repeat('x', 70000), 'inline', 70000, 'nested', json_array(-1, 'y'))"));
    IntStream.range(0, 200)
        .forEach(
            _ ->
                literals.add(
                    "'[%s]'"
                        .formatted(random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20)))));
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product),
            "CREATE TABLE orders (id int AUTO_INCREMENT PRIMARY KEY, v json)",
            "identity: {id: BIGINT}, fields: {v: JSON}",
            "")) {
      source.load();
      source.execute(
          "INSERT INTO orders (v) VALUES ("
              + String.join("), (", literals)
              + "); UPDATE orders SET v = json_set(v, '$.long', 'short') WHERE id = 3");
      List<String> streamed = source.readMirror();
      source.load();
      assertThat(streamed)
          .isEqualTo(source.readMirror())
          .hasSameSizeAs(literals)
          .noneMatch(line -> line.endsWith("invalid"));
    }
  }

  @Test
  void skipsUnmappedColumnsOfEveryType() throws Exception {
    TestServer server = TestServer.getShared(product);
    String special =
        server.isMariaDb()
            ? "u uuid DEFAULT uuid(), n inet6 DEFAULT '::1', z varchar(300) COMPRESSED DEFAULT 'z', y blob COMPRESSED DEFAULT 'y', UNIQUE (b),"
            : "j json DEFAULT ('[1, 2]'), INDEX ((hidden + 1)), INDEX ((CAST(j AS UNSIGNED ARRAY))),";
    try (TestSource source =
        new TestSource(
            server,
            "CREATE TABLE orders (hidden int INVISIBLE DEFAULT 4, b blob, c binary(16) DEFAULT 'c', g point, virtual_id int AS (id + 1), "
                + special
                + " id int PRIMARY KEY, doubled int AS (id * 2) STORED)",
            "identity: {id: BIGINT}, fields: {hidden: INTEGER, doubled: INTEGER}",
            "")) {
      source.load();
      source.execute(
          "INSERT INTO orders (id, b, g) VALUES (1, 'one', point(1, 2)), (2, 'two', NULL); UPDATE orders SET id = 3, hidden = 5 WHERE id = 1");
      assertThat(source.readMirror()).containsExactly("2|4|4", "3|5|6");
    }
  }
}
