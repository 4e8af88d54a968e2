package io.docfed.mediator.amendment;

import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import org.jspecify.annotations.Nullable;

/** Saves an amendment from asking every source for a header. A misprediction costs one call. */
public interface LocationHint {
  /**
   * Returns a header row with the fields that select the document's root source, or null. A row
   * with {@code _version} has all fields of that source.
   */
  @Nullable Row predictLocation(DocumentId id, Snapshot snapshot);
}
