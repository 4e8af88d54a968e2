package io.docfed.commitlog.raft;

import static com.google.common.base.Preconditions.checkState;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.TestAmendments;
import io.docfed.model.Deadline;
import io.docfed.storage.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Measures three log processes alone. journal/quorum-reads.md has the command and the figures. */
final class CommitLogBenchmark {
  private static final int SECONDS_PER_LOAD = 8;
  private static final int FAILOVER_COUNT = 8;
  private static final int FAILOVER_TRIAL_MILLIS = 6000;

  private final LogProcesses cluster;
  private final CommitLog log;
  private final AtomicLong idCounter = new AtomicLong();

  private CommitLogBenchmark(LogProcesses cluster) {
    this.cluster = cluster;
    log = cluster.connect();
  }

  /** Arguments: any of {@code reads}, {@code writes} and {@code failover}. */
  public static void main(String[] arguments) throws Exception {
    Path root = Files.createTempDirectory("commit-log-benchmark");
    try (LogProcesses cluster = new LogProcesses(root)) {
      long start = System.nanoTime();
      cluster.startAll();
      System.out.printf(
          "ready after %d ms and %d ms of CPU%n",
          (System.nanoTime() - start) / 1_000_000, cluster.getCpuTime().toMillis());
      CommitLogBenchmark benchmark = new CommitLogBenchmark(cluster);
      for (String name : arguments) {
        benchmark.runPart(name);
      }
    } finally {
      DurableFiles.deleteDirectory(root);
    }
  }

  private void runPart(String name) throws Exception {
    switch (name) {
      case "reads" -> {
        for (int rate : List.of(10_000, 10_000, 1500, 10_000, 1)) {
          runLoad("reads", rate, () -> log.readHead(Deadline.createUnlimited()));
        }
      }
      case "writes" -> {
        for (int rate : List.of(2000, 2000, 2000, 200, 2000)) {
          runLoad("reads + commits", rate, this::commitUpdate);
        }
      }
      case "failover" -> {
        measureFailover(true);
        measureFailover(false);
      }
      default -> throw new IllegalArgumentException("unknown part " + name);
    }
  }

  private void commitUpdate() {
    long id = idCounter.incrementAndGet();
    TestAmendments.commitUpdate(log, id + "x".repeat(200), id, "east");
  }

  /** Open loop with Poisson arrivals. Latency counts from the scheduled time. */
  private void runLoad(String name, int rate, Runnable operation) {
    long[] latencies = new long[rate * SECONDS_PER_LOAD];
    Duration serverCpu = cluster.getCpuTime();
    Duration clientCpu = getOwnCpuTime();
    long start = System.nanoTime();
    Random random = new Random();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long time = start;
      for (int i = 0; i < latencies.length; i++) {
        time += (long) (random.nextExponential() * 1e9 / rate);
        long scheduled = time;
        int index = i;
        while (System.nanoTime() < scheduled) {
          LockSupport.parkNanos(scheduled - System.nanoTime());
        }
        threads.execute(
            () -> {
              operation.run();
              latencies[index] = System.nanoTime() - scheduled;
            });
      }
    }
    double elapsedNanos = (double) (System.nanoTime() - start);
    Arrays.sort(latencies);
    checkState(latencies[0] > 0, "an operation failed");
    System.out.printf(
        "%s at %d/s: p50 %.2f ms, p99 %.2f ms, %.3f cores in 3 nodes, %.3f in the client%n",
        name,
        rate,
        latencies[latencies.length / 2] / 1e6,
        latencies[latencies.length * 99 / 100] / 1e6,
        cluster.getCpuTime().minus(serverCpu).toNanos() / elapsedNanos,
        getOwnCpuTime().minus(clientCpu).toNanos() / elapsedNanos);
  }

  /** Reports the slowest read and the slowest commit around each fault of the leader. */
  private void measureFailover(boolean pauses) throws Exception {
    List<Long> readStalls = new ArrayList<>();
    List<Long> commitStalls = new ArrayList<>();
    for (int i = 0; i < FAILOVER_COUNT; i++) {
      int leader = cluster.waitForLeader();
      Deadline end = Deadline.afterMillis(FAILOVER_TRIAL_MILLIS);
      try (ExecutorService threads = Executors.newCachedThreadPool()) {
        Future<Long> read =
            threads.submit(
                () -> measureSlowest(() -> log.readHead(Deadline.createUnlimited()), 1, end));
        Future<Long> commit = threads.submit(() -> measureSlowest(this::commitUpdate, 5, end));
        Thread.sleep(FAILOVER_TRIAL_MILLIS - 1500);
        cluster.sendSignal(leader, pauses ? "STOP" : "KILL");
        readStalls.add(read.get());
        commitStalls.add(commit.get());
      }
      if (pauses) {
        cluster.sendSignal(leader, "CONT");
      } else {
        cluster.startNode(leader);
      }
      cluster.waitUntilReady();
    }
    Collections.sort(readStalls);
    Collections.sort(commitStalls);
    System.out.printf(
        "%s: slowest read %s ms, slowest commit %s ms%n",
        pauses ? "pause" : "kill", readStalls, commitStalls);
  }

  private static long measureSlowest(Runnable operation, long pauseMillis, Deadline end)
      throws InterruptedException {
    long slowestNanos = 0;
    while (!end.isExpired()) {
      long startNanos = System.nanoTime();
      operation.run();
      slowestNanos = Math.max(slowestNanos, System.nanoTime() - startNanos);
      Thread.sleep(pauseMillis);
    }
    return TimeUnit.NANOSECONDS.toMillis(slowestNanos);
  }

  private static Duration getOwnCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
