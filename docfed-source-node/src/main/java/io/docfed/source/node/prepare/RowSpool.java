package io.docfed.source.node.prepare;

import com.google.common.collect.Lists;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The rows or row changes of one large document, in a temporary file. Only their offsets are on the
 * heap, so that collections stay short while a node stages it. For one thread.
 *
 * <p>A record is the length of a row, its CRC-32C, and the row.
 */
public final class RowSpool<T> implements Closeable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path path;
  private final BiConsumer<T, ByteWriter> encoder;
  private final Function<ByteReader, T> decoder;
  private final Function<T, Object> keyFunction;
  private final FileChannel channel;

  /** Shared, because a store can read the sorted rows on a thread of its own. */
  private final Arena arena = Arena.ofShared();

  private final ByteWriter buffer = new ByteWriter();
  private final List<LongArrayList> offsetsByFragment;
  private final Map<Integer, T> lastRowByFragment = new HashMap<>();
  private boolean isSorted = true;
  private long flushedBytes;

  public RowSpool(
      Path directory,
      int fragmentCount,
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder,
      Function<T, Object> keyFunction)
      throws IOException {
    this.encoder = encoder;
    this.decoder = decoder;
    this.keyFunction = keyFunction;
    path = Files.createTempFile(directory, "rows", ".spool");
    channel =
        FileChannel.open(
            path,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    offsetsByFragment = Stream.generate(LongArrayList::new).limit(fragmentCount).toList();
  }

  /** Rows may come in any order. */
  public void addRow(int fragmentIndex, T row) throws IOException {
    T previous = lastRowByFragment.put(fragmentIndex, row);
    isSorted &= previous == null || compareKeys(previous, row) <= 0;
    int start = buffer.size();
    offsetsByFragment.get(fragmentIndex).add(flushedBytes + start);
    buffer.reserve(HEADER_BYTES);
    buffer.setSize(start + HEADER_BYTES);
    encoder.accept(row, buffer);
    int length = buffer.size() - start - HEADER_BYTES;
    ByteBuffer.wrap(buffer.getArray(), start, HEADER_BYTES)
        .order(ByteOrder.nativeOrder())
        .putInt(length)
        .putInt(computeChecksum(buffer.getArray(), start + HEADER_BYTES, length));
    if (buffer.size() >= BUFFER_BYTES) {
      flush();
    }
  }

  /**
   * Ends the input, and returns each fragment's rows by key, with equal keys in the order of their
   * addition. The result decodes its rows on access, until the spool is closed.
   */
  public List<List<T>> readSortedRows() throws IOException {
    flush();
    MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, flushedBytes, arena);
    LongComparator byKey = (left, right) -> compareKeys(readRow(file, left), readRow(file, right));
    List<List<T>> rowsByFragment = new ArrayList<>();
    for (LongArrayList offsets : offsetsByFragment) {
      if (!isSorted) {
        offsets.sort(byKey);
      }
      rowsByFragment.add(Lists.transform(offsets, offset -> readRow(file, offset)));
    }
    return rowsByFragment;
  }

  private int compareKeys(T left, T right) {
    return Values.compare(keyFunction.apply(left), keyFunction.apply(right));
  }

  private T readRow(MemorySegment file, long offset) {
    int length = file.get(ValueLayout.JAVA_INT_UNALIGNED, offset);
    byte[] bytes = file.asSlice(offset + HEADER_BYTES, length).toArray(ValueLayout.JAVA_BYTE);
    if (computeChecksum(bytes, 0, length)
        != file.get(ValueLayout.JAVA_INT_UNALIGNED, offset + Integer.BYTES)) {
      throw new UncheckedIOException(
          new IOException(path + " does not match its checksum at offset " + offset));
    }
    return decoder.apply(new ByteReader(bytes));
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private void flush() throws IOException {
    Channels.newOutputStream(channel).write(buffer.getArray(), 0, buffer.size());
    flushedBytes += buffer.size();
    buffer.setSize(0);
  }

  @Override
  public void close() throws IOException {
    arena.close();
    channel.close();
  }
}
