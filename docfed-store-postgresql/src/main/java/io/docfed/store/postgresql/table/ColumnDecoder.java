package io.docfed.store.postgresql.table;

import com.google.common.base.CharMatcher;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.StoredArrays;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.StoredValueException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text that a column's output function prints, which is what both the stream and COPY
 * send. The result equals that of a query through the field's {@link MappedColumn}.
 */
public final class ColumnDecoder {
  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);
  private static final String BC_SUFFIX = " BC";

  private final FieldMapping mapping;
  private final Function<String, Object> parser;

  public ColumnDecoder(FieldMapping mapping, CatalogColumn column) {
    this.mapping = mapping;
    parser = selectParser(mapping, column);
  }

  private static Function<String, Object> selectParser(FieldMapping mapping, CatalogColumn column) {
    if (mapping.hasCodes()
        || mapping.getDateFormat() != null
        || mapping.getField().type().isText()) {
      return selectTextCast(column);
    }
    DataType type = mapping.getField().type();
    if (type.isArray()) {
      ColumnDecoder element =
          new ColumnDecoder(
              mapping.createElementMapping(), Objects.requireNonNull(column.element()));
      return text ->
          StoredArrays.<String>convertAll(splitArray(mapping, text), element::toExternalValue);
    }
    if (type.isFloatingPoint()) {
      return column.hasType("float4")
          ? text -> DoubleColumn.widenReal(Float.parseFloat(text))
          : Double::valueOf;
    }
    return switch (column.typeName()) {
      case "money" -> text -> parseMoney(text, column.getScale());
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

  private static List<@Nullable String> splitArray(FieldMapping mapping, String text) {
    try {
      return ArrayText.parse(text);
    } catch (DocfedException _) {
      throw mapping.createValueError(text, "has several dimensions, or a first index other than 1");
    }
  }

  /** In every lc_monetary, the digits are the unscaled amount, and a negative one has - or (). */
  private static BigDecimal parseMoney(String text, int scale) {
    BigDecimal amount =
        new BigDecimal(CharMatcher.inRange('0', '9').retainFrom(text)).movePointLeft(scale);
    return CharMatcher.anyOf("-(\u2212").matchesAnyOf(text) ? amount.negate() : amount;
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

  /** The local time of an instant in the years 1 to 9999 can be in the year before or after. */
  static LocalDateTime parseTime(String text) {
    String isoText =
        text.startsWith("0001-") && text.endsWith(BC_SUFFIX)
            ? "0000" + text.substring("0001".length(), text.length() - BC_SUFFIX.length())
            : text.startsWith("10000-") ? "+" + text : text;
    return LocalDateTime.parse(isoText.replace(' ', 'T'));
  }

  /** Throws a {@link StoredValueException} for a value that has no counterpart. */
  public @Nullable Object toExternalValue(@Nullable String text) {
    if (text == null) {
      return null;
    }
    try {
      return parser.apply(text);
    } catch (NumberFormatException | DateTimeException _) {
      throw mapping.createValueError(text, "does not fit " + mapping.getField().type());
    }
  }
}
