package io.docfed.store.mysql.amendment;

import com.google.common.base.CharMatcher;
import io.docfed.model.value.JsonbValue;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ColumnType;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a field's values into literals of its column. A strict {@code sql_mode} refuses what is out
 * of range, but still rounds numbers and times, trims spaces and normalizes labels, so this refuses
 * those.
 */
record ColumnEncoder(FieldMapping mapping, Column column) {
  private static final DateTimeFormatter LOCAL_TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS");
  private static final int NANOSECOND_DIGITS = 9;
  private static final int MAX_CHARACTER_BYTES = 4;
  private static final Map<String, Long> MAX_BYTES_BY_TEXT_TYPE =
      Map.of("tinytext", 0xFFL, "text", 0xFFFFL, "mediumtext", 0xFFFFFFL);
  private static final String DATE_PATTERN = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
  private static final String TIME_PATTERN = "-?[0-9]{2,3}:[0-9]{2}:[0-9]{2}";

  /** Throws INVALID_REQUEST if the column would hold another value. */
  String formatLiteral(MysqlConnection connection, @Nullable Object storedValue)
      throws IOException {
    Object value = mapping.toExternalValue(storedValue);
    if (storedValue == null || value == null) {
      // The server would replace the NULL of a required TIMESTAMP or AUTO_INCREMENT column.
      check(column.isNullable(), null, "its column is NOT NULL");
      return "NULL";
    }
    return switch (column.type()) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR, BIT, DECIMAL ->
          formatNumber(storedValue, value);
      case FLOAT, DOUBLE -> formatFloatingPoint(storedValue, value);
      case ENUM, SET -> formatLabels(storedValue, value);
      case DATE, DATETIME, TIMESTAMP, TIME ->
          value instanceof LocalDateTime time
              ? formatInstant(connection, storedValue, time.toInstant(ZoneOffset.UTC))
              : formatTimeText(storedValue, value.toString());
      case JSON -> formatJson(connection, storedValue);
      case CHAR, VARCHAR, TEXT, OTHER ->
          formatText(
              connection,
              storedValue,
              (mapping.getField().type().isStructured() ? storedValue : value).toString());
    };
  }

  private void check(boolean isStorable, @Nullable Object storedValue, String reason) {
    if (!isStorable) {
      throw mapping.createWriteError(storedValue, reason);
    }
  }

  private void checkType(boolean isStorable, Object storedValue) {
    check(isStorable, storedValue, "its column has the type " + column.sqlType());
  }

  private BigDecimal parseNumber(Object storedValue, Object value) {
    if (value instanceof Boolean flag) {
      return flag ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    checkType(
        value instanceof Double number
            ? Double.isFinite(number)
            : value.toString().matches("-?[0-9]+(\\.[0-9]+)?") || value instanceof BigDecimal,
        storedValue);
    return new BigDecimal(value.toString());
  }

  private String formatNumber(Object storedValue, Object value) {
    BigDecimal number = parseNumber(storedValue, value);
    int scale = column.getArgument(1);
    checkType(number.stripTrailingZeros().scale() <= scale, storedValue);
    String literal = number.setScale(scale).toPlainString();
    // The server reads a YEAR of two digits as one of four.
    boolean isShortYear =
        column.type() == ColumnType.YEAR && number.signum() != 0 && literal.length() < 4;
    checkType(!isShortYear && (!(value instanceof String) || value.equals(literal)), storedValue);
    return literal;
  }

  private String formatFloatingPoint(Object storedValue, Object value) {
    check(!value.equals(-0.0), storedValue, "its column would drop the sign of zero");
    BigDecimal number = parseNumber(storedValue, value);
    double nearest = column.type() == ColumnType.FLOAT ? number.floatValue() : number.doubleValue();
    checkType(
        Double.isFinite(nearest)
            && BigDecimal.valueOf(column.roundStoredNumber(nearest)).compareTo(number) == 0,
        storedValue);
    String literal = Double.toString(nearest);
    return literal.contains("E") ? literal : literal + "E0";
  }

  /** A number selects the labels whatever they spell. */
  private String formatLabels(Object storedValue, Object value) {
    List<String> labels = column.listLabels();
    if (column.type() == ColumnType.ENUM) {
      checkType(labels.contains(value.toString()), storedValue);
      return Integer.toString(labels.indexOf(value.toString()) + 1);
    }
    List<?> members =
        value instanceof List<?> elements
            ? elements
            : value.equals("") ? List.of() : List.of(value.toString().split(",", -1));
    long bits = 0;
    int previousIndex = -1;
    for (Object member : members) {
      int index = member == null ? -1 : labels.indexOf(member.toString());
      check(
          index > previousIndex,
          storedValue,
          "its column holds distinct labels in the order of " + column.sqlType());
      bits |= 1L << index;
      previousIndex = index;
    }
    return Long.toUnsignedString(bits);
  }

  private String formatText(MysqlConnection connection, Object storedValue, String text)
      throws IOException {
    // The server drops trailing spaces from a CHAR, and any trailing whitespace that does not fit.
    checkType(column.type() != ColumnType.CHAR || !text.endsWith(" "), storedValue);
    if (!text.isEmpty() && CharMatcher.whitespace().matches(text.charAt(text.length() - 1))) {
      checkType(fitsColumn(connection, text), storedValue);
    }
    return SqlText.quoteText(text);
  }

  private boolean fitsColumn(MysqlConnection connection, String text) throws IOException {
    if (column.type() != ColumnType.TEXT) {
      return text.codePointCount(0, text.length()) <= column.getArgument(0);
    }
    long maxByteCount = MAX_BYTES_BY_TEXT_TYPE.getOrDefault(column.sqlType(), Long.MAX_VALUE);
    if ((long) MAX_CHARACTER_BYTES * text.length() <= maxByteCount) {
      return true;
    }
    String query = "SELECT length(%s)".formatted(column.convertLiteral(SqlText.quoteText(text)));
    return Long.parseLong(connection.queryText(query)) <= maxByteCount;
  }

  /** MySQL's JSON holds a number as a 64-bit integer or a double. */
  private String formatJson(MysqlConnection connection, Object storedValue) throws IOException {
    String literal = SqlText.quoteText(storedValue.toString());
    List<BigDecimal> numbers = listNumbers(JsonbValue.parse(storedValue.toString()).getRoot());
    if (!numbers.isEmpty()) {
      String kept = connection.queryText("SELECT CAST(%s AS JSON)".formatted(literal));
      check(
          listNumbers(JsonbValue.parse(kept).getRoot()).equals(numbers),
          storedValue,
          "its JSON column would round a number to a double");
    }
    return literal;
  }

  private static List<BigDecimal> listNumbers(@Nullable Object node) {
    return switch (node) {
      case BigDecimal number -> List.of(number.stripTrailingZeros());
      case Map<?, ?> members -> listNumbers(members.values());
      case Collection<?> elements ->
          elements.stream().flatMap(element -> listNumbers(element).stream()).toList();
      case null, default -> List.of();
    };
  }

  /** Accepts only the spelling that the server prints. */
  private String formatTimeText(Object storedValue, String text) {
    String time =
        TIME_PATTERN
            + (column.getArgument(0) == 0 ? "" : "\\.[0-9]{%d}".formatted(column.getArgument(0)));
    checkType(
        text.matches(
            column.type() == ColumnType.DATE
                ? DATE_PATTERN
                : column.type() == ColumnType.TIME ? time : DATE_PATTERN + " " + time),
        storedValue);
    return "'" + text + "'";
  }

  /**
   * A TIMESTAMP is written through the session's zone, which the owner's triggers and defaults also
   * see.
   */
  private String formatInstant(MysqlConnection connection, Object storedValue, Instant instant)
      throws IOException {
    BigDecimal seconds =
        BigDecimal.valueOf(instant.getNano(), NANOSECOND_DIGITS)
            .add(BigDecimal.valueOf(instant.getEpochSecond()))
            .stripTrailingZeros();
    checkType(seconds.scale() <= column.getArgument(0), storedValue);
    if (column.type() == ColumnType.DATETIME) {
      LocalDateTime local = LocalDateTime.ofInstant(instant, mapping.requireTimeZone());
      check(
          mapping.toInstant(local, mapping.requireTimeZone()).equals(instant),
          storedValue,
          "its local time occurs twice, and means the later instant");
      return "'" + LOCAL_TIME.format(local) + "'";
    }
    String literal = "FROM_UNIXTIME(%s)".formatted(seconds.toPlainString());
    check(
        seconds.signum() > 0
            && connection
                .queryText(
                    "SELECT UNIX_TIMESTAMP(%s) = %s".formatted(literal, seconds.toPlainString()))
                .equals("1"),
        storedValue,
        "it is outside the range of a TIMESTAMP column, or its time occurs twice in the server's zone");
    return literal;
  }
}
