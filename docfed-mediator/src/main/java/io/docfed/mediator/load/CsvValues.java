package io.docfed.mediator.load;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.ValueParser;
import org.jspecify.annotations.Nullable;

/**
 * Converts cells as spreadsheets write them, and rejects those with two possible meanings.
 *
 * @param mayUseDecimalComma whether the file's delimiter suggests a locale in which 1.000 is a
 *     thousand
 * @param mayBeExport whether the file is quoted like the output of docfed sql or COPY
 */
record CsvValues(
    boolean mayUseDecimalComma,
    CsvNumbers numbers,
    CsvDates dates,
    CsvDialect dialect,
    boolean mayBeExport) {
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
          case DATE, TIMESTAMP -> dates.normalizeDate(field.name(), cell.strip());
          default -> throw type.createNotStoredError();
        });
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
    return numbers.normalizeNumber(name, type, cell, mayUseDecimalComma);
  }
}
