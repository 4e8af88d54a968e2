package io.docfed.store.embedded.segment;

/** Assigns consecutive bits of a table's fixed-width rows. */
final class RowAllocator {
  private final Memory memory;
  private final long offset;
  private final int stride;
  private int bitCount;

  RowAllocator(SectionAllocator sections, int rowCount, int stride) {
    memory = sections.getMemory();
    offset = sections.allocate((long) rowCount * stride);
    this.stride = stride;
  }

  RowSection getSection() {
    return new RowSection(memory, offset, stride);
  }

  int getByteCount() {
    return Math.ceilDiv(bitCount, Byte.SIZE);
  }

  BitField allocateCode(long maxCode) {
    int width = BitField.getWidth(maxCode);
    return allocate(width, width == Long.SIZE);
  }

  /** Returns a field of which only the address is meaningful. */
  BitField allocateBytes(int byteCount) {
    return allocate(byteCount * Byte.SIZE, true);
  }

  private BitField allocate(int width, boolean byteAligned) {
    int start = byteAligned ? getByteCount() * Byte.SIZE : bitCount;
    bitCount = start + width;
    return new BitField(
        memory,
        offset + start / Byte.SIZE,
        stride,
        start % Byte.SIZE,
        BitField.getMask(Math.min(width, Long.SIZE)));
  }
}
