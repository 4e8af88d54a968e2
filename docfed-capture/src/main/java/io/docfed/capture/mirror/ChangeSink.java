package io.docfed.capture.mirror;

import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import org.jspecify.annotations.Nullable;

/**
 * Stages the difference between a batch and the mirror. It stays invisible until it is committed.
 */
public interface ChangeSink {
  /**
   * Adds a change. Changes come in key order.
   *
   * @param checkedSnapshot as in {@link CaptureRequest.Change}, for the change's document
   */
  void addChange(DocumentId id, RowChange change, long checkedSnapshot);

  /**
   * Makes the staged data durable, and returns the record of its commit, or null if it is empty.
   */
  CommitRecord.@Nullable Body finish();

  /** Releases resources, and deletes the staged data unless it has been committed. */
  void close(boolean isCommitted);
}
