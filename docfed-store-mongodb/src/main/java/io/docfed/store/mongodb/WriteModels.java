package io.docfed.store.mongodb;

import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.WriteModel;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/** Translates a store write into bulk operations on the side collections. */
final class WriteModels {
  /** MongoDB's limit is 16 MiB, and the owner may have further properties. */
  private static final int MAX_ROW_BYTES = 8 << 20;

  /** For an adopted row that already exceeds MAX_ROW_BYTES. */
  private static final int MAX_ADOPTED_ROW_BYTES = 15 << 20;

  /** The journal holds a change in one document. */
  private static final int MAX_CHANGE_BYTES = 63 << 18;

  private final List<MappedFragment> fragments;
  private final SideCollections side;

  WriteModels(List<MappedFragment> fragments, SideCollections side) {
    this.fragments = fragments;
    this.side = side;
  }

  /** Throws INVALID_REQUEST if a new value cannot be stored, or a row would exceed its limit. */
  void checkRowSizes(List<DocumentChange> changes) {
    for (DocumentChange change : changes) {
      checkJournalSize(change);
      for (RowChange row : change.rows()) {
        if (row.after() != null) {
          getFragment(row).checkValues(change.id(), row);
        }
        int byteCount = measureRow(change, row, row.after());
        if (byteCount <= MAX_ROW_BYTES) {
          continue;
        }
        int limit =
            measureRow(change, row, row.before()) > MAX_ROW_BYTES
                ? MAX_ADOPTED_ROW_BYTES
                : MAX_ROW_BYTES;
        if (byteCount > limit) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST,
              "source %s cannot hold a row of %s with more than %d bytes"
                  .formatted(side.source(), getFragment(row).getFragment(), limit));
        }
      }
    }
  }

  private void checkJournalSize(DocumentChange change) {
    ByteWriter output = new ByteWriter();
    change.write(output);
    if (output.size() > MAX_CHANGE_BYTES) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "source %s cannot hold a change whose old rows and new values have more than %d bytes"
              .formatted(side.source(), MAX_CHANGE_BYTES));
    }
  }

  private int measureRow(DocumentChange change, RowChange row, @Nullable Row image) {
    return image == null
        ? 0
        : new RawBsonDocument(
                getFragment(row)
                    .createDocument(change.id(), image, BsonField::toAdoptedBsonValue, _ -> false),
                new BsonDocumentCodec())
            .getByteBuffer()
            .remaining();
  }

  /** Returns the operations by collection name. Those of one collection must run in order. */
  Map<String, List<WriteModel<BsonDocument>>> createModels(StoreWrite write) {
    Map<String, List<WriteModel<BsonDocument>>> models = new HashMap<>();
    BiConsumer<String, WriteModel<BsonDocument>> add =
        (name, model) -> models.computeIfAbsent(name, _ -> new ArrayList<>()).add(model);
    UpdateOptions upsert = new UpdateOptions().upsert(true).collation(Database.BINARY_COLLATION);
    for (DocumentChange change : write.changes()) {

      Bson versionKey = Filters.eq(SideCollections.toKey(change.id()));
      for (RowChange row : change.rows()) {
        MappedFragment fragment = getFragment(row);
        Row after = row.after();
        if (after != null
            && fragment.getFragment().isHeader()
            && after.get(Schema.VERSION_FIELD) instanceof Long version) {
          add.accept(
              side.getVersionsName(),
              new UpdateOneModel<>(
                  versionKey, Updates.set(SideCollections.VERSION, version), upsert));
        } else if (after == null && fragment.getFragment().isHeader()) {
          add.accept(side.getVersionsName(), new DeleteOneModel<>(versionKey));
        }
      }
    }
    write
        .journalPuts()
        .forEach(
            (key, value) ->
                add.accept(
                    side.getJournalName(),
                    new UpdateOneModel<>(
                        Filters.eq(key), Updates.set(SideCollections.VALUE, value), upsert)));
    write
        .journalDeletes()
        .forEach(key -> add.accept(side.getJournalName(), new DeleteOneModel<>(Filters.eq(key))));
    return models;
  }

  private MappedFragment getFragment(RowChange row) {
    return fragments.stream()
        .filter(fragment -> fragment.getFragment().index() == row.fragmentIndex())
        .findFirst()
        .orElseThrow();
  }
}
