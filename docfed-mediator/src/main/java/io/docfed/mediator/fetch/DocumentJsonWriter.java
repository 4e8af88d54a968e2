package io.docfed.mediator.fetch;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.json.JsonSink;
import io.docfed.model.json.JsonValues;
import io.docfed.model.json.RowTranscoder;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.util.Iterator;
import java.util.List;

/**
 * Writes fetched rows as JSON by transcoding their bytes, without an object for a row or a value.
 */
final class DocumentJsonWriter {
  private static final LoadingCache<Schema, DocumentJsonWriter> WRITERS =
      Caffeine.newBuilder().weakKeys().build(DocumentJsonWriter::new);
  private static final byte[] TRUNCATED_KEY = JsonValues.encodeKey("_truncated");
  private static final byte[] MISSING_KEY = JsonValues.encodeKey("_missing");

  private static final int MAX_TRANSCODERS = 1024;

  private final LoadingCache<List<Field>, RowTranscoder> transcoders =
      Caffeine.newBuilder()
          .maximumSize(MAX_TRANSCODERS)
          .executor(Runnable::run)
          .build(DocumentJsonWriter::createTranscoder);
  private final DataType identityType;
  private final byte[] identityKey;
  private final byte[][] fragmentKeys;
  private final byte[][][] fieldKeys;

  private DocumentJsonWriter(Schema schema) {
    identityType = schema.identityType();
    identityKey = JsonValues.encodeKey(schema.identityName());
    fragmentKeys = new byte[schema.fragmentIndexCount()][];
    fieldKeys = new byte[schema.fragmentIndexCount()][][];
    for (Fragment fragment : schema.fragments()) {
      fragmentKeys[fragment.index()] = JsonValues.encodeKey(fragment.name());
      fieldKeys[fragment.index()] = new byte[fragment.rowWidth()][];
      for (Field field : fragment.fields()) {
        fieldKeys[fragment.index()][field.index()] = JsonValues.encodeKey(field.name());
      }
    }
  }

  static DocumentJsonWriter getForSchema(Schema schema) {
    return WRITERS.get(schema);
  }

  /**
   * Returns the transcoder for rows of the fields. A header's leading version is read separately.
   */
  RowTranscoder getTranscoder(List<Field> fields) {
    return transcoders.get(fields);
  }

  private static RowTranscoder createTranscoder(List<Field> fields) {
    return new RowTranscoder(
        fields.getFirst().equals(Schema.VERSION_FIELD) ? fields.subList(1, fields.size()) : fields,
        fields.getFirst().isHeaderField() ? ',' : '{');
  }

  void writeDocument(DocumentId id, FetchedParts parts, JsonSink sink, boolean numbersAsStrings) {
    ByteWriter output = sink.getBuffer();
    writeKey(output, '{', identityKey);
    JsonValues.writeStoredValue(output, identityType, id.getStoredValue(), numbersAsStrings);
    Object version = null;
    List<String> nullNames = null;
    for (FetchPlan.Part part : parts.plan().parts()) {
      if (!part.getFragment().isHeader()) {
        writeKey(output, ',', fragmentKeys[part.getFragment().index()]);
        writeCollection(parts, part, sink, numbersAsStrings);
        continue;
      }
      List<RowBlock> blocks = parts.getBlocks(part);
      ByteReader input =
          blocks.isEmpty()
              ? null
              : new RowStream(parts.getRunner(), blocks.getFirst(), 1).nextRow();
      if (input == null) {
        for (Field field : part.fields()) {
          writeKey(output, ',', getKey(field));
          JsonValues.writeNull(output);
        }
        continue;
      }
      if (part.fields().getFirst().equals(Schema.VERSION_FIELD)) {
        version = RowCodec.readValue(input, Schema.VERSION_FIELD);
      }
      List<String> partNullNames = part.transcoder().transcode(input, output, numbersAsStrings);
      if (partNullNames != null) {
        for (String name : partNullNames) {
          nullNames = JsonNulls.addName(nullNames, name);
        }
      }
    }
    if (version != null && parts.isComplete()) {
      writeKey(output, ',', getKey(Schema.VERSION_FIELD));
      JsonValues.writeStoredValue(output, DataType.BIGINT, version, numbersAsStrings);
    }
    JsonNulls.writeMember(output, nullNames);
    writeTruncated(parts, output, numbersAsStrings);
    if (!parts.isComplete()) {
      writeMissing(parts, output);
    }
    output.writeByte('}');
    sink.flushIfFull();
  }

  void writeCollection(
      FetchedParts parts, FetchPlan.Part part, JsonSink sink, boolean numbersAsStrings) {
    CacheEntry entry = numbersAsStrings ? null : parts.findCacheEntry();
    if (entry != null && entry.tryWriteJson(part, sink.getBuffer())) {
      sink.flushIfFull();
      return;
    }
    transcodeCollection(parts, part, sink, numbersAsStrings);
    if (entry != null) {
      entry.addJsonIfChosen(
          parts.plan(), (collection, json) -> transcodeCollection(parts, collection, json, false));
    }
  }

  private static void transcodeCollection(
      FetchedParts parts, FetchPlan.Part part, JsonSink sink, boolean numbersAsStrings) {
    ByteWriter output = sink.getBuffer();
    if (!parts.getMissingSources(part).isEmpty()) {
      JsonValues.writeNull(output);
      return;
    }
    output.writeByte('[');
    List<RowBlock> blocks = parts.getBlocks(part);
    if (blocks.size() == 1) {
      RowStream stream = new RowStream(parts.getRunner(), blocks.getFirst(), part.maxItems());
      boolean isFirst = true;
      for (ByteReader input = stream.nextRow(); input != null; input = stream.nextRow()) {
        writeItem(input, part.transcoder(), isFirst, sink, numbersAsStrings);
        isFirst = false;
      }
    } else if (blocks.size() > 1) {
      ByteWriter encoded = new ByteWriter();
      Iterator<Row> merged = parts.iterateRows(part, part.maxItems());
      for (boolean isFirst = true; merged.hasNext(); isFirst = false) {
        encoded.setSize(0);
        RowCodec.write(encoded, part.fields(), merged.next());
        writeItem(
            new ByteReader(encoded.getArray(), 0, encoded.size()),
            part.transcoder(),
            isFirst,
            sink,
            numbersAsStrings);
      }
    }
    output.writeByte(']');
  }

  private static void writeItem(
      ByteReader input,
      RowTranscoder transcoder,
      boolean isFirst,
      JsonSink sink,
      boolean numbersAsStrings) {
    ByteWriter output = sink.getBuffer();
    if (!isFirst) {
      output.writeByte(',');
    }
    JsonNulls.writeMember(output, transcoder.transcode(input, output, numbersAsStrings));
    output.writeByte('}');
    sink.flushIfFull();
  }

  private void writeTruncated(FetchedParts parts, ByteWriter output, boolean numbersAsStrings) {
    boolean isOpen = false;
    for (FetchPlan.Part part : parts.plan().parts()) {
      long count = parts.countRows(part);
      if (count > part.maxItems()
          && !part.getFragment().isHeader()
          && parts.getMissingSources(part).isEmpty()) {
        if (!isOpen) {
          writeKey(output, ',', TRUNCATED_KEY);
        }
        writeKey(output, isOpen ? ',' : '{', fragmentKeys[part.getFragment().index()]);
        JsonValues.writeStoredLong(output, DataType.BIGINT, count, numbersAsStrings);
        isOpen = true;
      }
    }
    if (isOpen) {
      output.writeByte('}');
    }
  }

  /** Names each missing collection, and each header field of a missing source. */
  private void writeMissing(FetchedParts parts, ByteWriter output) {
    writeKey(output, ',', MISSING_KEY);
    char separator = '{';
    for (FetchPlan.Part part : parts.plan().parts()) {
      List<String> names =
          parts.getMissingSources(part).stream().map(Source::name).sorted().toList();
      if (names.isEmpty()) {
        continue;
      }
      for (byte[] key :
          part.getFragment().isHeader()
              ? part.fields().stream().map(this::getKey).toList()
              : List.of(fragmentKeys[part.getFragment().index()])) {
        writeKey(output, separator, key);
        separator = ',';
        for (int i = 0; i < names.size(); i++) {
          output.writeByte(i == 0 ? '[' : ',');
          JsonValues.writeString(output, names.get(i));
        }
        output.writeByte(']');
      }
    }
    output.writeByte('}');
  }

  private byte[] getKey(Field field) {
    return fieldKeys[field.fragmentIndex()][field.index()];
  }

  private static void writeKey(ByteWriter output, char separator, byte[] key) {
    output.writeByte(separator);
    output.writeBytes(key);
  }
}
