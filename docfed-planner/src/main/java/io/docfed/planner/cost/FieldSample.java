package io.docfed.planner.cost;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.model.expression.TextPattern;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The sample of one field's values. */
final class FieldSample {
  /** Bound the planning time of a text filter, which is evaluated on the sample. */
  private static final int MAX_TESTED_TEXT_COUNT = 128;

  private static final int MAX_TESTED_TEXT_LENGTH = 256;
  private static final int MAX_CACHED_PATTERN_COUNT = 256;

  private final LoadingCache<TextPattern, Double> textFractions =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_PATTERN_COUNT)
          .build(CacheLoader.from(this::estimateTextFraction));

  /** The counts of text values. Numbers are counted in their sorted array. */
  private final Multiset<String> textCounts = HashMultiset.create();

  private final String[] sortedTexts;
  private final long[] sortedNumbers;
  private final int sampleSize;
  private final double unseenValueFraction;

  FieldSample(Field field, List<Row> rows, long rowCount) {
    List<Object> values =
        rows.stream()
            .<@Nullable Object>map(row -> row.get(field))
            .filter(Objects::nonNull)
            .map(Objects::requireNonNull)
            .toList();
    sampleSize = rows.size();
    boolean isText = field.type().isStoredAsText();
    sortedTexts =
        isText
            ? values.stream().map(String.class::cast).sorted().toArray(String[]::new)
            : new String[0];
    sortedNumbers =
        isText ? new long[0] : values.stream().mapToLong(Long.class::cast).sorted().toArray();
    textCounts.addAll(Arrays.asList(sortedTexts));
    Multiset<Integer> frequencies =
        HashMultiset.create(
            HashMultiset.create(values).entrySet().stream().map(Multiset.Entry::getCount).toList());
    // Good-Turing: a value outside the sample is expected 2 * doubletons / singletons times at
    // most.
    double expectedCount =
        frequencies.contains(1)
            ? Math.min(0.5, 2.0 * frequencies.count(2) / frequencies.count(1))
            : 0.1;
    unseenValueFraction =
        Math.max(expectedCount / sampleSize, 1.0 / (double) Math.max(rowCount, sampleSize));
  }

  /** Returns the fraction of rows that match. */
  double estimateFraction(FieldFilter filter) {
    if (sortedTexts.length + sortedNumbers.length == 0) {
      return Costs.DEFAULT_SELECTIVITY;
    }
    return Math.min(
        1,
        switch (filter) {
          case FieldFilter.In in -> {
            double fraction = 0;
            for (Object value : in.values()) {
              int count =
                  value instanceof Long number
                      ? countBetween(number, number)
                      : textCounts.count(value);
              fraction +=
                  count < 2 ? unseenValueFraction * (count + 1) : (double) count / sampleSize;
            }
            yield fraction;
          }
          case FieldFilter.Range range -> toFraction(countBetween(range.min(), range.max()));
          case FieldFilter.Text(Field _, TextPattern pattern) ->
              textFractions.getUnchecked(pattern);
          case FieldFilter.Prefix(Field _, String prefix) ->
              toFraction(countTextsBelow(prefix + Character.MAX_VALUE) - countTextsBelow(prefix));
        });
  }

  private double estimateTextFraction(TextPattern pattern) {
    int stride = Math.ceilDiv(sortedTexts.length, MAX_TESTED_TEXT_COUNT);
    int count = 0;
    for (int i = 0; i < sortedTexts.length; i += stride) {
      String text = sortedTexts[i];
      count +=
          text.length() <= MAX_TESTED_TEXT_LENGTH
                  && pattern.mayMatch(pattern.findParts(text))
                  && pattern.matches(text)
              ? 1
              : 0;
    }
    return toFraction(count) * stride;
  }

  private double toFraction(int count) {
    return Math.max(count, 0.3) / sampleSize;
  }

  private int countBetween(long min, long max) {
    return countLeading(sortedNumbers.length, index -> sortedNumbers[index] <= max)
        - countLeading(sortedNumbers.length, index -> sortedNumbers[index] < min);
  }

  private int countTextsBelow(String limit) {
    return countLeading(sortedTexts.length, index -> sortedTexts[index].compareTo(limit) < 0);
  }

  /** Returns the number of leading indexes for which the monotonic predicate holds. */
  private static int countLeading(int length, IntPredicate predicate) {
    int low = 0;
    int high = length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
