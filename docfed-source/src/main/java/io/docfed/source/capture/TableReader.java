package io.docfed.source.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import java.util.function.BiConsumer;

/** Reads the current rows of an {@link OwnerDatabase}. For one thread. */
public interface TableReader extends AutoCloseable {
  /**
   * Reads the next range of rows in a short transaction, and returns false after the last. All
   * ranges together contain each row that has no event during the scan, and may repeat others.
   */
  boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer);

  /** Reads the current rows of some documents in one fragment. */
  void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer);

  @Override
  void close();
}
