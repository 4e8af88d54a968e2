package io.docfed.mediator.io;

import com.google.common.io.Closer;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;

/**
 * The storage of an {@link ExternalSorter} outside a query, which counts its memory and its disk
 * space for the caller. A failure of the disk is an UncheckedIOException.
 */
public final class SpooledRuns<T extends SpooledRuns.Item>
    implements ExternalSorter.Storage<T>, Closeable {
  public static final int CHUNK_BYTES = 16 << 10;

  /** The buffers of a run's writer and reader each hold a chunk, which ends with a whole item. */
  private static final int RUN_BUFFER_BYTES = 4 * CHUNK_BYTES;

  private final Path directory;
  private final long maxMemoryBytes;
  private final Function<ByteReader, T> decoder;
  private final Set<RecordSpool> spools = new HashSet<>();
  private long itemBytes;

  /** What can be sorted. */
  public interface Item {
    long estimateHeapBytes();

    void write(ByteWriter output);
  }

  public SpooledRuns(Path directory, long maxMemoryBytes, Function<ByteReader, T> decoder) {
    this.directory = directory;
    this.maxMemoryBytes = maxMemoryBytes;
    this.decoder = decoder;
  }

  /** Assumes that no item exceeds {@link #CHUNK_BYTES}. */
  public long getHeapBytes() {
    return itemBytes + (long) spools.size() * RUN_BUFFER_BYTES;
  }

  public long getDiskBytes() {
    return spools.stream().mapToLong(RecordSpool::getByteCount).sum();
  }

  @Override
  public long getMaxMemoryBytes() {
    return maxMemoryBytes;
  }

  @Override
  public long measure(T item) {
    return item.estimateHeapBytes();
  }

  @Override
  public void changeMemory(long byteCount) {
    itemBytes += byteCount;
  }

  @Override
  public ExternalSorter.Run<T> writeRun(Iterator<T> items) {
    RecordSpool spool = new RecordSpool(directory, CHUNK_BYTES);
    spools.add(spool);
    long writtenCount = 0;
    for (; items.hasNext(); writtenCount++) {
      Uncheck.run(() -> spool.appendRecord(items.next()::write));
    }
    long itemCount = writtenCount;
    return new ExternalSorter.Run<>() {
      @Override
      public Iterator<T> read() {
        RecordSpool.Reader reader = spool.openReader();
        return LongStream.range(0, itemCount)
            .mapToObj(_ -> Uncheck.get(() -> reader.readRecord(decoder)))
            .iterator();
      }

      @Override
      public void delete() {
        spools.remove(spool);
        Uncheck.run(spool::close);
      }
    };
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      spools.forEach(closer::register);
    }
  }
}
