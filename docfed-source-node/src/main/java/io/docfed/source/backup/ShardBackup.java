package io.docfed.source.backup;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Transport;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.storage.StoredObject;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file with the documents of one shard at one position of the commit log, whatever the type of
 * its store. It is gzip, whose checksum covers a header and length-prefixed chunks.
 */
public final class ShardBackup {
  private static final String FORMAT = "docfed shard backup 1";
  private static final int BUFFER_BYTES = 1 << 16;

  private ShardBackup() {}

  /** Writes and syncs {@code file}. {@code chunks} are those of a {@link ShardExport}. */
  public static void write(
      StoredObject file, Shard shard, LogPosition position, Iterator<byte[]> chunks)
      throws IOException {
    file.writeContent(target -> writeChunks(target, shard, position, chunks));
  }

  private static void writeChunks(
      OutputStream target, Shard shard, LogPosition position, Iterator<byte[]> chunks)
      throws IOException {
    try (FastGzipStream gzip = new FastGzipStream(target)) {
      DataOutputStream output = new DataOutputStream(gzip);
      output.writeUTF(describe(shard));
      output.writeLong(position.number());
      output.writeLong(position.checksum());
      while (chunks.hasNext()) {
        byte[] chunk = chunks.next();
        output.writeInt(chunk.length);
        output.write(chunk);
      }
      output.writeInt(0);
    }
  }

  /**
   * Reads all of {@code file}, and throws unless it is an intact backup of {@code shard}, or of an
   * ancestor.
   */
  public static void verify(StoredObject file, Shard shard) throws IOException {
    try (Reader reader = new Reader(file)) {
      reader.readPosition(shard);
      Iterators.advance(reader, Integer.MAX_VALUE);
    } catch (UncheckedIOException e) {
      throw reportDamage(file, e.getCause());
    } catch (IOException e) {
      throw reportDamage(file, e);
    }
  }

  /**
   * Replaces the store in a stopped node's {@code directory}. When the node starts, it replays the
   * later commits from the log. Call {@link #verify} first.
   */
  public static void restore(StoredObject file, Schema schema, Shard shard, Path directory)
      throws IOException {
    try (Reader reader = new Reader(file);
        ShardStorage storage = new ShardStorage(schema, shard, directory)) {
      storage.replaceWithCopy(reader.readPosition(shard), reader);
    }
  }

  public static LogPosition readPosition(StoredObject file, Shard shard) throws IOException {
    try (Reader reader = new Reader(file)) {
      return reader.readPosition(shard);
    }
  }

  /** The ids of a file's documents, in ascending order. */
  public abstract static class IdIterator extends AbstractIterator<DocumentId>
      implements Closeable {}

  /** Call {@link #verify} first. */
  public static IdIterator openIds(StoredObject file, Shard shard) throws IOException {
    Reader reader = new Reader(file);
    reader.readPosition(shard);
    Iterator<DocumentId> ids =
        Iterators.concat(
            Iterators.transform(reader, chunk -> DocumentDecoder.listIds(chunk).iterator()));
    return new IdIterator() {
      @Override
      protected @Nullable DocumentId computeNext() {
        return ids.hasNext() ? ids.next() : endOfData();
      }

      @Override
      public void close() throws IOException {
        reader.close();
      }
    };
  }

  private static IOException reportDamage(StoredObject file, @Nullable IOException cause) {
    return new IOException(
        "the backup file " + file + " cannot be used: " + describeFailure(cause), cause);
  }

  private static String describeFailure(@Nullable IOException cause) {
    return cause == null || cause instanceof EOFException
        ? "it is truncated"
        : String.valueOf(cause.getMessage());
  }

  private static String describe(Shard shard) {
    return "%s of source %s, %s".formatted(FORMAT, shard.source(), shard.describeIds());
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream target) throws IOException {
      super(target, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private static final class Reader extends AbstractIterator<byte[]> implements AutoCloseable {
    private final DataInputStream input;

    Reader(StoredObject file) throws IOException {
      input =
          new DataInputStream(
              new BufferedInputStream(new GZIPInputStream(file.openInput(), BUFFER_BYTES)));
    }

    LogPosition readPosition(Shard shard) throws IOException {
      String description = input.readUTF();
      if (shard.listLineage().stream().map(ShardBackup::describe).noneMatch(description::equals)) {
        throw new IOException("it is '%s', not '%s'".formatted(description, describe(shard)));
      }
      return new LogPosition(input.readLong(), input.readLong());
    }

    @Override
    protected byte @Nullable [] computeNext() {
      try {
        int length = input.readInt();
        // Reading to the end verifies the checksum.
        if (length == 0 && input.read() < 0) {
          return endOfData();
        }
        if (length <= 0 || length > Transport.MAX_PAYLOAD_BYTES) {
          throw new IOException("invalid chunk length " + length);
        }
        byte[] chunk = new byte[length];
        input.readFully(chunk);
        return chunk;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
