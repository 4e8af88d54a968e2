package io.docfed.model.json;

import static io.docfed.model.json.DigitWords.WORDS;

import io.docfed.model.schema.DataType;
import java.util.List;

/**
 * The superclass of what {@link RowCompiler} generates, with the steps that its code calls. It
 * handles the common values only, and leaves any other row to {@link RowTranscoder}. Thread-safe.
 */
abstract class CompiledRow {
  static final long DECLINED = -1;

  /** The longest text whose length takes one byte. */
  static final int MAX_TEXT_BYTES = 126;

  /** The types that {@link #formatScalar} takes, by index. */
  static final List<DataType> SCALAR_TYPES =
      List.of(DataType.BOOLEAN, DataType.DATE, DataType.TIMESTAMP, DataType.DOUBLE);

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /**
   * Writes the members of the row at offset to the target, which must have space for the longest
   * texts. Returns the {@linkplain #packOffsets end offsets}, or DECLINED if the row has a text
   * that is long or needs escapes, a number of over 8 bytes, or ends near the end of the source.
   */
  abstract long transcodeRow(byte[] source, int offset, byte[] target, int position);

  static long packOffsets(int sourceOffset, int targetOffset) {
    return (long) sourceOffset << Integer.SIZE | targetOffset;
  }

  /** Returns whether a presence byte and a word can be read at the offset. */
  static boolean hasWord(byte[] source, int offset) {
    return offset < source.length - Long.BYTES;
  }

  static long getWord(byte[] source, int offset) {
    return (long) WORDS.get(source, offset);
  }

  static void putWord(byte[] target, int offset, long word) {
    WORDS.set(target, offset, word);
  }

  /** Returns the length of the varint at the start of the word, or 9 if it is longer. */
  static int getVarintLength(long word) {
    return (Long.numberOfTrailingZeros(~word & HIGH_BITS) >>> 3) + 1;
  }

  /** Returns the signed varint at the start of the word. */
  static long decodeVarint(long word) {
    long finalBytes = ~word & HIGH_BITS;
    long encoded = Long.compress(word & (finalBytes ^ (finalBytes - 1)), ~HIGH_BITS);
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  static int formatScalar(byte[] target, int start, long value, int typeIndex) {
    return JsonValues.formatLong(target, start, SCALAR_TYPES.get(typeIndex), value, false);
  }

  /** Writes the encoded text at the offset in quotes. Returns the end offset, or -1 to decline. */
  static int tryCopyShortText(byte[] source, int offset, byte[] target, int start) {
    int length = source[offset] - 1;
    return length < 0 ? -1 : tryCopyText(source, offset + 1, length, target, start);
  }

  /**
   * Writes UTF-8 in quotes, and up to a word of other bytes after it. Returns the end offset, or -1
   * if the text needs escapes or ends within a word of the source's end.
   */
  static int tryCopyText(byte[] source, int offset, int length, byte[] target, int start) {
    if (length > source.length - offset - Long.BYTES) {
      return -1;
    }
    target[start] = '"';
    // Each word is copied until one has the end of the text, or a byte that needs an escape.
    for (int copiedCount = 0; ; copiedCount += Long.BYTES) {
      long word = getWord(source, offset + copiedCount);
      putWord(target, start + 1 + copiedCount, word);
      int plainCount = Long.numberOfTrailingZeros(findEscapedBytes(word)) >>> 3;
      if (plainCount >= length - copiedCount) {
        target[start + 1 + length] = '"';
        return start + length + 2;
      }
      if (plainCount < Long.BYTES) {
        return -1;
      }
    }
  }

  /** Returns a word whose lowest set bit is in the first control character, quote or backslash. */
  private static long findEscapedBytes(long word) {
    // Flipping bit 1 maps the quote to 0x20, and keeps the control characters below that.
    long controlsOrQuotes = (word ^ (LOW_BITS * 2)) - LOW_BITS * ('"' - 1);
    long backslashes = (word ^ (LOW_BITS * '\\')) - LOW_BITS;
    return (controlsOrQuotes | backslashes) & ~word & HIGH_BITS;
  }
}
