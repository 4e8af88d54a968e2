package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Distinct byte strings on the heap, numbered in insertion order, without an object for each. */
final class ByteStringSet {

  private static final int OVERHEAD_BYTES_PER_STRING = 40;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Random, so that no input can be prepared to collide. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private final ByteWriter bytes = new ByteWriter();
  private final IntArrayList offsets = IntArrayList.of(0);

  /**
   * Open addressing. A slot is 0, or a string's hash above its number plus one, so that a probe
   * reads only the string that it searches for.
   */
  private long[] slots = new long[16];

  int size() {
    return offsets.size() - 1;
  }

  long estimateHeapBytes() {
    return 2L * bytes.size() + (long) size() * OVERHEAD_BYTES_PER_STRING;
  }

  SegmentLayout.Strings getLayout() {
    return new SegmentLayout.Strings(size(), bytes.size());
  }

  /** Returns the string's number, or -1. */
  int find(byte[] array, int offset, int length) {
    return (int) slots[findSlot(computeSlotHash(array, offset, length), array, offset, length)] - 1;
  }

  void add(byte[] array, int offset, int length) {
    int hash = computeSlotHash(array, offset, length);
    int slot = findSlot(hash, array, offset, length);
    if (slots[slot] != 0) {
      return;
    }
    bytes.writeBytes(array, offset, length);
    offsets.add(bytes.size());
    slots[slot] = (long) hash << Integer.SIZE | size();
    if (size() * 2 > slots.length) {
      growSlots();
    }
  }

  private void growSlots() {
    long[] previous = slots;
    slots = new long[previous.length * 2];
    int mask = slots.length - 1;
    for (long entry : previous) {
      if (entry != 0) {
        int slot = (int) (entry >> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  /** Writes the strings in sorted order, and returns the table code of each by its number. */
  int[] writeSorted(StringTable table) {
    int[] order = IntStream.range(0, size()).toArray();
    IntArrays.quickSort(
        order,
        (left, right) ->
            Arrays.compareUnsigned(
                bytes.getArray(),
                offsets.getInt(left),
                offsets.getInt(left + 1),
                bytes.getArray(),
                offsets.getInt(right),
                offsets.getInt(right + 1)));
    int[] codes = new int[size()];
    for (int code = 0; code < order.length; code++) {
      codes[order[code]] = code;
      table.set(code, bytes.getArray(), offsets.getInt(order[code]), getLength(order[code]));
    }
    return codes;
  }

  private int getLength(int number) {
    return offsets.getInt(number + 1) - offsets.getInt(number);
  }

  private int findSlot(int hash, byte[] array, int offset, int length) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0
        && ((int) (slots[slot] >> Integer.SIZE) != hash
            || !Arrays.equals(
                bytes.getArray(),
                offsets.getInt((int) slots[slot] - 1),
                offsets.getInt((int) slots[slot]),
                array,
                offset,
                offset + length))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Reads whole words and allocates nothing, unlike {@link Utf8Key#computeHash}. */
  private int computeSlotHash(byte[] array, int offset, int length) {
    long state = seed + length;
    int end = offset + length;
    long lastWord = 0;
    if (length >= Long.BYTES) {
      for (int position = offset; position < end - Long.BYTES; position += Long.BYTES) {
        state = mixBits(state ^ Memory.getLong(array, position));
      }
      lastWord = Memory.getLong(array, end - Long.BYTES);
    } else {
      for (int position = offset; position < end; position++) {
        lastWord = lastWord << Byte.SIZE | (array[position] & 0xFF);
      }
    }
    return (int) mixBits(state ^ lastWord);
  }

  private static long mixBits(long value) {
    return Math.unsignedMultiplyHigh(value, HASH_MULTIPLIER) ^ (value * HASH_MULTIPLIER);
  }
}
