package io.docfed.source.wire;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.store.BulkLoad;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reassembles the documents of a {@link DocumentEncoder} and adds them to a load. */
public final class DocumentDecoder {
  private final Schema schema;
  private final Source source;
  private final BulkLoad load;
  private final boolean isCopy;
  private @Nullable DocumentId id;
  private List<List<Row>> rowsByFragment = List.of();
  private long documentCount;

  public DocumentDecoder(Schema schema, Source source, BulkLoad load) {
    this(schema, source, load, false);
  }

  /** Returns a decoder of an export, whose documents keep their versions. */
  public static DocumentDecoder createForCopy(Schema schema, Source source, BulkLoad load) {
    return new DocumentDecoder(schema, source, load, true);
  }

  private DocumentDecoder(Schema schema, Source source, BulkLoad load, boolean isCopy) {
    this.isCopy = isCopy;
    this.schema = schema;
    this.source = source;
    this.load = load;
  }

  public void readChunk(byte[] chunk) {
    ByteReader input = new ByteReader(chunk);
    while (input.getRemaining() > 0) {
      int tag = input.readVarInt();
      if (tag == DocumentEncoder.DOCUMENT_TAG) {
        endDocument();
        id = DocumentId.read(input);
        rowsByFragment =
            new ArrayList<>(Collections.nCopies(schema.fragmentIndexCount(), List.of()));
      } else {
        Row row = readRow(schema, source, input, tag - 1);
        // Backups of earlier releases give an adopted MongoDB document version 0.
        if (isCopy
            && row != null
            && tag - 1 == Schema.HEADER_INDEX
            && Long.valueOf(0).equals(row.get(Schema.VERSION_FIELD))) {
          row = row.with(Schema.VERSION_FIELD, FragmentMapping.ADOPTED_VERSION);
        }
        if (row == null) {
          continue;
        }
        if (rowsByFragment.get(tag - 1).isEmpty()) {
          rowsByFragment.set(tag - 1, new CompactRows());
        }
        rowsByFragment.get(tag - 1).add(row);
      }
    }
  }

  /** Throws SOURCE_ERROR if a decoder with these arguments would refuse a row of the chunk. */
  public static void checkChunk(Schema schema, Source source, byte[] chunk) {
    ByteReader input = new ByteReader(chunk);
    while (input.getRemaining() > 0) {
      int tag = input.readVarInt();
      var _ =
          tag == DocumentEncoder.DOCUMENT_TAG
              ? DocumentId.read(input)
              : readRow(schema, source, input, tag - 1);
    }
  }

  /** Returns the ids of the documents that begin in the chunk. */
  public static List<DocumentId> listIds(byte[] chunk) {
    List<DocumentId> ids = new ArrayList<>();
    for (ByteReader input = new ByteReader(chunk); input.getRemaining() > 0; ) {
      if (input.readVarInt() == DocumentEncoder.DOCUMENT_TAG) {
        ids.add(DocumentId.read(input));
      } else {
        var _ = Row.read(input);
      }
    }
    return ids;
  }

  /**
   * Returns null for a row of a dropped collection, or of a header whose fields at the source were
   * all dropped. A backup of a later version may have values that the store would lose.
   */
  private static @Nullable Row readRow(
      Schema schema, Source source, ByteReader input, int fragmentIndex) {
    Row row = Row.read(input);
    if (schema.isDropped(fragmentIndex)) {
      return null;
    }
    Fragment fragment = schema.findFragment(fragmentIndex);
    row = fragment == null ? row : row.removeDroppedValues(fragment);
    FragmentView view = fragment == null ? null : source.findView(fragment);
    if (view == null && fragmentIndex == Schema.HEADER_INDEX && row.equals(Row.of())) {
      return null;
    }
    if (view == null || !view.coversRow(row)) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "a row of %s is outside the view that this process's definition has of source %s"
              .formatted(fragment == null ? "an unknown collection" : fragment, source));
    }
    return row;
  }

  /** Finishes the load, and returns the number of documents in it. */
  public long finish() {
    endDocument();
    load.finish();
    return documentCount;
  }

  private void endDocument() {
    if (id != null) {
      load.add(new Document(id, rowsByFragment));
      documentCount++;
      id = null;
    }
  }

  /** A list that keeps all but its first rows encoded, in a fraction of the memory. */
  private static final class CompactRows extends AbstractList<Row> {
    private static final int MAX_DECODED_COUNT = 8192;

    private final List<Row> decoded = new ArrayList<>();
    private final List<byte[]> encoded = new ArrayList<>();

    @Override
    public boolean add(Row row) {
      if (decoded.size() < MAX_DECODED_COUNT) {
        return decoded.add(row);
      }
      ByteWriter output = new ByteWriter();
      row.write(output);
      return encoded.add(output.toByteArray());
    }

    @Override
    public Row get(int index) {
      return index < decoded.size()
          ? decoded.get(index)
          : Row.read(new ByteReader(encoded.get(index - decoded.size())));
    }

    @Override
    public int size() {
      return decoded.size() + encoded.size();
    }
  }
}
