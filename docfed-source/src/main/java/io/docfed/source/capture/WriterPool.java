package io.docfed.source.capture;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * The idle connections of an {@link OwnerWriter}, and the limit of its open transactions.
 * Thread-safe.
 */
public final class WriterPool<C> implements AutoCloseable {
  private static final int MAX_OPEN_TRANSACTIONS = 16;
  private static final int MAX_IDLE_CONNECTIONS = 8;
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(1);

  private final Source source;
  private final Consumer<C> connectionCloser;
  private final Semaphore permits = new Semaphore(MAX_OPEN_TRANSACTIONS, true);
  private final Deque<C> idleConnections = new ArrayDeque<>();
  private boolean isClosed;

  public WriterPool(Source source, Consumer<C> connectionCloser) {
    this.source = source;
    this.connectionCloser = connectionCloser;
  }

  /** Admits a transaction, or throws OVERLOADED. */
  public void acquirePermit() {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, PERMIT_TIMEOUT)) {
      throw createOverloaded("it has %d open transactions".formatted(MAX_OPEN_TRANSACTIONS));
    }
  }

  public void releasePermit() {
    permits.release();
  }

  public DocfedException createOverloaded(String reason) {
    return new DocfedException(ErrorCode.OVERLOADED, "source %s: %s".formatted(source, reason));
  }

  public synchronized Optional<C> pollConnection() {
    return Optional.ofNullable(idleConnections.pollFirst());
  }

  public void returnConnection(C connection) {
    synchronized (this) {
      if (!isClosed && idleConnections.size() < MAX_IDLE_CONNECTIONS) {
        idleConnections.addFirst(connection);
        return;
      }
    }
    connectionCloser.accept(connection);
  }

  public void closeIdleConnections() {
    List<C> closed;
    synchronized (this) {
      closed = List.copyOf(idleConnections);
      idleConnections.clear();
    }
    closed.forEach(connectionCloser);
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    closeIdleConnections();
  }
}
