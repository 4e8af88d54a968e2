package io.docfed.model.subquery;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The encoded rows of a fetch: one block for each returned document and projection. A document with
 * no matching row may be omitted.
 *
 * <p>The data is the sequence of blocks. Each is its rows in the encoding of {@link
 * io.docfed.model.value.RowCodec}.
 */
public final class FetchResult {
  /** A block's descriptor is its end offset in the data, its row count and its total count. */
  private static final int DESCRIPTOR_SIZE = 3;

  private final IdList ids;
  private final int projectionCount;
  private final int[] descriptors;
  private final byte[] data;
  private final int dataOffset;

  private FetchResult(
      IdList ids, int projectionCount, int[] descriptors, byte[] data, int dataOffset) {
    this.ids = ids;
    this.projectionCount = projectionCount;
    this.descriptors = descriptors;
    this.data = data;
    this.dataOffset = dataOffset;
  }

  public IdList getIds() {
    return ids;
  }

  /** Returns the documents that have a matching row, returned or not. */
  public IdList getIdsWithRows() {
    return ids.select(
        documentIndex ->
            IntStream.range(0, projectionCount)
                .anyMatch(index -> getTotalCount(documentIndex, index) > 0));
  }

  /** Returns the array that holds the blocks, which may be longer and shared with other results. */
  public byte[] getArray() {
    return data;
  }

  public int getByteCount() {
    return getBlockStart(ids.size() * projectionCount);
  }

  /** Returns the number of rows in the block. */
  public int getRowCount(int documentIndex, int projectionIndex) {
    return descriptors[(documentIndex * projectionCount + projectionIndex) * DESCRIPTOR_SIZE + 1];
  }

  /**
   * Returns the number of matching rows, returned or not. After an afterKey it need only exceed the
   * row count if rows remain.
   */
  public int getTotalCount(int documentIndex, int projectionIndex) {
    return descriptors[(documentIndex * projectionCount + projectionIndex) * DESCRIPTOR_SIZE + 2];
  }

  public ByteReader openBlock(int documentIndex, int projectionIndex) {
    int block = documentIndex * projectionCount + projectionIndex;
    int start = getBlockStart(block);
    return new ByteReader(data, dataOffset + start, getBlockStart(block + 1) - start);
  }

  /** Decodes a block. The projection is the fetch's one at projectionIndex. */
  public List<Row> readRows(int documentIndex, int projectionIndex, RowProjection projection) {
    ByteReader input = openBlock(documentIndex, projectionIndex);
    List<Row> rows = new ArrayList<>();
    for (int remaining = getRowCount(documentIndex, projectionIndex); remaining > 0; remaining--) {
      rows.add(RowCodec.read(input, projection.getFragment(), projection.fields()));
    }
    return rows;
  }

  /**
   * Returns the result of a fetch for the same ids, given this result of merged. That has each of
   * its projections of a collection, and first one of the header with at least its fields.
   */
  public FetchResult selectProjections(Subquery.Fetch merged, Subquery.Fetch fetch) {
    int[] indexes =
        fetch.projections().stream()
            .mapToInt(own -> own.getFragment().isHeader() ? 0 : merged.projections().indexOf(own))
            .toArray();
    Builder selected = new Builder(fetch);
    for (int documentIndex = 0; documentIndex < ids.size(); documentIndex++) {
      selected.addDocument(ids.get(documentIndex));
      for (int i = 0; i < indexes.length; i++) {
        int index = indexes[i];
        List<Field> fields = fetch.projections().get(i).fields();
        if (fields.equals(merged.projections().get(index).fields())) {
          ByteReader block = openBlock(documentIndex, index);
          selected.getData().writeBytes(data, block.getPosition(), block.getRemaining());
        } else {
          readRows(documentIndex, index, merged.projections().get(index))
              .forEach(row -> RowCodec.write(selected.getData(), fields, row));
        }
        selected.endBlock(getRowCount(documentIndex, index), getTotalCount(documentIndex, index));
      }
    }
    return selected.build();
  }

  /** Returns a result that holds only the one block. */
  public FetchResult selectBlock(int documentIndex, int projectionIndex) {
    ByteReader block = openBlock(documentIndex, projectionIndex);
    int[] descriptor = {
      block.getRemaining(),
      getRowCount(documentIndex, projectionIndex),
      getTotalCount(documentIndex, projectionIndex)
    };
    return new FetchResult(
        ids.slice(documentIndex, documentIndex + 1), 1, descriptor, data, block.getPosition());
  }

  private int getBlockStart(int block) {
    return block == 0 ? 0 : descriptors[(block - 1) * DESCRIPTOR_SIZE];
  }

  public void write(ByteWriter output) {
    writeDescriptors(output);
    output.writeBytes(data, dataOffset, getByteCount());
  }

  /** Returns what {@link #write} writes, followed by the suffix. Copies the rows only once. */
  public byte[] encodeWithSuffix(ByteWriter suffix) {
    ByteWriter prefix = new ByteWriter();
    writeDescriptors(prefix);
    ByteWriter output = new ByteWriter(prefix.size() + getByteCount() + suffix.size());
    output.writeBytes(prefix.getArray(), 0, prefix.size());
    output.writeBytes(data, dataOffset, getByteCount());
    output.writeBytes(suffix.getArray(), 0, suffix.size());
    return output.getArray();
  }

  private void writeDescriptors(ByteWriter output) {
    ids.write(output);
    output.writeVarLong(projectionCount);
    int descriptorLength = ids.size() * projectionCount * DESCRIPTOR_SIZE;
    output.writeVarLong(descriptorLength);
    for (int i = 0; i < descriptorLength; i++) {
      output.writeVarLong(descriptors[i]);
    }
  }

  /** The result refers to the input's array, which must not be reused. */
  public static FetchResult read(ByteReader input) {
    IdList ids = IdList.read(input);
    int projectionCount = input.readVarInt();
    int[] descriptors = new int[input.readLength()];
    if (descriptors.length != (long) ids.size() * projectionCount * DESCRIPTOR_SIZE) {
      throw new IllegalArgumentException("unexpected descriptor length " + descriptors.length);
    }
    Arrays.setAll(descriptors, _ -> input.readVarInt());
    FetchResult result =
        new FetchResult(ids, projectionCount, descriptors, input.getArray(), input.getPosition());
    input.skip(result.getByteCount());
    return result;
  }

  /**
   * Builds a result. For each document in ascending order, call {@link #addDocument}; then for each
   * projection, write its rows to {@link #data} and call {@link #endBlock}.
   */
  public static final class Builder {
    private final Subquery.Fetch fetch;
    private final IdList.Builder ids;
    private final int[] descriptors;
    private final ByteWriter data;
    private int descriptorLength;

    public Builder(Subquery.Fetch fetch) {
      this(fetch, 1024);
    }

    public Builder(Subquery.Fetch fetch, int expectedByteCount) {
      this.fetch = fetch;
      ids = new IdList.Builder(fetch.ids().size());
      descriptors = new int[fetch.ids().size() * fetch.projections().size() * DESCRIPTOR_SIZE];
      data = new ByteWriter(expectedByteCount);
    }

    public ByteWriter getData() {
      return data;
    }

    /** Returns true once no further row may be written. */
    public boolean isFull() {
      return data.size() > 0 && data.size() >= fetch.maxBytes();
    }

    public void addDocument(DocumentId id) {
      ids.add(id);
    }

    public void endBlock(int rowCount, int totalCount) {
      descriptors[descriptorLength++] = data.size();
      descriptors[descriptorLength++] = rowCount;
      descriptors[descriptorLength++] = totalCount;
    }

    /**
     * Writes a whole block from a fragment's rows in key order, applying the filters and limits.
     */
    public void addBlock(RowProjection projection, Iterable<Row> rows) {
      int rowCount = 0;
      int totalCount = 0;
      for (Row row : rows) {
        if ((fetch.afterKey() == null || Values.compare(row.getKey(), fetch.afterKey()) > 0)
            && projection.atom().matches(row)) {
          totalCount++;
          if (rowCount < projection.maxRows() && !isFull()) {
            RowCodec.write(data, projection.fields(), row);
            rowCount++;
          } else if (fetch.afterKey() != null) {
            break;
          }
        }
      }
      endBlock(rowCount, totalCount);
    }

    public FetchResult build() {
      return new FetchResult(
          ids.build(), fetch.projections().size(), descriptors, data.getArray(), 0);
    }
  }
}
