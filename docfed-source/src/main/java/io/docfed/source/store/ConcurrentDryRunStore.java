package io.docfed.source.store;

import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.IdList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A store that can prepare amendments during a long {@link #write} of other documents. None of
 * these methods waits for that write.
 */
public interface ConcurrentDryRunStore extends Store {
  /**
   * Returns true only if {@link #checkChanges} accepts the changes of one document, whatever
   * happens to other documents: they involve no trigger and no {@link ConstraintValue}. Writes
   * nothing.
   */
  boolean acceptsIndependently(List<DocumentChange> changes, Deadline deadline);

  /**
   * Returns the ids in the finished loads of an import, so that other documents need not wait for
   * its attachment. Returns null if they would take more than maxBytes of the heap.
   */
  @Nullable IdList listStagedIds(String importId, long maxBytes);

  /** Adds journal records whose keys no running write has, and makes them durable. */
  void saveJournalRecords(Map<String, byte[]> puts);
}
