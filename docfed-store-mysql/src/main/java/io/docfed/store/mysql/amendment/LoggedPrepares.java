package io.docfed.store.mysql.amendment;

import io.docfed.source.capture.ChangeEvent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes the mapped rows of this node's prepared transactions from the stream to their writers.
 * Only the binary log tells what the owner's triggers have written. Thread-safe.
 */
public final class LoggedPrepares {
  private final Map<String, CompletableFuture<List<ChangeEvent>>> futuresByName =
      new ConcurrentHashMap<>();

  /** Call it before the prepare, and cancel the result once it is not needed. */
  CompletableFuture<List<ChangeEvent>> expectPrepare(String name) {
    CompletableFuture<List<ChangeEvent>> future = new CompletableFuture<>();
    futuresByName.put(name, future);
    var _ = future.whenComplete((_, _) -> futuresByName.remove(name, future));
    return future;
  }

  public void recordPrepare(String name, List<ChangeEvent> changes) {
    CompletableFuture<List<ChangeEvent>> future = futuresByName.get(name);
    if (future != null) {
      future.complete(List.copyOf(changes));
    }
  }
}
