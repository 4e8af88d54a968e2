package io.docfed.mediator.cache;

import io.docfed.commitlog.io.DurableFiles;
import io.docfed.mediator.fetch.CachedViewAccess;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.version.VersionedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One cached view: a versioned embedded store that answers at exactly the query's snapshot. It may
 * also hold documents that have left its base, which is harmless, because queries evaluate the base
 * themselves.
 */
final class CachedView implements CachedViewAccess.LocalView, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CachedView.class);
  private static final int SAMPLE_SIZE = 16_384;

  private final ViewDefinition definition;
  private final Shard shard;
  private final Path directory;
  private final Store store;
  private final VersionedStore versions;

  /** Ends when the view is retired, which stops its builder and its follower. */
  private final Deadline lifetime = Deadline.unlimited();

  /** The owner, plus each thread that is using the store. The last one closes it. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final AtomicBoolean isRetired = new AtomicBoolean();
  private volatile SourceStatistics statistics = SourceStatistics.UNKNOWN;
  private volatile Progress progress = new Progress(-1, new CompletableFuture<>());
  private volatile long lastUseNanos = System.nanoTime();
  private volatile long byteCount;

  /** The last commit that the view reflects, and a signal for the next. */
  private record Progress(long position, CompletableFuture<Boolean> superseded) {}

  CachedView(Federation federation, ViewDefinition definition, String name, Path directory) {
    this.definition = definition;
    this.directory = directory;
    shard = new Shard(-1, definition.toSource(federation, name), 0);
    store =
        StoreProvider.forSource(shard.source()).open(federation.schema(), shard, directory, false);
    versions = new VersionedStore(shard.source(), store, false);
  }

  ViewDefinition definition() {
    return definition;
  }

  Store store() {
    return store;
  }

  VersionedStore versions() {
    return versions;
  }

  Deadline lifetime() {
    return lifetime;
  }

  @Override
  public Shard shard() {
    return shard;
  }

  @Override
  public SourceStatistics statistics() {
    return statistics;
  }

  long getByteCount() {
    return byteCount;
  }

  long getPosition() {
    return progress.position();
  }

  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastUseNanos);
  }

  /** Measures the view's size and samples its rows. */
  void refreshStatistics() {
    statistics =
        SourceStatistics.of(
            shard.source(), store.getStatistics(SAMPLE_SIZE, ReadOptions.latest(lifetime)));
    try (Stream<Path> files = Files.walk(directory)) {
      byteCount = files.mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("A merge changed {} while it was measured", directory, e);
    }
  }

  /** Declares that every commit up to the position has been applied. */
  void advanceTo(long position) {
    Progress previous = progress;
    progress = new Progress(position, new CompletableFuture<>());
    previous.superseded().complete(true);
  }

  /**
   * Returns whether the view can answer at the snapshot, waiting up to timeout for commits in
   * transit.
   */
  boolean awaitSnapshot(long snapshot, Duration timeout) {
    long startNanos = System.nanoTime();
    lastUseNanos = startNanos;
    for (Progress current = progress; current.position() < snapshot; current = progress) {
      try {
        current
            .superseded()
            .get(timeout.toNanos() - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      } catch (TimeoutException | ExecutionException e) {
        return false;
      }
    }
    return !isRetired.get() && snapshot >= versions.getOldestSnapshot();
  }

  @Override
  public <R> R execute(Subquery<R> subquery, long snapshot, Deadline deadline) {
    if (!tryRetain()) {
      throw new CachedViewAccess.ViewExpiredException();
    }
    try {
      return versions.execute(subquery, snapshot, deadline);
    } catch (DocfedException e) {
      throw e.code() == ErrorCode.SNAPSHOT_EXPIRED
          ? new CachedViewAccess.ViewExpiredException()
          : e;
    } catch (UncheckedIOException e) {
      LOG.warn("Dropping the unreadable cached view {}", shard, e);
      close();
      throw new CachedViewAccess.ViewExpiredException();
    } finally {
      release();
    }
  }

  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      store.close();
      deleteDirectory(directory);
    }
  }

  boolean isRetired() {
    return isRetired.get();
  }

  @Override
  public void close() {
    if (isRetired.compareAndSet(false, true)) {
      lifetime.cancel();
      progress.superseded().completeExceptionally(new CachedViewAccess.ViewExpiredException());
      release();
    }
  }

  static void deleteDirectory(Path directory) {
    try {
      DurableFiles.deleteDirectory(directory);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}", directory, e);
    }
  }
}
