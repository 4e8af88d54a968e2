package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntConsumer;

/** A sparse bit set of one segment's block numbers. */
final class BlockSet {
  /** The binary logarithm of the number of blocks in a word. */
  private static final int WORD_BITS = 5;

  private final Int2IntOpenHashMap words = new Int2IntOpenHashMap();

  boolean contains(int block) {
    return (words.get(block >>> WORD_BITS) & 1 << block) != 0;
  }

  /** The block must be absent. */
  void add(int block) {
    words.addTo(block >>> WORD_BITS, 1 << block);
  }

  void forEach(IntConsumer action) {
    for (Int2IntMap.Entry entry : Int2IntMaps.fastIterable(words)) {
      for (int bits = entry.getIntValue(); bits != 0; bits &= bits - 1) {
        action.accept((entry.getIntKey() << WORD_BITS) + Integer.numberOfTrailingZeros(bits));
      }
    }
  }
}
