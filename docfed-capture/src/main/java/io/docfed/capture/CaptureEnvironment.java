package io.docfed.capture;

import io.docfed.capture.batch.Batch;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.source.capture.LoadTasks;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * All that capture of one source reads and writes outside its own memory.
 *
 * @param databaseSupplier returns one instance, or throws while the options are unusable
 * @param clock returns monotonic nanoseconds
 * @param lifetime ends all calls when it is cancelled
 */
public record CaptureEnvironment(
    Federation federation,
    Source source,
    Supplier<OwnerDatabase> databaseSupplier,
    CommitLog log,
    SourceClient sources,
    ImportTarget importTarget,
    Limits limits,
    LongSupplier clock,
    Deadline lifetime) {
  /**
   * The sizes at which capture changes from one mechanism to another.
   *
   * @param batchBytes a batch ends with the transaction that reaches this estimated heap size
   * @param inlineBytes a larger encoded difference is uploaded in chunks
   * @param pageRowCount the rows of one document and fragment in one read of the mirror
   * @param maxLostAttemptCount a comparison of the ledger ends at so many lost attempts
   * @param loadThreadCount the most connections of a scan, and the most ranges of a first load
   */
  public record Limits(
      Batch.Settings batch,
      long batchBytes,
      int inlineBytes,
      int chunkBytes,
      int pageRowCount,
      int maxLostAttemptCount,
      int loadThreadCount,
      Executor loadExecutor) {
    private static final int MAX_LOAD_THREADS = 16;
    private static final long HEAP_BYTES_PER_LOAD_THREAD = 200 << 20;

    public static Limits createDefault(Path temporaryDirectory) {
      Runtime runtime = Runtime.getRuntime();
      long threadCount =
          Math.min(
              runtime.availableProcessors() / 2, runtime.maxMemory() / HEAP_BYTES_PER_LOAD_THREAD);
      return new Limits(
          new Batch.Settings(temporaryDirectory, 16 << 20),
          1 << 20,
          2 << 20,
          256 << 10,
          512,
          1000,
          Math.clamp(threadCount, 1, MAX_LOAD_THREADS),
          LoadTasks.NEW_THREADS);
    }
  }

  /** See {@link ShardWriter#beginImport}. */
  public interface ImportTarget {
    ShardImport beginImport(Shard shard, String importId, Deadline deadline);
  }

  public OwnerDatabase database() {
    return databaseSupplier.get();
  }

  /** Returns the shards of the other versioned sources that may hold a header with the same id. */
  public List<Shard> listOtherPartitions() {
    return federation.getRootGroup().sources().contains(source)
        ? federation.listOtherPartitions(source).stream()
            .filter(shard -> !shard.source().readOnly())
            .toList()
        : List.of();
  }
}
