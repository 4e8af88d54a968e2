package io.docfed.source.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * One shard's storage, holding only the latest applied state. The wrapper above it adds capability
 * checks and versions.
 *
 * <p>Reads come from many threads, and writes from one. A read that overlaps a write may see any
 * mixture of old and new rows of the documents that the write changes, and is exact for all others.
 * A read stops soon after its deadline ends.
 */
public interface Store extends AutoCloseable {
  FindResult find(Subquery.Find find, ReadOptions options);

  /** A store that others write to overrides this, to read one state if its system can. */
  default FindResult findAny(Subquery.FindAny any, ReadOptions options) {
    return any.merge(any.listFinds().stream().map(find -> find(find, options)).toList());
  }

  FetchResult fetch(Subquery.Fetch fetch, ReadOptions options);

  long count(Selection selection, ReadOptions options);

  /** Returns a cheap range that contains every id of the selection. */
  default IdRange getBounds(Selection selection, ReadOptions options) {
    return selection.range();
  }

  StatisticsResult getStatistics(int sampleSize, ReadOptions options);

  /** Returns the position of the last write, or 0 for a new store. */
  long getPosition();

  /** Returns the position of an import that a failed {@link #write} left partly attached, or 0. */
  default long getPendingImportPosition() {
    return 0;
  }

  /**
   * Returns a checksum of all mapped values, independent of the rows' physical order. The wrapper
   * compares adopted databases by it. With the default, it only distinguishes an empty one.
   */
  default String computeChecksum() {
    return "unknown";
  }

  /**
   * Returns what {@link #computeChecksum()} did under the views, which are the current or earlier
   * ones.
   */
  default String computeChecksum(List<FragmentView> views) {
    return computeChecksum();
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

  /**
   * Sets the appended fields that get NULL instead of their column's default when a later write or
   * load inserts a row that predates them.
   */
  default void setEmptyFields(Set<Field> fields) {}

  /** Makes all earlier writes durable. May overlap a write, which it should not delay. */
  void sync();

  /**
   * Throws INVALID_REQUEST if the store could not apply the changes in order, each in a transaction
   * of its own. Writes nothing.
   *
   * @return the values that the changes need in constraints that span documents. The wrapper
   *     refuses them to other rows until the changes have committed or expired
   */
  @CanIgnoreReturnValue
  default List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    return List.of();
  }

  /**
   * Returns the unmapped data that the change would delete or update, and writes nothing. Of a
   * deleted row, the change needs only the key. It may hold {@link
   * io.docfed.model.change.RowChange#deleteAll}.
   */
  default List<UnmappedData> listAffectedData(DocumentChange change, Deadline deadline) {
    return List.of();
  }

  /** Returns the current rules by which {@link #checkChanges} can relate one field to another. */
  default List<WriteRule> listWriteRules(Deadline deadline) {
    return List.of();
  }

  /**
   * Returns a number that changes with the constraints and triggers that {@link #checkChanges}
   * tries.
   */
  default long readRuleVersion() {
    return 0;
  }

  /** Returns which other changes the wrapper must include in a {@link #checkChanges}. */
  default ChangeDependence getChangeDependence() {
    return ChangeDependence.VALUES;
  }

  /**
   * Throws INVALID_REQUEST if the store could not attach the import's finished loads, beside its
   * rows, the reserved values and any other staged import. From the end of those loads on, {@link
   * #checkChanges} must refuse a change that conflicts with them.
   *
   * @return whether the import can conflict with changes to other documents. A majority of the
   *     replicas must then check it
   */
  @CanIgnoreReturnValue
  default boolean checkImport(String importId, List<ConstraintValue> reservedValues) {
    return false;
  }

  /**
   * Throws SOURCE_UNREACHABLE if an external database may have lost writes since this store was
   * opened, by a restart or a restore. The wrapper calls this often, and then opens the store again
   * and catches up. Reads must fail meanwhile.
   */
  default void checkConnection() {}

  /**
   * Blocks for as long as an external database neither completes nor refuses a durable write.
   * Changes no data, throws nothing, and may overlap any other call, including {@link #close}.
   */
  default void probeWrites() {}

  /**
   * Names the columns or properties of an external database that hold data but map to no field. A
   * backup or a copy of the shard lacks that data. May scan every row.
   */
  default List<String> listUnmappedData(Deadline deadline) {
    return List.of();
  }

  /**
   * Returns whether the store opens only if its views select all its rows, so that a wider view
   * adopts none.
   */
  default boolean refusesUnselectedRows() {
    return false;
  }

  /** Calls the consumer for each journal record whose key has the prefix, in key order. */
  void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer);

  /**
   * Begins to stage documents for an import. Several loads, on several threads, may share an
   * importId.
   */
  BulkLoad beginLoad(String importId);

  /**
   * Fills a new directory, on the same file system, with files that open as this store after its
   * last write. Large files are shared, not copied. Only a durable embedded store supports this.
   */
  default void linkFiles(Path target) {
    throw new UnsupportedOperationException("the store has no files of its own");
  }

  /** Reads all files of the store's own, and throws if one is damaged. */
  default void verifyFiles() {}

  /**
   * Deletes the files that the store did not list when it opened. Call this once its state is known
   * to be current, because an older state lacks the files of later imports.
   */
  default void deleteQuarantinedFiles() {}

  /**
   * Tells the store that it has applied every commit that existed when its node started. From the
   * attachment of a copy until then, an external database fires none of its owner's triggers,
   * because those commits may have had their effects before the tables were lost.
   */
  default void finishCatchUp() {}

  /**
   * Returns to their owner the tables of an external database that an earlier definition mapped and
   * this store's does not. Call this once the store's definition is known to be in effect, because
   * an outdated one lacks tables that are still managed. May overlap a write. A failed call leaves
   * the store usable, and can be repeated.
   */
  default void releaseUnmappedTables() {}

  /** Deletes the staged documents of an import that was not attached. */
  void discardImport(String importId);

  @Override
  void close();
}
