package io.docfed.storage;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.rocksdb.AbstractWalFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WalProcessingOption;
import org.rocksdb.WriteBatch;

/**
 * Finds the damage that RocksDB accepts when it opens a directory: it takes one without CURRENT for
 * a new database, and a shortened MANIFEST for an older state. No check changes a file.
 */
public final class RocksDirectories {
  static {
    RocksDB.loadLibrary();
  }

  private static final String TABLE_SUFFIX = ".sst";
  private static final String WRITE_AHEAD_LOG_SUFFIX = ".log";

  private interface Check {
    void run(RocksDB database) throws IOException, RocksDBException;
  }

  private RocksDirectories() {}

  /** Throws unless the directory is new, or opens with a prefix of its writes. */
  public static void verifyContinuity(Path directory) throws IOException {
    if (hasDatabase(directory)
        && listFiles(directory, WRITE_AHEAD_LOG_SUFFIX).stream()
            .anyMatch(file -> file.toFile().length() > 0)) {
      runCheck(directory, _ -> {});
    }
  }

  /** Like {@link #verifyContinuity}, and also reads every table file. */
  public static void verifyTables(Path directory) throws IOException {
    if (hasDatabase(directory)) {
      runCheck(directory, database -> database.verifyChecksum());
    }
  }

  /** Throws unless the directory is a whole checkpoint. Reads every table file. */
  public static void verifyCheckpoint(Path directory) throws IOException {
    runCheck(
        directory,
        database -> {
          Set<String> unlistedNames = new TreeSet<>();
          listFiles(directory, TABLE_SUFFIX)
              .forEach(file -> unlistedNames.add(file.getFileName().toString()));
          database
              .getLiveFilesMetaData()
              .forEach(
                  table ->
                      unlistedNames.remove(Path.of(table.fileName()).getFileName().toString()));
          if (!unlistedNames.isEmpty()) {
            throw createDamageError(directory, "its MANIFEST lacks the files " + unlistedNames);
          }
          database.verifyChecksum();
        });
  }

  /** A new database writes CURRENT before its first table file or write-ahead log. */
  private static boolean hasDatabase(Path directory) throws IOException {
    if (Files.exists(directory.resolve("CURRENT"))) {
      return true;
    }
    if (Files.exists(directory)
        && !(listFiles(directory, TABLE_SUFFIX).isEmpty()
            && listFiles(directory, WRITE_AHEAD_LOG_SUFFIX).isEmpty())) {
      throw createDamageError(directory, "it has data, but no file named CURRENT");
    }
    return false;
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  private static void runCheck(Path directory, Check check) throws IOException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (SequenceFilter filter = new SequenceFilter();
        Options listOptions = new Options();
        DBOptions options = new DBOptions().setWalFilter(filter).setMaxOpenFiles(64);
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
      List<ColumnFamilyDescriptor> families = new ArrayList<>();
      RocksDB.listColumnFamilies(listOptions, directory.toString())
          .forEach(name -> families.add(new ColumnFamilyDescriptor(name, familyOptions)));
      if (families.isEmpty()) {
        families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions));
      }
      try (RocksDB database =
          RocksDB.openReadOnly(options, directory.toString(), families, handles)) {
        handles.forEach(ColumnFamilyHandle::close);
        long lastTableSequence = database.getLatestSequenceNumber();
        if (filter.runStart > lastTableSequence + 1) {
          throw createDamageError(
              directory,
              "its table files end at write %d, but its write-ahead log continues at write %d"
                  .formatted(lastTableSequence, filter.runStart));
        }
        check.run(database);
      }
    } catch (RocksDBException e) {
      throw new IOException(directory + " is corrupt: " + e.getMessage(), e);
    }
  }

  private static IOException createDamageError(Path directory, String reason) {
    return new IOException(directory + " is corrupt: " + reason);
  }

  /** Skips every batch of the write-ahead log, so that the database holds only its table files. */
  private static final class SequenceFilter extends AbstractWalFilter {
    /** The first sequence number of the last consecutive run of batches, or 0. */
    private long runStart;

    private long nextSequence;

    @Override
    public LogRecordFoundResult logRecordFound(
        long logNumber, String logFileName, WriteBatch batch, WriteBatch newBatch) {
      try {
        long sequence = ByteBuffer.wrap(batch.data()).order(ByteOrder.LITTLE_ENDIAN).getLong();
        if (batch.count() > 0) {
          runStart = sequence == nextSequence ? runStart : sequence;
          nextSequence = sequence + batch.count();
        }
        return new LogRecordFoundResult(WalProcessingOption.IGNORE_CURRENT_RECORD, false);
      } catch (RocksDBException _) {
        return new LogRecordFoundResult(WalProcessingOption.CORRUPTED_RECORD, false);
      }
    }

    @Override
    public void columnFamilyLogNumberMap(
        Map<Integer, Long> logNumbersByFamily, Map<String, Integer> familiesByName) {}

    @Override
    public String name() {
      return "SequenceFilter";
    }
  }
}
