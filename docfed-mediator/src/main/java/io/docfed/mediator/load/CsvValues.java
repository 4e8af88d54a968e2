package io.docfed.mediator.load;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.ValueParser;
import java.math.BigDecimal;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts cells as spreadsheets write them, and rejects those with two possible meanings.
 *
 * @param mayUseDecimalComma whether the file's delimiter suggests a locale in which 1.000 is a
 *     thousand
 * @param dateFormat reads dates that do not start with the year, or null
 * @param mayBeExport whether the file is quoted like the output of docfed sql
 */
record CsvValues(
    boolean mayUseDecimalComma,
    @Nullable DateTimeFormatter dateFormat,
    CsvDialect dialect,
    boolean mayBeExport) {
  private static final Pattern ONE_GROUP = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern COMMA_GROUPS =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(,\\d{3}){1,6}(\\.\\d+)?");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[-+]?([1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d+)?|\\d+,\\d+)");
  private static final Pattern GROUP_SPACE = Pattern.compile("(?<=\\d)[\\h'](?=\\d{3}(?!\\d))");
  private static final Pattern SCIENTIFIC = Pattern.compile("[-+]?\\d(\\.\\d{1,30})?E\\+\\d{1,3}");
  private static final Pattern YEAR_FIRST = Pattern.compile("\\d{4}\\D");
  private static final List<DateTimeFormatter> UNAMBIGUOUS_DATES =
      Stream.of(
              "uuuuMMdd",
              "d.M.uuuu",
              "d-MMM-uuuu",
              "d MMM uuuu",
              "d MMMM uuuu",
              "MMM d, uuuu",
              "MMMM d, uuuu")
          .map(
              pattern ->
                  new DateTimeFormatterBuilder()
                      .parseCaseInsensitive()
                      .appendPattern(pattern)
                      .toFormatter(Locale.ENGLISH)
                      .withResolverStyle(ResolverStyle.STRICT))
          .toList();

  /** An empty cell is NULL, except that {@code ""} in a VARCHAR column may be the empty string. */
  @Nullable Object parseCell(Field field, @Nullable String cell) {
    DataType type = field.type();
    if (cell == null || (cell.isEmpty() && isQuotedEmptyNull(field))) {
      return null;
    }
    return ValueParser.parse(
        field.name(),
        type,
        switch (type.kind()) {
          case VARCHAR -> dialect.unescapeText(field.name(), cell);
          case BOOLEAN -> cell;
          case INTEGER, BIGINT, DECIMAL -> normalizeNumber(field.name(), type, cell);
          case DATE, TIMESTAMP -> normalizeDate(field.name(), cell.strip());
          default -> throw type.createNotStoredError();
        });
  }

  private boolean isQuotedEmptyNull(Field field) {
    if (!field.type().isText()) {
      return true;
    }
    if (!field.nullable() || dialect == CsvDialect.CSV || dialect == CsvDialect.RAW_CSV) {
      return false;
    }
    if (dialect == CsvDialect.AUTO && mayBeExport) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          field.name()
              + ": \"\" may be the empty string or NULL; run docfed import with --dialect csv or raw-csv if docfed sql wrote the file in that format, or with --dialect plain for NULL");
    }
    return true;
  }

  String normalizeNumber(String name, DataType type, String cell) {
    if (isPlainNumber(cell) && !mayUseDecimalComma) {
      return cell;
    }
    String text = GROUP_SPACE.matcher(cell.strip()).replaceAll("");
    if (ONE_GROUP.matcher(text).matches() && (mayUseDecimalComma || text.contains(","))) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          name
              + ": \""
              + cell
              + "\" may have a decimal mark or a thousands separator; save numbers with a decimal point, without separators, in a comma-delimited file");
    }
    if (SCIENTIFIC.matcher(text).matches() && new BigDecimal(text).scale() < type.scale()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          name
              + ": \""
              + cell
              + "\" was rounded by a spreadsheet; format the column as text or as a plain number");
    }
    if (ONE_GROUP.matcher(text).matches()) {
      return text;
    }
    if (COMMA_GROUPS.matcher(text).matches()) {
      return text.replace(",", "");
    }
    return DECIMAL_COMMA.matcher(text).matches() ? text.replace(".", "").replace(',', '.') : text;
  }

  private static boolean isPlainNumber(String cell) {
    return cell.chars()
        .allMatch(character -> character == '.' || (character >= '0' && character <= '9'));
  }

  /** Rewrites the date at the start of a cell with the year first, and keeps any time after it. */
  private String normalizeDate(String name, String cell) {
    if (YEAR_FIRST.matcher(cell).lookingAt()) {
      return cell;
    }
    for (DateTimeFormatter format :
        Iterables.concat(
            dateFormat == null ? List.<DateTimeFormatter>of() : List.of(dateFormat),
            UNAMBIGUOUS_DATES)) {
      ParsePosition position = new ParsePosition(0);
      if (format.parseUnresolved(cell, position) != null) {
        try {
          return LocalDate.parse(cell.substring(0, position.getIndex()), format)
              + cell.substring(position.getIndex());
        } catch (DateTimeException e) {
          throw new DocfedException(ErrorCode.INVALID_REQUEST, name + ": " + e.getMessage());
        }
      }
    }
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST,
        name
            + ": cannot tell the day, month and year of \""
            + Ascii.truncate(cell, 60, "...")
            + "\"; write it as 2026-03-01, or pass a date format such as d/M/uuuu");
  }
}
