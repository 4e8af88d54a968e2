package io.docfed.store.embedded.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** For each key, the ascending elements that have it. An element may have any number of keys. */
final class InvertedLists {
  private static final int BATCH_SIZE = 256;

  /** Names the keys of an element, the same in each call. Repetitions are ignored. */
  interface KeySource {
    void forEachKey(int element, IntConsumer action);
  }

  private final int keyCount;
  private final int elementCount;
  private final PackedArray listStarts;
  private final PackedArray postings;

  InvertedLists(int keyCount, int elementCount, long maxPostingCount, SectionAllocator sections) {
    this.keyCount = keyCount;
    this.elementCount = elementCount;
    listStarts = sections.allocateArray(keyCount + 1L, maxPostingCount);
    postings = sections.allocateArray(maxPostingCount, elementCount);
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Sorts by counting, in two passes over the source. */
  void build(KeySource source) {
    int[] positions = new int[keyCount + 1];
    forEachPosting(source, (key, _) -> positions[key + 1]++);
    for (int key = 1; key <= keyCount; key++) {
      positions[key] += positions[key - 1];
      listStarts.set(key, positions[key]);
    }
    forEachPosting(source, (key, element) -> postings.set(positions[key]++, element));
  }

  private interface PostingConsumer {
    void accept(int key, int element);
  }

  private void forEachPosting(KeySource source, PostingConsumer action) {
    int[] lastElements = new int[keyCount];
    Arrays.fill(lastElements, -1);
    for (int i = 0; i < elementCount; i++) {
      int element = i;
      source.forEachKey(
          element,
          key -> {
            if (lastElements[key] != element) {
              lastElements[key] = element;
              action.accept(key, element);
            }
          });
    }
  }

  int getSize(int key) {
    return listStarts.getInt(key + 1) - listStarts.getInt(key);
  }

  /** Appends the key's elements in from..to. */
  void appendRange(int key, int from, int to, IntArrayList target) {
    int start = listStarts.getInt(key);
    int end = listStarts.getInt(key + 1);
    int position = seek(start, end, 0, from);
    while (position < end) {
      int batchEnd = Math.min(end, position + BATCH_SIZE);
      postings.verify(position, batchEnd - 1);
      for (; position < batchEnd; position++) {
        int element = (int) postings.getUnverified(position);
        if (element >= to) {
          return;
        }
        target.add(element);
      }
    }
  }

  /** Removes those of the ascending elements that lack the key. */
  void retain(int key, IntArrayList elements) {
    int position = listStarts.getInt(key);
    int end = listStarts.getInt(key + 1);
    int current = position < end ? postings.getInt(position) : Integer.MAX_VALUE;
    int count = 0;
    for (int i = 0; i < elements.size() && position < end; i++) {
      int element = elements.getInt(i);
      if (current < element) {
        position++;
        current = position < end ? postings.getInt(position) : Integer.MAX_VALUE;
      }
      if (current < element) {
        position = seek(position, end, current, element);
        current = position < end ? postings.getInt(position) : Integer.MAX_VALUE;
      }
      if (current == element) {
        elements.set(count++, element);
      }
    }
    elements.size(count);
  }

  /** Interpolates between minElement, which is at or before start, and the last element. */
  private int seek(int start, int end, int minElement, int element) {
    int estimate =
        start + (int) ((long) (end - start) * (element - minElement) / (elementCount - minElement));
    return postings.findLowerBoundNear(start, end, estimate, element);
  }
}
