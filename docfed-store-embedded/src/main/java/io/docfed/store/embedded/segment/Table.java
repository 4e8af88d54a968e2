package io.docfed.store.embedded.segment;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One fragment's rows in a segment, by document ordinal and then by key. All rows have one width.
 */
public final class Table {
  /** Rows store their document's ordinal as a distance from that of their block's first row. */
  static final int BLOCK_BITS = 6;

  /**
   * A short search in the first rows of documents is cheaper than a read of a row, which may be on
   * disk. Part of the format: rows store no distance if none exceeds this.
   */
  static final int MAX_SEARCHED_ORDINAL_DELTA = 24;

  private final boolean isHeader;
  private final int rowCount;
  private final int documentCount;
  private final boolean oneRowPerDocument;
  private final PackedArray firstRows;
  private final PackedArray blockOrdinals;
  private final RowSection rowSection;
  private final BitField ordinalDeltas;
  private final StoredColumn[] columns;
  private final @Nullable PackedArray[] sums;
  private final List<PostingIndex> indexes = new ArrayList<>();
  private final IdentityHashMap<StoredColumn, TextIndex> textIndexes = new IdentityHashMap<>();
  private final long indexesStart;
  private final long indexesEnd;

  /** A copy of firstRows. A thread that still sees null reads the file. */
  private @Nullable RankedBitmap firstRowBitmap;

  /**
   * @param fragment null for a dropped collection
   * @param importVersion becomes the header's {@code _version} if that is 0 in every row
   */
  Table(
      @Nullable Fragment fragment,
      SegmentLayout.TableLayout layout,
      int documentCount,
      long importVersion,
      SectionAllocator sections) {
    isHeader = layout.fragmentIndex() == Schema.HEADER_INDEX;
    int rowWidth =
        fragment != null
            ? fragment.rowWidth()
            : layout.columns().stream().mapToInt(column -> column.fieldIndex() + 1).max().orElse(0);
    this.documentCount = documentCount;
    rowCount = layout.rowCount();
    oneRowPerDocument = layout.oneRowPerDocument();
    firstRows = sections.allocateArray(oneRowPerDocument ? 0 : documentCount + 1L, rowCount);
    blockOrdinals =
        sections.allocateArray(
            oneRowPerDocument ? 0 : (rowCount >> BLOCK_BITS) + 1L, documentCount);

    SectionAllocator sizeOnlyAllocator = SectionAllocator.createSizeOnly();
    RowAllocator measured = new RowAllocator(sizeOnlyAllocator, 0, 0);
    allocateRow(fragment, layout, 0, measured, sizeOnlyAllocator, new StoredColumn[rowWidth]);
    columns = new StoredColumn[rowWidth];
    Arrays.fill(columns, DictionaryColumn.createAllNull(sections.getMemory()));
    RowAllocator rows = new RowAllocator(sections, rowCount, measured.getByteCount());
    rowSection = rows.getSection();
    ordinalDeltas = allocateRow(fragment, layout, importVersion, rows, sections, columns);

    indexesStart = sections.getByteCount();
    for (List<SegmentLayout.IndexPart> parts : layout.indexes()) {
      KeyMapping[] mappings =
          parts.stream()
              .map(part -> new KeyMapping(columns[part.fieldIndex()], part.keyCount(), sections))
              .toArray(KeyMapping[]::new);
      indexes.add(new PostingIndex(mappings, rowCount, sections));
    }
    for (SegmentLayout.TextIndexLayout text : layout.textIndexes()) {
      StringColumn column = (StringColumn) columns[text.fieldIndex()];
      TextIndex index = TextIndex.allocate(column, rowCount, sections);
      if (text.analyzerVersion() == TextIndex.ANALYZER_VERSION) {
        textIndexes.put(column, index);
      }
    }
    indexesEnd = sections.getByteCount();
    sums = new PackedArray[columns.length];
    for (SegmentLayout.Sum sum : layout.sums()) {
      sums[sum.fieldIndex()] =
          sections.allocateArray(documentCount, sum.bounds().min(), sum.bounds().max());
    }
    for (int index = 0; fragment != null && index < rowWidth; index++) {
      if (fragment.findField(index) == null) {
        columns[index] = DictionaryColumn.createAllNull(sections.getMemory());
      }
    }
  }

  /** Fills columns, and returns the field of the ordinal deltas. */
  @CanIgnoreReturnValue
  private static BitField allocateRow(
      @Nullable Fragment fragment,
      SegmentLayout.TableLayout layout,
      long importVersion,
      RowAllocator rows,
      SectionAllocator sections,
      StoredColumn[] columns) {
    BitField ordinalDeltas = rows.allocateCode(layout.maxOrdinalDelta());
    for (SegmentLayout.ColumnLayout column : layout.columns()) {
      Field field = fragment == null ? null : fragment.findField(column.fieldIndex());
      if (field == null) {
        // The column of a dropped field is only allocated.
        field = new Field(layout.fragmentIndex(), column.fieldIndex(), "", DataType.BIGINT, true);
      }
      columns[field.index()] =
          switch (column) {
            case SegmentLayout.Numbers numbers ->
                new NumberColumn(
                    field,
                    numbers,
                    field.equals(Schema.VERSION_FIELD) ? importVersion : 0,
                    layout.rowCount(),
                    rows,
                    sections);
            case SegmentLayout.Dictionary dictionary ->
                new DictionaryColumn(dictionary, rows, sections);
            case SegmentLayout.Text text -> new TextColumn(text, rows, sections);
          };
    }
    return ordinalDeltas;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns true if each row's number is its document's ordinal. */
  public boolean hasOneRowPerDocument() {
    return oneRowPerDocument;
  }

  /** Returns the document's first row. Its rows end at the first row of ordinal + 1. */
  public int getFirstRow(int ordinal) {
    if (oneRowPerDocument) {
      return ordinal;
    }
    RankedBitmap bitmap = firstRowBitmap;
    return bitmap == null ? firstRows.getInt(ordinal) : (int) bitmap.get(ordinal);
  }

  /** Returns the first row of ordinal + 1, given that of ordinal. */
  public int getEndRow(int ordinal, int firstRow) {
    RankedBitmap bitmap = firstRowBitmap;
    return bitmap == null ? getFirstRow(ordinal + 1) : (int) bitmap.getNext(ordinal, firstRow);
  }

  /** Sets the first row and the end of each document's rows. */
  void getRowRanges(int[] ordinals, int count, int[] starts, int[] ends) {
    RankedBitmap bitmap = firstRowBitmap;
    long[] firstRowValues = new long[bitmap == null ? 0 : count];
    for (int start = 0; start < count; start += BatchSink.BATCH_SIZE) {
      int end = Math.min(count, start + BatchSink.BATCH_SIZE);
      if (bitmap != null) {
        bitmap.getAll(ordinals, start, end, firstRowValues);
      }
      for (int i = start; i < end; i++) {
        starts[i] = bitmap == null ? getFirstRow(ordinals[i]) : (int) firstRowValues[i];
        ends[i] = getEndRow(ordinals[i], starts[i]);
      }
    }
  }

  public int getOrdinal(int row) {
    if (oneRowPerDocument) {
      return row;
    }
    RankedBitmap bitmap = firstRowBitmap;
    if (bitmap != null) {
      return bitmap.countBelow(row + 1L) - 1;
    }
    int ordinal = blockOrdinals.getInt(row >> BLOCK_BITS);
    if (ordinalDeltas.mask() != 0) {
      return ordinal + (int) ordinalDeltas.get(row);
    }
    int limit = Math.min(documentCount, ordinal + MAX_SEARCHED_ORDINAL_DELTA + 1);
    return firstRows.findLowerBound(ordinal + 1, limit, row + 1L) - 1;
  }

  /** A field that the segment does not hold reads as null. */
  public StoredColumn getColumn(Field field) {
    return columns[field.index()];
  }

  public boolean hasStoredSum(Field field) {
    return sums[field.index()] != null;
  }

  /** A sum is stored only if the column has no null. */
  public long getStoredSum(Field field, int ordinal) {
    return Objects.requireNonNull(sums[field.index()]).get(ordinal);
  }

  public Row readRow(int row) {
    @Nullable Object[] values = new Object[columns.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = columns[i].get(row);
    }
    return new Row(values);
  }

  public RowSection getRowSection() {
    return rowSection;
  }

  /** Appends the fields in the encoding of {@link RowCodec}. */
  public void encodeRow(int row, List<Field> fields, ByteWriter output) {
    for (int i = 0; i < fields.size(); i++) {
      columns[fields.get(i).index()].encode(row, output);
    }
  }

  /**
   * Returns the row in from..to with the key, or -(insertion row) - 1. The header has one row for
   * every key.
   */
  public int findRow(int from, int to, @Nullable Object key) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison = isHeader ? 0 : Values.compare(columns[0].get(middle), key);
      if (comparison == 0) {
        return middle;
      }
      if (comparison < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -low - 1;
  }

  /** Returns the offset in the file of the first index. */
  long getIndexesStart() {
    return indexesStart;
  }

  long getIndexesEnd() {
    return indexesEnd;
  }

  /** Returns whether {@link #findBound} works for the field. */
  public boolean hasOrderedIndex(Field field) {
    return getColumn(field) instanceof NumberColumn && findSingleIndex(field) != null;
  }

  /** Returns a value that is about skippedRowCount rows after startValue in the field's order. */
  public long findBound(Field field, long startValue, long skippedRowCount, boolean descending) {
    return Objects.requireNonNull(findSingleIndex(field))
        .findBound(startValue, skippedRowCount, descending);
  }

  private @Nullable PostingIndex findSingleIndex(Field field) {
    for (PostingIndex index : indexes) {
      if (index.isOnlyOn(getColumn(field))) {
        return index;
      }
    }
    return null;
  }

  List<PostingIndex> getIndexes() {
    return indexes;
  }

  /** Returns null if no row can match. */
  @Nullable ColumnFilter compile(PreparedFilter filter) {
    if (filter.filter() instanceof FieldFilter.Text text
        && getColumn(text.field()) instanceof StringColumn column) {
      return new ColumnFilter(
          column,
          new TextPredicate(
              column, text.pattern(), filter.mayUseTextIndex() ? textIndexes.get(column) : null),
          0,
          Integer.MAX_VALUE,
          null);
    }
    return switch (getColumn(filter.filter().field())) {
      case NumberColumn column -> column.compile(filter.filter());
      case DictionaryColumn column -> column.compile(filter);
      case TextColumn column -> column.compile(filter);
    };
  }

  void buildBitmap(ReadValidator validator) {
    if (!oneRowPerDocument) {
      firstRowBitmap = RankedBitmap.tryCopy(validator, firstRows, documentCount + 1);
    }
  }

  void releaseBitmap() {
    RankedBitmap.release(firstRowBitmap);
  }

  /** Rows must be set in ascending order. */
  void setOrdinal(int row, int ordinal) {
    if (!oneRowPerDocument) {
      if (row % (1 << BLOCK_BITS) == 0) {
        blockOrdinals.set(row >> BLOCK_BITS, ordinal);
      }
      ordinalDeltas.set(
          row, (ordinal - blockOrdinals.get(row >> BLOCK_BITS)) & ordinalDeltas.mask());
    }
  }

  void setEndRow(int ordinal, int endRow) {
    if (!oneRowPerDocument) {
      firstRows.set(ordinal + 1, endRow);
    }
  }

  /** Computes the zone maps and sums from the rows. */
  void buildSummaries() {
    for (int fieldIndex = 0; fieldIndex < columns.length; fieldIndex++) {
      if (columns[fieldIndex] instanceof NumberColumn column) {
        if (column.getZoneMap() != null) {
          column.getZoneMap().build(column);
        }
        PackedArray fieldSums = sums[fieldIndex];
        for (int ordinal = 0; fieldSums != null && ordinal < documentCount; ordinal++) {
          long sum = 0;
          for (int row = getFirstRow(ordinal), end = getFirstRow(ordinal + 1); row < end; row++) {
            sum += column.getLong(row);
          }
          fieldSums.set(ordinal, sum);
        }
      }
    }
  }

  void buildIndexes() {
    indexes.forEach(PostingIndex::build);
    textIndexes.values().forEach(TextIndex::build);
  }
}
