package io.docfed.source.node.prepare;

import com.google.common.collect.Lists;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import io.docfed.storage.RecordFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The rows or row changes of one large document, in a temporary file. Only their offsets are on the
 * heap, so that collections stay short while a node stages it. For one thread, but a store may read
 * the sorted rows on another.
 */
public final class RowSpool<T> implements Closeable {

  private static final int BUFFER_BYTES = 256 << 10;

  private final BiConsumer<T, ByteWriter> encoder;
  private final Function<ByteReader, T> decoder;
  private final Function<T, Object> keyFunction;
  private final RecordFile file;

  private final ByteWriter buffer = new ByteWriter();
  private final List<LongArrayList> offsetsByFragment;
  private final Map<Integer, T> lastRowByFragment = new HashMap<>();
  private boolean isSorted = true;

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
    file = new RecordFile(RecordFile.createPath(directory), BUFFER_BYTES);
    offsetsByFragment = Stream.generate(LongArrayList::new).limit(fragmentCount).toList();
  }

  /** Rows may come in any order. */
  public void addRow(int fragmentIndex, T row) throws IOException {
    T previous = lastRowByFragment.put(fragmentIndex, row);
    isSorted &= previous == null || compareKeys(previous, row) <= 0;
    buffer.setSize(0);
    encoder.accept(row, buffer);
    offsetsByFragment.get(fragmentIndex).add(file.append(buffer.getArray(), buffer.size()));
  }

  /**
   * Ends the input, and returns each fragment's rows by key, with equal keys in the order of their
   * addition. The result decodes its rows on access, until the spool is closed.
   */
  public List<List<T>> readSortedRows() throws IOException {
    file.map();
    LongComparator byKey = (left, right) -> compareKeys(readRow(left), readRow(right));
    List<List<T>> rowsByFragment = new ArrayList<>();
    for (LongArrayList offsets : offsetsByFragment) {
      if (!isSorted) {
        offsets.sort(byKey);
      }
      rowsByFragment.add(Lists.transform(offsets, offset -> readRow(offset)));
    }
    return rowsByFragment;
  }

  private int compareKeys(T left, T right) {
    return Values.compare(keyFunction.apply(left), keyFunction.apply(right));
  }

  private T readRow(long offset) {
    try {
      return decoder.apply(new ByteReader(file.read(offset)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
