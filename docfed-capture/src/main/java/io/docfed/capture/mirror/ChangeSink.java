package io.docfed.capture.mirror;

import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;

/** Receives the difference between a batch and the mirror. */
public interface ChangeSink {
  /**
   * Adds a change. Changes come in key order.
   *
   * @param checkedSnapshot as in {@link CaptureRequest.Change}, for the change's document
   */
  void addChange(DocumentId id, RowChange change, long checkedSnapshot);

  /**
   * Reports that the last change deletes a row which the database still has, but which is invalid.
   */
  default void markWithheld() {}
}
