package io.docfed.store.embedded.search;

import static com.google.common.base.Preconditions.checkState;

import io.docfed.model.id.IdList;
import io.docfed.store.embedded.state.DocumentSource;
import java.util.Arrays;
import java.util.List;

/**
 * Documents in ascending identity order.
 *
 * @param locations for each id, the number of its source above its ordinal
 */
record Hits(IdList ids, long[] locations) {
  static final Hits EMPTY = new Hits(IdList.EMPTY, new long[0]);

  /** Returns the documents with the ascending ordinals. */
  static Hits of(int sourceNumber, DocumentSource source, int[] ordinals, int count) {
    long[] locations = new long[count];
    for (int i = 0; i < count; i++) {
      locations[i] = getLocation(sourceNumber, ordinals[i]);
    }
    return new Hits(source.getIds(ordinals, count), locations);
  }

  static long getLocation(int sourceNumber, int ordinal) {
    return (long) sourceNumber << Integer.SIZE | ordinal;
  }

  static int getSourceNumber(long location) {
    return (int) (location >> Integer.SIZE);
  }

  static int getOrdinal(long location) {
    return (int) location;
  }

  /** The parts' ids must be disjoint. */
  static Hits mergeAll(List<Hits> parts) {
    int middle = parts.size() / 2;
    return switch (parts.size()) {
      case 0 -> EMPTY;
      case 1 -> parts.getFirst();
      default ->
          mergeAll(parts.subList(0, middle)).merge(mergeAll(parts.subList(middle, parts.size())));
    };
  }

  /** Returns the count largest ids if descending, else the smallest. */
  Hits limit(int count, boolean descending) {
    int start = descending ? locations.length - count : 0;
    return count >= locations.length
        ? this
        : new Hits(
            ids.limit(count, descending), Arrays.copyOfRange(locations, start, start + count));
  }

  /** Copies whole runs, because most segments do not overlap. */
  private Hits merge(Hits other) {
    if (ids.isEmpty() || other.ids.isEmpty()) {
      return ids.isEmpty() ? other : this;
    }
    long[] newLocations = new long[ids.size() + other.ids.size()];
    IdList.Builder newIds = new IdList.Builder(newLocations.length);
    int index = 0;
    int otherIndex = 0;
    while (newIds.size() < newLocations.length) {
      int previousSize = newIds.size();
      index = copyRun(index, other, otherIndex, newIds, newLocations);
      otherIndex = other.copyRun(otherIndex, this, index, newIds, newLocations);
      checkState(newIds.size() > previousSize, "an id is live in two segments");
    }
    return new Hits(newIds.build(), newLocations);
  }

  /**
   * Appends the hits from start that precede the one of other at otherIndex, and returns their end.
   */
  private int copyRun(
      int start, Hits other, int otherIndex, IdList.Builder newIds, long[] newLocations) {
    int end =
        otherIndex == other.ids.size() ? ids.size() : ids.advance(start, other.ids, otherIndex);
    System.arraycopy(locations, start, newLocations, newIds.size(), end - start);
    for (int i = start; i < end; i++) {
      newIds.add(ids, i);
    }
    return end;
  }
}
