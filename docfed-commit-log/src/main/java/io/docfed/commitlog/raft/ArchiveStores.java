package io.docfed.commitlog.raft;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;

/**
 * Opens the state machine's store on disk. It has no write-ahead log of its own: after a crash it
 * holds the entries up to its last flush, and the Raft log supplies the rest.
 */
final class ArchiveStores {
  /** Bounds the entries that are applied again after a crash, to about 20,000. */
  private static final long WRITE_BUFFER_BYTES = 32 << 20;

  private ArchiveStores() {}

  static RocksKeyValueStore open(Path directory, Consumer<UncheckedIOException> failureListener)
      throws IOException {
    return new RocksKeyValueStore(
        directory,
        new RocksKeyValueStore.Settings(
            /* hasWriteAheadLog= */ false,
            ArchiveStores::tuneOptions,
            failureListener,
            () -> new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "the node has stopped")));
  }

  private static void tuneOptions(Options options) {
    // The options keep their own native reference to the filter.
    try (BloomFilter filter = new BloomFilter(10)) {
      options
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          // CompactionThrottle enables them if the disk has room.
          .setDisableAutoCompactions(true)
          // Preallocation takes up to 70 MB at once, before CompactionThrottle can react.
          .setAllowFAllocate(false)
          .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setMemtableWholeKeyFiltering(true)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
    }
  }
}
