package io.docfed.mediator.query;

import com.google.common.collect.AbstractIterator;
import io.docfed.mediator.operator.SpillFile;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.expression.SqlValues;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one result that later pages will show, in a temporary file. One thread writes
 * it, and then any number read it. The file is deleted when its last holder releases it.
 */
final class ResultSpool {
  private static final int BLOCK_BYTES = 32 << 10;

  private final SpillFile file;

  /** The offset of each block, by the number of its first row within the result. */
  private final NavigableMap<Long, Long> blockOffsets = new TreeMap<>();

  private final List<@Nullable Object[]> pendingRows = new ArrayList<>();
  private long pendingBytes;
  private long endRowNumber;
  private boolean isComplete;
  private List<String> unversionedSources = List.of();
  private Map<String, Instant> timesByLiveSource = Map.of();
  private int holderCount = 1;

  /** The caller is the first holder. */
  ResultSpool(Path directory, long firstRowNumber) {
    file = new SpillFile(directory);
    endRowNumber = firstRowNumber;
  }

  /** The hash is that of all rows of the result before this one. */
  void append(@Nullable Object[] tuple, long earlierRowsHash) {
    @Nullable Object[] row = Arrays.copyOf(tuple, tuple.length + 1);
    row[tuple.length] = earlierRowsHash;
    pendingRows.add(row);
    endRowNumber++;
    pendingBytes += SqlValues.estimateTupleBytes(row);
    if (pendingBytes >= BLOCK_BYTES) {
      writeBlock();
    }
  }

  /** With hasLastRow, no row of the result follows. The context is that of the writer. */
  synchronized void finish(boolean hasLastRow, QueryContext context) {
    writeBlock();
    isComplete = hasLastRow;
    unversionedSources = context.getUnversionedSources();
    timesByLiveSource = context.getFreshness().getTimesBySource();
  }

  synchronized long getByteCount() {
    return file.getByteCount();
  }

  /** Makes a later page say of its sources what the page that read them did. */
  synchronized void recordSources(QueryContext context) {
    context.recordUnversioned(unversionedSources);
    timesByLiveSource.forEach(context.getFreshness()::recordSource);
  }

  /** Returns whether it holds the page after a position, and knows whether another follows. */
  synchronized boolean holdsPage(Cursor.Position position, long pageSize) {
    long start = position.rowCount();
    if (blockOffsets.floorKey(start) == null
        || start >= endRowNumber
        || !(isComplete || endRowNumber - start > pageSize)) {
      return false;
    }
    // Another mediator may have returned other rows, if a read-only source has changed.
    @Nullable Object[] row = readBlockFrom(start).getFirst();
    return Objects.equals(row[row.length - 1], position.rowsHash());
  }

  /** Returns the tuples from the given row on. */
  Iterator<@Nullable Object[]> read(long firstRowNumber) {
    return new AbstractIterator<>() {
      private long rowNumber = firstRowNumber;
      private Iterator<@Nullable Object[]> block = Collections.emptyIterator();

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        if (rowNumber == endRowNumber) {
          return endOfData();
        }
        if (!block.hasNext()) {
          block = readBlockFrom(rowNumber).iterator();
        }
        rowNumber++;
        @Nullable Object[] row = block.next();
        return Arrays.copyOf(row, row.length - 1);
      }
    };
  }

  /** Returns false if the file is already deleted. */
  synchronized boolean tryAcquire() {
    if (holderCount > 0) {
      holderCount++;
    }
    return holderCount > 0;
  }

  synchronized void release() {
    if (--holderCount == 0) {
      file.close();
    }
  }

  private void writeBlock() {
    if (!pendingRows.isEmpty()) {
      blockOffsets.put(endRowNumber - pendingRows.size(), file.getByteCount());
      file.appendBlock(pendingRows);
      pendingRows.clear();
      pendingBytes = 0;
    }
  }

  private synchronized List<@Nullable Object[]> readBlockFrom(long rowNumber) {
    Map.Entry<Long, Long> block = Objects.requireNonNull(blockOffsets.floorEntry(rowNumber));
    List<@Nullable Object[]> rows = file.readBlock(block.getValue());
    return rows.subList((int) (rowNumber - block.getKey()), rows.size());
  }
}
