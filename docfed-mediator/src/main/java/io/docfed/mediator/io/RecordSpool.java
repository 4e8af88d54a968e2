package io.docfed.mediator.io;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.RecordFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Non-empty records that are appended and then read in order. The last chunk is in memory, and
 * earlier ones are in a {@link RecordFile}. For one thread at a time.
 */
public final class RecordSpool implements Closeable {
  /** The offset counts only the bytes of records. */
  private record Chunk(long offset, long fileOffset) {}

  private final Path directory;
  private final int chunkBytes;
  private final ByteWriter lastChunk = new ByteWriter();
  private final List<Chunk> writtenChunks = new ArrayList<>();
  private @Nullable RecordFile file;
  private long writtenBytes;

  public RecordSpool(Path directory, int chunkBytes) {
    this.directory = directory;
    this.chunkBytes = chunkBytes;
  }

  public void appendRecord(Consumer<ByteWriter> encoder) throws IOException {
    encoder.accept(lastChunk);
    if (lastChunk.size() >= chunkBytes) {
      flush();
    }
  }

  /** Moves the last chunk to the file. */
  public void flush() throws IOException {
    int length = lastChunk.size();
    if (length > 0) {
      writtenChunks.add(new Chunk(writtenBytes, getFile().append(lastChunk.getArray(), length)));
      writtenBytes += length;
      lastChunk.setSize(0);
    }
  }

  public long getByteCount() {
    return writtenBytes + lastChunk.size();
  }

  /** Decodes the record that began when {@link #getByteCount} was offset. */
  public <T> T readRecordAt(long offset, Function<ByteReader, T> decoder) throws IOException {
    byte[] bytes = lastChunk.getArray();
    long start = writtenBytes;
    if (offset < writtenBytes) {
      int index = Collections.binarySearch(Lists.transform(writtenChunks, Chunk::offset), offset);
      Chunk chunk = writtenChunks.get(index < 0 ? -index - 2 : index);
      bytes = readChunk(chunk);
      start = chunk.offset();
    }
    int position = (int) (offset - start);
    return decoder.apply(new ByteReader(bytes, position, bytes.length - position));
  }

  /** Ends the input, and starts at the first record. */
  public Reader openReader() {
    return new Reader();
  }

  /** Reads the records in order. The caller knows their count. */
  public final class Reader {
    private final Iterator<Chunk> chunks = writtenChunks.iterator();
    private ByteReader input = new ByteReader(new byte[0]);

    private Reader() {}

    /** The decoder must consume exactly one record. */
    public <T> T readRecord(Function<ByteReader, T> decoder) throws IOException {
      if (input.getRemaining() == 0) {
        input =
            chunks.hasNext()
                ? new ByteReader(readChunk(chunks.next()))
                : new ByteReader(lastChunk.getArray(), 0, lastChunk.size());
      }
      return decoder.apply(input);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private byte[] readChunk(Chunk chunk) throws IOException {
    return getFile().read(chunk.fileOffset());
  }

  @VisibleForTesting
  RecordFile getFile() throws IOException {
    if (file == null) {
      file = new RecordFile(RecordFile.createPath(Files.createDirectories(directory)), 0);
    }
    return file;
  }
}
