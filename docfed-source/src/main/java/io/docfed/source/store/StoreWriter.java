package io.docfed.source.store;

import java.util.function.BiConsumer;

/**
 * Applies commits, and keeps the wrapper's journal in the same transactions. The calls of {@link
 * #write} come from one thread.
 */
public interface StoreWriter {
  /** Returns the position of the last write, or 0 for a new store. */
  long getPosition();

  /** Returns the position of an import that a failed {@link #write} left partly attached, or 0. */
  default long getPendingImportPosition() {
    return 0;
  }

  /** Applies the whole write in one local transaction. */
  void write(StoreWrite write);

  /**
   * Returns whether a {@link #write} attaches a staged document, or applies {@link
   * io.docfed.model.change.RowChange#deleteAll}, in a time that does not grow with the rows. The
   * wrapper then commits large creates and drops that way. Such a store has no constraint values.
   */
  default boolean hasWholeDocumentWrites() {
    return false;
  }

  /** Makes all earlier writes durable. May overlap a write, which it should not delay. */
  void sync();

  /** Calls the consumer for each journal record whose key has the prefix, in key order. */
  void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer);

  /**
   * Begins to stage documents for an import. Several loads, on several threads, may share an
   * importId.
   */
  BulkLoad beginLoad(String importId);

  /**
   * Like {@link #beginLoad}, for a backup or a replica's copy. It accepts every value that the
   * store can read, also one that an import may not write.
   */
  default BulkLoad beginCopy(String importId) {
    return beginLoad(importId);
  }

  /** Deletes the staged documents of an import that was not attached. */
  void discardImport(String importId);
}
