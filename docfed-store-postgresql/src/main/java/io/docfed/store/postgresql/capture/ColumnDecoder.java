package io.docfed.store.postgresql.capture;

import com.google.common.base.CharMatcher;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.MappedColumn;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text that a column's output function prints, which is what both the stream and COPY
 * send. The result equals that of a query through the field's {@link MappedColumn}.
 */
final class ColumnDecoder {
  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);
  private static final int DATE_LENGTH = "2000-01-01".length();

  private final FieldMapping mapping;
  private final Function<String, Object> parser;

  ColumnDecoder(FieldMapping mapping, CatalogColumn column) {
    this.mapping = mapping;
    parser = selectParser(mapping, column);
  }

  private static Function<String, Object> selectParser(FieldMapping mapping, CatalogColumn column) {
    if (mapping.hasCodes()
        || mapping.getDateFormat() != null
        || mapping.getField().type().isText()) {
      return selectTextCast(column);
    }
    return switch (column.typeName()) {
      case "int2", "int4", "int8" -> Long::valueOf;
      case "float4" -> text -> shortenFloat(text, REAL_DIGITS, BigDecimal::floatValue);
      case "float8" -> text -> shortenFloat(text, DOUBLE_DIGITS, BigDecimal::doubleValue);
      case "bool" -> text -> text.equals("t");
      case "date" -> LocalDate::parse;
      case "timestamp" ->
          text -> mapping.toInstant(parseTime(text), mapping.requireTimeZone().normalized());
      case "timestamptz" -> text -> parseTime(text.replace("+00", "")).toInstant(ZoneOffset.UTC);
      default -> text -> text;
    };
  }

  /** The cast to text of these types differs from their output. */
  private static Function<String, Object> selectTextCast(CatalogColumn column) {
    return switch (column.typeName()) {
      case "bpchar" -> CharMatcher.is(' ')::trimTrailingFrom;
      case "bool" -> text -> String.valueOf(text.equals("t"));
      case "inet" ->
          text -> text.contains("/") ? text : text + (text.contains(":") ? "/128" : "/32");
      default -> text -> text;
    };
  }

  /** Prefers the digits of a cast to numeric, if they identify the same floating-point value. */
  private static Object shortenFloat(
      String text, MathContext digits, ToDoubleFunction<BigDecimal> toFloat) {
    BigDecimal printed = new BigDecimal(text);
    BigDecimal rounded = new BigDecimal(toFloat.applyAsDouble(printed), digits);
    return toFloat.applyAsDouble(rounded) == toFloat.applyAsDouble(printed) ? rounded : printed;
  }

  private static LocalDateTime parseTime(String text) {
    if (text.length() <= DATE_LENGTH || text.charAt(DATE_LENGTH) != ' ') {
      throw new DateTimeException(text);
    }
    return LocalDateTime.parse(
        text.substring(0, DATE_LENGTH) + 'T' + text.substring(DATE_LENGTH + 1));
  }

  /** Throws a {@link StoredValueException} for a value that has no counterpart. */
  @Nullable Object toExternalValue(@Nullable String text) {
    if (text == null) {
      return null;
    }
    try {
      return parser.apply(text);
    } catch (NumberFormatException | DateTimeException _) {
      throw mapping.createValueError(text, "does not fit " + mapping.getField().type());
    }
  }

  /** Throws a {@link StoredValueException} for a value that does not fit the field. */
  @Nullable Object toStoredValue(@Nullable String text) {
    return mapping.toStoredValue(toExternalValue(text));
  }
}
