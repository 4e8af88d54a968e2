package io.docfed.systemtests.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The field types, each with values chosen to expose an inexact pushdown. A value is a BigDecimal,
 * String, Boolean, LocalDate or Instant.
 */
enum ValueType {
  BOOLEAN("BOOLEAN", Boolean::valueOf, "false|true", ""),
  SMALL_INTEGER("INTEGER", BigDecimal::new, "-3|0|1|2|3|5|7|10|100", "2.5|-0.5|4"),
  INTEGER("INTEGER", BigDecimal::new, "-2147483648|-1|0|3|7|65536|2147483647", "2147483648|6.9"),
  BIGINT(
      "BIGINT",
      BigDecimal::new,
      "-9223372036854775807|-5|0|9007199254740992|9007199254740993|9223372036854775807",
      "9223372036854775808|9007199254740992.5|-99999999999999999999"),
  MONEY(
      "DECIMAL(15,2)",
      BigDecimal::new,
      "-20.50|0.00|0.01|99.99|10000.00|10000.01|250000.75|9999999999999.99",
      "10000.005|-20.505|100|0.001|100000000000000000000"),
  WIDE_DECIMAL(
      "DECIMAL(18,4)",
      BigDecimal::new,
      "-99999999999999.9999|-0.0001|0.0000|1.5000|900719925474.0993|99999999999999.9999",
      "1.50001|0|900719925474.09925"),
  VARCHAR(
      "VARCHAR",
      text -> text,
      "|A|ACME|B|a|a |a%b|a_b|ab|abc|acme|b|it's|x\"\\y|\u00e9|\ufffd|\ud83d\ude00",
      "Z|aa|ac"),
  DATE(
      "DATE",
      LocalDate::parse,
      "1969-12-31|1970-01-01|2024-02-29|2026-03-01|2026-03-29|2026-12-31",
      "2026-03-02|1900-01-01"),
  TIMESTAMP(
      "TIMESTAMP",
      Instant::parse,
      "1969-12-31T23:59:59.999999Z|2026-03-08T02:30:00Z|2026-03-29T00:59:59.999999Z"
          + "|2026-03-29T01:00:00Z|2026-03-29T02:30:00Z|2026-10-25T01:30:00.000001Z",
      "2026-03-29T00:00:00Z|2030-01-01T00:00:00Z");

  /** SQL order of non-null values of one type: strings by code point, as their UTF-8 bytes are. */
  @SuppressWarnings("unchecked") // Both values have the same Comparable class.
  static final Comparator<Object> ORDER =
      (left, right) ->
          left instanceof String text
              ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8))
              : ((Comparable<Object>) left).compareTo(right);

  final String sqlName;
  private final String storable;
  private final String unstorable;

  @SuppressWarnings("ImmutableEnumChecker") // The parsers are pure functions.
  private final Function<String, Object> parser;

  ValueType(String sqlName, Function<String, Object> parser, String storable, String unstorable) {
    this.sqlName = sqlName;
    this.parser = parser;
    this.storable = storable;
    this.unstorable = unstorable;
  }

  /** Returns, in ascending order, the values that documents hold. */
  List<Object> getStorableValues() {
    return Stream.of(storable.split("\\|", -1)).map(parser).toList();
  }

  /** Draws a constant for a query: sometimes one that no field of this type holds or can hold. */
  Object drawConstant(RandomChoices draws) {
    return unstorable.isEmpty() || draws.drawBernoulli(75)
        ? draws.drawFrom(getStorableValues())
        : parser.apply(draws.drawOneOf(unstorable.split("\\|", -1)));
  }

  boolean isNumeric() {
    return supportsArithmetic() || this == INTEGER || this == BIGINT;
  }

  /** Returns whether adding and multiplying its values cannot overflow. */
  boolean supportsArithmetic() {
    return this == SMALL_INTEGER || this == MONEY || this == WIDE_DECIMAL;
  }

  static String formatLiteral(Object value) {
    return switch (value) {
      case null -> "NULL";
      case BigDecimal number -> number.toPlainString();
      case Boolean flag -> flag.toString();
      default -> "'" + value.toString().replace("'", "''") + "'";
    };
  }

  /** Converts a value, or a map or collection of values, to the contract's JSON. */
  static JsonNode toJson(Object value) {
    return switch (value) {
      case Map<?, ?> map -> {
        ObjectNode object = Json.createObject();
        map.forEach((name, field) -> object.set((String) name, toJson(field)));
        yield object;
      }
      case Collection<?> items ->
          Json.MAPPER.createArrayNode().addAll(items.stream().map(ValueType::toJson).toList());
      case Temporal time -> Json.MAPPER.valueToTree(time.toString());
      case BigDecimal number when number.scale() == 0 ->
          Json.MAPPER.getNodeFactory().numberNode(number.toBigInteger());
      case null -> Json.MAPPER.nullNode();
      default -> Json.MAPPER.valueToTree(value);
    };
  }
}
