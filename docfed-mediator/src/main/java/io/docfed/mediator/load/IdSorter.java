package io.docfed.mediator.load;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * Sorts records by document id and line in a temporary directory, with bounded memory. Thread-safe.
 */
final class IdSorter implements AutoCloseable {
  /** A record, which its id and line identify. */
  record Entry(DocumentId id, int fragmentIndex, long line, byte[] value) {}

  private static final int SUFFIX_BYTES = 1 + 2 * Long.BYTES;

  private final boolean hasTextIds;
  private final Path directory;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private final List<RocksIterator> iterators = new CopyOnWriteArrayList<>();

  IdSorter(Schema schema, Path parentDirectory) throws IOException {
    RocksDB.loadLibrary();
    hasTextIds = schema.identityType().isText();
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "import-");
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxBackgroundJobs(4)
            .setAvoidFlushDuringShutdown(true);
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    }
  }

  void add(Entry entry) {
    try {
      database.put(
          writeOptions,
          Bytes.concat(
              encodeId(entry.id()),
              Longs.toByteArray(entry.fragmentIndex()),
              Longs.toByteArray(entry.line())),
          entry.value());
    } catch (RocksDBException e) {
      throw wrapFailure(e);
    }
  }

  /** Returns the first entry with that id, or null. */
  @Nullable Entry findEntry(DocumentId id) {
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(encodeId(id));
      Entry entry = readEntry(iterator);
      return entry != null && entry.id().equals(id) ? entry : null;
    }
  }

  /**
   * Returns the entries in the order of id, fragment and line. The iterator ends with this sorter.
   */
  PeekingIterator<Entry> iterateEntries() {
    RocksIterator iterator = database.newIterator();
    iterators.add(iterator);
    iterator.seekToFirst();
    return Iterators.peekingIterator(
        new AbstractIterator<Entry>() {
          @Override
          protected @Nullable Entry computeNext() {
            Entry entry = readEntry(iterator);
            if (entry == null) {
              return endOfData();
            }
            iterator.next();
            return entry;
          }
        });
  }

  @Override
  public void close() throws IOException {
    iterators.forEach(RocksIterator::close);
    database.close();
    writeOptions.close();
    options.close();
    DurableFiles.deleteDirectory(directory);
  }

  private @Nullable Entry readEntry(RocksIterator iterator) {
    if (!iterator.isValid()) {
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw wrapFailure(e);
      }
      return null;
    }
    ByteBuffer key = ByteBuffer.wrap(iterator.key());
    int idLength = key.limit() - SUFFIX_BYTES;
    DocumentId id =
        hasTextIds
            ? DocumentId.of(new String(iterator.key(), 0, idLength, StandardCharsets.UTF_8))
            : DocumentId.of(key.getLong(0));
    return new Entry(
        id,
        (int) key.getLong(idLength + 1),
        key.getLong(idLength + 1 + Long.BYTES),
        iterator.value());
  }

  /**
   * The terminating zero, which no text id contains, keeps the byte order equal to the id order.
   */
  private static byte[] encodeId(DocumentId id) {
    byte[] bytes =
        id instanceof DocumentId.Numeric(long value)
            ? Longs.toByteArray(value)
            : id.toString().getBytes(StandardCharsets.UTF_8);
    return Arrays.copyOf(bytes, bytes.length + 1);
  }

  private UncheckedIOException wrapFailure(RocksDBException cause) {
    return new UncheckedIOException(
        new IOException(
            "cannot sort the import in " + directory + ": " + cause.getMessage(), cause));
  }
}
