package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Overlaps a blocking call with the caller's other work. */
final class BackgroundCall {
  private BackgroundCall() {}

  /** Runs {@code call} on a virtual thread. The result waits for it, and throws what it threw. */
  static <T extends @Nullable Object> Supplier<T> start(Supplier<T> call) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    return () -> {
      try {
        return result.join();
      } catch (CompletionException e) {
        Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
        throw e;
      }
    };
  }
}
