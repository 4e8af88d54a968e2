package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import org.rocksdb.ColumnFamilyOptions;

/**
 * RocksDB's options for the Raft log, with which a truncation frees its disk space. JRaft deletes
 * only whole table files below level 0, and its defaults keep up to 1 GiB of write-ahead log.
 */
final class RaftLogOptions {
  private static final long FILE_BYTES = 16 << 20;
  private static final int UNLIMITED_FILE_COUNT = 1 << 20;

  private RaftLogOptions() {}

  /** Must be called once in a process, before it opens a Raft log. */
  static void registerOptions() {
    StorageOptionsFactory.registerRocksDBOptions(
        RocksDBLogStorage.class,
        StorageOptionsFactory.getDefaultRocksDBOptions().setMaxTotalWalSize(2 * FILE_BYTES));
    ColumnFamilyOptions options =
        StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
            .setWriteBufferSize(FILE_BYTES)
            .setMinWriteBufferNumberToMerge(1)
            .setMaxWriteBufferNumber(16)
            .setTargetFileSizeBase(FILE_BYTES)
            // The keys ascend, so a file usually leaves level 0 without being rewritten.
            .setLevel0FileNumCompactionTrigger(1)
            // Compactions share a thread with the archive's, which must not delay an append.
            .setLevel0SlowdownWritesTrigger(UNLIMITED_FILE_COUNT)
            .setLevel0StopWritesTrigger(UNLIMITED_FILE_COUNT);
    StorageOptionsFactory.registerRocksDBColumnFamilyOptions(RocksDBLogStorage.class, options);
  }
}
