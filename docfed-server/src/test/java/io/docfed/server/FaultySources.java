package io.docfed.server;

import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Makes the subqueries of one source fail or hang. */
final class FaultySources implements SourceClient {
  private final SourceClient delegate;
  private final Set<CompletableFuture<?>> blockedCalls = ConcurrentHashMap.newKeySet();
  private final Queue<String> calledSources = new ConcurrentLinkedQueue<>();
  private final Set<String> scannedSources = ConcurrentHashMap.newKeySet();
  private volatile String failingSource = "";
  private volatile String blockedSource = "";

  FaultySources(SourceClient delegate) {
    this.delegate = delegate;
  }

  void fail(String source) {
    failingSource = source;
  }

  void blockSource(String source) {
    blockedSource = source;
  }

  void clearFaults() {
    failingSource = "";
    blockedSource = "";
    List.copyOf(blockedCalls)
        .forEach(
            call ->
                call.completeExceptionally(
                    DocfedException.createSourceUnreachable(List.of("hung"), "test")));
  }

  /** Returns the source of each subquery that the action sends, sorted. */
  List<String> recordCalls(Runnable action) {
    calledSources.clear();
    action.run();
    return calledSources.stream().sorted().toList();
  }

  /** Returns the sources to which the action sends a find without bound ids. */
  Set<String> recordScans(Runnable action) {
    scannedSources.clear();
    action.run();
    return Set.copyOf(scannedSources);
  }

  /** Returns the number of hanging subqueries that have not been cancelled. */
  int getBlockedCallCount() {
    blockedCalls.removeIf(CompletableFuture::isDone);
    return blockedCalls.size();
  }

  @Override
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    String source = shard.source().name();
    if (!(subquery instanceof Subquery.Statistics)) {
      calledSources.add(source);
    }
    if (subquery instanceof Subquery.Find find && find.selection().ids() == null) {
      scannedSources.add(source);
    }
    if (source.equals(failingSource)) {
      return CompletableFuture.failedFuture(
          DocfedException.createSourceUnreachable(List.of(source), "test"));
    } else if (source.equals(blockedSource) && !(subquery instanceof Subquery.Statistics)) {
      CompletableFuture<Response<R>> call = new CompletableFuture<>();
      blockedCalls.add(call);
      return call;
    }
    return delegate.send(shard, subquery, options);
  }

  @Override
  public boolean isReachable(Shard shard) {
    return !shard.source().name().equals(failingSource);
  }
}
