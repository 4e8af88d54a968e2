package io.docfed.mediator.amendment;

/**
 * How a preview or a history shows changed rows.
 *
 * @param changeOffset the number of rows of each amendment that are skipped
 * @param maxChangeCount the most rows listed for one amendment. If it has more, its {@code
 *     changes_truncated} is true
 */
public record ChangeFormat(long changeOffset, long maxChangeCount, boolean numbersAsStrings) {
  public static final ChangeFormat DEFAULT = new ChangeFormat(0, 1000, false);
}
