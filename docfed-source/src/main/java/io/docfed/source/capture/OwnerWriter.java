package io.docfed.source.capture;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/**
 * Writes amendments to an {@link OwnerDatabase} in prepared transactions. Thread-safe. Methods fail
 * as there, with INVALID_REQUEST if a table refuses the data, and with OVERLOADED if they would
 * have to wait for a lock.
 */
public interface OwnerWriter extends AutoCloseable {
  /** Begins a transaction, once no other one of the document is open or prepared. */
  Transaction beginTransaction(DocumentId id);

  /**
   * Like {@link #beginTransaction}, for one that may be prepared. XA needs its name from the start.
   */
  default Transaction beginNamedTransaction(DocumentId id, String name) {
    return beginTransaction(id);
  }

  /**
   * Returns the effective changes in an order that foreign keys from items to their header allow.
   */
  static List<RowChange> orderWrites(List<RowChange> changes) {
    return changes.stream()
        .filter(change -> change.isDeleteAll() || !Objects.equals(change.before(), change.after()))
        .sorted(
            Comparator.comparingInt(
                change ->
                    change.after() == null ? -1 - change.fragmentIndex() : change.fragmentIndex()))
        .toList();
  }

  /** Returns the names of the source's prepared transactions, of all clusters. */
  List<String> listPreparedNames();

  /** Commits or rolls back a prepared transaction, unless the database has none with the name. */
  void finishPrepared(String name, boolean commits);

  /** Returns committed entries of all clusters at one moment, or none if the table is absent. */
  List<LedgerEntry> readLedger(LedgerEntry.Range range);

  /** Returns all entries except the {@linkplain LedgerEntry#RECORD_PREFIX records}. */
  default List<LedgerEntry> readLedger() {
    return readLedger(LedgerEntry.Range.WITHOUT_RECORDS);
  }

  /**
   * Creates the ledger's table if it is absent, and commits {@link Transaction#tryUpdateLedger}
   * alone.
   */
  boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added);

  /** Reads the documents' committed rows without locks, also those outside the source's views. */
  void readDocuments(IdList ids, BiConsumer<RowKey, CapturedRow> consumer);

  TablesIdentity identifyTables();

  List<WriteRule> listWriteRules();

  /** Returns the fields of generated columns, which no write can set. */
  Set<Field> listGeneratedFields();

  /**
   * Makes {@link OwnerDatabase#releaseResources} refuse, until this writer's connections close.
   * Called every second.
   */
  void markInUse();

  /** Discards the idle connections and all knowledge of the tables, as after a failover or DDL. */
  void reset();

  @Override
  void close();

  /** For one thread at a time. The database rolls it back if it stays idle for a few seconds. */
  interface Transaction extends AutoCloseable {
    /**
     * Locks and returns the selected rows that exist within the source's views, as this transaction
     * sees them, without {@code _version}. Throws SOURCE_ERROR for an invalid row.
     */
    SortedMap<RowKey, Row> lockRows(RowSelection selection);

    /**
     * Writes locked rows, and checks the deferred constraints. If triggers or cascades change other
     * mapped rows, it undoes the writes and returns false.
     */
    boolean tryWriteRows(List<RowChange> changes);

    /**
     * Like {@link #tryWriteRows}, for a document that is locked whole. Throws INVALID_REQUEST
     * unless the other changed rows belong to that document and to the source's views.
     */
    void writeRowsWithEffects(List<RowChange> changes);

    /** Returns false if a write of the change would have an effect that survives a rollback. */
    default boolean isReversible(DocumentChange change) {
      return true;
    }

    /** Returns the unmapped data that the change would delete or update, and changes nothing. */
    List<UnmappedData> listAffectedData(DocumentChange change);

    /**
     * Marks rows that move to another source. A later write that deletes them throws
     * INVALID_REQUEST if that affects unmapped data, which the owner may add at any time.
     */
    void addMovedRows(DocumentChange removal);

    /** Declares that the document is not new, so that a header which is inserted has moved here. */
    default void markExistingDocument() {}

    /**
     * Deletes and then inserts entries. Returns false if no entry equals a removed one, or if the
     * name of an added one exists. The caller must then close the transaction.
     */
    boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added);

    /** Commits without a prepare, so that the stream has an ordinary transaction. */
    void commit();

    /**
     * Makes the transaction durable and keeps its locks. Its commit is streamed with a {@link
     * ChangeEvent.Barrier} that has the name as its token. After a failure it may be prepared too.
     *
     * @param name at most 64 letters, digits and underscores
     */
    void prepare(String name);

    /** Rolls the transaction back, unless it is prepared or committed. */
    @Override
    void close();
  }
}
