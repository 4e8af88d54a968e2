package io.docfed.store.mongodb;

import com.mongodb.MongoBulkWriteException;
import com.mongodb.MongoServerException;
import com.mongodb.client.ClientSession;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.source.store.ConstraintValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies changes in a transaction that it aborts, so that the owner's validators and indexes
 * decide.
 */
final class ChangeDryRun {
  private static final int LOCK_TIMEOUT_CODE = 24;

  private ChangeDryRun() {}

  /**
   * Implements {@link io.docfed.source.store.Store#checkChanges}. No write may overlap the call.
   */
  static List<ConstraintValue> checkChanges(
      Database database, List<MappedFragment> fragments, List<DocumentChange> changes) {
    List<ConstraintValue> values = new ArrayList<>();
    try (ClientSession session = database.getClient().startSession()) {
      // Closing the session aborts it.
      session.startTransaction();
      for (MappedFragment fragment : fragments) {
        if (changes.stream()
            .flatMap(change -> change.rows().stream())
            .noneMatch(
                row ->
                    row.after() != null && row.fragmentIndex() == fragment.getFragment().index())) {
          continue;
        }
        OwnerIndexes indexes = new OwnerIndexes(database, fragment);
        RowWriter writer = new RowWriter(database, session, fragment);
        for (DocumentChange change : changes) {
          try {
            writer.applyChange(change, true);
          } catch (MongoBulkWriteException e) {
            throw Database.isTransient(e) || e.getWriteErrors().isEmpty()
                ? e
                : OwnerIndexes.createRefusal(
                    database, fragment, e.getWriteErrors().getFirst().getCode());
          }
          values.addAll(indexes.listEnteredValues(change));
        }
      }
    } catch (MongoServerException e) {
      if (!isCollectionBusy(e)) {
        throw e;
      }
      // The server has aborted the transaction, so the store need not be opened again.
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "source %s: another session of its database locks or alters a collection"
              .formatted(database.getSource()));
    }
    return values;
  }

  /**
   * Returns whether DDL, such as an index build, has failed a transaction. Only the message tells a
   * changed catalog from a conflict with an abandoned transaction.
   */
  static boolean isCollectionBusy(MongoServerException error) {
    return error.getCode() == LOCK_TIMEOUT_CODE
        || (Database.isTransient(error)
            && String.valueOf(error.getMessage()).contains("catalog changes"));
  }
}
