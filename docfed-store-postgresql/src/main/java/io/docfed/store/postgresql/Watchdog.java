package io.docfed.store.postgresql;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.PGStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels the statements whose deadline has ended, and closes the connections that have become
 * unresponsive, or whose server has stopped responding.
 *
 * <p>A cancel request costs the server a new process, so a statement that ends before the next
 * check is left alone.
 */
final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final int CHECK_INTERVAL_MILLIS = 100;
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CANCEL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A backend that ignores this many cancel requests is paused. */
  private static final int MAX_CANCEL_COUNT = 4;

  /** How many probes in a row must find both ends waiting for each other. */
  private static final int IDLE_PROBE_COUNT = 2;

  /** The same while a statement sends or receives data, which a slow network also explains. */
  private static final int TRANSFER_PROBE_COUNT = 10;

  /** A backend that does not exist is idle too. The state is null while a backend works. */
  private static final String BACKEND_QUERY =
      """
      SELECT pid, CASE WHEN a.pid IS NULL THEN 'missing' WHEN wait_event_type = 'Client' THEN state_change::text END,
        state IS DISTINCT FROM 'active'
      FROM unnest({}) pid LEFT JOIN pg_stat_activity a USING (pid) WHERE pg_backend_pid() = {}""";

  /** What the server knows of a connection. The wait is null unless it waits for the client. */
  private record Backend(long pid, @Nullable String clientWait, boolean isIdle) {}

  /** One use of a connection. */
  final class Watch {
    private final Connection connection;
    private final Deadline deadline;
    private final long startNanos = System.nanoTime();
    private long nextCancelNanos = startNanos;
    private final Thread thread = Thread.currentThread();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private int cancelCount;
    private @Nullable Backend lastBackend;
    private int silentProbeCount;
    private boolean isInterrupted;

    private Watch(Connection connection, Deadline deadline) {
      this.connection = connection;
      this.deadline = deadline;
    }

    /**
     * Returns whether the connection was cancelled or closed, so that it must not be used again.
     */
    @CanIgnoreReturnValue
    synchronized boolean finish() {
      watches.remove(this);
      completion.complete(true);
      return isInterrupted;
    }

    private synchronized boolean tryInterrupt() {
      isInterrupted = !completion.isDone();
      return isInterrupted;
    }

    /** Returns 0, which no backend has, once the connection is back in the pool. */
    private long getBackendPid() {
      try {
        return connection.unwrap(PGConnection.class).getBackendPID();
      } catch (SQLException e) {
        return 0;
      }
    }

    /** Records a probe's finding, and returns whether the connection has become unresponsive. */
    private synchronized boolean recordProbe(Backend backend) {
      // An idle backend is no fault while the work computes its next statement.
      boolean isSilent =
          backend.clientWait() != null
              && Arrays.stream(thread.getStackTrace())
                  .anyMatch(frame -> frame.getClassName().equals(PGStream.class.getName()));
      silentProbeCount = !isSilent ? 0 : backend.equals(lastBackend) ? silentProbeCount + 1 : 1;
      lastBackend = backend;
      return silentProbeCount >= (backend.isIdle() ? IDLE_PROBE_COUNT : TRANSFER_PROBE_COUNT);
    }

    private void cancelStatement() {
      try {
        if (tryInterrupt()) {
          connection.unwrap(PGConnection.class).cancelQuery();
        }
      } catch (SQLException e) {
        LOG.debug("Cancelling a statement failed", e);
      }
    }

    private void abortConnection() {
      try {
        if (tryInterrupt()) {
          connection.abort(Runnable::run);
        }
      } catch (SQLException e) {
        LOG.debug("Closing a connection failed", e);
      }
    }
  }

  private final Endpoint endpoint;
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("database-watchdog").factory());
  private final Future<?> checks;
  private volatile long probeNanos = System.nanoTime();

  Watchdog(Endpoint endpoint) {
    this.endpoint = endpoint;
    checks =
        timer.scheduleWithFixedDelay(
            this::checkWatches, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  Watch watch(Connection connection, Deadline deadline) {
    Watch watch = new Watch(connection, deadline);
    watches.add(watch);
    return watch;
  }

  /** Returns a future that completes when the oldest current use of a connection has ended. */
  CompletableFuture<Boolean> getOldestCompletion() {
    return watches.stream()
        .min(Comparator.comparingLong(watch -> watch.startNanos))
        .map(watch -> watch.completion.copy())
        .orElseGet(() -> CompletableFuture.completedFuture(true));
  }

  private void checkWatches() {
    long nowNanos = System.nanoTime();
    for (Watch watch : watches) {
      // The server ignores a request that arrives before its statement, so it is repeated.
      if (watch.deadline.isExpired() && nowNanos - watch.nextCancelNanos >= 0) {
        watch.nextCancelNanos = nowNanos + CANCEL_INTERVAL_NANOS;
        Thread.startVirtualThread(
            ++watch.cancelCount > MAX_CANCEL_COUNT
                ? watch::abortConnection
                : watch::cancelStatement);
      }
      if (nowNanos - watch.startNanos > PROBE_INTERVAL_NANOS
          && nowNanos - probeNanos > PROBE_INTERVAL_NANOS
          && !isProbing.getAndSet(true)) {
        Thread.startVirtualThread(this::probeServer);
      }
    }
  }

  /**
   * Distinguishes a slow statement from a paused or partitioned server. Any reply, even an error,
   * is proof.
   */
  private void probeServer() {
    List<Watch> waiting = List.copyOf(watches);
    try (Connection probe = endpoint.connect()) {
      probe.setNetworkTimeout(
          Runnable::run, (int) TimeUnit.NANOSECONDS.toMillis(2 * PROBE_INTERVAL_NANOS));
      abortSilentConnections(probe, waiting);
    } catch (SQLException e) {
      if (e.getSQLState() == null || e.getSQLState().startsWith("08")) {
        LOG.warn("The database {} does not respond: {}", endpoint, e.getMessage());
        waiting.forEach(Watch::abortConnection);
      }
    } finally {
      probeNanos = System.nanoTime();
      isProbing.set(false);
    }
  }

  /** Finds nothing behind a pooler, whose process ids are not the server's. */
  private void abortSilentConnections(Connection probe, List<Watch> waiting) throws SQLException {
    Multimap<Long, Watch> watchesByPid = Multimaps.index(waiting, Watch::getBackendPid);
    List<Backend> backends =
        Sql.of(
                BACKEND_QUERY,
                Sql.bind(Longs.toArray(watchesByPid.keySet()), "bigint[]"),
                probe.unwrap(PGConnection.class).getBackendPID())
            .queryRows(
                probe, row -> new Backend(row.getLong(1), row.getString(2), row.getBoolean(3)));
    for (Backend backend : backends) {
      for (Watch watch : watchesByPid.get(backend.pid())) {
        if (watch.recordProbe(backend) && watch.tryInterrupt()) {
          LOG.warn("Closing a connection to {} that has stopped responding", endpoint);
          watch.abortConnection();
          // The server would keep the session and its locks.
          Sql.of(
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {} AND state_change::text = {}",
                  Sql.bindLong(backend.pid()),
                  Sql.bind(String.valueOf(backend.clientWait()), "text"))
              .execute(probe);
        }
      }
    }
  }

  @Override
  public void close() {
    checks.cancel(false);
    timer.shutdown();
  }
}
