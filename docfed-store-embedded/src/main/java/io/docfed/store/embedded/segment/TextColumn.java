package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.FieldFilter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Strings with too many distinct values for a dictionary. Each is a head from a dictionary of
 * phrases, and a literal tail. Tails of similar lengths lie in the row, so that a cold read touches
 * no second page; others lie in a separate section.
 */
final class TextColumn implements StringColumn {
  private final StringTable heads;
  private final boolean inline;
  private final BitField headCodes;
  private final BitField nullFlags;
  private final BitField tailLengths;

  /** The tail itself if inline, else its offset from tailsOffset. */
  private final BitField tails;

  private final long tailsOffset;
  private final long tailByteCount;

  TextColumn(SegmentLayout.Text layout, RowAllocator rows, SectionAllocator sections) {
    heads = new StringTable(layout.heads(), sections);
    inline = layout.inline();
    tailByteCount = layout.tailByteCount();
    headCodes = rows.allocateCode(heads.size() - 1L);
    nullFlags = rows.allocateCode(layout.hasNulls() ? 1 : 0);
    tailLengths = rows.allocateCode(layout.maxTailLength());
    tails =
        inline
            ? rows.allocateBytes(layout.maxTailLength())
            : rows.allocateCode(layout.tailByteCount());
    tailsOffset = sections.allocate(inline ? 0 : layout.tailByteCount());
  }

  long getTailByteCount() {
    return tailByteCount;
  }

  String getTail(int row) {
    ByteWriter bytes = new ByteWriter((int) tailLengths.get(row) + Long.BYTES);
    appendTail(row, bytes);
    return new String(bytes.getArray(), 0, bytes.size(), StandardCharsets.UTF_8);
  }

  void appendTail(int row, ByteWriter output) {
    tails.memory().appendTo(output, getTailAddress(row), (int) tailLengths.get(row));
  }

  @Override
  public BitField getEntryCodes() {
    return headCodes;
  }

  @Override
  public StringTable getEntries() {
    return heads;
  }

  @Override
  public boolean hasNulls() {
    return nullFlags.mask() != 0;
  }

  @Override
  public boolean isNull(int row) {
    return nullFlags.get(row) != 0;
  }

  @Override
  public @Nullable Object get(int row) {
    if (isNull(row)) {
      return null;
    }
    ByteWriter bytes = readBytes(row);
    return new String(bytes.getArray(), 0, bytes.size(), StandardCharsets.UTF_8);
  }

  @Override
  public void encode(int row, ByteWriter output) {
    if (isNull(row)) {
      output.writeByte(0);
      return;
    }
    int tailLength = (int) tailLengths.get(row);
    heads.encode(output, (int) headCodes.get(row), tailLength);
    tails.memory().appendTo(output, getTailAddress(row), tailLength);
  }

  @Override
  public void encodeBatch(WordBatch batch) {
    // A null row has the empty head, whose code is 0, and no tail.
    for (int i = 0; i < batch.size(); i++) {
      batch.values[i] = headCodes.getUnverified(batch.rows[i]);
    }
    heads.locate(batch);
    for (int i = 0; i < batch.size(); i++) {
      batch.totalLengths[i] =
          batch.lengths[i]
              + (int)
                  (tailLengths.getUnverified(batch.rows[i])
                      - nullFlags.getUnverified(batch.rows[i]));
    }
    batch.addStringLengths(batch.totalLengths);
    batch.addRanges(tails.memory());
    for (int i = 0; i < batch.size(); i++) {
      int row = batch.rows[i];
      batch.values[i] = inline ? tails.getAddress(row) : tailsOffset + tails.getUnverified(row);
      batch.lengths[i] = (int) tailLengths.getUnverified(row);
    }
    if (!inline) {
      batch.verifyRanges(tails.memory());
    }
    batch.addRanges(tails.memory());
  }

  @Override
  public long getIndexValue(int row) {
    ByteWriter bytes = readBytes(row);
    return Utf8Key.computeHash(bytes.getArray(), 0, bytes.size());
  }

  /**
   * @param tailPosition the total length of the earlier rows' tails
   */
  void set(int row, int headCode, long tailPosition, byte[] array, int tailOffset, int tailLength) {
    headCodes.set(row, headCode);
    tailLengths.set(row, tailLength);
    if (!inline) {
      tails.set(row, tailPosition);
    }
    tails.memory().putBytes(getTailAddress(row), array, tailOffset, tailLength);
  }

  void setNull(int row) {
    nullFlags.set(row, 1);
  }

  ColumnFilter compile(PreparedFilter filter) {
    long[] hashes = null;
    if (filter.filter() instanceof FieldFilter.In) {
      hashes = new long[filter.keys().size()];
      Arrays.setAll(hashes, i -> filter.keys().get(i).hash());
      Arrays.sort(hashes);
    }
    return new ColumnFilter(
        this, row -> filter.filter().matches(get(row)), 0, Integer.MAX_VALUE, hashes);
  }

  private long getTailAddress(int row) {
    return inline ? tails.getAddress(row) : tailsOffset + tails.get(row);
  }

  private ByteWriter readBytes(int row) {
    int headCode = (int) headCodes.get(row);
    int tailLength = (int) tailLengths.get(row);
    ByteWriter bytes = new ByteWriter(heads.getLength(headCode) + tailLength + Long.BYTES);
    heads.appendTo(bytes, headCode);
    tails.memory().appendTo(bytes, getTailAddress(row), tailLength);
    return bytes;
  }
}
