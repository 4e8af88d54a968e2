package io.docfed.source.node.apply;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.memory.MemoryPool;
import io.docfed.model.value.Row;
import io.docfed.source.version.PendingChange;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the rows of an unapplied amendment, once a read needs them. A chunked one is read from the
 * log on a thread of its own. Thread-safe.
 */
final class PendingAmendment implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PendingAmendment.class);

  /** Limits the {@link Row#estimateBytes} of all loaded amendments in the process. */
  private static final long MAX_TOTAL_BYTES = HeapShare.PENDING_ROWS.getMaxBytes();

  /** Estimates what a row takes beside its after-image. */
  private static final int KEY_BYTES = 48;

  private static final MemoryPool MEMORY = MemoryPool.PROCESS.createChild(MAX_TOTAL_BYTES);

  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);

  private final Source source;
  private final Commit.Amendment commit;
  private final Runnable loadListener;
  private volatile @Nullable PendingChange change;
  private boolean hasStarted;
  private boolean isClosed;
  private long reservedBytes;
  private Duration retryDelay = FIRST_RETRY_DELAY;

  /** The reads that use the rows, and the running load. */
  private int referenceCount;

  PendingAmendment(Source source, Commit.Amendment commit, Runnable loadListener) {
    this.source = source;
    this.commit = commit;
    this.loadListener = loadListener;
    if (commit.isChunked() && commit.info().kind() == AmendmentInfo.Kind.DROP) {
      change = PendingChange.DROP;
    }
  }

  /** Returns null, without blocking, until the rows are loaded, and if they cannot be. */
  synchronized @Nullable PendingChange requestChange() {
    if (change == null && !hasStarted && !isClosed) {
      hasStarted = true;
      retain();
      Thread.Builder builder =
          commit.isChunked() ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
      builder.name("pending-amendment").start(this::loadChange);
    }
    return change;
  }

  private void loadChange() {
    try {
      change = PendingChange.collectParts(Iterables.transform(commit.changes(), this::checkPart));
      loadListener.run();
    } catch (DocfedException e) {
      LOG.debug("Reads wait for commit {}, for now: {}", commit.getNumber(), e.getMessage());
      scheduleRetry();
    } catch (CancellationException e) {
      LOG.debug("Reads wait for commit {}: {}", commit.getNumber(), e.getMessage());
      close();
    } finally {
      release();
    }
  }

  /** After a delay that doubles each time, a read that still waits starts another load. */
  private synchronized void scheduleRetry() {
    releaseBytes();
    CompletableFuture.delayedExecutor(retryDelay.toNanos(), TimeUnit.NANOSECONDS)
        .execute(
            () -> {
              synchronized (this) {
                hasStarted = false;
              }
              loadListener.run();
            });
    retryDelay = retryDelay.multipliedBy(2);
  }

  private DocumentChange checkPart(ShardChange part) {
    long byteCount = 0;
    for (RowChange row : part.change().rows()) {
      Row after = row.after();
      if (after != null && !hasAllFields(row.fragmentIndex(), after)) {
        throw new CancellationException("a row lacks a field, whose value only the store has");
      }
      byteCount += KEY_BYTES + (after == null ? 0 : after.estimateBytes());
    }
    reserveBytes(byteCount);
    return part.change();
  }

  private boolean hasAllFields(int fragmentIndex, Row row) {
    for (FragmentView view : source.views()) {
      if (view.fragment().index() == fragmentIndex) {
        return view.fields().stream().allMatch(row::hasField);
      }
    }
    return false;
  }

  private synchronized void reserveBytes(long byteCount) {
    reservedBytes += byteCount;
    MEMORY.addUsedBytes(byteCount);
    if (isClosed) {
      throw new CancellationException("it is no longer pending");
    }
    if (reservedBytes > MAX_TOTAL_BYTES) {
      throw new CancellationException("its rows exceed " + MAX_TOTAL_BYTES + " bytes");
    }
    if (MEMORY.getFreeBytes() < 0) {
      throw new DocfedException(
          ErrorCode.OVERLOADED, "the pending rows exceed " + MAX_TOTAL_BYTES + " bytes");
    }
  }

  /** Returns the memory that the pending amendments of this process have reserved. */
  static long getTotalBytes() {
    return MEMORY.getUsedBytes();
  }

  /** Keeps the rows' memory reserved, also after {@link #close}, until {@link #release}. */
  synchronized void retain() {
    referenceCount++;
  }

  synchronized void release() {
    referenceCount--;
    releaseBytesIfUnused();
  }

  /** Stops the load. The memory is released once no read uses the rows. */
  @Override
  public synchronized void close() {
    isClosed = true;
    releaseBytesIfUnused();
  }

  private synchronized void releaseBytesIfUnused() {
    if (isClosed && referenceCount == 0) {
      releaseBytes();
    }
  }

  private synchronized void releaseBytes() {
    MEMORY.addUsedBytes(-reservedBytes);
    reservedBytes = 0;
  }
}
