package io.docfed.server.columnar;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.docfed.model.io.ByteReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowBlock;
import org.apache.arrow.vector.ipc.message.ArrowFooter;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Writes Arrow's IPC streaming format, or the file format, which adds a footer to it. */
final class ArrowWriter implements FormatWriter {
  private static final byte[] MAGIC = "ARROW1".getBytes(US_ASCII);
  private static final Map<String, String> JSON_EXTENSION =
      Map.of("ARROW:extension:name", "arrow.json", "ARROW:extension:metadata", "");

  /** The default would allocate tens of kilobytes for each column. */
  private static final int INITIAL_ROW_CAPACITY = 8;

  private final List<ExportColumn> columns;
  private final boolean isFile;
  private final Schema schema;
  private final WriteChannel channel;
  private final List<ArrowBlock> blocks = new ArrayList<>();
  private final BufferAllocator allocator;
  private VectorSchemaRoot batch;
  private VectorTree[] vectors = {};
  private int batchRowCount;

  /** A vector and its children, which Arrow would list anew for each value. */
  private record VectorTree(ExportColumn column, FieldVector vector, VectorTree[] children) {}

  ArrowWriter(
      List<ExportColumn> columns, Map<String, String> metadata, boolean isFile, OutputStream output)
      throws IOException {
    this.columns = columns;
    this.isFile = isFile;
    schema = new Schema(columns.stream().map(ArrowWriter::createField).toList(), metadata);
    channel = new CopyingChannel(output);
    if (isFile) {
      channel.write(MAGIC);
      channel.align();
    }
    MessageSerializer.serialize(channel, schema);
    allocator = new RootAllocator();
    batch = createBatch();
  }

  private static Field createField(ExportColumn column) {
    ArrowType type =
        switch (column.kind) {
          case BOOLEAN -> ArrowType.Bool.INSTANCE;
          case INT32 -> new ArrowType.Int(Integer.SIZE, true);
          case INT64 -> new ArrowType.Int(Long.SIZE, true);
          case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
          case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
          case DECIMAL -> new ArrowType.Decimal(column.getPrecision(), column.getScale(), 128);
          case TEXT, JSON -> ArrowType.Utf8.INSTANCE;
          case DATE -> new ArrowType.Date(DateUnit.DAY);
          case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
          case UTC_TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
          case LIST -> ArrowType.List.INSTANCE;
          case STRUCT -> ArrowType.Struct.INSTANCE;
        };
    Map<String, String> metadata =
        column.kind == ExportColumn.Kind.JSON ? JSON_EXTENSION : Map.of();
    return new Field(
        column.name,
        new FieldType(true, type, null, metadata),
        column.children.stream().map(ArrowWriter::createField).toList());
  }

  private VectorSchemaRoot createBatch() {
    VectorSchemaRoot root = VectorSchemaRoot.create(schema, allocator);
    vectors = pairVectors(columns, root.getFieldVectors());
    batchRowCount = 0;
    return root;
  }

  private static VectorTree[] pairVectors(List<ExportColumn> columns, List<FieldVector> vectors) {
    List<VectorTree> trees = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      FieldVector vector = vectors.get(i);
      vector.setInitialCapacity(INITIAL_ROW_CAPACITY);
      ExportColumn column = columns.get(i);
      trees.add(
          new VectorTree(
              column, vector, pairVectors(column.children, vector.getChildrenFromFields())));
    }
    return trees.toArray(VectorTree[]::new);
  }

  @Override
  public void appendRow(ByteReader input) {
    for (VectorTree tree : vectors) {
      copyValue(input, tree, batchRowCount);
    }
    batchRowCount++;
  }

  /** A position that is never set is NULL. */
  private static void copyValue(ByteReader input, VectorTree tree, int index) {
    if (!input.readBoolean()) {
      return;
    }
    FieldVector vector = tree.vector();
    switch (tree.column().kind) {
      case BOOLEAN -> ((BitVector) vector).setSafe(index, (int) input.readSignedVarLong());
      case INT32 -> ((IntVector) vector).setSafe(index, (int) input.readSignedVarLong());
      case INT64 -> ((BigIntVector) vector).setSafe(index, input.readSignedVarLong());
      case FLOAT -> ((Float4Vector) vector).setSafe(index, (float) ValueCodec.readDouble(input));
      case DOUBLE -> ((Float8Vector) vector).setSafe(index, ValueCodec.readDouble(input));
      case DECIMAL -> {
        if (tree.column().isCompactDecimal()) {
          ((DecimalVector) vector)
              .setSafe(index, ValueCodec.readCompactDecimal(input, tree.column()));
        } else {
          ((DecimalVector) vector).setSafe(index, ValueCodec.readDecimal(input, tree.column()));
        }
      }
      case TEXT, JSON -> {
        int length = input.readLength();
        ((VarCharVector) vector).setSafe(index, input.getArray(), input.getPosition(), length);
        input.skip(length);
      }
      case DATE -> ((DateDayVector) vector).setSafe(index, (int) input.readSignedVarLong());
      case TIMESTAMP, UTC_TIMESTAMP ->
          ((TimeStampVector) vector).setSafe(index, input.readSignedVarLong());
      case LIST -> {
        int firstElementIndex = ((ListVector) vector).startNewValue(index);
        int size = 0;
        while (input.readBoolean()) {
          copyValue(input, tree.children()[0], firstElementIndex + size++);
        }
        ((ListVector) vector).endValue(index, size);
      }
      case STRUCT -> {
        ((StructVector) vector).setIndexDefined(index);
        for (VectorTree child : tree.children()) {
          copyValue(input, child, index);
        }
      }
    }
  }

  @Override
  public void endBatch() throws IOException {
    batch.setRowCount(batchRowCount);
    try (ArrowRecordBatch message = new VectorUnloader(batch).getRecordBatch()) {
      blocks.add(MessageSerializer.serialize(channel, message));
    }
    batch.close();
    batch = createBatch();
  }

  @Override
  public long estimateMemoryBytes() {
    return allocator.getPeakMemoryAllocation();
  }

  @Override
  public void finish() throws IOException {
    ArrowStreamWriter.writeEndOfStream(channel, IpcOption.DEFAULT);
    if (isFile) {
      long footerBytes = channel.write(new ArrowFooter(schema, List.of(), blocks), false);
      channel.writeIntLittleEndian(Math.toIntExact(footerBytes));
      channel.write(MAGIC);
    }
  }

  @Override
  public void close() {
    batch.close();
    allocator.close();
  }

  /**
   * Arrow's own channel, which its stream and file writers always use, wraps native memory by
   * reflection. That would need the JVM option {@code --add-opens} for {@code java.nio}.
   */
  private static final class CopyingChannel extends WriteChannel {
    private static final int COPY_BYTES = 32 << 10;

    CopyingChannel(OutputStream output) {
      super(Channels.newChannel(output));
    }

    @Override
    public void write(ArrowBuf buffer) throws IOException {
      for (long offset = buffer.readerIndex();
          offset < buffer.writerIndex();
          offset += COPY_BYTES) {
        byte[] bytes = new byte[(int) Math.min(COPY_BYTES, buffer.writerIndex() - offset)];
        buffer.getBytes(offset, bytes);
        write(bytes);
      }
    }
  }
}
