package io.docfed.benchmark.owner;

import org.jspecify.annotations.Nullable;

/** A text that ends in a number, such as "Acme #-3", for tables without a free numeric column. */
public final class Balances {
  private static final String SEPARATOR = " #";

  private Balances() {}

  /** Returns an SQL assignment that adds %s to the column's balance. */
  static String formatAssignment(String column) {
    return ("%1$s = split_part(coalesce(%1$s, ''), '%2$s', 1) || '%2$s'"
            + " || (coalesce(nullif(split_part(%1$s, '%2$s', 2), ''), '0')::bigint + %%s)")
        .formatted(column, SEPARATOR);
  }

  /** Returns 0 for a text without a balance. */
  public static long parseBalance(@Nullable String text) {
    int index = text == null ? -1 : text.indexOf(SEPARATOR);
    return text == null || index < 0
        ? 0
        : Long.parseLong(text, index + SEPARATOR.length(), text.length(), 10);
  }

  /** Returns the text as it was generated. */
  static @Nullable String removeBalance(String text) {
    int index = text.indexOf(SEPARATOR);
    return index < 0 ? text : index == 0 ? null : text.substring(0, index);
  }
}
