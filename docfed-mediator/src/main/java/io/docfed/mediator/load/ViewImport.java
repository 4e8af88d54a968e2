package io.docfed.mediator.load;

import io.docfed.model.Deadline;
import io.docfed.model.value.Document;

/**
 * Stages one import's documents at the materialized views, so that those have them as soon as it
 * commits. A view that misses them catches up by itself, so no method fails for a view's fault.
 */
public interface ViewImport {
  ViewImport NONE = new ViewImport() {};

  /** Starts the staging of imports. */
  interface Factory {
    ViewImport beginImport(String importId, Deadline deadline);
  }

  /** Adds a whole document. Thread-safe. */
  default void addDocument(Document document) {}

  /** Returns once each view has staged all documents, or has been given up. */
  default void finish() {}

  /** Deletes what was staged. The import must be certain not to commit. */
  default void discard() {}
}
