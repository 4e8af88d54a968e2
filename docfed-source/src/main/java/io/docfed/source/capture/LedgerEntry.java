package io.docfed.source.capture;

/**
 * A row of a live source's <i>ledger</i>: a side table in the owner's database, which loses its
 * rows together with the amendments that have written them. It is not captured.
 *
 * @param name the primary key, of at most 64 letters, digits and underscores
 * @param detail any text of a few kilobytes at most
 */
public record LedgerEntry(String name, String detail) {
  /**
   * Begins the name of a <i>record</i>, which stays until a backup has its amendment, and is read
   * only in pages. The names of all other entries sort before it.
   */
  public static final String RECORD_PREFIX = "r";

  /** The first maxCount entries whose names lie between two exclusive bounds, in their order. */
  public record Range(String afterName, String beforeName, int maxCount) {
    public static final Range WITHOUT_RECORDS = new Range("", RECORD_PREFIX, Integer.MAX_VALUE);
    private static final int RECORDS_PER_PAGE = 5000;

    public static Range ofRecordsAfter(String name) {
      return new Range(name, "s", RECORDS_PER_PAGE);
    }
  }
}
