package io.docfed.view.summary;

import io.docfed.model.schema.Field;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.BiConsumer;

/**
 * A Bloom filter of one field's values. Each value sets one bit in each word of one 64-byte block,
 * so a test reads one cache line. One thread at a time adds values, and publishes them by a
 * volatile write.
 */
final class KeyFilter {
  /** 0.4% of absent values then pass. */
  private static final int BITS_PER_VALUE = 12;

  private static final int WORDS_PER_BLOCK = 8;
  private static final int BIT_INDEX_BITS = 6;

  /** A page is the unit of persistence, so an added value writes 512 bytes. */
  private static final int WORDS_PER_PAGE = 64;

  private final Field field;
  private final long[] words;
  private final BitSet changedPages = new BitSet();

  KeyFilter(Field field, int pageCount) {
    this.field = field;
    words = new long[pageCount * WORDS_PER_PAGE];
  }

  static int countPages(long valueCount) {
    return Math.toIntExact(valueCount * BITS_PER_VALUE / (WORDS_PER_PAGE * Long.SIZE) + 1);
  }

  Field getField() {
    return field;
  }

  int getPageCount() {
    return words.length / WORDS_PER_PAGE;
  }

  /** Adds the result of {@link #computeHash}. */
  void addHash(long hash) {

    int start = getBlockStart(hash);
    long bitIndexes = mixBits(hash);
    long addedBits = 0;
    for (int index = start; index < start + WORDS_PER_BLOCK; index++) {
      addedBits |= ~words[index] & 1L << bitIndexes;
      words[index] |= 1L << bitIndexes;
      bitIndexes >>>= BIT_INDEX_BITS;
    }
    if (addedBits != 0) {
      changedPages.set(start / WORDS_PER_PAGE);
    }
  }

  boolean mayContain(Object storedValue) {
    long hash = computeHash(storedValue);
    int start = getBlockStart(hash);
    long bitIndexes = mixBits(hash);
    for (int index = start; index < start + WORDS_PER_BLOCK; index++) {
      if ((words[index] & 1L << bitIndexes) == 0) {
        return false;
      }
      bitIndexes >>>= BIT_INDEX_BITS;
    }
    return true;
  }

  /** Passes on the index and content of each page that has changed since the last call. */
  void drainChangedPages(BiConsumer<Integer, byte[]> consumer) {
    changedPages.stream().forEach(pageIndex -> consumer.accept(pageIndex, encodePage(pageIndex)));
    changedPages.clear();
  }

  void markAllPagesChanged() {
    changedPages.set(0, getPageCount());
  }

  private byte[] encodePage(int pageIndex) {
    ByteBuffer page = ByteBuffer.allocate(WORDS_PER_PAGE * Long.BYTES);
    page.asLongBuffer().put(words, pageIndex * WORDS_PER_PAGE, WORDS_PER_PAGE);
    return page.array();
  }

  void decodePage(int pageIndex, byte[] page) {
    ByteBuffer.wrap(page).asLongBuffer().get(words, pageIndex * WORDS_PER_PAGE, WORDS_PER_PAGE);
  }

  private int getBlockStart(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length / WORDS_PER_BLOCK) * WORDS_PER_BLOCK;
  }

  /**
   * Part of the stored format. The language specifies a string's hash code, and the string caches
   * it, so a search hashes each value once for all slices.
   */
  static long computeHash(Object storedValue) {
    return mixBits(storedValue instanceof Long number ? number : ((String) storedValue).hashCode());
  }

  private static long mixBits(long value) {
    long mixed = (value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    return mixed ^ mixed >>> 32;
  }
}
