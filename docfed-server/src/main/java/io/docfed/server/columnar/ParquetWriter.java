package io.docfed.server.columnar;

import io.docfed.model.io.ByteReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.ColumnOrder;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Writes a Parquet file with the classes of the library that need no Hadoop. */
final class ParquetWriter implements FormatWriter {
  private static final long MAX_ROW_GROUP_BYTES = 8 << 20;
  private static final int MAX_ROW_GROUP_ROWS = 250_000;
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MIN_PAGE_BYTES = 4 << 10;

  /** The sum of all columns' page sizes, and also that of their dictionaries. */
  private static final int TOTAL_PAGE_BYTES = 2 << 20;

  /** A dictionary on the heap is a hash table of objects. */
  private static final int HEAP_BYTES_PER_DICTIONARY_BYTE = 8;

  /** The metadata and page indexes of one column of a row group, kept until the footer. */
  private static final int CHUNK_METADATA_BYTES = 3 << 10;

  private static final int MAX_STATISTIC_BYTES = 64;
  private static final int WIDE_DECIMAL_BYTES = 16;

  private final List<ExportColumn> columns;
  private final Map<String, String> metadata;
  private final MessageType schema;
  private final int leafCount;
  private final ParquetProperties properties;
  private final ParquetFileWriter file;
  private RowGroup rowGroup;
  private long writtenGroupCount;

  /**
   * The writers of a column's leaves.
   *
   * @param leaf null for a list or a struct
   */
  private record WriterTree(
      ExportColumn column, @Nullable ColumnWriter leaf, WriterTree[] children) {}

  private final class RowGroup {
    final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            new PageCompressor(), schema, properties.getAllocator(), MAX_STATISTIC_BYTES, true);
    final ColumnWriteStore store = properties.newColumnWriteStore(schema, pages);
    final WriterTree[] writers =
        pairWriters(columns, schema.getColumns().stream().map(store::getColumnWriter).iterator());
    int rowCount;

    /** The buffered size counts a page as it would be without its dictionary. */
    long estimateBytes() {
      return Math.max(store.getAllocatedSize(), store.getBufferedSize());
    }
  }

  ParquetWriter(
      List<ExportColumn> columns, Map<String, String> metadata, PositionOutputStream output)
      throws IOException {
    this.columns = columns;
    this.metadata = metadata;
    schema = new MessageType("rows", columns.stream().map(ParquetWriter::createType).toList());
    leafCount = schema.getColumns().size();
    int pageBytes = Math.clamp(TOTAL_PAGE_BYTES / leafCount, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    properties =
        ParquetProperties.builder()
            .withPageSize(pageBytes)
            .withDictionaryPageSize(pageBytes)
            // A maximum ignores NaN, so DuckDB would skip the row group for x > 5, which NaN meets.
            .withStatisticsEnabled(columns.stream().noneMatch(ExportColumn::containsNan))
            .withSizeStatisticsEnabled(false)
            .build();
    file =
        new ParquetFileWriter(
            new StreamFile(output),
            schema,
            ParquetFileWriter.Mode.CREATE,
            MAX_ROW_GROUP_BYTES,
            /* maxPaddingSize= */ 0,
            MAX_STATISTIC_BYTES,
            MAX_STATISTIC_BYTES,
            /* pageWriteChecksumEnabled= */ true);
    file.start();
    rowGroup = new RowGroup();
  }

  private static Type createType(ExportColumn column) {
    Type[] children = column.children.stream().map(ParquetWriter::createType).toArray(Type[]::new);
    Types.Builder<?, ? extends Type> builder =
        switch (column.kind) {
          case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
          case INT32 -> Types.optional(PrimitiveTypeName.INT32);
          case INT64 -> Types.optional(PrimitiveTypeName.INT64);
          // The default, IEEE 754's total order, is a recent addition to the format.
          case FLOAT ->
              Types.optional(PrimitiveTypeName.FLOAT).columnOrder(ColumnOrder.typeDefined());
          case DOUBLE ->
              Types.optional(PrimitiveTypeName.DOUBLE).columnOrder(ColumnOrder.typeDefined());
          case DECIMAL ->
              (column.isCompactDecimal()
                      ? Types.optional(PrimitiveTypeName.INT64)
                      : Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                          .length(WIDE_DECIMAL_BYTES))
                  .as(LogicalTypeAnnotation.decimalType(column.getScale(), column.getPrecision()));
          case TEXT ->
              Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
          case JSON ->
              Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.jsonType());
          case DATE -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.dateType());
          case TIMESTAMP, UTC_TIMESTAMP ->
              Types.optional(PrimitiveTypeName.INT64)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          column.kind == ExportColumn.Kind.UTC_TIMESTAMP, TimeUnit.MICROS));
          case LIST -> Types.optionalList().element(children[0]);
          case STRUCT -> Types.optionalGroup().addFields(children);
        };
    return builder.named(column.name);
  }

  /** Takes the writers of the leaves in depth-first order. */
  private static WriterTree[] pairWriters(
      List<ExportColumn> columns, Iterator<ColumnWriter> leaves) {
    List<WriterTree> trees = new ArrayList<>();
    for (ExportColumn column : columns) {
      ColumnWriter leaf = column.children.isEmpty() ? leaves.next() : null;
      trees.add(new WriterTree(column, leaf, pairWriters(column.children, leaves)));
    }
    return trees.toArray(WriterTree[]::new);
  }

  @Override
  public void appendRow(ByteReader input) {
    for (WriterTree tree : rowGroup.writers) {
      copyValue(input, tree, 0, 0, 0);
    }
    rowGroup.store.endRecord();
    rowGroup.rowCount++;
  }

  /**
   * Copies a value with Parquet's levels.
   *
   * @param repetition the repetition level of the value's first entry in each leaf
   * @param definition the definition level of the parent
   * @param listDepth the number of enclosing lists
   */
  private static void copyValue(
      ByteReader input, WriterTree tree, int repetition, int definition, int listDepth) {
    ColumnWriter leaf = tree.leaf();
    if (!input.readBoolean()) {
      writeNull(tree, repetition, definition);
    } else if (leaf != null) {
      copyScalar(input, tree.column(), leaf, repetition, definition + 1);
    } else if (tree.column().kind == ExportColumn.Kind.STRUCT) {
      for (WriterTree child : tree.children()) {
        copyValue(input, child, repetition, definition + 1, listDepth);
      }
    } else if (!input.readBoolean()) {
      writeNull(tree, repetition, definition + 1);
    } else {
      WriterTree element = tree.children()[0];
      copyValue(input, element, repetition, definition + 2, listDepth + 1);
      while (input.readBoolean()) {
        copyValue(input, element, listDepth + 1, definition + 2, listDepth + 1);
      }
    }
  }

  private static void writeNull(WriterTree tree, int repetition, int definition) {
    if (tree.leaf() != null) {
      tree.leaf().writeNull(repetition, definition);
    }
    for (WriterTree child : tree.children()) {
      writeNull(child, repetition, definition);
    }
  }

  private static void copyScalar(
      ByteReader input, ExportColumn column, ColumnWriter leaf, int repetition, int definition) {
    switch (column.kind) {
      case BOOLEAN -> leaf.write(input.readSignedVarLong() != 0, repetition, definition);
      case INT32, DATE -> leaf.write((int) input.readSignedVarLong(), repetition, definition);
      case INT64, TIMESTAMP, UTC_TIMESTAMP ->
          leaf.write(input.readSignedVarLong(), repetition, definition);
      case FLOAT -> leaf.write((float) ValueCodec.readDouble(input), repetition, definition);
      case DOUBLE -> leaf.write(ValueCodec.readDouble(input), repetition, definition);
      case DECIMAL -> {
        if (column.isCompactDecimal()) {
          leaf.write(ValueCodec.readCompactDecimal(input, column), repetition, definition);
        } else {
          leaf.write(
              encodeWideDecimal(ValueCodec.readDecimal(input, column)), repetition, definition);
        }
      }
      case TEXT, JSON -> {
        int length = input.readLength();
        // Dictionaries and statistics copy a reused array, and would retain a constant one.
        leaf.write(
            Binary.fromReusedByteArray(input.getArray(), input.getPosition(), length),
            repetition,
            definition);
        input.skip(length);
      }
      case LIST, STRUCT -> throw new IllegalArgumentException(column.name + " is not a scalar");
    }
  }

  /** Returns the unscaled value in big-endian two's complement. */
  private static Binary encodeWideDecimal(BigDecimal value) {
    byte[] significant = value.unscaledValue().toByteArray();
    byte[] bytes = new byte[WIDE_DECIMAL_BYTES];
    int start = bytes.length - significant.length;
    Arrays.fill(bytes, 0, start, (byte) (value.signum() < 0 ? -1 : 0));
    System.arraycopy(significant, 0, bytes, start, significant.length);
    return Binary.fromConstantByteArray(bytes);
  }

  @Override
  public void endBatch() throws IOException {
    if (rowGroup.rowCount >= MAX_ROW_GROUP_ROWS
        || rowGroup.estimateBytes() >= MAX_ROW_GROUP_BYTES) {
      writeRowGroup();
      rowGroup = new RowGroup();
    }
  }

  private void writeRowGroup() throws IOException {
    file.startBlock(rowGroup.rowCount);
    rowGroup.store.flush();
    rowGroup.pages.flushToFileWriter(file);
    file.endBlock();
    writtenGroupCount++;
  }

  @Override
  public long estimateMemoryBytes() {
    long groupBytes = rowGroup.estimateBytes();
    long dictionaryBytes =
        Math.min(groupBytes, (long) leafCount * properties.getDictionaryPageSizeThreshold());
    return 2 * groupBytes
        + HEAP_BYTES_PER_DICTIONARY_BYTE * dictionaryBytes
        + writtenGroupCount * leafCount * CHUNK_METADATA_BYTES;
  }

  @Override
  public void finish() throws IOException {
    if (rowGroup.rowCount > 0) {
      writeRowGroup();
    }
    file.end(metadata);
  }

  /** All buffers are on the heap. */
  @Override
  public void close() {}

  private record StreamFile(PositionOutputStream output) implements OutputFile {
    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return output;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return output;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
