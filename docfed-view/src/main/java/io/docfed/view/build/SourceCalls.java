package io.docfed.view.build;

import io.docfed.model.catalog.Shard;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends subqueries at one snapshot. */
public record SourceCalls(SourceClient client, SourceClient.CallOptions options) {
  <R> R call(Shard shard, Subquery<R> subquery) {
    return options.deadline().await(client.send(shard, subquery, options)).result();
  }

  /** Starts a task that mostly waits for calls. */
  <R> CompletableFuture<R> start(Supplier<R> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  /** Applies the function to all inputs concurrently, and returns the results in order. */
  <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
    return inputs.stream().map(input -> start(() -> function.apply(input))).toList().stream()
        .map(options.deadline()::await)
        .toList();
  }
}
