package io.docfed.commitlog.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.protocol.Command;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.DefinitionBinding;
import java.util.ArrayList;
import java.util.List;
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

  /** A log whose client stays connected while it returns to an earlier state. */
  public static final class Restorable {
    private final List<Command> commands = new ArrayList<>();
    private final HeadTracker tracker =
        new HeadTracker(null, DefinitionBinding.of(DefinitionBinding.UNBOUND_VERSION));
    private final LocalConnection connection = new LocalConnection(tracker, () -> 0, commands::add);
    private final CommitLog client = new CommitLogClient(tracker, connection, true);
    private long historyId;

    public Restorable() {
      restore(List.of());
    }

    public CommitLog getClient() {
      return client;
    }

    public List<Command> createBackup() {
      return commands.stream()
          .filter(command -> !(command instanceof Command.AssignLogId))
          .toList();
    }

    public void restore(List<Command> backup) {
      connection.deleteState();
      commands.clear();
      backup.forEach(command -> connection.propose(command, Deadline.createUnlimited()));
      var _ = connection.propose(new Command.AssignLogId(++historyId), Deadline.createUnlimited());
    }
  }
}
