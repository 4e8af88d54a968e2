package io.docfed.source.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs the parts of a load at the same time. */
public final class LoadTasks {
  public static final Executor NEW_THREADS =
      task -> Thread.ofPlatform().daemon().name("capture-load").start(task);

  private LoadTasks() {}

  /**
   * Returns the results in order, or throws the first failure. All tasks have ended in both cases.
   */
  public static <T> List<T> callAll(Executor executor, List<Supplier<T>> tasks) {
    if (tasks.size() == 1) {
      return List.of(tasks.getFirst().get());
    }
    List<CompletableFuture<T>> futures =
        tasks.stream().map(task -> CompletableFuture.supplyAsync(task, executor)).toList();
    try {
      CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
    return futures.stream().map(CompletableFuture::resultNow).toList();
  }
}
