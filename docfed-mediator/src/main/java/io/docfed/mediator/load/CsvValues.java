package io.docfed.mediator.load;

import com.google.common.base.CharMatcher;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.ValueParser;
import java.time.ZoneId;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts cells as spreadsheets write them, and rejects those with two possible meanings.
 *
 * @param delimiter a semicolon suggests a locale in which 1.000 is a thousand
 * @param mayBeExport whether the file is quoted like the output of docfed sql or COPY
 */
record CsvValues(
    String delimiter,
    CsvNumbers numbers,
    CsvDates dates,
    @Nullable ZoneId timeZone,
    CsvDialect dialect,
    boolean mayBeExport) {
  private static final DataType WIDEST_FRACTION =
      DataType.decimal(DataType.MAX_STORED_PRECISION, DataType.MAX_STORED_PRECISION);

  /** Matches text that has backslashes, all of which are escapes of COPY's text format. */
  private static final Pattern ESCAPED_TEXT =
      Pattern.compile("(?:[^\\\\]*+\\\\[\\\\bfnrtv])++[^\\\\]*+");

  /** An empty cell is NULL, except that {@code ""} in a VARCHAR column may be the empty string. */
  @Nullable Object parseCell(Field field, @Nullable String cell) {
    DataType type = field.type();
    if (cell == null || (cell.isEmpty() && isQuotedEmptyNull(field))) {
      return null;
    }
    if (type.isArray()) {
      DataType elementType = type.elementType();
      return ValueParser.parseArray(
          field.name(),
          type,
          parseText(field.name(), cell),
          element ->
              ValueParser.parse(
                  field.name(),
                  elementType,
                  elementType.isTimestamp()
                      ? normalizeTimestamp(field.name(), element.strip())
                      : element));
    }
    return ValueParser.parse(
        field.name(),
        type,
        switch (type.kind()) {
          case VARCHAR, JSON -> parseText(field.name(), cell);
          case BOOLEAN -> cell;
          case INTEGER, BIGINT, DECIMAL -> normalizeNumber(field.name(), type, cell);
          case DOUBLE ->
              normalizeDouble(
                  field.name(), cell.equals("'-Infinity") ? cell.substring(1) : cell.strip());
          case DATE -> dates.normalizeDate(field.name(), cell.strip());
          case TIMESTAMP -> normalizeTimestamp(field.name(), cell.strip());
          default -> throw type.createNotStoredError();
        });
  }

  /** Only a number without an exponent can have a regional notation. */
  private String normalizeDouble(String name, String cell) {
    return CharMatcher.anyOf("eEnN").matchesAnyOf(cell)
        ? cell
        : normalizeNumber(name, WIDEST_FRACTION, cell);
  }

  private String normalizeTimestamp(String name, String cell) {
    String text = dates.normalizeDate(name, cell);
    return timeZone == null ? text : CsvDates.applyZone(name, text, timeZone);
  }

  /** Returns whether files with this delimiter often have no quoting. */
  boolean mayBeUnquoted() {
    return delimiter.equals("\t") || delimiter.equals("|");
  }

  String parseText(String name, String cell) {
    if (dialect == CsvDialect.AUTO
        && (cell.equals("\\N") || (mayBeUnquoted() && ESCAPED_TEXT.matcher(cell).matches()))) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          name
              + ": the backslash may be text or an escape of COPY's text format; export the file with FORMAT csv, or run docfed import with --dialect plain to keep the backslash");
    }
    return dialect.unescapeText(name, cell);
  }

  private boolean isQuotedEmptyNull(Field field) {
    if (!field.type().isText()) {
      return true;
    }
    if (!field.nullable() || dialect.isExport()) {
      return false;
    }
    if (dialect == CsvDialect.AUTO && mayBeExport) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          field.name()
              + ": \"\" may be the empty string or NULL; run docfed import with --dialect csv or raw-csv if docfed sql wrote the file in that format, with raw-csv if COPY did, or with --dialect plain for NULL");
    }
    return true;
  }

  String normalizeNumber(String name, DataType type, String cell) {
    return numbers.normalizeNumber(name, type, cell, delimiter.equals(";"));
  }
}
