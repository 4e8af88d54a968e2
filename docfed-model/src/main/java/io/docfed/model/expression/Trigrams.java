package io.docfed.model.expression;

import java.util.Arrays;

/**
 * The trigrams of PostgreSQL's extension pg_trgm, each as three packed code points. A word is a run
 * of letters and digits. It is read in lower case, after two spaces and before one.
 */
public final class Trigrams {
  private static final int CODE_POINT_BITS = 21;
  private static final long TRIGRAM_MASK = (1L << (3 * CODE_POINT_BITS)) - 1;
  private static final long WORD_START = ((long) ' ' << CODE_POINT_BITS) | ' ';

  private Trigrams() {}

  /**
   * Returns them in the text's order, with repetitions: at most one more than it has characters.
   */
  public static long[] listAll(String text) {
    long[] trigrams = new long[text.length() + 1];
    int count = 0;
    long window = WORD_START;
    for (int index = 0; index <= text.length(); ) {
      int symbol = index < text.length() ? text.codePointAt(index) : ' ';
      index += Character.charCount(symbol);
      boolean isInWord = WordParser.isAlphanumeric(symbol);
      if (isInWord || window != WORD_START) {
        trigrams[count++] =
            ((window << CODE_POINT_BITS) | (isInWord ? Character.toLowerCase(symbol) : ' '))
                & TRIGRAM_MASK;
        window = isInWord ? trigrams[count - 1] : WORD_START;
      }
    }
    return count == trigrams.length ? trigrams : Arrays.copyOf(trigrams, count);
  }

  /** Returns them sorted and distinct. */
  public static long[] listDistinct(String text) {
    long[] trigrams = listAll(text);
    Arrays.sort(trigrams);
    int distinctCount = 0;
    for (int i = 0; i < trigrams.length; i++) {
      if (i == 0 || trigrams[i] != trigrams[i - 1]) {
        trigrams[distinctCount++] = trigrams[i];
      }
    }
    return Arrays.copyOf(trigrams, distinctCount);
  }
}
