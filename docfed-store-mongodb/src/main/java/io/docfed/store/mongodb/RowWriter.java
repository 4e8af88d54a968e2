package io.docfed.store.mongodb;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.bulk.BulkWriteResult;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.DeleteManyModel;
import com.mongodb.client.model.DeleteOptions;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.WriteModel;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Applies changes to one of the owner's collections, in one transaction. For one thread. */
final class RowWriter {
  private final ClientSession session;
  private final MappedFragment fragment;
  private final MongoCollection<BsonDocument> collection;
  private final Supplier<OwnerValidator> validator;

  RowWriter(Database database, ClientSession session, MappedFragment fragment) {
    this.session = session;
    this.fragment = fragment;
    collection = database.getCollection(fragment.collectionName());
    validator = Suppliers.memoize(() -> new OwnerValidator(database, fragment));
  }

  /**
   * Returns the number of rows that the change has added, less those that it has deleted.
   *
   * @param validates whether to throw INVALID_REQUEST if the owner's validator refuses a written
   *     row
   */
  @CanIgnoreReturnValue
  long applyChange(DocumentChange change, boolean validates) {
    List<RowChange> upserts = new ArrayList<>();
    List<Row> deletedRows = new ArrayList<>();
    for (RowChange row : change.rows()) {
      if (row.fragmentIndex() != fragment.getFragment().index()) {
        continue;
      }
      if (row.after() == null) {
        deletedRows.add(Objects.requireNonNull(row.before()));
      } else {
        upserts.add(row);
      }
    }
    List<WriteModel<BsonDocument>> models = new ArrayList<>();
    if (!deletedRows.isEmpty()) {
      // The server plans each statement separately, which costs far more than the write.
      models.add(
          new DeleteManyModel<>(
              fragment.matchRows(change.id(), deletedRows),
              new DeleteOptions().collation(Database.BINARY_COLLATION)));
    }
    Set<BsonValue> writtenIds = addUpserts(change.id(), upserts, models);
    if (models.isEmpty()) {
      return 0;
    }
    if (validates) {
      writtenIds.removeAll(validator.get().listExemptIds(session, writtenIds));
    }
    BulkWriteResult result =
        collection.bulkWrite(
            session, models, new BulkWriteOptions().bypassDocumentValidation(true));
    if (validates) {
      validator.get().checkStoredRows(session, writtenIds);
    }
    return (long) result.getInsertedCount() - result.getDeletedCount();
  }

  /** Adds an update for each stored row. Returns the {@code _id} of each written document. */
  private Set<BsonValue> addUpserts(
      DocumentId id, List<RowChange> upserts, List<WriteModel<BsonDocument>> models) {
    Predicate<String> refusesNull = path -> validator.get().refusesNull(path);
    ListMultimap<Object, BsonDocument> storedByKey = readStoredRows(id, upserts);
    Set<BsonValue> writtenIds = new HashSet<>();
    for (RowChange row : upserts) {
      Row after = Objects.requireNonNull(row.after());
      List<BsonDocument> matches = storedByKey.get(getKey(after));
      if (matches.isEmpty()) {
        BsonDocument document =
            fragment.createDocument(id, after, BsonField::toBsonValue, refusesNull);
        models.add(new InsertOneModel<>(document));
        writtenIds.add(document.get(SideCollections.ID));
      }
      for (BsonDocument stored : matches) {
        List<BsonDocument> update = fragment.createUpdate(row, stored, refusesNull);
        if (!update.isEmpty()) {
          BsonValue storedId = stored.get(SideCollections.ID);
          models.add(
              new UpdateOneModel<>(
                  new BsonDocument(SideCollections.ID, new BsonDocument("$eq", storedId)), update));
          writtenIds.add(storedId);
        }
      }
    }
    return writtenIds;
  }

  private ListMultimap<Object, BsonDocument> readStoredRows(
      DocumentId id, List<RowChange> upserts) {
    ListMultimap<Object, BsonDocument> storedByKey = ArrayListMultimap.create();
    if (upserts.isEmpty()) {
      return storedByKey;
    }
    List<BsonField> keyFields = fragment.fields().subList(0, fragment.listSortFields().size() - 1);
    collection
        .find(
            session,
            fragment.matchRows(
                id, Lists.transform(upserts, row -> Objects.requireNonNull(row.after()))))
        .collation(Database.BINARY_COLLATION)
        .projection(
            Projections.fields(
                fragment.createProjection(fragment.fields()),
                Projections.include(SideCollections.ID)))
        .forEach(
            stored ->
                storedByKey.put(
                    getKey(fragment.readRows(stored, keyFields).getFirst().row()), stored));
    return storedByKey;
  }

  private Object getKey(Row row) {
    return fragment.getFragment().isHeader() ? "" : row.getKey();
  }
}
