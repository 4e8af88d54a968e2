package io.docfed.store.embedded.segment;

import io.docfed.model.expression.Trigrams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntFunction;

/** For each hash bucket of trigrams, the numbers of the strings that have one of them. */
final class TrigramLists {
  private static final int MAX_BUCKET_COUNT = 1 << 18;
  private static final int POSTINGS_PER_BUCKET = 8;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Below this many candidates, testing them is cheaper than positioning a further list. */
  private static final int MIN_INTERSECTED_COUNT = 2;

  private final InvertedLists lists;

  TrigramLists(int stringCount, long byteCount, SectionAllocator sections) {
    long maxPostingCount = byteCount + stringCount;
    lists =
        new InvertedLists(
            Math.clamp(maxPostingCount / POSTINGS_PER_BUCKET, 1, MAX_BUCKET_COUNT),
            stringCount,
            maxPostingCount,
            sections);
  }

  void build(IntFunction<String> strings) {
    lists.build(
        (number, action) -> {
          for (long trigram : Trigrams.listAll(strings.apply(number))) {
            action.accept(getBucket(trigram));
          }
        });
  }

  /** Returns the buckets of the trigrams, the shortest list first. */
  int[] findBuckets(long[] trigrams) {
    int[] buckets = new int[trigrams.length];
    Arrays.setAll(buckets, i -> getBucket(trigrams[i]));
    IntArrays.quickSort(buckets, (left, right) -> getSize(left) - getSize(right));
    return buckets;
  }

  int getSize(int bucket) {
    return lists.getSize(bucket);
  }

  /** Sets target to ascending numbers in from..to, which include those with all the buckets. */
  void intersect(int[] buckets, int from, int to, IntArrayList target) {
    target.clear();
    lists.appendRange(buckets[0], from, to, target);
    for (int i = 1; i < buckets.length && target.size() >= MIN_INTERSECTED_COUNT; i++) {
      lists.retain(buckets[i], target);
    }
  }

  private int getBucket(long trigram) {
    long hash = trigram * HASH_MULTIPLIER;
    return (int)
        Math.unsignedMultiplyHigh((hash ^ (hash >>> 32)) * HASH_MULTIPLIER, lists.getKeyCount());
  }
}
