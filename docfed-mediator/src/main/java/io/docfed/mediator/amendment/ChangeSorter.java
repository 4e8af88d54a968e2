package io.docfed.mediator.amendment;

import com.google.common.collect.Iterators;
import com.google.common.io.Closer;
import io.docfed.commitlog.ShardChange;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.model.MemoryReservation;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Values;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Sorts the rows of one large commit by fragment and key, in runs in temporary files. */
final class ChangeSorter implements Closeable {
  private static final int RUN_BYTES = 4 << 20;
  private static final int MAX_RUN_ROW_COUNT = 50_000;
  private static final int SPOOL_CHUNK_BYTES = 16 << 10;
  private static final Comparator<ShardRow> ROW_ORDER =
      Comparator.<ShardRow>comparingInt(row -> row.change().fragmentIndex())
          .thenComparing(
              row ->
                  row.change().fragmentIndex() == Schema.HEADER_INDEX
                      ? (Object) 0L
                      : row.change().getKey(),
              Values::compare)
          .thenComparing(ShardRow::shardName);

  private record ShardRow(String shardName, RowChange change) {
    void write(ByteWriter output) {
      output.writeString(shardName);
      change.write(output);
    }

    static ShardRow read(ByteReader input) {
      return new ShardRow(input.readString(), RowChange.read(input));
    }
  }

  /** The buffers of a run's writer and reader each hold a chunk, which ends with a whole row. */
  private static final long RUN_BUFFER_COUNT = 2;

  private final DocumentId id;
  private final LongConsumer heapListener;
  private final MemoryReservation diskSpace;
  private final Closer spools = Closer.create();

  private long runHeapBytes;
  private long spooledBytes;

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
    List<Iterator<ShardRow>> runs = new ArrayList<>();
    List<ShardRow> rows = new ArrayList<>();
    long byteCount = 0;
    long rowHeapBytes = 0;
    for (ShardChange part : parts) {
      part.change().rows().forEach(change -> rows.add(new ShardRow(part.shardName(), change)));
      byteCount += Codecs.encode(part.change()::write).length;
      rowHeapBytes += part.change().rows().stream().mapToLong(RowChange::estimateBytes).sum();
      heapListener.accept(runHeapBytes + rowHeapBytes);
      if (byteCount >= RUN_BYTES || rows.size() >= MAX_RUN_ROW_COUNT) {
        spooledBytes += byteCount;
        diskSpace.setByteCount(spooledBytes);
        runHeapBytes +=
            RUN_BUFFER_COUNT
                * (SPOOL_CHUNK_BYTES
                    + rows.stream().mapToLong(row -> row.change().estimateBytes()).max().orElse(0));
        rowHeapBytes = 0;
        runs.add(writeRun(rows));
        rows.clear();
        byteCount = 0;
      }
    }
    rows.sort(ROW_ORDER);
    runs.add(rows.iterator());
    return Iterators.transform(
        Iterators.mergeSorted(runs, ROW_ORDER),
        row -> new ShardChange(row.shardName(), new DocumentChange(id, List.of(row.change()))));
  }

  private Iterator<ShardRow> writeRun(List<ShardRow> rows) throws IOException {
    RecordSpool spool =
        spools.register(
            new RecordSpool(Path.of(System.getProperty("java.io.tmpdir")), SPOOL_CHUNK_BYTES));
    rows.sort(ROW_ORDER);
    for (ShardRow row : rows) {
      spool.appendRecord(row::write);
    }
    RecordSpool.Reader reader = spool.openReader();
    return IntStream.range(0, rows.size()).mapToObj(_ -> readRow(reader)).iterator();
  }

  private static ShardRow readRow(RecordSpool.Reader reader) {
    try {
      return reader.readRecord(ShardRow::read);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    diskSpace.close();
    spools.close();
  }
}
