package io.docfed.mediator.warmup;

import io.docfed.mediator.query.QueryService;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.planner.cost.FederationStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the query path before clients arrive, guided by the workload profile that the mediator
 * saves. The profile is only a hint: without a readable one, the statements come from the catalog.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final long SAVE_INTERVAL_SECONDS = 30;
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(3);

  /** The first statement loads classes in every node, which takes seconds on a busy machine. */
  private static final Duration STATISTICS_TIMEOUT = Duration.ofSeconds(15);

  private static final int MAX_REPLAYED_COUNT = 10_000;

  /**
   * One statement is replayed for this many served, so a mediator with little traffic starts at
   * once.
   */
  static final int SERVED_PER_REPLAYED = 8;

  private static final int MAX_SAMPLED_COUNT = 5_000;

  /** One sample statement runs for this many documents, so a small federation starts at once. */
  private static final int DOCUMENTS_PER_SAMPLED = 200;

  /** Bounds the load that the replay adds to sources that are serving other mediators. */
  private static final int CONCURRENCY = 4;

  private final Federation federation;
  private final StatementRecorder recorder;
  private final Supplier<FederationStatistics> statisticsSupplier;
  private final ScheduledExecutorService saver =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("profile-saver").factory());
  private volatile @Nullable Path profileFile;
  private long savedCount;

  public WarmUp(
      Federation federation,
      QueryService queries,
      Supplier<FederationStatistics> statisticsSupplier) {
    this.federation = federation;
    this.statisticsSupplier = statisticsSupplier;
    recorder = new StatementRecorder(queries);
  }

  /** Returns the service for clients, whose statements form the profile. */
  public QueryService getRecordingService() {
    return recorder;
  }

  /** Reads the profile in file, if there is one, and saves the profile there from then on. */
  public void openProfile(Path file) {
    try {
      WorkloadProfile profile = WorkloadProfile.read(file);
      // A statement that crashes the process must not do so at every start.
      Files.delete(file);
      recorder.restore(profile.statements(), profile.statementCount());

    } catch (NoSuchFileException _) {
      LOG.debug("Starting cold, because {} does not exist", file);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Starting cold, because {} is unusable: {}", file, e.toString());
    }
    profileFile = file;
    var _ =
        saver.scheduleWithFixedDelay(
            this::saveProfile, SAVE_INTERVAL_SECONDS, SAVE_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Returns whether this or a previous run has served enough statements to replay them. */
  public boolean hasProfile() {
    return recorder.getRecordedCount() >= SERVED_PER_REPLAYED;
  }

  /**
   * Runs statements, for at most timeout: those of the profile, or sample statements if the profile
   * is too small.
   *
   * @return how many statements succeeded
   * @throws DocfedException if a source or the commit log does not answer at the start
   */
  public long run(Duration timeout, StatementSender sender) {
    long startNanos = System.nanoTime();
    Deadline deadline = Deadline.after(timeout);
    if (!loadStatistics(sender)) {
      throw new DocfedException(
          ErrorCode.TIMEOUT, "no warm-up, because a source or the commit log does not answer");
    }
    long replayedCount = replayStatements(sender, deadline);
    LOG.info(
        "Warmed up with {} statements in {} ms",
        replayedCount,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return replayedCount;
  }

  /** Returns false if a source or the commit log does not answer. */
  private boolean loadStatistics(StatementSender sender) {
    StatementReplay probe =
        new StatementReplay(
            sender,
            List.of(SampleStatements.createProbe(federation)),
            STATISTICS_TIMEOUT,
            Deadline.after(STATISTICS_TIMEOUT));
    BooleanSupplier isLoaded =
        () -> probe.getReplayedCount() > 0 && statisticsSupplier.get().isComplete();
    probe.replayUntil(isLoaded, 1);
    return isLoaded.getAsBoolean();
  }

  private long replayStatements(StatementSender sender, Deadline deadline) {
    FederationStatistics statistics = statisticsSupplier.get();
    long recordedTarget =
        Math.min(MAX_REPLAYED_COUNT, recorder.getRecordedCount() / SERVED_PER_REPLAYED);
    long sampleTarget =
        Math.min(MAX_SAMPLED_COUNT, (long) statistics.documentCount() / DOCUMENTS_PER_SAMPLED);
    StatementReplay replay =
        new StatementReplay(
            sender,
            recordedTarget >= sampleTarget
                ? recorder.listStatements()
                : SampleStatements.drawAll(federation, statistics, StatementRecorder.CAPACITY),
            STATEMENT_TIMEOUT,
            deadline);
    replay.replayUntil(
        () -> replay.getReplayedCount() >= Math.max(recordedTarget, sampleTarget), CONCURRENCY);
    return replay.getReplayedCount();
  }

  private synchronized void saveProfile() {
    Path file = profileFile;
    long recordedCount = recorder.getRecordedCount();
    if (file == null || recordedCount == savedCount) {
      return;
    }
    try {
      new WorkloadProfile(recordedCount, recorder.listStatements()).write(file);
      savedCount = recordedCount;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot save the workload profile {}: {}", file, e.toString());
    }
  }

  /** Saves the profile. */
  @Override
  public void close() {
    saver.close();
    saveProfile();
  }
}
