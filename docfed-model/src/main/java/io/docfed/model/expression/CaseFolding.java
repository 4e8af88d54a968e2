package io.docfed.model.expression;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The other letter cases of code points, as PostgreSQL's regular expressions add them. RE2/J's own
 * case folding never ends for some letters of the JDK's Unicode version.
 */
final class CaseFolding {
  private static final int[] CASED_CODE_POINTS =
      IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
          .filter(
              symbol ->
                  Character.toLowerCase(symbol) != symbol
                      || Character.toUpperCase(symbol) != symbol)
          .toArray();

  private CaseFolding() {}

  /** Adds the lower and upper cases of first..last that lie outside that range. */
  static void addOtherCases(int first, int last, BitSet target) {
    int position = Arrays.binarySearch(CASED_CODE_POINTS, first);
    for (int i = position >= 0 ? position : -position - 1;
        i < CASED_CODE_POINTS.length && CASED_CODE_POINTS[i] <= last;
        i++) {
      int symbol = CASED_CODE_POINTS[i];
      for (int other : new int[] {Character.toLowerCase(symbol), Character.toUpperCase(symbol)}) {
        if (other < first || other > last) {
          target.set(other);
        }
      }
    }
  }
}
