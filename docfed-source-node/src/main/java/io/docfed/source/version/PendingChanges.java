package io.docfed.source.version;

import io.docfed.model.id.DocumentId;
import java.util.List;
import java.util.Map;

/**
 * What one read needs in order to run before the store has applied its snapshot.
 *
 * @param minPosition a position that the store has reached
 * @param changesById for the documents that the read can select, all changes above minPosition and
 *     up to the snapshot, oldest first
 */
public record PendingChanges(long minPosition, Map<DocumentId, List<PendingChange>> changesById) {
  /** For a store that has applied every commit up to the snapshot. */
  public static final PendingChanges NONE = new PendingChanges(Long.MAX_VALUE, Map.of());
}
