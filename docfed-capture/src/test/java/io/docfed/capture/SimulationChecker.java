package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the log and the mirrors of a {@link CaptureSimulation} with its databases. */
final class SimulationChecker {
  /** An attempt's part that the log has committed while the source followed this slot. */
  private record CommittedPart(Source source, int slot, String attemptId, DocumentChange change) {}

  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();

  private final CaptureLog log;
  private final SimulatedMirrors mirrors;
  private final Map<Source, SimulatedDatabase> databases;
  private final List<CommittedPart> committedParts = new ArrayList<>();

  /** The sources whose databases' uncommitted amendments an operator has accepted. */
  private final Set<Source> sourcesWithNewerAmendments = new HashSet<>();

  SimulationChecker(
      CaptureLog log, SimulatedMirrors mirrors, Map<Source, SimulatedDatabase> databases) {
    this.log = log;
    this.mirrors = mirrors;
    this.databases = databases;
  }

  /** Records an attempt that the log has just committed, and checks its sources' mirrors. */
  void recordAttempt(String attemptId, Map<Source, DocumentChange> changes) {
    changes.forEach(
        (source, change) ->
            committedParts.add(new CommittedPart(source, readSlot(source), attemptId, change)));
    changes.keySet().forEach(this::checkMirror);
  }

  int countCommittedParts() {
    return committedParts.size();
  }

  void allowNewerAmendments(Source source) {
    sourcesWithNewerAmendments.add(source);
  }

  private int readSlot(Source source) {
    byte[] position = Checkpoint.decode(readState(source).checkpoint()).position();
    return position.length == 0 ? 0 : SimulatedDatabase.getSlot(position);
  }

  CaptureState readState(Source source) {
    return log.readStates(NO_DEADLINE).getOrDefault(source.name(), CaptureState.INITIAL);
  }

  MirrorCondition readCondition(Source source) {
    return log.readCondition(source.name(), readState(source).head(), NO_DEADLINE);
  }

  /** L1, L4 and L6: the mirror and its invalid rows are the database after the logged position. */
  void checkMirror(Source source) {
    byte[] position = Checkpoint.decode(readState(source).checkpoint()).position();
    if (position.length > 0) {
      assertThat(databases.get(source).retainsChangesAfter(position))
          .as("the slot of %s is not ahead of the log", source)
          .isTrue();
      checkRows(source, computeExpectedRows(source, position));
      checkAmendments(source, databases.get(source).findTransaction(position), readSlot(source));
    }
    List<RowKey> headers =
        databases.keySet().stream()
            .filter(
                partition -> partition.views().size() > 1 && readCondition(partition).isAvailable())
            .flatMap(
                partition -> mirrors.readRows(partition).keySet().stream().filter(RowKey::isHeader))
            .toList();
    assertThat(headers).as("the headers of the available partitions").doesNotHaveDuplicates();
  }

  /**
   * D1 and D2: a mirror that has resynchronized has each earlier amendment, unless an operator has
   * discarded it, and no mirror has an aborted one, unless an operator has accepted it.
   */
  private void checkAmendments(Source source, SimulatedDatabase.Transaction last, int slot) {
    Set<String> attemptIds =
        last.preparedNames().stream()
            .map(name -> SimulatedDatabase.parseAttemptId(name))
            .collect(Collectors.toCollection(HashSet::new));
    for (CommittedPart part : committedParts) {
      if (part.source().equals(source)) {
        assertThat(
                attemptIds.remove(part.attemptId())
                    || part.slot() == slot
                    || part.change().rows().isEmpty())
            .as("the mirror of %s has %s", source, part)
            .isTrue();
      }
    }
    if (!sourcesWithNewerAmendments.contains(source)) {
      assertThat(last.ledger().keySet())
          .as("the aborted attempts in the mirror of %s", source)
          .noneMatch(name -> attemptIds.contains(SimulatedDatabase.parseAttemptId(name)));
    }
  }

  /** L1 and L3: adds the committed amendments whose transactions follow the position. */
  private SortedMap<RowKey, Row> computeExpectedRows(Source source, byte[] position) {
    SimulatedDatabase.Transaction last = databases.get(source).findTransaction(position);
    SortedMap<RowKey, Row> rows = new TreeMap<>(last.rows());
    for (CommittedPart part : committedParts) {
      if (part.source().equals(source)
          && part.slot() == SimulatedDatabase.getSlot(position)
          && last.preparedNames().stream()
              .noneMatch(name -> SimulatedDatabase.parseAttemptId(name).equals(part.attemptId()))) {
        for (RowChange row : part.change().rows()) {
          rows.compute(
              RowKey.ofChange(part.change().id(), row),
              (key, _) ->
                  row.after() != null && key.isHeader()
                      ? row.after().with(Schema.VERSION_FIELD, null)
                      : row.after());
        }
      }
    }
    return rows;
  }

  private void checkRows(Source source, SortedMap<RowKey, Row> ownerRows) {
    List<InvalidRow> invalidRows = readCondition(source).invalidRows();
    Set<RowKey> sharedKeys =
        invalidRows.stream()
            .filter(InvalidRow::hasSharedId)
            .map(InvalidRow::key)
            .collect(Collectors.toSet());
    SortedMap<RowKey, Row> expectedRows = new TreeMap<>();
    List<RowKey> expectedInvalidKeys = new ArrayList<>();
    ownerRows.forEach(
        (key, row) -> {
          boolean isSelected =
              key.isHeader()
                  ? row.get(1).equals(source.name())
                  : source.views().size() == 1
                      || expectedRows.containsKey(RowKey.ofHeader(key.id()));
          if (isSelected && (SimulatedRows.isInvalid(key, row) || sharedKeys.contains(key))) {
            expectedInvalidKeys.add(key);
          } else if (isSelected) {
            expectedRows.put(key, row);
          }
        });
    assertThat(mirrors.readRows(source)).as("the mirror of %s", source).isEqualTo(expectedRows);
    assertThat(Lists.transform(invalidRows, InvalidRow::key))
        .as("the invalid rows of %s", source)
        .isEqualTo(expectedInvalidKeys);
  }

  /** An operator who accepts newer amendments leaves a watermark without an attempt. */
  private void checkWatermark(Source source, CommittedPart lastPart) {
    if (!sourcesWithNewerAmendments.contains(source)) {
      assertThat(databases.get(source).listLedgerEntries())
          .as("the watermark of %s covers %s", source, lastPart)
          .anyMatch(entry -> entry.detail().contains(":" + lastPart.attemptId() + ":"));
    }
  }

  void checkConverged(Source source) {
    MirrorCondition condition = readCondition(source);
    assertThat(condition.isAvailable()).as("%s is available", source).isTrue();
    checkRows(source, databases.get(source).getRows());
    assertThat(databases.get(source).openWriter().hasTransactions())
        .as("%s has a leftover transaction", source)
        .isFalse();
    // A lost part without rows has no ledger entry, and is not written again.
    assertThat(committedParts)
        .filteredOn(part -> part.source().equals(source))
        .filteredOn(
            part ->
                !part.change().rows().isEmpty() || !databases.get(source).hasLost(part.attemptId()))
        .allMatch(
            part -> databases.get(source).hasCommitted(part.attemptId()), "is in the database");
    committedParts.reversed().stream()
        .filter(part -> part.source().equals(source) && !part.change().rows().isEmpty())
        .findFirst()
        .ifPresent(last -> checkWatermark(source, last));
    for (InvalidRow row : condition.invalidRows()) {
      assertThat(
              !row.hasSharedId()
                  || databases.keySet().stream()
                      .anyMatch(other -> mirrors.readRows(other).containsKey(row.key())))
          .as("another partition holds the withheld %s", row.key())
          .isTrue();
    }
  }
}
