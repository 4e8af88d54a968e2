package io.docfed.server.spreadsheet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.RichText;
import org.dhatim.fastexcel.Worksheet;

/**
 * Writes values as typed cells. A value that a spreadsheet's number or date would change becomes
 * text, and text never becomes a formula.
 */
final class CellWriter {
  /** The limits of Excel. */
  private static final int MAX_TEXT_LENGTH = 32_767;

  private static final int MAX_SIGNIFICANT_DIGITS = 15;
  private static final int MAX_SCALE = 30;

  /** Excel counts a 29 February 1900, so spreadsheets disagree on the earlier days. */
  private static final LocalDate FIRST_DATE = LocalDate.of(1900, 3, 1);

  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  /** Spreadsheets round a time to milliseconds. */
  private static final Pattern TIMESTAMP =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:]{8}(\\.\\d{1,3}0*)?Z");

  /**
   * What XML cannot hold, and an underscore that could start the escape {@code _xHHHH_}, which the
   * next escape may end.
   */
  private static final Pattern ESCAPED_CHARACTER =
      Pattern.compile("[\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\uFFFE\\uFFFF]|_(?=x\\p{XDigit}{4})");

  private final Worksheet sheet;

  CellWriter(Worksheet sheet) {
    this.sheet = sheet;
  }

  /** The value is as in a JSON answer, and is not null. */
  void writeValue(int row, int column, DataType type, JsonNode value) {
    if (value.isBoolean()) {
      sheet.value(row, column, value.booleanValue());
      return;
    }
    if (value.isNumber()) {
      writeNumber(row, column, value.decimalValue());
      return;
    }
    String text =
        value.isContainerNode() || type.equals(DataType.JSON) ? value.toString() : value.asText();
    boolean isWritten =
        switch (type.kind()) {
          case DATE -> tryWriteDate(row, column, text);
          case TIMESTAMP, TIMESTAMPTZ -> tryWriteTimestamp(row, column, text);
          default -> false;
        };
    if (!isWritten) {
      writeText(row, column, text);
    }
  }

  void writeNumber(int row, int column, BigDecimal number) {
    int scale = number.scale();
    if (number.stripTrailingZeros().precision() > MAX_SIGNIFICANT_DIGITS
        || number.precision() - scale > MAX_SIGNIFICANT_DIGITS
        || scale > MAX_SCALE) {
      writeText(row, column, number.toPlainString());
      return;
    }
    sheet.value(row, column, number);
    sheet.style(row, column).format(scale <= 0 ? "0" : "0." + "0".repeat(scale)).set();
  }

  private boolean tryWriteDate(int row, int column, String text) {
    if (!DATE.matcher(text).matches() || LocalDate.parse(text).isBefore(FIRST_DATE)) {
      return false;
    }
    sheet.value(row, column, LocalDate.parse(text));
    sheet.style(row, column).format("yyyy-mm-dd").set();
    return true;
  }

  private boolean tryWriteTimestamp(int row, int column, String text) {
    if (!TIMESTAMP.matcher(text).matches()) {
      return false;
    }
    LocalDateTime time = LocalDateTime.ofInstant(Instant.parse(text), ZoneOffset.UTC);
    if (time.toLocalDate().isBefore(FIRST_DATE)) {
      return false;
    }
    sheet.value(row, column, time);
    sheet
        .style(row, column)
        .format("yyyy-mm-dd hh:mm:ss" + (time.get(ChronoField.MILLI_OF_SECOND) == 0 ? "" : ".000"))
        .set();
    return true;
  }

  /** Throws LIMIT_EXCEEDED for a text that Excel would truncate. */
  void writeText(int row, int column, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the value in row %d, column %d has %d characters, and a spreadsheet's cell holds %d; omit that column, or export CSV"
              .formatted(row + 1, column + 1, text.length(), MAX_TEXT_LENGTH));
    }
    String escaped =
        ESCAPED_CHARACTER
            .matcher(text)
            .replaceAll(match -> "_x%04X_".formatted((int) match.group().charAt(0)));
    if (CharMatcher.whitespace().trimFrom(escaped).equals(escaped)) {
      sheet.inlineString(row, column, escaped);
    } else {
      // The library marks white space as significant only in rich text.
      sheet.inlineString(row, column, RichText.builder().run(escaped).end().build());
    }
    // Without this format, editing the cell would turn its text into a number or a formula.
    sheet.style(row, column).format("@").set();
  }
}
