package io.docfed.store.mongodb;

import io.docfed.model.change.DocumentChange;
import java.util.List;
import org.bson.BsonDocument;

/**
 * Detects rows that a restore omitted, or that another client added to a document during its
 * import. The state record holds how many rows each collection must have.
 */
final class RowCounts {
  private RowCounts() {}

  static String getProperty(MappedFragment fragment) {
    return "row_count_" + fragment.getFragment().index();
  }

  static long countExactly(Database database, MappedFragment fragment) {
    return database.getCollectionWithoutTimeout(fragment.collectionName()).countDocuments();
  }

  /** Returns how many rows the changes insert into the fragment, less those that they delete. */
  static long countAddedRows(MappedFragment fragment, List<DocumentChange> changes) {
    return changes.stream()
        .flatMap(change -> change.rows().stream())
        .filter(row -> row.fragmentIndex() == fragment.getFragment().index())
        .mapToLong(row -> row.after() == null ? -1 : row.before() == null ? 1 : 0)
        .sum();
  }

  /** Returns whether a collection seems to have fewer rows than the state records. */
  static boolean lacksRows(Database database, List<MappedFragment> fragments, BsonDocument state) {
    return fragments.stream()
        .anyMatch(
            fragment ->
                database.getCollection(fragment.collectionName()).estimatedDocumentCount()
                    < SideCollections.readNumber(state, getProperty(fragment)));
  }

  /** Throws SOURCE_ERROR if a count differs from the state's. No write may overlap the call. */
  static void checkCounts(Database database, List<MappedFragment> fragments, BsonDocument state) {
    boolean isImporting = SideCollections.readPendingImport(state) != 0;
    for (MappedFragment fragment : fragments) {
      String name = fragment.collectionName();
      long expected = SideCollections.readNumber(state, getProperty(fragment));
      // The estimate drifts in a crash.
      if (database.getCollection(name).estimatedDocumentCount() != expected) {
        long actual = countExactly(database, fragment);
        if (actual < expected || (actual > expected && !isImporting)) {
          throw database.createError(
              "the collection %s has %d documents instead of %d; it was changed outside the engine, or restored without --bypassDocumentValidation"
                  .formatted(name, actual, expected));
        }
      }
    }
  }
}
