package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RowCodec} bytes of a batch of rows, as pieces of at most 8 bytes.
 *
 * <p>Columns fill it one at a time, in loops whose loads are independent and whose branches are
 * predictable, so that cache misses overlap. Writing a row then only concatenates words.
 */
public final class WordBatch {
  private static final int MAX_CAPACITY = 64;

  /**
   * A batch with a longer string is encoded row by row, since each row's cost depends on the
   * longest.
   */
  private static final int MAX_STRING_BYTES = 126;

  private static final int VARINT_BITS_PER_WORD = 7 * Long.BYTES;
  private static final long VARINT_PAYLOAD_MASK = 0x7F7F7F7F7F7F7F7FL;

  private final List<Field> fields;
  private final int capacity;

  /** Scratch space for the columns, by position in the batch. */
  final int[] rows;

  final long[] values;
  final int[] lengths;
  final int[] totalLengths;

  private @Nullable Table table;
  private int size;
  private int nextIndex;
  private boolean hasLongString;
  private int pieceCount;

  /** By piece, then by position in the batch. */
  private long[] words;

  private byte[] byteCounts;

  public WordBatch(List<Field> fields, long expectedRowCount) {
    this.fields = fields;
    capacity = Math.clamp(expectedRowCount, 1, MAX_CAPACITY);
    rows = new int[capacity];
    values = new long[capacity];
    lengths = new int[capacity];
    totalLengths = new int[capacity];
    words = new long[capacity * fields.size() * 3];
    byteCounts = new byte[words.length];
  }

  public boolean hasNext() {
    return nextIndex < size;
  }

  /** Begins a new batch of the table's rows. */
  public void reset(Table newTable) {
    table = newTable;
    size = 0;
    nextIndex = 0;
  }

  /** Adds the rows from..to that fit. Returns false once the batch is full. */
  public boolean addRows(int from, int to) {
    for (int row = from; row < to && size < capacity; row++) {
      rows[size++] = row;
    }
    return size < capacity;
  }

  /** Reads the added rows. */
  public void load() {
    pieceCount = 0;
    hasLongString = false;
    Objects.requireNonNull(table).getRowSection().verifyRows(rows, size);
    for (int i = 0; i < fields.size() && !hasLongString; i++) {
      table.getColumn(fields.get(i)).encodeBatch(this);
    }
  }

  /** Appends the next row. */
  public void writeNext(ByteWriter output) {
    int index = nextIndex++;
    if (hasLongString) {
      Objects.requireNonNull(table).encodeRow(rows[index], fields, output);
      return;
    }
    byte[] target = output.reserve(pieceCount * Long.BYTES);
    int position = output.size();
    for (int end = pieceCount * capacity; index < end; index += capacity) {
      Memory.putLong(target, position, words[index]);
      position += byteCounts[index];
    }
    output.setSize(position);
  }

  int size() {
    return size;
  }

  /** Adds one byte for each row: its entry in source plus addend. */
  void addBytes(int[] source, int addend) {
    int offset = addPiece();
    for (int i = 0; i < size; i++) {
      words[offset + i] = ((long) source[i] + addend) & 0xFF;
      byteCounts[offset + i] = 1;
    }
  }

  /**
   * Adds {@link #values} as unsigned varints, but nothing for a row whose entry in {@link #lengths}
   * is 0 rather than 1.
   *
   * @param maxValue an unsigned bound of the values
   */
  void addVarints(long maxValue) {
    int offset = addPiece();
    for (int i = 0; i < size; i++) {
      int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(values[i] | 1)) / 7;
      long continuations = byteCount > Long.BYTES ? -1L : (1L << (Byte.SIZE * (byteCount - 1))) - 1;
      words[offset + i] =
          Long.expand(values[i], VARINT_PAYLOAD_MASK) | (continuations & ~VARINT_PAYLOAD_MASK);
      byteCounts[offset + i] = (byte) (Math.min(byteCount, Long.BYTES) * lengths[i]);
    }
    if (maxValue >>> VARINT_BITS_PER_WORD != 0) {
      for (int i = 0; i < size; i++) {
        values[i] >>>= VARINT_BITS_PER_WORD;
        lengths[i] = values[i] == 0 ? 0 : lengths[i];
      }
      addVarints(maxValue >>> VARINT_BITS_PER_WORD);
    }
  }

  /** Adds the one-byte length prefix of strings with the given lengths, in which -1 is null. */
  void addStringLengths(int[] stringLengths) {
    hasLongString |= getMax(stringLengths) > MAX_STRING_BYTES;
    addBytes(stringLengths, 1);
  }

  /**
   * Adds for each row the {@link #lengths} bytes, if positive, at the offset in {@link #values}.
   * The caller has verified them.
   */
  void addRanges(Memory memory) {
    int maxLength = hasLongString ? 0 : getMax(lengths);
    for (int start = 0; start < maxLength; start += Long.BYTES) {
      int offset = addPiece();
      for (int i = 0; i < size; i++) {
        int length = Math.max(0, lengths[i]);
        int done = Math.min(start, length);
        words[offset + i] = memory.getUnverifiedLong(values[i] + done);
        byteCounts[offset + i] = (byte) Math.min(length - done, Long.BYTES);
      }
    }
  }

  /** Verifies the bytes that {@link #addRanges} would add. */
  void verifyRanges(Memory memory) {
    for (int i = 0; i < size; i++) {
      memory.verifyRange(values[i], lengths[i]);
    }
  }

  private int getMax(int[] array) {
    int max = 0;
    for (int i = 0; i < size; i++) {
      max = Math.max(max, array[i]);
    }
    return max;
  }

  private int addPiece() {
    int offset = pieceCount++ * capacity;
    if (offset + capacity > words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
      byteCounts = Arrays.copyOf(byteCounts, words.length);
    }
    return offset;
  }
}
