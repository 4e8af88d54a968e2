package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.storage.KeyValueStore;
import io.docfed.storage.RocksKeyValueStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

class ManualCompactionTest {
  private static final int MEBIBYTE = 1 << 20;

  /** The compaction has fewer keys than RocksDB processes between two checks for an abort. */
  @Test
  void suspensionCancelsACompactionOfLargeValues(@TempDir Path root) throws IOException {
    RocksDB.loadLibrary();
    byte[] value = new byte[MEBIBYTE];
    new Random(1).nextBytes(value);
    try (RateLimiter limiter = new RateLimiter(50 * MEBIBYTE);
        RocksKeyValueStore store =
            new RocksKeyValueStore(
                root.resolve("archive"),
                new RocksKeyValueStore.Settings(
                    false,
                    options -> options.setRateLimiter(limiter),
                    _ -> {},
                    IllegalStateException::new))) {
      for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
        for (int key = fileIndex; key < 60; key += 2) {
          store.write(List.of(new KeyValueStore.Entry(new byte[] {(byte) key}, value)));
        }
        store.flush();
      }
      limiter.setBytesPerSecond(MEBIBYTE);
      long flushedBytes = limiter.getTotalBytesThrough();
      CompletableFuture<Boolean> compaction =
          CompletableFuture.supplyAsync(
              () -> store.tryCompactRange(new byte[] {0}, new byte[] {-1}),
              task -> Thread.ofPlatform().start(task));
      TestLogCluster.waitUntil(() -> limiter.getTotalBytesThrough() > flushedBytes);

      store.suspendCompactions();

      assertThat(compaction.join()).isFalse();
      assertThat(limiter.getTotalBytesThrough() - flushedBytes).isLessThan(50 * MEBIBYTE);
    }
  }
}
