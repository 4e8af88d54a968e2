package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import java.nio.charset.StandardCharsets;

/** Sorted distinct strings, whose codes are their ranks, with a hash table from string to code. */
final class StringTable {
  private final int size;
  private final long byteCount;
  private final Memory memory;
  private final long bytesOffset;
  private final PackedArray offsets;
  private final int slotMask;

  /** Open addressing. A slot is a code plus one, or 0. */
  private final PackedArray slots;

  StringTable(SegmentLayout.Strings layout, SectionAllocator sections) {
    size = layout.count();
    byteCount = layout.byteCount();
    memory = sections.getMemory();
    bytesOffset = sections.allocate(layout.byteCount());
    offsets = sections.allocateArray(size + 1L, layout.byteCount());
    slotMask = Integer.highestOneBit(size | 1) * 4 - 1;
    slots = sections.allocateArray(slotMask + 1L, size);
  }

  int size() {
    return size;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Codes must be set in ascending order. */
  void set(int code, byte[] array, int offset, int length) {
    long start = offsets.get(code);
    memory.putBytes(bytesOffset + start, array, offset, length);
    offsets.set(code + 1, start + length);
    int slot = Utf8Key.computeHash(array, offset, length) & slotMask;
    while (slots.get(slot) != 0) {
      slot = (slot + 1) & slotMask;
    }
    slots.set(slot, code + 1L);
  }

  int getLength(int code) {
    return (int) (offsets.get(code + 1) - offsets.get(code));
  }

  void appendTo(ByteWriter output, int code) {
    memory.appendTo(output, bytesOffset + offsets.get(code), getLength(code));
  }

  /** Writes the {@link RowCodec} length of the string and a suffix, then the string. */
  void encode(ByteWriter output, int code, int suffixLength) {
    long start = offsets.get(code);
    int length = (int) (offsets.get(code + 1) - start);
    output.writeVarLong(length + suffixLength + 1L);
    memory.appendTo(output, bytesOffset + start, length);
  }

  /**
   * Replaces each code in the batch's values by its string's offset, and sets its length: -1 for
   * the code after the last. Verifies the strings.
   */
  void locate(WordBatch batch) {
    long tableBytes = slots.offset() - bytesOffset;
    // One range is cheaper than many, and has no more pages than the strings could lie on.
    boolean verifiesTable =
        tableBytes <= (long) batch.size() * MemoryAdvice.PAGE_BYTES
            || memory.isResident(bytesOffset, tableBytes);
    if (verifiesTable) {
      memory.verifyRange(bytesOffset, tableBytes);
    } else {
      for (int i = 0; i < batch.size(); i++) {
        offsets.verify((int) batch.values[i], Math.min(size, (int) batch.values[i] + 1));
      }
    }
    for (int i = 0; i < batch.size(); i++) {
      int code = (int) batch.values[i];
      long start = offsets.getUnverified(code);
      batch.values[i] = bytesOffset + start;
      batch.lengths[i] = code == size ? -1 : (int) (offsets.getUnverified(code + 1) - start);
    }
    if (!verifiesTable) {
      batch.verifyRanges(memory);
    }
  }

  String getString(int code) {
    ByteWriter output = new ByteWriter(getLength(code) + Long.BYTES);
    appendTo(output, code);
    return new String(output.getArray(), 0, output.size(), StandardCharsets.UTF_8);
  }

  /** Returns the key's code, or -1. */
  int find(Utf8Key key) {
    // The bound ends the search in a damaged table that has no empty slot.
    for (int probe = 0; probe <= slotMask; probe++) {
      int code = slots.getInt((key.hash() + probe) & slotMask) - 1;
      if (code < 0 || compare(code, key.bytes()) == 0) {
        return code;
      }
    }
    return -1;
  }

  /** Returns the first code from fromCode whose string is at least the given one, or the size. */
  int findLowerBound(int fromCode, byte[] bytes) {
    int low = fromCode;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, bytes) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compare(int code, byte[] bytes) {
    return memory.compare(bytesOffset + offsets.get(code), getLength(code), bytes);
  }
}
