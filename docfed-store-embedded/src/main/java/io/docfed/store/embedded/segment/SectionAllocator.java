package io.docfed.store.embedded.segment;

import java.lang.foreign.MemorySegment;

/**
 * Assigns consecutive sections of a segment. Offsets are not stored: the reader and the writer both
 * derive them from the {@link SegmentLayout}, so the order of allocations is part of the format.
 */
final class SectionAllocator {
  private static final int ALIGNMENT = 64;

  private final Memory memory;
  private long allocatedByteCount;

  SectionAllocator(Memory memory) {
    this.memory = memory;
  }

  /** Returns an allocator whose sections can be measured but not accessed. */
  static SectionAllocator createSizeOnly() {
    return new SectionAllocator(new Memory(MemorySegment.NULL, null, null));
  }

  Memory getMemory() {
    return memory;
  }

  long getByteCount() {
    return allocatedByteCount;
  }

  long allocate(long byteCount) {
    long offset = allocatedByteCount;
    allocatedByteCount =
        Math.ceilDiv(allocatedByteCount + byteCount + Long.BYTES, ALIGNMENT) * ALIGNMENT;
    return offset;
  }

  PackedArray allocateArray(long length, long maxValue) {
    return allocateArray(length, 0, maxValue);
  }

  PackedArray allocateArray(long length, long minValue, long maxValue) {
    int width = BitField.getWidth(maxValue - minValue);
    return new PackedArray(
        memory,
        allocate(Math.ceilDiv(length * width, Byte.SIZE)),
        width,
        BitField.getMask(width),
        minValue);
  }
}
