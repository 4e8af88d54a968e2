package io.docfed.source.scan;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.StatisticsResult;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One subquery's access to an external system. For one thread. */
public interface RowScanner extends AutoCloseable {
  /**
   * Returns every row that the scan needs, in its order. Further rows do not affect the result,
   * since each is tested again, so a filter is pushed down only as far as that is safe. The caller
   * closes the stream.
   */
  Stream<ScannedRow> scanRows(RowScan scan);

  /** Returns null if all scans of this subquery read one state. */
  default @Nullable RecordScanner findRecordScanner() {
    return null;
  }

  /**
   * Returns the exact number of one document's items, if the system can count them without sending
   * them.
   */
  default OptionalLong countItems(Fragment collection, DocumentId id) {
    return OptionalLong.empty();
  }

  /**
   * Returns about the value at the rank, from 0, of the scan's header rows in the order. It only
   * narrows a search, and is empty if unknown or beyond the last row.
   */
  default OptionalLong estimateValueAtRank(RowScan scan, Order order, int rank) {
    return OptionalLong.empty();
  }

  /** Returns a fragment's approximate row count, and about sampleSize random rows or none. */
  StatisticsResult.FragmentSample sampleRows(FragmentView view, int sampleSize);

  /** Returns roughly the smallest and largest id. */
  default IdRange estimateIdRange() {
    return IdRange.ALL;
  }

  /** Throws if what this scanner returned must not be used. Called once, after the last scan. */
  default void verifyResult() {}

  @Override
  default void close() {}
}
