package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a {@link DictionaryColumn} if values repeat, and otherwise a {@link TextColumn}. */
final class StringColumnBuilder implements ColumnBuilder {
  /** Up to this size a dictionary is kept even if no value repeats. */
  private static final int SMALL_DICTIONARY_SIZE = 256;

  /** Collecting stops at this many distinct values if they are nearly all unique. */
  private static final int UNIQUENESS_SAMPLE_SIZE = 1 << 16;

  private static final double UNIQUE_FRACTION = 0.95;
  private static final int MAX_HEAD_COUNT = 1 << 16;

  /**
   * No head is longer, and longer values get only a fraction of a dictionary's heap. Otherwise a
   * few columns of them would exhaust the heap together.
   */
  private static final int MAX_SHORT_LENGTH = 1024;

  private static final int LONG_VALUES_HEAP_DIVISOR = 16;

  private static final int MAX_INLINE_TAIL_LENGTH = 64;

  /** About the size of the offset that an inline tail saves. */
  private static final int INLINE_MARGIN_BYTES = 8;

  private final Field field;
  private final boolean needsOrder;
  private final long maxDictionaryHeapBytes;
  private final ByteStringSet heads = new ByteStringSet();
  private @Nullable ByteStringSet values = new ByteStringSet();
  private long valueCount;
  private boolean hasNulls;
  private int maxTailLength;
  private long tailByteCount;
  private @Nullable StoredColumn column;
  private int[] codes = IntArrays.EMPTY_ARRAY;
  private long tailPosition;

  StringColumnBuilder(Field field, StoreSchema schema, long maxDictionaryHeapBytes) {
    this.field = field;
    this.maxDictionaryHeapBytes = maxDictionaryHeapBytes;
    needsOrder = schema.supports(field, FieldFilter.Operator.PREFIX);
    heads.add(new byte[0], 0, 0);
  }

  @Override
  public void analyze(ByteReader input) {
    int length = input.readVarInt() - 1;
    if (length < 0) {
      hasNulls = true;
      return;
    }
    byte[] array = input.getArray();
    int offset = input.getPosition();
    input.skip(length);
    valueCount++;
    if (values != null) {
      values.add(array, offset, length);
      if (values.estimateHeapBytes() > maxDictionaryHeapBytes
          || (!needsOrder
              && values.estimateHeapBytes()
                  > Math.max(
                      maxDictionaryHeapBytes / LONG_VALUES_HEAP_DIVISOR,
                      (long) MAX_SHORT_LENGTH * values.size()))
          || (!needsOrder
              && values.size() >= UNIQUENESS_SAMPLE_SIZE
              && values.size() > valueCount * UNIQUE_FRACTION)) {
        values = null;
      }
    }
    int headLength = getHeadLength(array, offset, length);
    if (headLength > 0) {
      if (heads.size() < MAX_HEAD_COUNT && heads.estimateHeapBytes() < maxDictionaryHeapBytes) {
        heads.add(array, offset, headLength);
      } else if (heads.find(array, offset, headLength) < 0) {
        headLength = 0;
      }
    }
    maxTailLength = Math.max(maxTailLength, length - headLength);
    tailByteCount += length - headLength;
  }

  @Override
  public SegmentLayout.ColumnLayout getLayout() {
    if (values != null
        && (needsOrder || values.size() <= Math.max(SMALL_DICTIONARY_SIZE, valueCount / 2))) {
      return new SegmentLayout.Dictionary(field.index(), hasNulls, values.getLayout());
    }
    boolean inline =
        maxTailLength
            <= Math.min(MAX_INLINE_TAIL_LENGTH, tailByteCount / valueCount + INLINE_MARGIN_BYTES);
    return new SegmentLayout.Text(
        field.index(), hasNulls, heads.getLayout(), maxTailLength, tailByteCount, inline);
  }

  @Override
  public void beginWrite(StoredColumn target) {
    column = target;
    codes =
        target instanceof DictionaryColumn strings
            ? Objects.requireNonNull(values).writeSorted(strings.getEntries())
            : heads.writeSorted(((TextColumn) target).getEntries());
  }

  @Override
  public void write(int row, ByteReader input) {
    int length = input.readVarInt() - 1;
    byte[] array = input.getArray();
    int offset = input.getPosition();
    input.skip(Math.max(0, length));
    if (column instanceof DictionaryColumn strings) {
      strings.set(
          row,
          length < 0
              ? codes.length
              : codes[Objects.requireNonNull(values).find(array, offset, length)]);
      return;
    }
    TextColumn text = (TextColumn) Objects.requireNonNull(column);
    if (length < 0) {
      text.setNull(row);
      return;
    }
    int headLength = getHeadLength(array, offset, length);
    int head = headLength == 0 ? 0 : Math.max(0, heads.find(array, offset, headLength));
    int tailLength = head == 0 ? length : length - headLength;
    text.set(row, codes[head], tailPosition, array, offset + length - tailLength, tailLength);
    tailPosition += tailLength;
  }

  /** A head ends after the last space in the first {@link #MAX_SHORT_LENGTH} bytes. */
  private static int getHeadLength(byte[] array, int offset, int length) {
    int headLength = Math.min(length, MAX_SHORT_LENGTH);
    while (headLength > 0 && array[offset + headLength - 1] != ' ') {
      headLength--;
    }
    return headLength;
  }
}
