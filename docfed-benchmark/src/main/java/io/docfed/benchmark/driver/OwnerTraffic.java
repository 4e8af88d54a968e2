package io.docfed.benchmark.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.owner.OwnerSession;
import io.docfed.benchmark.owner.OwnerTransaction;
import io.docfed.benchmark.owner.OwnerTransactionGenerator;
import io.docfed.benchmark.report.Completion;
import io.docfed.benchmark.report.Outcome;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.benchmark.report.RunReport;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Commits the owners' transactions in their databases at Poisson times, and measures how long after
 * its commit a query shows a transaction.
 */
final class OwnerTraffic implements AutoCloseable {
  /** The transactions whose visibility is measured, for each second. */
  private static final double PROBE_RATE = 20;

  private static final Duration PROBE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Map<String, Integer> CONNECTION_COUNTS =
      Map.of("tariff", 16, "treasury", 16);
  private static final int DEFAULT_CONNECTION_COUNT = 2;

  /**
   * One dossier's transactions share a connection, because they would wait for its locks anyway.
   */
  private record Worker(ExecutorService executor, OwnerSession session) {}

  private final Workload workload;
  private final RunRecorder recorder;
  private final BlockingClient client;
  private final OwnerTransactionGenerator generator;
  private final Map<String, List<Worker>> workersBySource = new HashMap<>();

  /** The ports of the dossiers that amendments have moved. */
  private final Map<Long, String> movedPorts = new ConcurrentHashMap<>();

  private final ExecutorService tasks = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Thread> schedulers = new ArrayList<>();

  /** Starts the traffic, which continues until the recorder's end time. */
  OwnerTraffic(Workload workload, RunRecorder recorder, SplittableRandom random) {
    this.workload = workload;
    this.recorder = recorder;
    client = new BlockingClient(workload.target(), workload.settings().timeout());
    generator = new OwnerTransactionGenerator(workload.data());
    double rate = workload.settings().ownerRate();
    if (rate > 0) {
      workload.target().owners().getSourceNames().forEach(this::createWorkers);
      SplittableRandom probeRandom = random.split();
      startScheduler(
          rate,
          random,
          time -> {
            OwnerTransaction transaction = generator.drawTransaction(random);
            tasks.execute(() -> recordCommit(transaction, time));
          });
      startScheduler(
          Math.min(rate, PROBE_RATE),
          probeRandom,
          time -> {
            // Other transactions hardly ever change an old dossier, and so its version.
            long id = 1 + probeRandom.nextLong(Math.ceilDiv(workload.data().getDossierCount(), 2));
            OwnerTransaction transaction = generator.drawTransaction(id, probeRandom);
            tasks.execute(() -> probeVisibility(transaction, time));
          });
    }
  }

  private void createWorkers(String sourceName) {
    List<Worker> workers = new ArrayList<>();
    while (workers.size() < CONNECTION_COUNTS.getOrDefault(sourceName, DEFAULT_CONNECTION_COUNT)) {
      workers.add(
          new Worker(
              Executors.newSingleThreadExecutor(Thread.ofVirtual().factory()),
              new OwnerSession(workload.target().owners(), sourceName)));
    }
    workersBySource.put(sourceName, workers);
  }

  private void startScheduler(double rate, RandomGenerator random, LongConsumer action) {
    Runnable scheduler =
        () -> {
          for (long time = recorder.getStartTime();
              time - recorder.getEndTime() < 0;
              time += (long) (random.nextExponential() * 1e9 / rate)) {
            HugeFetcher.sleepUntil(time);
            action.accept(time);
          }
        };
    schedulers.add(Thread.ofPlatform().daemon().name("owner-scheduler").start(scheduler));
  }

  private void recordCommit(OwnerTransaction transaction, long scheduledTime) {
    Completion completion = commitTransaction(transaction, scheduledTime);
    if (completion != null) {
      recorder.recordRequest(
          RunReport.OWNER_COMMIT_SERIES, scheduledTime, System.nanoTime(), completion);
    }
  }

  /** Returns null if the transaction's source is not live. */
  private @Nullable Completion commitTransaction(OwnerTransaction transaction, long scheduledTime) {
    long id = transaction.dossierId();
    while (true) {
      List<Worker> workers = workersBySource.get(findSource(transaction));
      if (workers == null) {
        return null;
      }
      Worker worker = workers.get((int) (id % workers.size()));
      Completion completion =
          CompletableFuture.supplyAsync(
                  () -> runStatement(worker.session(), transaction, scheduledTime),
                  worker.executor())
              .join();
      if (completion.outcome() != Outcome.OK || completion.rowCount() > 0) {
        return completion;
      }
      try {
        // The rows are at another port, or an amendment is moving them there.
        LockSupport.parkNanos(PROBE_POLL_INTERVAL.toNanos());
        movedPorts.put(id, readField(id, "port").asText());
      } catch (IOException e) {
        return Completion.ofMiss(Outcome.UNAVAILABLE, String.valueOf(e.getMessage()));
      }
    }
  }

  private Completion runStatement(
      OwnerSession session, OwnerTransaction transaction, long scheduledTime) {
    if (isLate(scheduledTime)) {
      return Completion.ofMiss(Outcome.LATE, "the transaction did not commit within the timeout");
    }
    try {
      return Completion.ofSuccess(session.call(transaction::commit), 0);
    } catch (SQLException e) {
      return Completion.ofMiss(Outcome.ERROR, String.valueOf(e.getMessage()));
    }
  }

  private boolean isLate(long startTime) {
    return System.nanoTime() - startTime > workload.settings().timeout().toNanos();
  }

  private String findSource(OwnerTransaction transaction) {
    long id = transaction.dossierId();
    return transaction
        .column()
        .getSource(
            movedPorts.getOrDefault(
                id, CodeLists.PORTS.get(workload.data().generatePortIndex(id))));
  }

  /**
   * Records the time from the database's acknowledgement to the first answer that has the commit.
   */
  private void probeVisibility(OwnerTransaction transaction, long scheduledTime) {
    long delayNanos = 0;
    Completion completion;
    try {
      long oldVersion = readField(transaction.dossierId(), "_version").asLong();
      completion = commitTransaction(transaction, System.nanoTime());
      if (completion == null || completion.outcome() != Outcome.OK) {
        return;
      }
      long commitTime = System.nanoTime();
      do {
        LockSupport.parkNanos(PROBE_POLL_INTERVAL.toNanos());
      } while (readField(transaction.dossierId(), "_version").asLong() == oldVersion
          && !isLate(commitTime));
      delayNanos = System.nanoTime() - commitTime;
    } catch (IOException e) {
      completion = Completion.ofMiss(Outcome.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
    recorder.recordRequest(
        RunReport.OWNER_VISIBILITY_SERIES,
        scheduledTime,
        scheduledTime + delayNanos,
        recorder.applyTimeout(delayNanos, completion));
  }

  /** Reads the whole dossier, so that every source must have reached the answer's snapshot. */
  private JsonNode readField(long id, String name) throws IOException {
    return client
        .runQuery(
            Map.of(
                "sql",
                "SELECT * FROM dossiers WHERE dossier_id = $1",
                "parameters",
                List.of(id),
                "max_collection_size",
                1))
        .path("rows")
        .path(0)
        .path(name);
  }

  /** Waits for the transactions in progress. */
  @Override
  public void close() {
    schedulers.forEach(Uninterruptibles::joinUninterruptibly);
    tasks.close();
    for (Worker worker : Iterables.concat(workersBySource.values())) {
      worker.executor().close();
      worker.session().close();
    }
  }
}
