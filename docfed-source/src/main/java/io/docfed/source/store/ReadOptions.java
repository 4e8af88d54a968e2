package io.docfed.source.store;

import io.docfed.model.Deadline;
import io.docfed.model.id.IdList;
import org.jspecify.annotations.Nullable;

/**
 * What a store omits of one read, and when it stops.
 *
 * @param maxImportPosition imports that were attached at a later position are invisible
 * @param excludedIds documents that the read treats as absent, because the wrapper evaluates them
 *     itself
 * @param includesHiddenRows whether a managed store also reads the stored rows that the source's
 *     views do not select: those outside a selection, and a partition's items without a header
 * @param prefilter lets a search omit the documents that fail it. A store may ignore it
 */
public record ReadOptions(
    Deadline deadline,
    long maxImportPosition,
    IdList excludedIds,
    boolean includesHiddenRows,
    @Nullable HeaderPrefilter prefilter) {
  public ReadOptions(
      Deadline deadline, long maxImportPosition, IdList excludedIds, boolean includesHiddenRows) {
    this(deadline, maxImportPosition, excludedIds, includesHiddenRows, null);
  }

  public ReadOptions(Deadline deadline, long maxImportPosition, IdList excludedIds) {
    this(deadline, maxImportPosition, excludedIds, false);
  }

  public ReadOptions withHiddenRows() {
    return new ReadOptions(deadline, maxImportPosition, excludedIds, true, prefilter);
  }

  public static ReadOptions createLatest(Deadline deadline) {
    return new ReadOptions(deadline, Long.MAX_VALUE, IdList.EMPTY);
  }
}
