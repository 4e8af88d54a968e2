package io.docfed.commitlog.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.protocol.Command;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.DefinitionBinding;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Creates logs on this process's heap, with the real client, state machine and encodings. */
public final class InMemoryCommitLogs {
  private InMemoryCommitLogs() {}

  /** Closing the log has no effect, so several components can share it. */
  public static CommitLog create(Federation federation) {
    return create(federation, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** As {@link #create(Federation)}, with the monotonic clock that moves the horizon. */
  public static CommitLog create(Federation federation, LongSupplier monotonicMillis) {
    return create(federation, monotonicMillis, _ -> {});
  }

  /** The listener gets every command. */
  public static CommitLog createObserved(Federation federation, Consumer<Command> commandListener) {
    return create(federation, () -> 0, commandListener);
  }

  private static CommitLog create(
      Federation federation, LongSupplier monotonicMillis, Consumer<Command> commandListener) {
    HeadTracker tracker =
        new HeadTracker(federation, DefinitionBinding.of(DefinitionBinding.UNBOUND_VERSION));
    return new CommitLogClient(
        tracker, new LocalConnection(tracker, monotonicMillis, commandListener), true);
  }
}
