package io.docfed.mediator.amendment;

import com.google.common.collect.Iterators;
import io.docfed.commitlog.ShardChange;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.mediator.io.SpooledRuns;
import io.docfed.model.MemoryReservation;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.commons.io.function.Uncheck;

/** Sorts the rows of one large commit by fragment and key, in runs in temporary files. */
final class ChangeSorter implements Closeable {
  private static final int RUN_HEAP_BYTES = 12 << 20;
  private static final Path DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));
  private static final int ROW_OVERHEAD_BYTES = 40;
  private static final Comparator<ShardRow> ROW_ORDER =
      Comparator.<ShardRow>comparingInt(row -> row.change().fragmentIndex())
          .thenComparing(ShardRow::getKey, Values::compare)
          .thenComparing(ShardRow::shardName);

  /**
   * A row in a run.
   *
   * @param spoolOffset where {@link #largeRows} holds the whole change, of which only the key is
   *     here; or -1
   */
  private record ShardRow(String shardName, RowChange change, long spoolOffset)
      implements SpooledRuns.Item {
    Object getKey() {
      return change.fragmentIndex() == Schema.HEADER_INDEX ? (Object) 0L : change.getKey();
    }

    @Override
    public long estimateHeapBytes() {
      return ROW_OVERHEAD_BYTES + change.estimateBytes();
    }

    @Override
    public void write(ByteWriter output) {
      output.writeString(shardName);
      change.write(output);
      output.writeSignedVarLong(spoolOffset);
    }

    static ShardRow read(ByteReader input) {
      return new ShardRow(input.readString(), RowChange.read(input), input.readSignedVarLong());
    }
  }

  /** The writer and the reader of {@link #largeRows} each buffer a whole row. */
  private static final long RUN_BUFFER_COUNT = 2;

  private final DocumentId id;
  private final LongConsumer heapListener;
  private final MemoryReservation diskSpace;
  private final SpooledRuns<ShardRow> runs =
      new SpooledRuns<>(DIRECTORY, RUN_HEAP_BYTES, ShardRow::read);

  /** The rows above a chunk's size. A merge holds a row of every run, so these are in none. */
  private final RecordSpool largeRows = new RecordSpool(DIRECTORY, SpooledRuns.CHUNK_BYTES);

  private long maxLargeRowBytes;

  /**
   * The listener receives the sorter's heap size as it changes. Closing the sorter closes
   * diskSpace.
   */
  ChangeSorter(DocumentId id, LongConsumer heapListener, MemoryReservation diskSpace) {
    this.heapListener = heapListener;
    this.diskSpace = diskSpace;
    this.id = id;
  }

  /** Returns one part for each row. The iterator ends with this sorter. */
  Iterator<ShardChange> sortRows(Iterable<ShardChange> parts) throws IOException {
    ExternalSorter<ShardRow> sorter = new ExternalSorter<>(runs, ROW_ORDER, Long.MAX_VALUE);
    try {
      for (ShardChange part : parts) {
        for (RowChange change : part.change().rows()) {
          sorter.add(createRow(part.shardName(), change));
        }
        heapListener.accept(runs.getHeapBytes() + RUN_BUFFER_COUNT * maxLargeRowBytes);
        diskSpace.setByteCount(runs.getDiskBytes() + largeRows.getByteCount());
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return Iterators.transform(
        sorter.finish(),
        row -> new ShardChange(row.shardName(), new DocumentChange(id, List.of(loadChange(row)))));
  }

  private ShardRow createRow(String shardName, RowChange change) throws IOException {
    ShardRow row = new ShardRow(shardName, change, -1);
    long byteCount = row.estimateHeapBytes();
    if (byteCount <= SpooledRuns.CHUNK_BYTES) {
      return row;
    }
    maxLargeRowBytes = Math.max(maxLargeRowBytes, byteCount);
    long offset = largeRows.getByteCount();
    largeRows.appendRecord(change::write);
    return new ShardRow(
        shardName, new RowChange(change.fragmentIndex(), null, Row.of(row.getKey())), offset);
  }

  private RowChange loadChange(ShardRow row) {
    return row.spoolOffset() < 0
        ? row.change()
        : Uncheck.get(() -> largeRows.readRecordAt(row.spoolOffset(), RowChange::read));
  }

  @Override
  public void close() throws IOException {
    diskSpace.close();
    try (runs) {
      largeRows.close();
    }
  }
}
