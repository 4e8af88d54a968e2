package io.docfed.mediator.load;

/** What the user states about CSV files, where their content has more than one reading. */
public record CsvOptions(CsvDates dates, CsvDialect dialect, DecimalMark decimalMark) {
  public static final CsvOptions DEFAULT =
      new CsvOptions(CsvDates.UNAMBIGUOUS, CsvDialect.AUTO, DecimalMark.AUTO);

  /** The character before a number's fraction. The other one may separate thousands. */
  public enum DecimalMark {
    /** Unknown: an ambiguous number is refused. */
    AUTO,
    POINT,
    COMMA
  }
}
