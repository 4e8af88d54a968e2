package io.docfed.server.runtime;

import com.google.common.io.CountingOutputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.read.DefinitionChanges;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The runtime of the newest definition that a mediator has loaded. Thread-safe. */
public final class RuntimeHolder {
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration FIRST_RUNTIME_TIMEOUT = Duration.ofSeconds(4);

  private final List<Consumer<MediatorRuntime>> listeners = new ArrayList<>();
  private volatile @Nullable MediatorRuntime current;
  private volatile CompletableFuture<MediatorRuntime> next = new CompletableFuture<>();

  /** Makes later requests use {@code runtime}. */
  public synchronized void publish(MediatorRuntime runtime) {
    CompletableFuture<MediatorRuntime> awaited = next;
    current = runtime;
    next = new CompletableFuture<>();
    awaited.complete(runtime);
    listeners.forEach(listener -> listener.accept(runtime));
  }

  /** Calls the listener with the current runtime, if any, and with each later one. */
  public synchronized void subscribe(Consumer<MediatorRuntime> listener) {
    listeners.add(listener);
    MediatorRuntime runtime = current;
    if (runtime != null) {
      listener.accept(runtime);
    }
  }

  public @Nullable MediatorRuntime findCurrent() {
    return current;
  }

  /**
   * A mediator listens before it has loaded a definition, so this waits briefly for the first one.
   * Then it throws COMMIT_LOG_UNAVAILABLE.
   */
  public MediatorRuntime getCurrent() {
    CompletableFuture<MediatorRuntime> first = next;
    MediatorRuntime runtime = current;
    if (runtime == null) {
      runtime = await(first, FIRST_RUNTIME_TIMEOUT, Deadline.createUnlimited());
    }
    if (runtime == null) {
      throw new DocfedException(
          ErrorCode.COMMIT_LOG_UNAVAILABLE,
          "this mediator has not read the cluster definition from the commit log yet");
    }
    return runtime;
  }

  /**
   * Returns the runtime of the active version, for a request that cannot be repeated on a later
   * one.
   */
  public MediatorRuntime awaitActive(Deadline deadline) {
    return callWithRetry(
        deadline,
        runtime -> {
          var _ = runtime.mediator().commitLog().readHead(deadline);
          return runtime;
        });
  }

  /** Waits for a runtime that replaces {@code outdated}. Returns null if none is loaded in time. */
  @SuppressWarnings("ReferenceEquality") // Each version has one instance.
  @Nullable MediatorRuntime awaitSuccessor(MediatorRuntime outdated, Deadline deadline) {
    CompletableFuture<MediatorRuntime> successor = next;
    if (current != outdated) {
      return current;
    }
    return await(successor, SWITCH_TIMEOUT, deadline);
  }

  private static @Nullable MediatorRuntime await(
      CompletableFuture<MediatorRuntime> runtime, Duration timeout, Deadline deadline) {
    long timeoutNanos = Math.min(timeout.toNanos(), deadline.getRemainingNanos());
    try {
      return Deadline.after(Duration.ofNanos(timeoutNanos)).await(runtime.copy());
    } catch (DocfedException _) {
      return null;
    }
  }

  /**
   * Returns the runtime on which to repeat a request that failed on {@code runtime}, or null if the
   * failure stands.
   */
  @Nullable MediatorRuntime findRetryTarget(
      MediatorRuntime runtime, DocfedException failure, Deadline deadline) {
    return DefinitionChanges.findChange(runtime.mediator().commitLog(), failure) == null
        ? null
        : awaitSuccessor(runtime, deadline);
  }

  /** Runs a request without effects, and repeats it whenever its runtime turns out outdated. */
  @CanIgnoreReturnValue
  public <T> T callWithRetry(Deadline deadline, Function<MediatorRuntime, T> request) {
    MediatorRuntime runtime = getCurrent();
    while (true) {
      try {
        return request.apply(runtime);
      } catch (DocfedException e) {
        runtime = findRetryTarget(runtime, e, deadline);
        if (runtime == null) {
          throw e;
        }
      }
    }
  }

  /** An answer that is written as it is computed. */
  public interface Report {
    void write(MediatorRuntime runtime, OutputStream output) throws IOException;
  }

  /** Writes the report again if its runtime turns out outdated before the first byte. */
  public void writeWithRetry(
      OutputStream output, Deadline deadline, boolean isRepeatable, Report report)
      throws IOException {
    CountingOutputStream counted = new CountingOutputStream(output);
    MediatorRuntime runtime = getCurrent();
    while (true) {
      try {
        report.write(runtime, counted);
        return;
      } catch (DocfedException e) {
        runtime =
            isRepeatable && counted.getCount() == 0 ? findRetryTarget(runtime, e, deadline) : null;
        if (runtime == null) {
          throw e;
        }
      }
    }
  }
}
