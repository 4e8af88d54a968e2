package io.docfed.mediator.amendment;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what a request means. White space, the order of fields and items, and the spelling of
 * a value do not change it. The log stores it, so the computation is part of the stored format.
 */
final class RequestHash {
  private static final int HASH_BYTES = 16;

  /** Is written where an upsert or a delete has its field count, and exceeds every such count. */
  private static final long INSERT_MARKER = 1L << Integer.SIZE;

  private RequestHash() {}

  static HashCode compute(
      DocumentId id,
      @Nullable Long expectedVersion,
      @Nullable String reason,
      AmendmentRequest.Operation operation,
      Schema schema) {
    ByteWriter output = new ByteWriter();
    id.write(output);
    Values.write(output, expectedVersion);
    Values.write(output, reason);
    switch (operation) {
      case AmendmentRequest.Update update -> {
        output.writeByte(0);
        writePatch(output, update.header());
        update.edits().forEach((collection, edits) -> writeEdits(output, collection, edits));
      }
      case AmendmentRequest.Create create -> {
        output.writeByte(1);
        writeSetFields(output, schema.getHeader().fields(), create.header());
        output.writeVarLong(create.items().getContentHash());
      }
      case AmendmentRequest.Drop _ -> output.writeByte(2);
    }
    return truncateHash(output);
  }

  /** Returns the hash of a transaction. */
  static HashCode combine(@Nullable String reason, List<byte[]> parts) {
    ByteWriter output = new ByteWriter();
    Values.write(output, reason);
    parts.forEach(output::writeByteArray);
    return truncateHash(output);
  }

  private static HashCode truncateHash(ByteWriter output) {
    byte[] digest = Hashing.sha256().hashBytes(output.getArray(), 0, output.size()).asBytes();
    return HashCode.fromBytes(Arrays.copyOf(digest, HASH_BYTES));
  }

  /** Omits nulls, so that adding a nullable field to the schema changes no hash. */
  static void writeSetFields(ByteWriter output, List<Field> fields, Row row) {
    List<Field> setFields = fields.stream().filter(field -> row.get(field) != null).toList();
    writePatch(output, new AmendmentRequest.Patch(setFields, row));
  }

  private static void writeEdits(
      ByteWriter output, Fragment collection, Map<Object, AmendmentRequest.ItemEdit> edits) {
    output.writeVarLong(collection.index());
    output.writeVarLong(edits.size());
    edits.forEach(
        (key, edit) -> {
          Values.write(output, key);
          if (edit.kind() == AmendmentRequest.EditKind.INSERT) {
            output.writeVarLong(INSERT_MARKER);
          }
          writePatch(output, edit.patch() == null ? AmendmentRequest.Patch.EMPTY : edit.patch());
        });
  }

  private static void writePatch(ByteWriter output, AmendmentRequest.Patch patch) {
    output.writeVarLong(patch.fields().size());
    for (Field field : patch.fields()) {
      output.writeVarLong(field.index());
      Values.write(output, patch.values().get(field));
    }
  }
}
