package io.docfed.store.mysql.amendment;

import io.docfed.source.capture.ChangeEvent;
import io.docfed.store.mysql.catalog.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes the mapped rows of this node's prepared transactions from the stream to their writers.
 * Only the binary log tells what the owner's triggers have written. Thread-safe.
 */
public final class LoggedPrepares {
  /**
   * What a prepared transaction has written.
   *
   * @param reachesOtherSource whether it has written a table that only other live sources map
   */
  record Writes(List<ChangeEvent> changes, boolean reachesOtherSource) {}

  private final Set<TableName> otherSourcesTables;
  private final Map<String, CompletableFuture<Writes>> futuresByName = new ConcurrentHashMap<>();

  /** The names of the tables are in lower case. */
  public LoggedPrepares(Set<TableName> otherSourcesTables) {
    this.otherSourcesTables = otherSourcesTables;
  }

  /** Call it before the prepare, and cancel the result once it is not needed. */
  CompletableFuture<Writes> expectPrepare(String name) {
    CompletableFuture<Writes> future = new CompletableFuture<>();
    futuresByName.put(name, future);
    var _ = future.whenComplete((_, _) -> futuresByName.remove(name, future));
    return future;
  }

  public void recordPrepare(String name, List<ChangeEvent> changes, Set<TableName> unmappedTables) {
    CompletableFuture<Writes> future = futuresByName.get(name);
    if (future != null) {
      future.complete(
          new Writes(
              List.copyOf(changes),
              unmappedTables.stream()
                  .map(TableName::toLowerCase)
                  .anyMatch(otherSourcesTables::contains)));
    }
  }
}
