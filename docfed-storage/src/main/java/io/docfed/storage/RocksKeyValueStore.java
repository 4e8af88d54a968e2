package io.docfed.storage;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A store in a RocksDB directory. The module that uses it must declare rocksdbjni. */
public final class RocksKeyValueStore implements KeyValueStore {
  static {
    RocksDB.loadLibrary();
  }

  private final Path directory;
  private final Path staged;
  private final Path replaced;
  private final Settings settings;
  private final Options options = new Options();
  private final WriteOptions writeOptions = new WriteOptions();

  /**
   * Held exclusively to replace or close the database: a call on a closed handle would crash the
   * process.
   */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private @Nullable RocksDB database;

  private interface Operation<T extends @Nullable Object> {
    T run(RocksDB database) throws RocksDBException;
  }

  /**
   * How one owner uses its store.
   *
   * @param hasWriteAheadLog if false, a crash loses the writes after the last flush
   * @param tuning sets the options that depend on the workload
   * @param failureListener is given every failed read or write, such as a checksum mismatch
   * @param closedError creates the exception for a call after {@link #close}
   */
  public record Settings(
      boolean hasWriteAheadLog,
      Consumer<Options> tuning,
      Consumer<UncheckedIOException> failureListener,
      Supplier<RuntimeException> closedError) {}

  /**
   * Opens or creates the store. It also uses the siblings of directory that end in .new and .old.
   */
  public RocksKeyValueStore(Path directory, Settings settings) throws IOException {
    this.directory = directory;
    this.settings = settings;
    staged = directory.resolveSibling(directory.getFileName() + ".new");
    replaced = directory.resolveSibling(directory.getFileName() + ".old");
    writeOptions.setDisableWAL(!settings.hasWriteAheadLog());
    options
        .setCreateIfMissing(true)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
    settings.tuning().accept(options);
    try {
      deleteTemporaryCopies();
      RocksDirectories.verifyContinuity(directory);
      database = openDatabase(directory);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>execute(open -> open.get(key));
  }

  @Override
  public List<byte[]> scanKeys(byte[] from, byte[] to, boolean descending, int limit) {
    List<byte[]> keys = new ArrayList<>();
    iterateRange(
        from,
        to,
        iterator -> {
          Runnable seek = descending ? iterator::seekToLast : iterator::seekToFirst;
          Runnable step = descending ? iterator::prev : iterator::next;
          for (seek.run(); keys.size() < limit && iterator.isValid(); step.run()) {
            keys.add(iterator.key());
          }
        });
    return keys;
  }

  @Override
  public void scanEntries(byte[] from, byte[] to, BiConsumer<byte[], byte[]> consumer) {
    iterateRange(
        from,
        to,
        iterator -> {
          for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
            consumer.accept(iterator.key(), iterator.value());
          }
        });
  }

  private void iterateRange(byte[] from, byte[] to, Consumer<RocksIterator> reader) {
    execute(
        open -> {
          try (Slice lowerBound = new Slice(from);
              Slice upperBound = new Slice(to);
              ReadOptions bounds =
                  new ReadOptions()
                      .setIterateLowerBound(lowerBound)
                      .setIterateUpperBound(upperBound);
              RocksIterator iterator = open.newIterator(bounds)) {
            reader.accept(iterator);
            iterator.status();
            return true;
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

  @Override
  public void sync() {
    execute(
        open -> {
          open.syncWal();
          return true;
        });
  }

  /** Makes all earlier writes durable, also without a write-ahead log. */
  public void flush() {
    execute(
        open -> {
          try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
            open.flush(flushOptions);
            return true;
          }
        });
  }

  /** Estimates the bytes that a key range occupies in table files, deleted values included. */
  public long estimateFileBytes(byte[] from, byte[] to) {
    return execute(
        open -> {
          try (Slice start = new Slice(from);
              Slice end = new Slice(to)) {
            return open.getApproximateSizes(
                    List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
          }
        });
  }

  /**
   * Rewrites the table files that overlap a key range, without their deleted values. Returns false
   * if {@link #suspendCompactions} has aborted that.
   */
  public boolean tryCompactRange(byte[] from, byte[] to) {
    return execute(
        open -> {
          try {
            open.compactRange(from, to);
            return true;
          } catch (RocksDBException e) {
            rethrowUnless(Status.Code.Incomplete, e);
            return false;
          }
        });
  }

  /**
   * Aborts the running compactions, deletes their output, and disables the automatic ones. Writes
   * then never wait for a compaction. A manual compaction stops at its next key, but an automatic
   * one writes up to 1,024 more, for which this call waits.
   */
  public synchronized void suspendCompactions() {
    execute(
        open -> {
          open.abortAllCompactions();
          try {
            setAutomaticCompactions(open, false);
          } finally {
            open.resumeAllCompactions();
          }
          return true;
        });
  }

  /** Waits for a running {@link #suspendCompactions}, which refuses every compaction. */
  public synchronized boolean areCompactionsSuspended() {
    return execute(_ -> options.disableAutoCompactions());
  }

  public void resumeCompactions() {
    execute(
        open -> {
          setAutomaticCompactions(open, true);
          return true;
        });
  }

  private void setAutomaticCompactions(RocksDB open, boolean isEnabled) throws RocksDBException {
    // For the database that restoreCheckpoint opens.
    options.setDisableAutoCompactions(!isEnabled);
    try {
      open.setOptions(
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(!isEnabled).build());
    } catch (RocksDBException e) {
      // The option is in effect even if a full disk refuses the OPTIONS file, which is never read.
      rethrowUnless(Status.Code.IOError, e);
    }
  }

  private static void rethrowUnless(Status.Code code, RocksDBException e) throws RocksDBException {
    if (e.getStatus() == null || e.getStatus().getCode() != code) {
      throw e;
    }
  }

  /** Returns the number of flushed files that no compaction has merged. Every scan reads all. */
  public int countLevelZeroFiles() {
    return Integer.parseInt(execute(open -> open.getProperty("rocksdb.num-files-at-level0")));
  }

  @Override
  public void verifyChecksums() {
    execute(
        open -> {
          open.verifyChecksum();
          return true;
        });
  }

  /** Flushes, and hard-links the files into target, which must not exist. */
  @Override
  public void createCheckpoint(Path target) {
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
  public void restoreCheckpoint(Path checkpoint) throws IOException {
    RocksDirectories.verifyCheckpoint(checkpoint);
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
        throw settings.closedError().get();
      }
      return operation.run(database);
    } catch (RocksDBException e) {
      UncheckedIOException failure =
          new UncheckedIOException(
              "I/O error in " + directory + ": " + e.getMessage(), new IOException(e));
      settings.failureListener().accept(failure);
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
    } finally {
      lock.writeLock().unlock();
    }
  }
}
