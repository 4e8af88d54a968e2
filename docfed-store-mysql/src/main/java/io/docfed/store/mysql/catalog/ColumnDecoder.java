package io.docfed.store.mysql.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.model.schema.DataType;
import io.docfed.source.capture.RowMapper;
import io.docfed.source.mapping.FieldMapping;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the {@linkplain Column cells} of one column to a field's external values. */
public final class ColumnDecoder implements RowMapper.Decoder<byte[]> {
  private static final int MAX_LONG_DIGITS = 18;
  private static final int MICROSECOND_DIGITS = 6;

  private final FieldMapping mapping;
  private final Column column;
  private final CharacterSets.TextDecoder textDecoder;
  private final boolean readsZeroDatesAsNull;
  private final boolean expectsText;
  private final List<String> labels;

  private ColumnDecoder(
      FieldMapping mapping,
      Column column,
      CharacterSets.TextDecoder textDecoder,
      boolean readsZeroDatesAsNull) {
    this.mapping = mapping;
    this.column = column;
    this.textDecoder = textDecoder;
    this.readsZeroDatesAsNull = readsZeroDatesAsNull;
    expectsText = expectsText(mapping);
    labels = column.listLabels();
  }

  private static boolean expectsText(FieldMapping mapping) {
    return mapping.hasCodes()
        || mapping.getDateFormat() != null
        || mapping.getField().type().isText();
  }

  /** Throws SOURCE_ERROR if the field cannot map the column. */
  public static ColumnDecoder create(
      FieldMapping mapping,
      Column column,
      CharacterSets characterSets,
      boolean readsZeroDatesAsNull)
      throws IOException {
    String problem = findProblem(column, characterSets);
    if (problem == null && !isCompatible(mapping, column.type())) {
      problem =
          "has the type %s, which does not hold %s"
              .formatted(column.sqlType(), mapping.getField().type());
    }
    if (problem != null) {
      throw mapping.createError("column %s %s".formatted(column.name(), problem));
    }
    if (column.type() == ColumnType.DATETIME && !expectsText(mapping)) {
      var _ = mapping.requireTimeZone();
    }
    return new ColumnDecoder(
        mapping,
        column,
        column.type().isText()
            ? Objects.requireNonNull(characterSets.findDecoder(column.getCharacterSet()))
            : cell -> new String(cell, column.type() == ColumnType.JSON ? UTF_8 : ISO_8859_1),
        readsZeroDatesAsNull);
  }

  /** Returns why no field can map the column, as the end of a sentence, or null. */
  public static @Nullable String findProblem(Column column, CharacterSets characterSets)
      throws IOException {
    if (column.type() == ColumnType.OTHER) {
      return "has the unsupported type " + column.sqlType();
    }
    if (column.isVirtual()) {
      return "is virtual, so the binary log need not have its values; only a STORED one can be mapped";
    }
    if (column.type().isText() && characterSets.findDecoder(column.getCharacterSet()) == null) {
      return "has the character set %s; only Unicode and single-byte ones are supported"
          .formatted(column.getCharacterSet());
    }
    boolean hasAmbiguousLabel =
        column.sqlType().contains("?") && column.getCharacterSet().matches("utf8mb4|utf16.*|utf32");
    return hasAmbiguousLabel
        ? "has a label with a question mark or a character above U+FFFF, which the server's catalog does not tell apart"
        : null;
  }

  private static boolean isCompatible(FieldMapping mapping, ColumnType columnType) {
    DataType type = mapping.getField().type();
    if (expectsText(mapping)) {
      // The two sources of cells print these types differently.
      return columnType != ColumnType.JSON
          && columnType != ColumnType.TIMESTAMP
          && !columnType.isFloatingPoint();
    }
    if (type.isStructured()) {
      return columnType == ColumnType.JSON
          || columnType.isText()
          || (columnType == ColumnType.SET && type.isArray());
    }
    return switch (type.kind()) {
      case BOOLEAN -> columnType.isInteger();
      case DATE -> columnType == ColumnType.DATE;
      case TIMESTAMP -> columnType == ColumnType.DATETIME || columnType == ColumnType.TIMESTAMP;
      default -> columnType.isExactNumber() || columnType.isFloatingPoint();
    };
  }

  public FieldMapping getMapping() {
    return mapping;
  }

  public Column getColumn() {
    return column;
  }

  @Override
  public @Nullable Object toExternalValue(byte[] cell) {
    String text = textDecoder.decodeText(cell);
    if (text == null) {
      throw mapping.createValueError(
          "a value of %s is not valid %s".formatted(column.name(), column.getCharacterSet()));
    }
    try {
      return switch (column.type()) {
        case CHAR, VARCHAR, TEXT, JSON, TIME, OTHER -> text;
        case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR, BIT ->
            text.length() <= MAX_LONG_DIGITS ? (Object) Long.valueOf(text) : new BigDecimal(text);
        case DECIMAL -> expectsText ? text : new BigDecimal(text);
        case FLOAT, DOUBLE -> column.roundStoredNumber(Double.parseDouble(text));
        case ENUM -> decodeLabel(Integer.parseInt(text));
        case SET -> decodeLabels(Long.parseUnsignedLong(text));
        case DATE, DATETIME, TIMESTAMP -> decodeDate(text);
      };
    } catch (NumberFormatException | DateTimeException _) {
      throw mapping.createValueError(text, "does not fit " + mapping.getField().type());
    }
  }

  private String decodeLabel(int number) {
    if (number < 1 || number > labels.size()) {
      throw mapping.createValueError(
          "a value of %s is the empty one that stands for an invalid label"
              .formatted(column.name()));
    }
    return labels.get(number - 1);
  }

  private Object decodeLabels(long bits) {
    List<String> members =
        IntStream.range(0, labels.size())
            .filter(index -> (bits >>> index & 1) != 0)
            .mapToObj(labels::get)
            .toList();
    return expectsText ? String.join(",", members) : members;
  }

  private @Nullable Object decodeDate(String text) {
    if (text.chars().noneMatch(character -> character >= '1' && character <= '9')) {
      if (readsZeroDatesAsNull) {
        return null;
      }
      if (!expectsText) {
        throw mapping.createValueError(
            "a value of %s is the zero date; zero_dates_as_null: true reads it as NULL"
                .formatted(column.name()));
      }
    }
    if (expectsText) {
      return text;
    }
    return switch (column.type()) {
      case DATE -> LocalDate.parse(text);
      case DATETIME ->
          mapping.toInstant(LocalDateTime.parse(text.replace(' ', 'T')), mapping.requireTimeZone());
      default ->
          Instant.EPOCH.plus(
              new BigDecimal(text).movePointRight(MICROSECOND_DIGITS).longValueExact(),
              ChronoUnit.MICROS);
    };
  }
}
