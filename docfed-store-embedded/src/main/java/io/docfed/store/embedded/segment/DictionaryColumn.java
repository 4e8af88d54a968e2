package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.FieldFilter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Strings as codes into a sorted dictionary. The code after the last one is null. */
final class DictionaryColumn implements StringColumn {
  private static final int MAX_CACHED_STRINGS = 1024;
  private static final int MAX_CACHED_BYTES = 64 << 10;

  private final StringTable dictionary;
  private final BitField codes;

  private final boolean hasNulls;
  private final boolean cachesStrings;

  /** The decoded strings of a small dictionary. Threads that race store equal lists. */
  private volatile @Nullable List<String> strings;

  DictionaryColumn(SegmentLayout.Dictionary layout, RowAllocator rows, SectionAllocator sections) {
    dictionary = new StringTable(layout.values(), sections);
    hasNulls = layout.hasNulls();
    cachesStrings =
        dictionary.size() <= MAX_CACHED_STRINGS && layout.values().byteCount() <= MAX_CACHED_BYTES;
    codes =
        rows.allocateCode(
            layout.hasNulls() ? dictionary.size() : Math.max(0, dictionary.size() - 1));
  }

  /** Returns the column of a field that was added after the segment was written. */
  static DictionaryColumn createAllNull(Memory memory) {
    SectionAllocator sections = new SectionAllocator(memory);
    return new DictionaryColumn(
        new SegmentLayout.Dictionary(0, true, new SegmentLayout.Strings(0, 0)),
        new RowAllocator(sections, 0, 0),
        sections);
  }

  @Override
  public BitField getEntryCodes() {
    return codes;
  }

  @Override
  public StringTable getEntries() {
    return dictionary;
  }

  @Override
  public boolean hasNulls() {
    return hasNulls;
  }

  @Override
  public boolean isNull(int row) {
    return hasNulls && codes.get(row) == dictionary.size();
  }

  @Override
  public @Nullable Object get(int row) {
    int code = (int) codes.get(row);
    if (code == dictionary.size()) {
      return null;
    }
    return cachesStrings ? getStrings().get(code) : dictionary.getString(code);
  }

  @Override
  public @Nullable List<String> findDistinctStrings() {
    return cachesStrings ? getStrings() : null;
  }

  private List<String> getStrings() {
    List<String> decoded = strings;
    if (decoded == null) {
      decoded =
          SegmentRead.getCurrent()
              .runNested(
                  () ->
                      IntStream.range(0, dictionary.size())
                          .mapToObj(dictionary::getString)
                          .toList());
      strings = decoded;
    }
    return decoded;
  }

  @Override
  public void encode(int row, ByteWriter output) {
    int code = (int) codes.get(row);
    if (code == dictionary.size()) {
      output.writeByte(0);
    } else {
      dictionary.encode(output, code, 0);
    }
  }

  @Override
  public void encodeBatch(WordBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      batch.values[i] = codes.getUnverified(batch.rows[i]);
    }
    dictionary.locate(batch);
    batch.addStringLengths(batch.lengths);
    batch.addRanges(codes.memory());
  }

  @Override
  public long getIndexValue(int row) {
    return codes.get(row);
  }

  @Override
  public void readIndexValues(int firstRow, int count, long[] target) {
    codes.readCodes(firstRow, count, 0, target);
  }

  void set(int row, int code) {
    codes.set(row, code);
  }

  @Nullable ColumnFilter compile(PreparedFilter filter) {
    if (dictionary.size() == 0) {
      return null;
    }
    if (filter.filter() instanceof FieldFilter.Prefix) {
      byte[] prefix = filter.keys().getFirst().bytes();
      byte[] end = Utf8Key.getPrefixEnd(prefix);
      int firstCode = dictionary.findLowerBound(0, prefix);
      return ColumnFilter.ofRange(
          this, codes, 0, firstCode, dictionary.findLowerBound(firstCode, end) - 1L);
    }
    LongArrayList points = new LongArrayList(filter.keys().size());
    for (Utf8Key key : filter.keys()) {
      int code = dictionary.find(key);
      if (code >= 0) {
        points.add(code);
      }
    }
    return ColumnFilter.ofPoints(this, codes, 0, points.toLongArray());
  }
}
