package io.docfed.capture;

import com.google.common.hash.HashCode;
import io.docfed.capture.amendment.OwnerAmendments;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;

/** A mediator's attempt to amend one document in several live sources, one call at a time. */
final class SimulatedAttempt {
  /** What an attempt needs of the simulation. */
  interface Cluster {
    /** Returns any node of the source, even one that has lost its lease. */
    OwnerAmendments drawNode(Source source);

    /** Sends the batch, which may be lost, delayed or repeated. */
    Decision commitBatch(AmendmentBatch batch, Map<Source, DocumentChange> changes);
  }

  private final Federation federation;
  private final Cluster cluster;
  private final Random random;
  private final boolean awaitsRelease;
  private final LogHead head;
  private final String attemptId;
  private final DocumentId id;
  private final Map<Source, OwnerAmendments> nodes = new LinkedHashMap<>();
  private final Map<Source, DocumentChange> changes = new LinkedHashMap<>();
  private final Deque<BooleanSupplier> steps = new ArrayDeque<>();
  private boolean isCommitted;

  /** The header's source is null if no mirror has the id. */
  SimulatedAttempt(
      Federation federation,
      Cluster cluster,
      Random random,
      boolean awaitsRelease,
      LogHead head,
      DocumentId id,
      Source headerSource) {
    this.federation = federation;
    this.cluster = cluster;
    this.random = random;
    this.awaitsRelease = awaitsRelease;
    this.head = head;
    this.id = id;
    attemptId = Long.toHexString(random.nextLong());
    addStep(() -> changeHeader(headerSource));
    addStep(() -> editItems(federation.findSource("stock")));
    addStep(() -> changes.keySet().forEach(source -> addStep(() -> prepare(source))));
  }

  private void addStep(Runnable step) {
    steps.add(
        () -> {
          step.run();
          return true;
        });
  }

  /** Returns false after the last step. */
  boolean runStep() {
    try {
      if (steps.isEmpty()) {
        isCommitted = commit() instanceof Decision.Accepted;
      } else {
        if (steps.getFirst().getAsBoolean()) {
          steps.removeFirst();
        }
        return true;
      }
    } catch (DocfedException _) {
      // The sources have the log decide.
    }
    nodes.values().stream().filter(_ -> random.nextInt(8) > 0).forEach(this::finish);
    return false;
  }

  private void finish(OwnerAmendments node) {
    try {
      var _ = node.finishAttempt(attemptId, isCommitted);
    } catch (DocfedException _) {
      // The node repeats it.
    }
  }

  private OwnerAmendments getNode(Source source) {
    OwnerAmendments node = nodes.computeIfAbsent(source, cluster::drawNode);
    if (!node.isStreaming()) {
      throw DocfedException.createSourceUnreachable(List.of(source.name()), "it is not streaming");
    }
    return node;
  }

  private void changeHeader(Source source) {
    if (source == null) {
      Source target = federation.findSource(random.nextBoolean() ? "north" : "south");
      changes.put(
          target,
          new DocumentChange(
              id, List.of(new RowChange(0, null, Row.of(null, target.name(), attemptId, 1L)))));
    } else if (random.nextInt(3) > 0) {
      editItems(source);
    } else {
      Source target = federation.findSource(source.name().equals("north") ? "south" : "north");
      List<RowChange> deletes = new ArrayList<>();
      List<RowChange> inserts = new ArrayList<>();
      getNode(source)
          .lockRows(new OwnerCall.LockRows(attemptId, RowSelection.ofDocument(id)))
          .forEach(
              (key, row) -> {
                deletes.add(new RowChange(key.fragmentIndex(), row, null));
                inserts.add(
                    new RowChange(
                        key.fragmentIndex(),
                        null,
                        key.isHeader() ? row.with(1, target.name()) : row));
              });
      changes.put(source, new DocumentChange(id, deletes));
      changes.put(target, new DocumentChange(id, inserts));
    }
  }

  /** An update keeps the owner's value of one field, so a stale read would lose it. */
  private void editItems(Source source) {
    int fragmentIndex = source.views().getLast().fragment().index();
    List<RowKey> keys =
        new ArrayList<>(List.of(RowKey.of(id, fragmentIndex, (long) random.nextInt(7))));
    if (source.views().size() > 1) {
      keys.add(RowKey.ofHeader(id));
    }
    SortedMap<RowKey, Row> rows =
        getNode(source).lockRows(new OwnerCall.LockRows(attemptId, RowSelection.ofKeys(id, keys)));
    List<RowChange> edits = new ArrayList<>();
    for (RowKey key : keys) {
      Row before = rows.get(key);
      if (before != null) {
        boolean deletes = !key.isHeader() && random.nextInt(4) == 0;
        edits.add(
            new RowChange(
                key.fragmentIndex(),
                before,
                deletes ? null : before.with(SimulatedRows.TOAST_INDEX, attemptId)));
      } else if (!key.isHeader()) {
        edits.add(new RowChange(fragmentIndex, null, Row.of(key.itemKey(), 1L, attemptId)));
      }
    }
    changes.put(source, new DocumentChange(id, edits));
  }

  private void prepare(Source source) {
    boolean hasLocks = nodes.containsKey(source);
    OwnerAmendments node = getNode(source);
    OwnerAmendments.PendingRelease pending =
        node.beginPrepare(
            new OwnerCall.Prepare(attemptId, List.of(changes.get(source)), hasLocks, List.of()));
    if (awaitsRelease) {
      steps.add(
          () -> {
            boolean isDone = pending.barrier().isDone();
            if (isDone) {
              changes.put(source, node.endPrepare(pending).changes().getFirst());
            }
            return isDone;
          });
    } else {
      addStep(() -> changes.put(source, pending.verification().get().changes().getFirst()));
    }
  }

  private Decision commit() {
    List<ChangePart> parts = new ArrayList<>();
    changes.forEach(
        (source, change) ->
            parts.add(
                ChangePart.encode(
                    new ShardChange(federation.getShard(source, id).getName(), change))));
    boolean isCreate =
        changes.size() == 2
            && changes.values().iterator().next().rows().stream()
                .anyMatch(row -> row.fragmentIndex() == 0 && row.before() == null);
    AmendmentInfo info =
        new AmendmentInfo(
            attemptId,
            HashCode.fromLong(0),
            isCreate ? AmendmentInfo.Kind.CREATE : AmendmentInfo.Kind.UPDATE,
            "officer",
            "");
    return cluster.commitBatch(
        new AmendmentBatch(
            id,
            head.snapshot().number(),
            List.of(new AmendmentBatch.Member(info, head.epoch(), parts)),
            isCreate,
            attemptId),
        Map.copyOf(changes));
  }
}
