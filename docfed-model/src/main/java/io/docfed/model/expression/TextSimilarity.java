package io.docfed.model.expression;

import io.docfed.model.SqlState;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The measures of PostgreSQL's extensions pg_trgm and fuzzystrmatch. */
final class TextSimilarity {
  private static final int MAX_EDITED_LENGTH = 255;
  private static final int CODE_POINT_BITS = 21;
  private static final long TRIGRAM_MASK = (1L << (3 * CODE_POINT_BITS)) - 1;
  private static final long WORD_START = ((long) ' ' << CODE_POINT_BITS) | ' ';
  private static final int WORK_PER_TRIGRAM = 64;

  private TextSimilarity() {}

  /** Returns the share of the two texts' trigrams that both have. */
  static Float computeSimilarity(String left, String right, WorkMeter meter) {
    meter.addWork(WORK_PER_TRIGRAM * ((long) left.length() + right.length()));
    long[] first = listTrigrams(left);
    long[] second = listTrigrams(right);
    long sharedCount =
        Arrays.stream(first).filter(trigram -> Arrays.binarySearch(second, trigram) >= 0).count();
    return sharedCount == 0
        ? 0
        : (float) sharedCount / (float) (first.length + second.length - sharedCount);
  }

  /** Returns the least number of characters to insert, delete or replace. */
  static Long computeEditDistance(String left, String right, WorkMeter meter) {
    int[] source = left.codePoints().toArray();
    int[] target = right.codePoints().toArray();
    if (source.length > 0
        && target.length > 0
        && Math.max(source.length, target.length) > MAX_EDITED_LENGTH) {
      throw SqlValues.createDataError(
          SqlState.INVALID_PARAMETER_VALUE,
          "an argument of levenshtein exceeds " + MAX_EDITED_LENGTH + " characters");
    }
    meter.addWork((source.length + 1L) * (target.length + 1L));
    int[] distances = IntStream.rangeClosed(0, target.length).toArray();
    for (int symbol : source) {
      int diagonal = distances[0]++;
      for (int i = 1; i <= target.length; i++) {
        int replacement = diagonal + (symbol == target[i - 1] ? 0 : 1);
        diagonal = distances[i];
        distances[i] = Math.min(replacement, 1 + Math.min(distances[i], distances[i - 1]));
      }
    }
    return (long) distances[target.length];
  }

  /**
   * Returns them sorted and distinct. Each word is in lower case, after two spaces and before one.
   */
  private static long[] listTrigrams(String text) {
    long[] trigrams = new long[2 * text.length() + 1];
    int count = 0;
    long window = WORD_START;
    for (int symbol : (text + " ").codePoints().toArray()) {
      boolean isInWord = WordParser.isAlphanumeric(symbol);
      if (isInWord || window != WORD_START) {
        trigrams[count++] =
            ((window << CODE_POINT_BITS) | (isInWord ? Character.toLowerCase(symbol) : ' '))
                & TRIGRAM_MASK;
        window = isInWord ? trigrams[count - 1] : WORD_START;
      }
    }
    Arrays.sort(trigrams, 0, count);
    int distinctCount = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || trigrams[i] != trigrams[i - 1]) {
        trigrams[distinctCount++] = trigrams[i];
      }
    }
    return Arrays.copyOf(trigrams, distinctCount);
  }
}
