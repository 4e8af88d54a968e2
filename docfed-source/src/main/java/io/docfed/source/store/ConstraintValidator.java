package io.docfed.source.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import java.util.List;
import java.util.Set;

/**
 * Tries changes before they commit, because a store must apply every committed one. The defaults
 * are those of a store without constraints.
 */
public interface ConstraintValidator {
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

  /** Returns which other changes the wrapper must include in a {@link #checkChanges}. */
  default ChangeDependence getChangeDependence() {
    return ChangeDependence.VALUES;
  }

  /**
   * Returns a number that changes with the constraints and triggers that {@link #checkChanges}
   * tries.
   */
  default long readRuleVersion() {
    return 0;
  }

  /** Returns the current rules by which {@link #checkChanges} can relate one field to another. */
  default List<WriteRule> listWriteRules(Deadline deadline) {
    return List.of();
  }

  /**
   * Returns the unmapped data that the change would delete or update, and writes nothing. Of a
   * deleted row, the change needs only the key. It may hold {@link
   * io.docfed.model.change.RowChange#deleteAll}. A change without rows gets the defaults that new
   * rows would have in unmapped columns, as entries of no rows.
   */
  default List<UnmappedData> listAffectedData(DocumentChange change, Deadline deadline) {
    return List.of();
  }

  /**
   * Returns the change with the values that the database would compute for {@link
   * io.docfed.model.catalog.StoreConfig#computedFields}, and writes nothing. A write of the result
   * stores those values.
   */
  default DocumentChange computeValues(DocumentChange change) {
    return change;
  }

  /**
   * Returns whether a result of {@link #computeValues} may depend on the rows of other documents.
   * It then holds only until the next commit, and the dependence is {@link
   * ChangeDependence#ARBITRARY}.
   */
  default boolean computesFromOtherRows() {
    return false;
  }

  /**
   * Until the next call, names the written documents that are not new. A row that is inserted under
   * such an id has moved here, so the database must not generate its next ids from it.
   */
  default void setExistingIds(Set<DocumentId> ids) {}

  /**
   * Until the next call, makes a write or a {@link #checkChanges} fail if its delete of one of
   * these rows would destroy unmapped data. The rows are as in {@link #listAffectedData}.
   */
  default void setMovedRows(List<DocumentChange> removals) {}
}
