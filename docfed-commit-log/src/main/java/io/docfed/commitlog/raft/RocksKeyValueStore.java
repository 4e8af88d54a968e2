package io.docfed.commitlog.raft;

import com.google.common.io.MoreFiles;
import io.docfed.commitlog.state.KeyValueStore;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The state machine's store on disk. It has no write-ahead log of its own: after a crash it holds
 * the entries up to its last flush, and the Raft log supplies the rest.
 */
final class RocksKeyValueStore implements KeyValueStore, AutoCloseable {
  /** Bounds the entries that are applied again after a crash, to about 20,000. */
  private static final long WRITE_BUFFER_BYTES = 32 << 20;

  static {
    RocksDB.loadLibrary();
  }

  private final Path directory;
  private final Path staged;
  private final Path replaced;
  private final Consumer<UncheckedIOException> failureListener;
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options = new Options();
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /** Held exclusively only to replace or close the database. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private @Nullable RocksDB database;

  private interface Operation<T extends @Nullable Object> {
    T run(RocksDB database) throws RocksDBException;
  }

  /** The listener is notified of every failed read or write, such as a checksum mismatch. */
  RocksKeyValueStore(Path directory, Consumer<UncheckedIOException> failureListener)
      throws IOException {
    this.directory = directory;
    this.failureListener = failureListener;
    staged = directory.resolveSibling(directory.getFileName() + ".new");
    replaced = directory.resolveSibling(directory.getFileName() + ".old");
    deleteTemporaryCopies();
    options
        .setCreateIfMissing(true)
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
    database = openDatabase(directory);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>execute(open -> open.get(key));
  }

  @Override
  public List<byte[]> scanKeys(byte[] from, byte[] to, boolean descending, int limit) {
    return execute(
        open -> {
          try (Slice lowerBound = new Slice(from);
              Slice upperBound = new Slice(to);
              ReadOptions bounds =
                  new ReadOptions()
                      .setIterateLowerBound(lowerBound)
                      .setIterateUpperBound(upperBound);
              RocksIterator iterator = open.newIterator(bounds)) {
            Runnable seek = descending ? iterator::seekToLast : iterator::seekToFirst;
            Runnable step = descending ? iterator::prev : iterator::next;
            List<byte[]> keys = new ArrayList<>();
            for (seek.run(); keys.size() < limit && iterator.isValid(); step.run()) {
              keys.add(iterator.key());
            }
            iterator.status();
            return keys;
          }
        });
  }

  @Override
  public void write(List<Entry> entries) {
    execute(
        open -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Entry entry : entries) {
              if (entry.value() == null) {
                batch.delete(entry.key());
              } else {
                batch.put(entry.key(), entry.value());
              }
            }
            open.write(writeOptions, batch);
            return true;
          }
        });
  }

  /** Flushes, and hard-links the files into target, which must not exist. */
  void createCheckpoint(Path target) {
    execute(
        open -> {
          try (Checkpoint checkpoint = Checkpoint.create(open)) {
            checkpoint.createCheckpoint(target.toString());
            return true;
          }
        });
  }

  /**
   * Replaces the content with a checkpoint, after verifying its checksums. A crash leaves the old
   * content, the new one or none.
   */
  void restoreCheckpoint(Path checkpoint) throws IOException {
    deleteTemporaryCopies();
    Files.createDirectory(staged);
    for (Path file : MoreFiles.listFiles(checkpoint)) {
      Path target = staged.resolve(file.getFileName());
      // Table files are immutable, so they can be shared.
      DurableFiles.syncFile(
          file.toString().endsWith(".sst")
              ? Files.createLink(target, file)
              : Files.copy(file, target));
    }
    try (RocksDB candidate = openDatabase(staged)) {
      candidate.verifyChecksum();
    } catch (RocksDBException e) {
      throw new IOException("snapshot " + checkpoint + " is corrupt: " + e.getMessage(), e);
    }
    DurableFiles.syncFile(staged);
    lock.writeLock().lock();
    try {
      closeDatabase();
      Files.move(directory, replaced);
      Files.move(staged, directory);
      DurableFiles.syncFile(directory.resolve(".."));
      database = openDatabase(directory);
    } finally {
      lock.writeLock().unlock();
    }
    DurableFiles.deleteDirectory(replaced);
  }

  /** An interrupted {@link #restoreCheckpoint} leaves these, each as large as the store. */
  private void deleteTemporaryCopies() throws IOException {
    DurableFiles.deleteDirectory(staged);
    DurableFiles.deleteDirectory(replaced);
  }

  private RocksDB openDatabase(Path path) throws IOException {
    try {
      return RocksDB.open(options, path.toString());
    } catch (RocksDBException e) {
      throw new IOException("cannot open " + path + ": " + e.getMessage(), e);
    }
  }

  private <T extends @Nullable Object> T execute(Operation<T> operation) {
    lock.readLock().lock();
    try {
      if (database == null) {
        throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "the node has stopped");
      }
      return operation.run(database);
    } catch (RocksDBException e) {
      UncheckedIOException failure =
          new UncheckedIOException(directory + ": " + e.getMessage(), new IOException(e));
      failureListener.accept(failure);
      throw failure;
    } finally {
      lock.readLock().unlock();
    }
  }

  private void closeDatabase() {
    if (database != null) {
      database.close();
      database = null;
    }
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      closeDatabase();
      writeOptions.close();
      options.close();
      filter.close();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
