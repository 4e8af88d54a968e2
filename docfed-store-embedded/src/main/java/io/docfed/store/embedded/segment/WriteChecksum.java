package io.docfed.store.embedded.segment;

/**
 * A checksum of zero-filled memory in which each bit is set at most once: the sum of its words,
 * each times an odd weight for its position. Unlike a CRC, it can follow writes in any order.
 */
final class WriteChecksum {
  private long sum;

  long getValue() {
    return sum;
  }

  /** Adds the little-endian bits at any byte offset. */
  void addLong(long offset, long bits) {
    long weight = 2 * (offset >>> 3) + 1;
    int shift = (int) (offset & 7) * Byte.SIZE;
    long nextWordBits = (bits >>> 1) >>> (Long.SIZE - 1 - shift);
    sum += (bits << shift) * weight + nextWordBits * (weight + 2);
  }

  void addBytes(long offset, byte[] source, int sourceOffset, int length) {
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      addLong(offset + index, Memory.getLong(source, sourceOffset + index));
    }
    long lastBits = 0;
    for (int i = length - 1; i >= index; i--) {
      lastBits = lastBits << Byte.SIZE | (source[sourceOffset + i] & 0xFF);
    }
    addLong(offset + index, lastBits);
  }
}
