package io.docfed.mediator.load;

import com.google.common.base.Ascii;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.regex.Pattern;

/** How a CSV file encodes text, which its content does not always show. */
public enum CsvDialect {
  /** Unknown: an ambiguous cell is refused. */
  AUTO,
  /**
   * Text that {@link #needsEscape} has a leading apostrophe, and {@code ""} is the empty string.
   */
  CSV,
  /** Text is unchanged, and {@code ""} is the empty string. */
  RAW_CSV,
  /** Text is unchanged, and {@code ""} in a nullable column is NULL. */
  PLAIN,
  /** Text is unchanged, and a quote is an ordinary character. */
  UNQUOTED;

  /** Any number but a short integer without leading zeros, in the notation of any locale. */
  private static final String ALTERED_NUMBER =
      "(?!(0|[1-9]\\d{0,10}+)\\s*+$)\\(?+\\p{Sc}?+(\\d{1,3}([.,]\\d{3}){1,6}([.,]\\d*+)?|\\d++([.,]\\d*+)?+|[.,]\\d++)([eE][+-]?\\d++)?+\\h?+[%\\p{Sc}]?+\\)?+";

  private static final String FORMULA_START = "[\\t\\r\\n]|\\s*+[=+\\-@＝＋－＠]";

  private static final Pattern NEEDS_ESCAPE =
      Pattern.compile("'*+(" + FORMULA_START + "|\\s*+" + ALTERED_NUMBER + "\\s*+$)");

  private static final Pattern FORMULA =
      Pattern.compile("(?![+-][\\d.,]*+\\z)(" + FORMULA_START + ")");

  /** Returns whether a spreadsheet would run the text. A number with a sign is no formula. */
  public static boolean isFormula(String text) {
    return FORMULA.matcher(text).lookingAt();
  }

  /**
   * Returns whether a spreadsheet would run text as a formula, or turn it into a number with other
   * digits. Leading apostrophes are skipped, which makes the escape reversible.
   */
  public static boolean needsEscape(String text) {
    return NEEDS_ESCAPE.matcher(text).lookingAt();
  }

  /** Returns whether docfed sql or COPY wrote the file. */
  boolean isExport() {
    return this == CSV || this == RAW_CSV;
  }

  String unescapeText(String fieldName, String cell) {
    if (!cell.startsWith("'") || !needsEscape(cell)) {
      return cell;
    }
    return switch (this) {
      case CSV -> cell.substring(1);
      case RAW_CSV, PLAIN, UNQUOTED -> cell;
      case AUTO ->
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST,
              fieldName
                  + ": the leading apostrophe may be text or an escape that docfed sql added; run docfed import with --dialect csv to remove it, or with --dialect raw-csv or plain to keep it");
    };
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
