package io.docfed.store.mongodb;

import com.google.common.hash.Hashing;
import com.mongodb.MongoCommandException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.source.store.ConstraintValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** The indexes of one of the owner's collections, as far as they can refuse a row. */
final class OwnerIndexes {
  private final Database database;
  private final MappedFragment fragment;
  private final List<BsonDocument> indexes;

  /** Reads the current indexes, which the owner may have added since the store was opened. */
  OwnerIndexes(Database database, MappedFragment fragment) {
    this.database = database;
    this.fragment = fragment;
    indexes =
        database
            .getCollection(fragment.collectionName())
            .listIndexes(BsonDocument.class)
            .into(new ArrayList<>());
  }

  /**
   * Returns the INVALID_REQUEST for a row that the server has refused. Its text may quote stored
   * values.
   */
  static DocfedException createRefusal(Database database, MappedFragment fragment, int errorCode) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "source %s refuses the data: an index or the size limit of the collection %s excludes a row of %s (MongoDB error %d)"
            .formatted(
                database.getSource(),
                fragment.collectionName(),
                fragment.getFragment(),
                errorCode));
  }

  /** Returns the values that the change enters in unique indexes that span documents. */
  List<ConstraintValue> listEnteredValues(DocumentChange change) {
    List<ConstraintValue> values = new ArrayList<>();
    for (BsonDocument index : indexes) {
      if (!ManagedSetup.equatesOtherKeys(fragment, index)) {
        continue;
      }
      Set<String> paths = index.getDocument("key").keySet();
      List<Field> fields =
          fragment.fields().stream()
              .filter(field -> paths.contains(field.getPath()))
              .map(BsonField::getField)
              .toList();
      for (RowChange row : change.rows()) {
        Row after = row.after();
        if (after != null
            && row.fragmentIndex() == fragment.getFragment().index()
            && (row.before() == null
                || index.containsKey("partialFilterExpression")
                || fields.stream().anyMatch(row::setsField))) {
          // Equal under a collation are values that Java cannot compare.
          long hash =
              index.containsKey("collation")
                  ? 0
                  : Hashing.farmHashFingerprint64()
                      .hashUnencodedChars(after.project(fields).toString())
                      .asLong();
          values.add(
              new ConstraintValue(
                  fragment.collectionName() + "." + index.getString("name").getValue(),
                  hash,
                  change.id().toString()));
        }
      }
    }
    return values;
  }

  /**
   * Throws INVALID_REQUEST if an index refuses one of the rows, and SOURCE_ERROR if the collection
   * has an index that is not allowed.
   *
   * @param rowInserter fills the collection dryRunName, which has those indexes
   */
  void checkRows(String dryRunName, Runnable rowInserter) {
    indexes.forEach(index -> ManagedSetup.checkIndex(database, fragment, index));
    BsonArray dryRunIndexes =
        new BsonArray(
            indexes.stream()
                .filter(index -> !coversOnlyKey(index))
                .map(OwnerIndexes::removeUniqueness)
                .toList());
    if (dryRunIndexes.isEmpty()) {
      return;
    }
    database.getCollection(dryRunName).drop();
    database
        .getDatabase()
        .runCommand(
            new BsonDocument("createIndexes", new BsonString(dryRunName))
                .append("indexes", dryRunIndexes));
    try {
      rowInserter.run();
    } catch (MongoCommandException e) {
      throw Database.isTransient(e) ? e : createRefusal(database, fragment, e.getCode());
    } finally {
      database.getCollection(dryRunName).drop();
    }
  }

  /**
   * An ascending or descending index accepts every _id, identity and item key: they are scalars.
   */
  private boolean coversOnlyKey(BsonDocument index) {
    return index.getDocument("key").entrySet().stream()
        .allMatch(
            entry ->
                !entry.getValue().isString()
                    && (entry.getKey().equals(SideCollections.ID)
                        || fragment.listSortPaths().contains(entry.getKey())));
  }

  /** An allowed unique index contains the key, whose duplicates the import reports itself. */
  private static BsonDocument removeUniqueness(BsonDocument index) {
    BsonDocument copy = index.clone();
    copy.remove("unique");
    copy.remove("prepareUnique");
    return copy;
  }
}
