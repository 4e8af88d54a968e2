package io.docfed.store.mongodb;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.schema.Field;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the batches of scans in bytes. A cursor's batch size is a row count that is fixed when it
 * opens, so it follows from the text lengths of the previous scan. Without one, the server's limit
 * of 16 MiB applies. Thread-safe.
 */
final class ScanBatches {
  private static final int MIN_ROW_COUNT = 101;
  private static final int MAX_ROW_COUNT = 10_000;
  private static final int MAX_BYTES = 1 << 20;

  /** By field, the mean length of its texts in one MongoDB document. */
  private final Map<Field, Long> meanLengths = new ConcurrentHashMap<>();

  /**
   * Splits the rows into lists that end at maxRowCount rows, or with the row that reaches
   * MAX_BYTES.
   */
  static Iterator<List<ScannedRow>> partitionRows(Iterator<ScannedRow> rows, int maxRowCount) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable List<ScannedRow> computeNext() {
        List<ScannedRow> batch = new ArrayList<>();
        long byteCount = 0;
        while (batch.size() < maxRowCount && byteCount < MAX_BYTES && rows.hasNext()) {
          batch.add(rows.next());
          byteCount += batch.getLast().row().estimateBytes();
        }
        return batch.isEmpty() ? endOfData() : batch;
      }
    };
  }

  int chooseBatchSize(RowScan scan) {
    long length =
        scan.fields().stream().mapToLong(field -> meanLengths.getOrDefault(field, 0L)).sum();
    return Math.clamp(
        MAX_BYTES / Math.max(1, length),
        2,
        Math.clamp(scan.expectedRowCount() + 1L, MIN_ROW_COUNT, MAX_ROW_COUNT));
  }

  /** Measures the documents of one scan. For one thread. */
  final class LengthRecorder {
    private final List<Field> fields;
    private final long[] totalLengths;
    private long documentCount;

    LengthRecorder(RowScan scan) {
      fields = scan.fields();
      totalLengths = new long[fields.size()];
    }

    void addDocument(List<ScannedRow> rows) {
      documentCount++;
      for (ScannedRow row : rows) {
        for (int i = 0; i < totalLengths.length; i++) {
          totalLengths[i] +=
              row.row().get(fields.get(i)) instanceof String text ? text.length() : 0;
        }
      }
    }

    void publishLengths() {
      for (int i = 0; documentCount > 0 && i < totalLengths.length; i++) {
        meanLengths.put(fields.get(i), totalLengths[i] / documentCount);
      }
    }
  }
}
