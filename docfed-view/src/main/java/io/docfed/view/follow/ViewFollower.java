package io.docfed.view.follow;

import com.google.common.collect.Lists;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.id.IdRange;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.storage.Slice;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one reader of the commit log for all slices of a process. Thread-safe. */
public final class ViewFollower {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFollower.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Reads do not wait for a follower that has not reached the head for this long. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private final CommitLog log;
  private final PageReplay replay;
  private final Deadline lifetime;
  private final HeaderWriteTracker headerWrites;
  private final List<SliceWriter> writers = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Boolean> nextProgress = new CompletableFuture<>();
  private volatile long lastCurrentNanos = System.nanoTime();
  private volatile boolean hasReachedHead;
  private volatile long headNumber;
  private volatile long horizon;

  /** The end of the last page that {@link #headerWrites} has received. */
  private @Nullable LogPosition trackedPosition;

  public ViewFollower(ViewEnvironment environment, BuildSettings settings, Deadline lifetime) {
    log = environment.log();
    this.lifetime = lifetime;
    headerWrites = new HeaderWriteTracker(environment.federation());
    replay = new PageReplay(environment, settings);
  }

  public HeaderWriteTracker getHeaderWrites() {
    return headerWrites;
  }

  /** Follows for a slice from now on. Its position must be in the log. */
  public void addSlice(Slice slice) {
    writers.add(replay.createWriter(slice));
  }

  /**
   * Replays the log for a new slice on this thread, so that the others do not wait for it, and then
   * follows for it.
   */
  public void catchUpAndAddSlice(Slice slice) {
    SliceWriter writer = replay.createWriter(slice);
    long targetNumber = log.readSnapshot(lifetime).number();
    while (!slice.isClosed() && slice.getState().position().number() < targetNumber) {
      targetNumber =
          replay
              .replayPage(
                  () -> List.of(writer), slice.getRange(), slice.getState().position(), lifetime)
              .headNumber();
    }
    writers.add(writer);
  }

  /** Returns whether the slices have been current at some time. */
  public boolean hasReachedHead() {
    return hasReachedHead;
  }

  /** Returns the newest commit that this process knows of. */
  public long getHeadNumber() {
    return Math.max(headNumber, log.getKnownPosition().number());
  }

  /** Waits while {@code isLagging} holds, for at most {@code timeoutNanos}. */
  public void awaitProgress(BooleanSupplier isLagging, long timeoutNanos) {
    long startNanos = System.nanoTime();
    try {
      for (CompletableFuture<Boolean> progress = nextProgress;
          isLagging.getAsBoolean() && startNanos - lastCurrentNanos < STALL_TIMEOUT.toNanos();
          progress = nextProgress) {
        log.expectCommit(headNumber + 1);
        progress.get(timeoutNanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
      }
    } catch (TimeoutException | ExecutionException _) {
      // The caller reports the lagging slices as uncovered.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  List<SliceWriter> listWriters() {
    writers.removeIf(writer -> writer.getSlice().isClosed());
    return List.copyOf(writers);
  }

  /** Deletes the history below the log's horizon, on the caller's thread and in short steps. */
  public void expireHistory() {
    long expired = horizon;
    for (SliceWriter writer : listWriters()) {
      Slice slice = writer.getSlice();
      slice.runOrDiscard(
          () -> {
            slice.expireVersions(expired);
            writer.expireDocuments(expired);
          });
    }
  }

  /** Runs until the lifetime ends. */
  public void followLog() {

    String lastFailure = "";
    while (!lifetime.isExpired()) {
      try {
        followPage();
      } catch (RuntimeException e) {
        if (!lifetime.isExpired() && !lastFailure.equals(e.toString())) {
          lastFailure = e.toString();
          LOG.warn("The views cannot follow the commit log: {}", lastFailure);
        }
        pauseUnlessStopped();
      }
    }
    // Ends the wait of the gap filler.
    nextProgress.complete(true);
  }

  private void followPage() {
    List<Slice> slices = Lists.transform(listWriters(), SliceWriter::getSlice);
    boolean tracksHeaders = headerWrites.hasRanges();
    if (slices.isEmpty() && !tracksHeaders) {
      recordCurrent();
      pauseUnlessStopped();
      return;
    }
    LogPosition after =
        Stream.concat(
                slices.stream().map(slice -> slice.getState().position()),
                Stream.ofNullable(trackedPosition))
            .min(Comparator.comparingLong(LogPosition::number))
            .orElseGet(log::getKnownPosition);
    IdRange range =
        tracksHeaders
            ? IdRange.ALL
            : slices.stream().map(Slice::getRange).reduce(IdRange::span).orElseThrow();
    try {
      CommitPage page = replay.replayPage(this::listWriters, range, after, lifetime);
      if (tracksHeaders) {
        headerWrites.addPage(after.number(), page);
        trackedPosition = page.position();
      }

      headNumber = page.headNumber();
      if (page.position().number() >= page.headNumber()) {
        recordCurrent();
      }
      horizon = page.horizon();
    } catch (CommitsExpiredException e) {
      trackedPosition = null;
      slices.stream()
          .filter(slice -> slice.getState().position().number() < e.getOldestPosition())
          .forEach(slice -> slice.discard(String.valueOf(e.getMessage())));
      throw e;
    } catch (LogDivergedException e) {
      trackedPosition = null;
      slices.forEach(slice -> slice.discard(String.valueOf(e.getMessage())));
      throw e;
    } finally {
      CompletableFuture<Boolean> progress = nextProgress;
      nextProgress = new CompletableFuture<>();
      progress.complete(true);
    }
  }

  /**
   * The cancelled call may have consumed the wake-up, and requests wait for this thread's end
   * during a change of the definition.
   */
  private void pauseUnlessStopped() {
    if (!lifetime.isExpired()) {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private void recordCurrent() {
    lastCurrentNanos = System.nanoTime();
    hasReachedHead = true;
  }

  /** Returns a future that completes after the next page. */
  CompletableFuture<Boolean> getNextProgress() {
    return nextProgress;
  }
}
