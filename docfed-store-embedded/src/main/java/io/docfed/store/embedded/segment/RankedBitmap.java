package io.docfed.store.embedded.segment;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A verified copy on the heap of a strictly ascending array, as a bitmap with rank and select. A
 * scattered lookup in the file verifies a whole block, which costs ten times a lookup here. All
 * bitmaps of a process take at most a quarter of the heap. Immutable.
 */
final class RankedBitmap {
  /** A sparser array stays in the file. */
  private static final int MAX_BITS_PER_ELEMENT = 160;

  private static final int WORD_BITS = 6;
  private static final int GROUP_BITS = 8;
  private static final int WORDS_PER_GROUP = 1 << (GROUP_BITS - WORD_BITS);
  private static final int HINT_BITS = 6;
  private static final int READ_ELEMENT_COUNT = 1 << 15;
  private static final AtomicLong AVAILABLE_BYTES =
      new AtomicLong(Runtime.getRuntime().maxMemory() / 4);

  private final long min;
  private final long[] words;

  /** How many elements lie before each group of words. */
  private final int[] ranks;

  /** The group of every 64th element, and then the last group. */
  private final int[] hints;

  private final long reservedBytes;

  private RankedBitmap(PackedArray array, int count, long min, int groupCount, long reservedBytes) {
    this.min = min;
    this.reservedBytes = reservedBytes;
    words = new long[groupCount * WORDS_PER_GROUP];
    ranks = new int[groupCount + 1];
    hints = new int[((count - 1) >> HINT_BITS) + 2];
    hints[hints.length - 1] = groupCount - 1;
    for (int start = 0; start < count; start += READ_ELEMENT_COUNT) {
      int end = Math.min(count, start + READ_ELEMENT_COUNT);
      array.requestPages(start, end - 1);
      array.verify(start, end - 1);
      for (int index = start; index < end; index++) {
        long bit = array.getUnverified(index) - min;
        words[(int) (bit >>> WORD_BITS)] |= 1L << bit;
        if (index % (1 << HINT_BITS) == 0) {
          hints[index >> HINT_BITS] = (int) (bit >>> GROUP_BITS);
        }
      }
    }
    int rank = 0;
    for (int word = 0; word < words.length; word++) {
      rank += Long.bitCount(words[word]);
      ranks[word / WORDS_PER_GROUP + 1] = rank;
    }
  }

  /** Returns null if the array is too sparse or has duplicates, or if the heap has no room. */
  static @Nullable RankedBitmap tryCopy(ReadValidator validator, PackedArray array, int count) {
    long min = validator.runRead(() -> array.get(0));
    long span = validator.runRead(() -> array.get(count - 1)) - min;
    if (span < count - 1 || span > (long) MAX_BITS_PER_ELEMENT * count) {
      return null;
    }
    int groupCount = (int) (span >>> GROUP_BITS) + 1;
    long byteCount =
        (long) groupCount * (WORDS_PER_GROUP * Long.BYTES + Integer.BYTES)
            + (long) (count >> HINT_BITS) * Integer.BYTES;
    RankedBitmap bitmap = null;
    try {
      if (AVAILABLE_BYTES.addAndGet(-byteCount) >= 0) {
        RankedBitmap copy =
            validator.runRead(() -> new RankedBitmap(array, count, min, groupCount, byteCount));
        bitmap = copy.ranks[groupCount] == count ? copy : null;
      }
      return bitmap;
    } finally {
      AVAILABLE_BYTES.addAndGet(bitmap == null ? byteCount : 0);
    }
  }

  /** Returns the bitmap's share of the heap. */
  static void release(@Nullable RankedBitmap bitmap) {
    AVAILABLE_BYTES.addAndGet(bitmap == null ? 0 : bitmap.reservedBytes);
  }

  /** Returns 1 if the value is an element, else 0. It must lie between the first and the last. */
  int getBit(long value) {
    long bit = value - min;
    return (int) (words[(int) (bit >>> WORD_BITS)] >>> bit) & 1;
  }

  /** Returns how many elements are below the value, which lies between the first and the last. */
  int countBelow(long value) {
    long bit = value - min;
    int lastWord = (int) (bit >>> WORD_BITS);
    int firstWord = lastWord & -WORDS_PER_GROUP;
    int count = ranks[lastWord / WORDS_PER_GROUP] + Long.bitCount(words[lastWord] & ~(-1L << bit));
    for (int i = 0; i < WORDS_PER_GROUP - 1; i++) {
      // The mask avoids a branch that could not be predicted.
      count += Long.bitCount(words[firstWord + i]) & ((firstWord + i - lastWord) >> 31);
    }
    return count;
  }

  long get(int index) {
    int group = hints[index >> HINT_BITS];
    for (int length = hints[(index >> HINT_BITS) + 1] - group + 1; length > 1; ) {
      int half = length / 2;
      group += half & ((ranks[group + half] - index - 1) >> 31);
      length -= half;
    }
    int word = group * WORDS_PER_GROUP;
    int remaining = index - ranks[group];
    for (int i = 0; i < WORDS_PER_GROUP - 1; i++) {
      int bitCount = Long.bitCount(words[word]);
      int skips = (bitCount - remaining - 1) >> 31;
      remaining -= bitCount & skips;
      word -= skips;
    }
    return min
        + ((long) word << WORD_BITS)
        + Long.numberOfTrailingZeros(Long.expand(1L << remaining, words[word]));
  }

  /** Returns the element at index + 1, given the one at index. */
  long getNext(int index, long element) {
    long bit = element - min;
    long laterBits = words[(int) (bit >>> WORD_BITS)] >>> bit >>> 1;
    return laterBits == 0 ? get(index + 1) : element + 1 + Long.numberOfTrailingZeros(laterBits);
  }
}
