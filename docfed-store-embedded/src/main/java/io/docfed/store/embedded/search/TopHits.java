package io.docfed.store.embedded.search;

import io.docfed.store.embedded.state.DocumentSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The first documents in the order of a header field, in a heap of primitives whose root is the
 * last of them. Implements {@link io.docfed.model.subquery.Order#compare}.
 */
final class TopHits {
  private static final long NULL_FLAG = Long.MIN_VALUE;
  private static final int INITIAL_CAPACITY = 64;

  private final List<DocumentSource> sources;
  private final boolean descending;
  private final int limit;

  /** A larger key comes earlier. */
  private long[] keys = new long[INITIAL_CAPACITY];

  private long[] locations = new long[INITIAL_CAPACITY];
  private int size;

  TopHits(List<DocumentSource> sources, boolean descending, int limit) {
    this.sources = sources;
    this.descending = descending;
    this.limit = limit;
  }

  boolean isFull() {
    return size == limit;
  }

  /** Returns the value that a document must reach to enter a full heap. */
  long getThreshold() {
    return descending ? keys[0] : ~keys[0];
  }

  /** Returns whether the heap is full of documents that come before every one with the value. */
  boolean excludes(long value) {
    return size == limit && (descending ? value : ~value) < keys[0];
  }

  void offer(long value, long location) {
    offerKey(descending ? value : ~value, location);
  }

  void offerNull(long location) {
    offerKey(descending ? Long.MAX_VALUE : Long.MIN_VALUE, location | NULL_FLAG);
  }

  Hits toHits() {
    long[] sorted = new long[size];
    Arrays.setAll(sorted, i -> locations[i] & ~NULL_FLAG);
    Arrays.sort(sorted);
    List<Hits> parts = new ArrayList<>();
    int[] ordinals = new int[size];
    for (int start = 0, end = 0; start < size; start = end) {
      int sourceNumber = Hits.getSourceNumber(sorted[start]);
      for (; end < size && Hits.getSourceNumber(sorted[end]) == sourceNumber; end++) {
        ordinals[end - start] = Hits.getOrdinal(sorted[end]);
      }
      parts.add(Hits.of(sourceNumber, sources.get(sourceNumber), ordinals, end - start));
    }
    return Hits.mergeAll(parts);
  }

  private void offerKey(long key, long location) {
    if (size == limit) {
      if (sortsAfter(keys[0], locations[0], key, location)) {
        siftDown(0, key, location);
      }
      return;
    }
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, Math.min(limit, 4 * size));
      locations = Arrays.copyOf(locations, keys.length);
    }
    keys[size] = key;
    locations[size++] = location;
    for (int index = size == limit ? size / 2 - 1 : -1; index >= 0; index--) {
      siftDown(index, keys[index], locations[index]);
    }
  }

  private void siftDown(int startIndex, long key, long location) {
    int index = startIndex;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size
          && sortsAfter(keys[child + 1], locations[child + 1], keys[child], locations[child])) {
        child++;
      }
      if (!sortsAfter(keys[child], locations[child], key, location)) {
        break;
      }
      keys[index] = keys[child];
      locations[index] = locations[child];
      index = child;
    }
    keys[index] = key;
    locations[index] = location;
  }

  private boolean sortsAfter(long key, long location, long otherKey, long otherLocation) {
    return key != otherKey ? key < otherKey : sortsAfterInTie(location, otherLocation);
  }

  private boolean sortsAfterInTie(long location, long otherLocation) {
    if ((location < 0) != (otherLocation < 0)) {
      return (location < 0) != descending;
    }
    if (Hits.getSourceNumber(location) == Hits.getSourceNumber(otherLocation)) {
      return location < otherLocation;
    }
    DocumentSource source = sources.get(Hits.getSourceNumber(location & ~NULL_FLAG));
    DocumentSource otherSource = sources.get(Hits.getSourceNumber(otherLocation & ~NULL_FLAG));
    return source
            .getId(Hits.getOrdinal(location))
            .compareTo(otherSource.getId(Hits.getOrdinal(otherLocation)))
        < 0;
  }
}
