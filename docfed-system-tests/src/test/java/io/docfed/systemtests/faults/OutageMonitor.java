package io.docfed.systemtests.faults;

import io.docfed.benchmark.history.Event;
import io.docfed.benchmark.history.Event.Outage;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.ClusterFile.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Collects the outages of a run: the injected ones, and those that probes of every node find. On a
 * busy machine a node can stall without a fault, and a mediator is then right to name it.
 */
final class OutageMonitor implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  /** A mediator tolerates a second of silence, so it cannot report a shorter stall. */
  private static final long MAX_PROBE_GAP_MICROS = 800_000;

  /** The time that a mediator has to notice the end of an outage. */
  private static final long GRACE_MICROS = 2_000_000;

  private final HistoryFile history;
  private final ClusterConnection connection;
  private final Queue<Outage> outages = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<Void>> probes;
  private volatile boolean isClosed;

  OutageMonitor(ClusterFile clusterFile, HistoryFile history) throws IOException {
    this.history = history;
    connection = new ClusterConnection(ClusterConfig.load(clusterFile.path()));
    probes =
        clusterFile.nodes().stream()
            .filter(node -> !node.role().equals("view"))
            .map(
                node ->
                    executor.<Void>submit(
                        () -> {
                          probeUntilClosed(node);
                          return null;
                        }))
            .toList();
  }

  void addOutage(long start, long end, String component) {
    outages.add(new Outage(start, end + GRACE_MICROS, component));
  }

  private void probeUntilClosed(Node node) throws InterruptedException {
    String component = node.source() == null ? node.role() : node.source();
    long lastReadyMicros = history.getTimeMicros();
    boolean isDown = false;
    while (!isClosed) {
      Thread.sleep(PROBE_INTERVAL);
      boolean isReady = connection.probeNode(connection.getConfig().getNode(node.name())) == null;
      long nowMicros = history.getTimeMicros();
      isDown |= !isReady || nowMicros - lastReadyMicros > MAX_PROBE_GAP_MICROS;
      if (isDown && (isReady || isClosed)) {
        System.out.printf(
            "%8.3f s  %s was down since %.3f s%n",
            nowMicros / 1e6, node.name(), lastReadyMicros / 1e6);
        addOutage(lastReadyMicros, nowMicros, component);
        isDown = false;
      }
      lastReadyMicros = isReady ? nowMicros : lastReadyMicros;
    }
  }

  /** Appends the outages to the history. */
  @Override
  public void close() throws ExecutionException {
    isClosed = true;
    executor.close();
    connection.close();
    for (Future<Void> probe : probes) {
      if (probe.state() != Future.State.SUCCESS) {
        throw new ExecutionException(probe.exceptionNow());
      }
    }
    history.append(new Event.OutageList(List.copyOf(outages)));
  }
}
