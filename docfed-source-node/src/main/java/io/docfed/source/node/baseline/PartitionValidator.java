package io.docfed.source.node.baseline;

import com.google.common.base.Splitter;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.io.Codecs;
import io.docfed.model.subquery.Atom;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.read.IdConflicts;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.wire.SourceViews;
import io.docfed.source.wire.SubqueryCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a managed node from answering until its rows have passed the {@link PartitionCheck}, and
 * repeats the check for a read-only one. A pass is recorded, so that a restart does not depend on
 * the other partitions.
 */
public final class PartitionValidator {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionValidator.class);

  /** The journal record with the selections under which a managed store has passed. */
  private static final String SELECTIONS_KEY = "checked-selections";

  /** A file in the directory of a read-only store, and a journal key of earlier releases. */
  private static final String PASSED_MARKER = "partition-checked";

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(10);

  /** All partitions together spend one part in this many of the time on their passes. */
  private static final int PAUSE_FACTOR = 20;

  /** Bounds the pause by the work of a pass, whose duration may include a stall of the machine. */
  private static final long MAX_PAUSE_NANOS_PER_ID = 1_000_000;

  private final PartitionCheck check;
  private final ShardStorage storage;
  private final Path markerFile;

  public PartitionValidator(PartitionCheck check, ShardStorage storage) {
    this.check = check;
    check.skipReadOnlyPartitions();
    this.storage = storage;
    markerFile = storage.getDirectory().resolve(PASSED_MARKER);
  }

  /** Returns why a managed store that has applied the snapshot may not answer yet, or null. */
  public @Nullable StatusReason checkAdoptedRows(Snapshot snapshot, Deadline deadline) {
    if (!check.isNeeded()) {
      return null;
    }
    Source source = storage.getShard().source();
    List<String> selections = encodeSelections(source);
    String checked =
        storage.call(data -> Objects.toString(data.readJournalText(SELECTIONS_KEY), ""));
    if (Splitter.on(' ').splitToList(checked).containsAll(selections)) {
      return null;
    }
    try {
      // Earlier releases recorded a pass with the source's views, or without them.
      byte[] marker = storage.call(PartitionValidator::readMarker);
      boolean hasPassed =
          checked.isEmpty()
              && (marker.length == 1 || Arrays.equals(marker, SourceViews.of(source).encode()));
      StatusReason problem = hasPassed ? null : check.findMisplacedId(snapshot, deadline);
      if (problem != null) {
        return problem;
      }
    } catch (DocfedException e) {
      return describeFailure(e);
    }
    storage.run(
        data -> {
          data.versions.writeJournal(
              new JournalUpdate(
                  Map.of(
                      SELECTIONS_KEY,
                      String.join(" ", selections).getBytes(StandardCharsets.UTF_8)),
                  List.of(PASSED_MARKER)));
          data.store.sync();
        });
    return null;
  }

  /**
   * Returns what decides the shard's ids. Fields do not, and neither do the collections of a
   * partition of the header, which hides the items without a header.
   */
  private static List<String> encodeSelections(Source source) {
    return source.views().stream()
        .filter(view -> view.fragment().isHeader() || source.getHeaderSelection().isEmpty())
        .map(view -> new Atom(view.fragment(), view.selection()))
        .map(atom -> Codecs.encode(output -> SubqueryCodec.writeAtom(output, atom)))
        .map(HexFormat.of()::formatHex)
        .toList();
  }

  /** Clients see a node's reason in SOURCE_UNREACHABLE. */
  static StatusReason describeFailure(DocfedException failure) {
    DocfedException shown =
        failure instanceof StoredValueException invalid
            ? invalid.redact("docfed config check --values")
            : failure;
    return Code.ID_CHECK_PENDING.withMessage(
        "it is comparing its ids with the other partitions: " + shown.getMessage());
  }

  private static byte[] readMarker(ShardData data) {
    ByteArrayOutputStream marker = new ByteArrayOutputStream();
    data.store.scanJournal(PASSED_MARKER, (_, value) -> marker.writeBytes(value));
    return marker.toByteArray();
  }

  /**
   * Makes a read-only node ready, at its first start after one attempt at a pass. Its owner keeps
   * writing, so this repeats the check until the lifetime is cancelled. Conflicts fail only the
   * subqueries that return them, and are checked again until the owner has resolved them.
   */
  public void monitorReadOnlyRows(CommitLog log, NodeState state, Deadline lifetime)
      throws IOException, InterruptedException {
    if (!check.isNeeded() || Files.exists(markerFile)) {
      state.enter(State.READY, StatusReason.NONE);
    }
    CountDownLatch cancelled = new CountDownLatch(1);
    lifetime.addCancelListener(cancelled::countDown);
    long nextPassNanos = System.nanoTime();
    while (check.isNeeded() && !lifetime.isCancelled()) {
      long startNanos = System.nanoTime();
      long startIdCount = check.getComparedIdCount();
      boolean runsPass = startNanos - nextPassNanos >= 0;
      boolean isComplete = tryUpdateConflicts(log, state, lifetime, runsPass);
      long pauseNanos = PAUSE_FACTOR * (System.nanoTime() - startNanos);
      if (runsPass && isComplete) {
        nextPassNanos =
            System.nanoTime()
                + Math.max(
                    MIN_PASS_INTERVAL.toNanos(),
                    Math.min(
                        pauseNanos * check.countPartitions(),
                        MAX_PAUSE_NANOS_PER_ID * (check.getComparedIdCount() - startIdCount)));
      }
      if (state.getIdConflicts().isEmpty() && isComplete) {
        Files.write(markerFile, new byte[0]);
        pauseNanos = nextPassNanos - System.nanoTime();
      } else {
        if (!state.getIdConflicts().isEmpty()) {
          // A restart must find the conflicts again before it answers.
          Files.deleteIfExists(markerFile);
        }
        pauseNanos = Math.clamp(pauseNanos, RETRY_INTERVAL.toNanos(), MIN_PASS_INTERVAL.toNanos());
      }
      var _ = cancelled.await(pauseNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Returns false if this store, the log or another partition could not answer. */
  private boolean tryUpdateConflicts(
      CommitLog log, NodeState state, Deadline lifetime, boolean runsPass) {
    StatusReason failure = StatusReason.NONE;
    try {
      Snapshot snapshot = log.readSnapshot(lifetime);
      state.setIdConflicts(check.recheckConflicts(state.getIdConflicts(), snapshot, lifetime));
      for (boolean continues = runsPass; continues; ) {
        IdConflicts found = check.findConflicts(snapshot, lifetime, true);
        state.setIdConflicts(state.getIdConflicts().union(found));
        continues = !found.isEmpty();
      }
    } catch (DocfedException e) {
      LOG.debug("The partition check will continue later: {}", e.getMessage());
      failure = describeFailure(e);
    }
    IdConflicts conflicts = state.getIdConflicts();
    state.enter(State.READY, conflicts.isEmpty() ? failure : check.describe(conflicts));
    return failure.code() == Code.NONE;
  }
}
