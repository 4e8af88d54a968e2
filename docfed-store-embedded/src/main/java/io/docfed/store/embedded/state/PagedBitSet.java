package io.docfed.store.embedded.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * An immutable set of ordinals. A changed copy shares all other pages, so that changes are cheap to
 * make and to find.
 */
public final class PagedBitSet {
  private static final int PAGE_BITS = 12;
  private static final int WORDS_PER_PAGE = (1 << PAGE_BITS) / Long.SIZE;
  private static final long[] EMPTY_PAGE = new long[WORDS_PER_PAGE];

  private final long[][] pages;
  private final int cardinality;

  private PagedBitSet(long[][] pages, int cardinality) {
    this.pages = pages;
    this.cardinality = cardinality;
  }

  /** Restores a set from the results of {@link #getPageBytes}, by page number */
  public static PagedBitSet of(int capacity, Map<Integer, byte[]> storedPages) {
    long[][] pages = new long[Math.ceilDiv(capacity, 1 << PAGE_BITS)][];
    Arrays.fill(pages, EMPTY_PAGE);
    int cardinality = 0;
    for (Map.Entry<Integer, byte[]> entry : storedPages.entrySet()) {
      BitSet page = BitSet.valueOf(entry.getValue());
      pages[entry.getKey()] = Arrays.copyOf(page.toLongArray(), WORDS_PER_PAGE);
      cardinality += page.cardinality();
    }
    return new PagedBitSet(pages, cardinality);
  }

  public int getCardinality() {
    return cardinality;
  }

  public boolean contains(int ordinal) {
    return (pages[ordinal >>> PAGE_BITS][getWordIndex(ordinal)] & (1L << ordinal)) != 0;
  }

  public PagedBitSet with(int... ordinals) {
    long[][] copy = pages.clone();
    int newCardinality = cardinality;
    for (int ordinal : ordinals) {
      int page = ordinal >>> PAGE_BITS;
      if (copy[page] == pages[page]) {
        copy[page] = pages[page].clone();
      }
      newCardinality += (int) (~copy[page][getWordIndex(ordinal)] >>> ordinal) & 1;
      copy[page][getWordIndex(ordinal)] |= 1L << ordinal;
    }
    return new PagedBitSet(copy, newCardinality);
  }

  /** Returns the numbers of the pages that changed since this set was derived from ancestor. */
  public int[] findChangedPages(PagedBitSet ancestor) {
    return IntStream.range(0, pages.length)
        .filter(page -> pages[page] != ancestor.pages[page])
        .toArray();
  }

  /** Returns the ordinals that were added since this set was derived from ancestor. */
  public IntStream streamAdded(PagedBitSet ancestor) {
    return Arrays.stream(findChangedPages(ancestor))
        .flatMap(page -> BitSet.valueOf(pages[page]).stream().map(bit -> (page << PAGE_BITS) + bit))
        .filter(ordinal -> !ancestor.contains(ordinal));
  }

  public byte[] getPageBytes(int page) {
    return BitSet.valueOf(pages[page]).toByteArray();
  }

  private static int getWordIndex(int ordinal) {
    return (ordinal >>> 6) & (WORDS_PER_PAGE - 1);
  }
}
