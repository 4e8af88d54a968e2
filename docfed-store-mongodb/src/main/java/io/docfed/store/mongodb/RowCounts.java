package io.docfed.store.mongodb;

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
