package io.docfed.source.node;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.Snapshot;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.version.JournalUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from answering until its rows have passed the {@link PartitionCheck}. A pass is
 * recorded, so that a restart does not depend on the other partitions.
 */
final class PartitionGate {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionGate.class);

  /** A journal key of a managed store, and a file in the directory of a read-only one. */
  private static final String PASSED_MARKER = "partition-checked";

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(10);

  /** The pause between two passes, as a multiple of the last one's duration. */
  private static final int PAUSE_FACTOR = 20;

  private final PartitionCheck check;
  private final ShardStorage storage;
  private final Path markerFile;

  PartitionGate(PartitionCheck check, ShardStorage storage) {
    this.check = check;
    this.storage = storage;
    markerFile = storage.getDirectory().resolve(PASSED_MARKER);
  }

  private boolean isCheckPending() {
    return check.isNeeded() && !storage.call(PartitionGate::hasMarker);
  }

  /** Returns why a managed store that has applied the snapshot may not answer yet, or null. */
  @Nullable String checkAdoptedRows(Snapshot snapshot, Deadline deadline) {
    if (!isCheckPending()) {
      return null;
    }
    try {
      String problem = check.findMisplacedId(snapshot, deadline);
      if (problem != null) {
        return problem;
      }
    } catch (DocfedException e) {
      return describeFailure(e);
    }
    storage.run(
        data -> {
          data.versions.writeJournal(
              new JournalUpdate(Map.of(PASSED_MARKER, new byte[1]), List.of()));
          data.store.sync();
        });
    return null;
  }

  /** Clients see a node's reason in SOURCE_UNREACHABLE. */
  static String describeFailure(DocfedException failure) {
    return "it is comparing its ids with the other partitions: "
        + (failure instanceof StoredValueException invalid
                ? invalid.redact("docfed config check --values")
                : failure)
            .getMessage();
  }

  private static boolean hasMarker(ShardData data) {
    AtomicBoolean isFound = new AtomicBoolean();
    data.store.scanJournal(PASSED_MARKER, (_, _) -> isFound.set(true));
    return isFound.get();
  }

  /**
   * Sets the state of a read-only node. Its owner keeps writing, so this repeats the check until
   * the lifetime is cancelled.
   */
  void monitorReadOnlyRows(CommitLog log, NodeState state, Deadline lifetime)
      throws IOException, InterruptedException {
    if (!check.isNeeded() || Files.exists(markerFile)) {
      state.enter(State.READY, "");
    }
    CountDownLatch cancelled = new CountDownLatch(1);
    lifetime.addCancelListener(cancelled::countDown);
    while (check.isNeeded() && !lifetime.isCancelled()) {
      long startNanos = System.nanoTime();
      runPass(log, state, lifetime);
      long pauseNanos =
          state.isReady()
              ? Math.max(
                  MIN_PASS_INTERVAL.toNanos(), PAUSE_FACTOR * (System.nanoTime() - startNanos))
              : RETRY_INTERVAL.toNanos();
      var _ = cancelled.await(pauseNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runPass(CommitLog log, NodeState state, Deadline lifetime) throws IOException {
    try {
      String problem = check.findMisplacedId(log.readSnapshot(lifetime), lifetime);
      if (problem == null) {
        Files.write(markerFile, new byte[0]);
        state.enter(State.READY, "");
      } else {
        state.enter(State.RECOVERING, problem);
        Files.deleteIfExists(markerFile);
      }
    } catch (DocfedException e) {
      if (state.isReady()) {
        LOG.debug("The partition check will continue later: {}", e.getMessage());
      } else {
        state.enter(State.RECOVERING, describeFailure(e));
      }
    }
  }
}
