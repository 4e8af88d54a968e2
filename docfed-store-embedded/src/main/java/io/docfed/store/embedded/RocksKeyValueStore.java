package io.docfed.store.embedded;

import io.docfed.store.embedded.segment.Utf8Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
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

/** Holds the records of a durable store in RocksDB. Failures are UncheckedIOExceptions. */
final class RocksKeyValueStore implements KeyValueStore {
  /** Most records are deleted within minutes, and many stores may share one machine. */
  private static final long WRITE_BUFFER_BYTES = 8 << 20;

  private static final int MAX_OPEN_FILES = 256;

  private final Path directory;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;

  /** A call on a closed native handle would crash the process. */
  private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();

  private boolean closed;

  RocksKeyValueStore(Path directory) throws IOException {
    this.directory = directory;
    RocksDB.loadLibrary();
    options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      options.close();
      throw new IOException("cannot open " + directory + ": " + e.getMessage(), e);
    }
    writeOptions = new WriteOptions();
  }

  @Override
  public void write(Map<String, byte @Nullable []> entries) {
    run(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<String, byte @Nullable []> entry : entries.entrySet()) {
              byte[] key = entry.getKey().getBytes(StandardCharsets.UTF_8);
              if (entry.getValue() == null) {
                batch.delete(key);
              } else {
                batch.put(key, entry.getValue());
              }
            }
            database.write(writeOptions, batch);
          }
        });
  }

  @Override
  public void linkFiles(Path target) {
    run(
        () -> {
          try (var checkpoint = org.rocksdb.Checkpoint.create(database)) {
            checkpoint.createCheckpoint(target.toString());
          }
        });
  }

  @Override
  public void sync() {
    run(database::syncWal);
  }

  @Override
  public void scan(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    byte[] start = keyPrefix.getBytes(StandardCharsets.UTF_8);
    run(
        () -> {
          try (Slice bound = new Slice(Utf8Key.getPrefixEnd(start));
              ReadOptions readOptions = new ReadOptions().setIterateUpperBound(bound);
              RocksIterator iterator = database.newIterator(readOptions)) {
            for (iterator.seek(start); iterator.isValid(); iterator.next()) {
              consumer.accept(new String(iterator.key(), StandardCharsets.UTF_8), iterator.value());
            }
            iterator.status();
          }
        });
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      closed = true;
      database.close();
      writeOptions.close();
      options.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private interface Operation {
    void run() throws RocksDBException;
  }

  private void run(Operation operation) {
    closeLock.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException("the store in " + directory + " is closed");
      }
      operation.run();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(
          new IOException("I/O error in " + directory + ": " + e.getMessage(), e));
    } finally {
      closeLock.readLock().unlock();
    }
  }
}
