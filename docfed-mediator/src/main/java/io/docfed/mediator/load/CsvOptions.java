package io.docfed.mediator.load;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about CSV files, where their content has more than one reading.
 *
 * @param timeZone of the timestamps without an offset, or null for UTC
 */
public record CsvOptions(
    CsvDates dates, CsvDialect dialect, DecimalMark decimalMark, @Nullable ZoneId timeZone) {
  public static final CsvOptions DEFAULT =
      new CsvOptions(CsvDates.UNAMBIGUOUS, CsvDialect.AUTO, DecimalMark.AUTO);

  public CsvOptions(CsvDates dates, CsvDialect dialect, DecimalMark decimalMark) {
    this(dates, dialect, decimalMark, null);
  }

  /** The character before a number's fraction. The other one may separate thousands. */
  public enum DecimalMark {
    /** Unknown: an ambiguous number is refused. */
    AUTO,
    POINT,
    COMMA
  }
}
