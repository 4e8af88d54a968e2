package io.docfed.store.embedded.segment;

import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import io.docfed.storage.RecordFile;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The documents of one future segment, in a temporary file, so that they can be sorted and read
 * twice with little heap.
 *
 * <p>A document is its import position, then for each row its view number plus one and its {@link
 * RowCodec} bytes, then 0. The file holds it in records that end between rows.
 */
final class DocumentSpool implements AutoCloseable {
  private static final int CHUNK_BYTES = 1 << 16;

  private static final int BUFFER_BYTES = 1 << 18;
  private static final int HEAP_BYTES_PER_DOCUMENT = 20;
  private static final int HEAP_BYTES_PER_STRING = 48;

  /** Receives the spooled documents in identity order. */
  interface Visitor {
    /** Must consume exactly one row of the input. */
    void visitRow(int ordinal, int viewNumber, ByteReader input);

    void endDocument(int ordinal, DocumentId id, long importPosition);
  }

  private final Path path;
  private final RecordFile file;
  private final ByteWriter buffer = new ByteWriter();
  private final LongArrayList numericIds = new LongArrayList();
  private final List<String> textIds = new ArrayList<>();
  private final LongArrayList offsets = new LongArrayList();

  private long heapBytes;

  private boolean ascending = true;

  DocumentSpool(Path path) throws IOException {
    this.path = path;
    file = new RecordFile(path, BUFFER_BYTES);
  }

  int getDocumentCount() {
    return offsets.size();
  }

  long getByteCount() {
    return file.getByteCount() + buffer.size();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  void beginDocument(DocumentId id, long importPosition) {
    switch (id) {
      case DocumentId.Numeric number -> numericIds.add(number.value());
      case DocumentId.Text text -> {
        textIds.add(text.value());
        heapBytes += HEAP_BYTES_PER_STRING + text.value().length();
      }
    }
    heapBytes += HEAP_BYTES_PER_DOCUMENT;
    ascending &= offsets.isEmpty() || compareIds(offsets.size() - 1, offsets.size()) < 0;
    offsets.add(getByteCount());
    buffer.writeVarLong(importPosition);
  }

  /** Returns the output to which the caller appends the row. */
  ByteWriter beginRow(int viewNumber) throws IOException {
    if (buffer.size() > CHUNK_BYTES) {
      endChunk();
    }
    buffer.writeVarLong(viewNumber + 1L);
    return buffer;
  }

  void endDocument() throws IOException {
    buffer.writeByte(0);
    endChunk();
  }

  /** Returns the insertion numbers in identity order. Throws INVALID_REQUEST for a duplicate id. */
  int[] sort() {
    int[] order = IntStream.range(0, offsets.size()).toArray();
    if (!ascending) {
      IntArrays.quickSort(order, this::compareIds);
      for (int i = 1; i < order.length; i++) {
        if (compareIds(order[i - 1], order[i]) == 0) {
          throw SegmentWriter.createDuplicateIdException(getId(order[i]));
        }
      }
    }
    return order;
  }

  void read(int[] order, Visitor visitor) throws IOException {
    file.map();
    for (int ordinal = 0; ordinal < order.length; ordinal++) {
      long offset = offsets.getLong(order[ordinal]);
      byte[] chunk = readChunk(offset);
      ByteReader input = new ByteReader(chunk);
      long importPosition = input.readVarLong();
      for (int tag = input.readVarInt(); tag != 0; tag = input.readVarInt()) {
        visitor.visitRow(ordinal, tag - 1, input);
        if (input.getRemaining() == 0) {
          offset = RecordFile.getNextOffset(offset, chunk);
          chunk = readChunk(offset);
          input = new ByteReader(chunk);
        }
      }
      visitor.endDocument(ordinal, getId(order[ordinal]), importPosition);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private byte[] readChunk(long offset) throws IOException {
    try {
      return file.read(offset);
    } catch (RecordFile.CorruptRecordException _) {
      throw new CorruptSegmentException(path, "the chunk at offset " + offset);
    }
  }

  private DocumentId getId(int number) {
    return textIds.isEmpty()
        ? DocumentId.of(numericIds.getLong(number))
        : DocumentId.of(textIds.get(number));
  }

  private int compareIds(int left, int right) {
    return textIds.isEmpty()
        ? Long.compare(numericIds.getLong(left), numericIds.getLong(right))
        : Values.compareStrings(textIds.get(left), textIds.get(right));
  }

  private void endChunk() throws IOException {
    file.append(buffer.getArray(), buffer.size());
    buffer.setSize(0);
  }
}
