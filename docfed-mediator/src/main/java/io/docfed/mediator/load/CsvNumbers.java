package io.docfed.mediator.load;

import com.google.common.base.CharMatcher;
import io.docfed.mediator.load.CsvOptions.DecimalMark;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the numbers of one import's CSV files with a decimal point and no thousands separator.
 * Thread-safe.
 *
 * <p>Without a stated decimal mark, the point in {@code 1.250} is a decimal mark only if the column
 * holds three decimal digits and nothing in the import suggests a decimal comma.
 */
final class CsvNumbers {
  private static final Pattern ONE_GROUP = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern COMMA_GROUPS =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(,\\d{3}){1,6}(\\.\\d+)?");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[-+]?([1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d+)?|\\d+,\\d+)");
  private static final Pattern GROUP_SPACE = Pattern.compile("(?<=\\d)[\\h'](?=\\d{3}(?!\\d))");

  /** The %g of printf, which writes a lowercase e, rounds no integer of up to six digits. */
  private static final Pattern SCIENTIFIC =
      Pattern.compile("[-+]?\\d(\\.\\d{1,30})?(E\\+|e\\+(?!0*[0-5]$))\\d{1,3}");

  private static final Pattern UNIT_SYMBOL = Pattern.compile("[\\p{Sc}%]");
  private static final CharMatcher NUMBER_CHARACTERS = CharMatcher.anyOf("0123456789+-.,eE");

  private static final int GROUP_DIGITS = 3;
  private static final String ADVICE = "; run docfed import with --decimal-mark point or comma";

  private final DecimalMark decimalMark;
  private volatile @Nullable String ambiguousExample;
  private volatile @Nullable String decimalCommaExample;

  CsvNumbers(DecimalMark decimalMark) {
    this.decimalMark = decimalMark;
  }

  /**
   * Returns text for {@code ValueParser}, which refuses it if it is no number.
   *
   * @param mayUseDecimalComma whether the file's delimiter suggests a locale in which 1.000 is a
   *     thousand
   */
  String normalizeNumber(String name, DataType type, String cell, boolean mayUseDecimalComma) {
    if (cell.chars().allMatch(character -> character >= '0' && character <= '9')) {
      return cell;
    }
    String text = GROUP_SPACE.matcher(cell.strip()).replaceAll("");
    if (SCIENTIFIC.matcher(text).matches() && new BigDecimal(text).scale() < type.scale()) {
      throw createError(
          name,
          cell,
          "was rounded by a spreadsheet; format the column as text or as a plain number");
    }
    if (decimalMark == DecimalMark.AUTO && ONE_GROUP.matcher(text).matches()) {
      if (mayUseDecimalComma || text.contains(",") || type.scale() < GROUP_DIGITS) {
        throw createError(name, cell, "may have a decimal mark or a thousands separator" + ADVICE);
      }
      ambiguousExample = cell;
      checkConventions(name, cell);
      return text;
    }
    if (decimalMark != DecimalMark.COMMA && COMMA_GROUPS.matcher(text).matches()) {
      return text.replace(",", "");
    }
    if (decimalMark != DecimalMark.POINT && DECIMAL_COMMA.matcher(text).matches()) {
      decimalCommaExample = cell;
      checkConventions(name, cell);
      return text.replace(".", "").replace(',', '.');
    }
    if (UNIT_SYMBOL.matcher(text).find()) {
      throw createError(
          name,
          cell,
          "has a currency symbol or a percent sign; format the column as a plain number");
    }
    if (decimalMark == DecimalMark.COMMA
        && text.contains(".")
        && NUMBER_CHARACTERS.matchesAllOf(text)) {
      throw createError(name, cell, "has a decimal point, but --decimal-mark is comma");
    }
    return text;
  }

  private void checkConventions(String name, String cell) {
    if (ambiguousExample != null && decimalCommaExample != null) {
      throw createError(
          name,
          cell,
          "makes the import ambiguous: the point in \"%s\" may be a thousands separator, because \"%s\" is written for a decimal comma%s"
              .formatted(ambiguousExample, decimalCommaExample, ADVICE));
    }
  }

  private static DocfedException createError(String name, String cell, String problem) {
    return new DocfedException(ErrorCode.INVALID_REQUEST, name + ": \"" + cell + "\" " + problem);
  }
}
