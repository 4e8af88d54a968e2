package io.docfed.peers;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.owner.OwnerDatabases;
import io.docfed.benchmark.owner.OwnerTransaction;
import io.docfed.benchmark.owner.OwnerTransactionGenerator;
import io.docfed.benchmark.report.CpuMeter;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.peers.ArrivalSchedule.Arrival;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** Commits the owners' transactions of {@code docfed bench} without a cluster. */
final class OwnerDriver implements AutoCloseable {
  private final OwnerDatabases databases;
  private final CustomsGenerator data;
  private final OwnerTransactionGenerator generator;
  private final Map<String, Deque<Connection>> idleConnections = new ConcurrentHashMap<>();

  OwnerDriver(OwnerDatabases databases, CustomsGenerator data) {
    this.databases = databases;
    this.data = data;
    generator = new OwnerTransactionGenerator(data);
  }

  /**
   * Returns the commits a second. At rate 0 the loop is closed, and the dossiers are uniform, so
   * that the server limits the rate, and no row lock.
   */
  double runTraffic(int clientCount, double rate, Duration duration)
      throws InterruptedException, ExecutionException {
    RunRecorder recorder =
        new RunRecorder(
            Duration.ZERO, duration, PeerDriver.TIMEOUT, new CpuMeter(Map.of(), Set.of()));
    ArrivalSchedule schedule = new ArrivalSchedule(recorder, rate, new SplittableRandom());
    Callable<Long> client =
        () -> {
          long commitCount = 0;
          for (Arrival arrival = schedule.awaitArrival();
              arrival != null && System.nanoTime() - recorder.getEndTime() < 0;
              arrival = schedule.awaitArrival()) {
            commitCount += commitTransaction(arrival.random(), rate == 0) ? 1 : 0;
          }
          return commitCount;
        };
    long commitCount = 0;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Long> result : executor.invokeAll(Collections.nCopies(clientCount, client))) {
        commitCount += result.get();
      }
    }
    return commitCount * 1000.0 / duration.toMillis();
  }

  /** Returns false if the drawn transaction belongs to a source that is not among the databases. */
  private boolean commitTransaction(RandomGenerator random, boolean isUniform) throws SQLException {
    OwnerTransaction transaction =
        isUniform
            ? generator.drawTransaction(1 + random.nextLong(data.getDossierCount()), random)
            : generator.drawTransaction(random);
    String sourceName =
        transaction
            .column()
            .getSource(CodeLists.PORTS.get(data.generatePortIndex(transaction.dossierId())));
    if (!databases.getSourceNames().contains(sourceName)) {
      return false;
    }
    Deque<Connection> idle =
        idleConnections.computeIfAbsent(sourceName, _ -> new ConcurrentLinkedDeque<>());
    Connection connection = idle.pollFirst();
    if (connection == null) {
      connection = databases.connect(sourceName);
    }
    try {
      return transaction.commit(connection) > 0;
    } finally {
      idle.addFirst(connection);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Deque<Connection> connections : idleConnections.values()) {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }
}
