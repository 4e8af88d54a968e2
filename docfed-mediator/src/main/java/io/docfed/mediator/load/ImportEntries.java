package io.docfed.mediator.load;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.mediator.io.SpooledRuns;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;

/** Collects the records of an import from several threads, for an {@link ExternalSorter}. */
final class ImportEntries implements AutoCloseable {
  private static final int RUN_HEAP_BYTES = 16 << 20;
  private static final Comparator<Entry> ORDER =
      Comparator.comparing(Entry::id)
          .thenComparingInt(Entry::fragmentIndex)
          .thenComparingLong(Entry::line);

  private final SpooledRuns<Entry> runs;
  private final ExternalSorter<Entry> sorter;

  /** A record, which its id and line identify. */
  record Entry(DocumentId id, int fragmentIndex, long line, byte[] value)
      implements SpooledRuns.Item {
    private static final int OVERHEAD_BYTES = 72;

    @Override
    public long estimateHeapBytes() {
      return OVERHEAD_BYTES + SqlValues.estimateBytes(id.getStoredValue()) + value.length;
    }

    @Override
    public void write(ByteWriter output) {
      id.write(output);
      output.writeVarLong(fragmentIndex);
      output.writeVarLong(line);
      output.writeByteArray(value);
    }

    static Entry read(ByteReader input) {
      return new Entry(
          DocumentId.read(input), input.readVarInt(), input.readVarLong(), input.readByteArray());
    }
  }

  ImportEntries(Path temporaryDirectory) {
    runs = new SpooledRuns<>(temporaryDirectory, RUN_HEAP_BYTES, Entry::read);
    sorter = new ExternalSorter<>(runs, ORDER, Long.MAX_VALUE);
  }

  synchronized void add(Entry entry) {
    sorter.add(entry);
  }

  /** Ends the input, and returns the entries in the order of id, fragment and line. For one use. */
  synchronized PeekingIterator<Entry> sortEntries() {
    return Iterators.peekingIterator(sorter.finish());
  }

  @Override
  public synchronized void close() throws IOException {
    runs.close();
  }
}
