package io.docfed.model.expression;

import io.docfed.model.SqlState;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The measures of PostgreSQL's extensions pg_trgm and fuzzystrmatch. */
final class TextSimilarity {
  private static final int MAX_EDITED_LENGTH = 255;
  private static final int WORK_PER_TRIGRAM = 64;

  private TextSimilarity() {}

  /** Returns the share of the two texts' trigrams that both have. */
  static Float computeSimilarity(String left, String right, WorkMeter meter) {
    meter.addWork((long) WORK_PER_TRIGRAM * right.length());
    return computeSimilarity(left, Trigrams.listDistinct(right), meter);
  }

  /** The second text is given by its sorted, distinct trigrams. */
  static float computeSimilarity(String text, long[] second, WorkMeter meter) {
    meter.addWork((long) WORK_PER_TRIGRAM * text.length());
    long[] first = Trigrams.listDistinct(text);
    int sharedCount = 0;
    for (long trigram : first) {
      sharedCount += Arrays.binarySearch(second, trigram) >= 0 ? 1 : 0;
    }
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
}
