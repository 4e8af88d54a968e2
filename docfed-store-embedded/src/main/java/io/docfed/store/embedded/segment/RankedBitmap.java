package io.docfed.store.embedded.segment;

import com.google.common.math.IntMath;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.memory.MemoryPool;
import java.math.RoundingMode;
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
  private static final int MAX_HINT_BITS = 7;
  private static final int READ_ELEMENT_COUNT = 1 << 15;
  private static final MemoryPool MEMORY = MemoryPool.PROCESS.createChild(HeapShare.ID_BITMAPS);

  private final long min;
  private final long[] words;

  /** How many elements lie before each group of words. */
  private final int[] ranks;

  /** The bit of every element whose index is a multiple of 2^hintBits, about one for each group. */
  private final int[] hints;

  private final int hintBits;

  private final long reservedBytes;

  private RankedBitmap(PackedArray array, int count, long min, int groupCount, long reservedBytes) {
    this.min = min;
    this.reservedBytes = reservedBytes;
    words = new long[groupCount * WORDS_PER_GROUP];
    ranks = new int[groupCount + 1];
    hintBits = getHintBits(count, groupCount);
    hints = new int[(count >> hintBits) + 1];
    for (int start = 0; start < count; start += READ_ELEMENT_COUNT) {
      int end = Math.min(count, start + READ_ELEMENT_COUNT);
      array.requestPages(start, end - 1);
      array.verify(start, end - 1);
      for (int index = start; index < end; index++) {
        long bit = array.getUnverified(index) - min;
        words[(int) (bit >>> WORD_BITS)] |= 1L << bit;
        if (index % (1 << hintBits) == 0) {
          hints[index >> hintBits] = (int) bit;
        }
      }
    }
    int rank = 0;
    for (int word = 0; word < words.length; word++) {
      rank += Long.bitCount(words[word]);
      ranks[word / WORDS_PER_GROUP + 1] = rank;
    }
  }

  /**
   * Returns null if the array is too sparse or has duplicates, or if the heap has too little free
   * space.
   */
  static @Nullable RankedBitmap tryCopy(ReadValidator validator, PackedArray array, int count) {
    long min = validator.runRead(() -> array.get(0));
    long span = validator.runRead(() -> array.get(count - 1)) - min;
    if (span < count - 1
        || span > Math.min(Integer.MAX_VALUE, (long) MAX_BITS_PER_ELEMENT * count)) {
      return null;
    }
    int groupCount = (int) (span >>> GROUP_BITS) + 1;
    long byteCount =
        (long) groupCount * (WORDS_PER_GROUP * Long.BYTES + Integer.BYTES)
            + (long) (count >> getHintBits(count, groupCount)) * Integer.BYTES;
    RankedBitmap bitmap = null;
    MEMORY.addUsedBytes(byteCount);
    try {
      if (MEMORY.getFreeBytes() >= 0) {
        RankedBitmap copy =
            validator.runRead(() -> new RankedBitmap(array, count, min, groupCount, byteCount));
        bitmap = copy.ranks[groupCount] == count ? copy : null;
      }
      return bitmap;
    } finally {
      MEMORY.addUsedBytes(bitmap == null ? -byteCount : 0);
    }
  }

  private static int getHintBits(int count, int groupCount) {
    return Math.min(MAX_HINT_BITS, IntMath.log2(count / groupCount + 1, RoundingMode.FLOOR));
  }

  /** Returns the bitmap's share of the heap. */
  static void release(@Nullable RankedBitmap bitmap) {
    MEMORY.addUsedBytes(bitmap == null ? 0 : -bitmap.reservedBytes);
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
    int hint = hints[index >> hintBits];
    return findElement(index, hint, words[hint >>> WORD_BITS]);
  }

  /**
   * Sets target to the elements at the indexes, from..to in both. Each step is a loop of its own,
   * so that the cache misses of all elements overlap.
   */
  void getAll(int[] indexes, int from, int to, long[] target) {
    int[] bits = new int[to - from];
    for (int i = from; i < to; i++) {
      bits[i - from] = hints[indexes[i] >> hintBits];
    }
    for (int i = from; i < to; i++) {
      target[i] = words[bits[i - from] >>> WORD_BITS];
    }
    for (int i = from; i < to; i++) {
      target[i] = findElement(indexes[i], bits[i - from], target[i]);
    }
  }

  private long findElement(int index, int hint, long hintWord) {
    int remaining = index & ((1 << hintBits) - 1);
    int wordIndex = hint >>> WORD_BITS;
    long word = hintWord & (-1L << hint);
    while (remaining >= Long.bitCount(word)) {
      remaining -= Long.bitCount(word);
      word = words[++wordIndex];
    }
    return min
        + ((long) wordIndex << WORD_BITS)
        + Long.numberOfTrailingZeros(Long.expand(1L << remaining, word));
  }

  /** Returns the element at index + 1, given the one at index. */
  long getNext(int index, long element) {
    long bit = element - min;
    long laterBits = words[(int) (bit >>> WORD_BITS)] >>> bit >>> 1;
    return laterBits == 0 ? get(index + 1) : element + 1 + Long.numberOfTrailingZeros(laterBits);
  }
}
