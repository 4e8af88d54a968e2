package io.docfed.source.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;

/** An element of a {@link ChangeStream}. */
public sealed interface ChangeEvent {
  /**
   * An insert or an update. Omitted fields keep their values. An update of the key is a delete of
   * the old key, a delete of the new key, and then an upsert.
   *
   * @param isInsert true only if no row had the key just before. An insert may also have false
   * @param includesItems whether the row is a whole header, and its transaction has an upsert for
   *     every item of the document
   */
  record Upsert(RowKey key, CapturedRow row, boolean isInsert, boolean includesItems)
      implements ChangeEvent {
    public Upsert(RowKey key, CapturedRow row, boolean isInsert) {
      this(key, row, isInsert, false);
    }
  }

  /** No row has the key any more. */
  record Delete(RowKey key) implements ChangeEvent {}

  /** Deletes all items of one document in a collection, whose keys the database does not send. */
  record DeleteItems(DocumentId id, int fragmentIndex) implements ChangeEvent {}

  /** Deletes all rows of a fragment. */
  record Truncate(int fragmentIndex) implements ChangeEvent {}

  /** See {@link ChangeStream#emitBarrier}. The barriers of other streams are delivered too. */
  record Barrier(String token) implements ChangeEvent {}

  /** The end of a transaction. */
  record Commit(byte[] position) implements ChangeEvent {}
}
