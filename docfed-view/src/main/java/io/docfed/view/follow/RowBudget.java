package io.docfed.view.follow;

import io.docfed.model.value.Row;
import io.docfed.view.build.BuildSettings;

/** Counts the rows that one write to a slice puts on the heap. For one thread. */
final class RowBudget {
  private final int maxRowCount;
  private int rowCount;
  private long byteCount;

  RowBudget(int maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  /** Returns false once the rows exceed a limit. */
  boolean tryAddRow(Row row) {
    rowCount++;
    byteCount += row.estimateBytes();
    return rowCount <= maxRowCount && byteCount <= BuildSettings.getMaxDocumentBytes(maxRowCount);
  }

  /** Returns the limits. */
  @Override
  public String toString() {
    return maxRowCount + " rows or " + BuildSettings.getMaxDocumentBytes(maxRowCount) + " bytes";
  }
}
