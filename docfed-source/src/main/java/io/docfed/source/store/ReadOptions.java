package io.docfed.source.store;

import io.docfed.model.Deadline;
import io.docfed.model.id.IdList;

/**
 * What a store omits of one read, and when it stops.
 *
 * @param maxImportPosition imports that were attached at a later position are invisible
 * @param excludedIds documents that the read treats as absent, because the wrapper evaluates them
 *     itself
 */
public record ReadOptions(Deadline deadline, long maxImportPosition, IdList excludedIds) {
  public static ReadOptions createLatest(Deadline deadline) {
    return new ReadOptions(deadline, Long.MAX_VALUE, IdList.EMPTY);
  }
}
