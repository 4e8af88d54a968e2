package io.docfed.benchmark.history;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Checks the reads of the {@link Ledger} dossiers against their writes. */
final class LedgerChecker {
  /** The writes of one writer, whose sequence numbers grow. */
  private static final class WriterRecord {
    final RunningMaximum submitted = new RunningMaximum();
    final RunningMaximum acknowledged = new RunningMaximum();
    final Set<Long> rolledBack = new HashSet<>();
    final NavigableMap<Long, Long> sequencesBySnapshot = new TreeMap<>();
  }

  private final Consumer<Violation> violations;
  private final Table<Long, String, WriterRecord> writers = HashBasedTable.create();
  private Map<Long, Map<String, Event.LedgerState>> databaseStates = Map.of();

  LedgerChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  private WriterRecord getWriter(long id, String name) {
    return writers.row(id).computeIfAbsent(name, _ -> new WriterRecord());
  }

  boolean hasWrites() {
    return !writers.isEmpty();
  }

  /** All writes come before the first read. */
  void addWrite(Event.LedgerWrite write) {
    WriterRecord writer = getWriter(write.id(), write.writer());
    writer.submitted.add(write.call().start(), write.sequence());
    if (write.status() == Event.Status.COMMITTED) {
      writer.acknowledged.add(write.call().end(), write.sequence());
    } else if (write.status() == Event.Status.ABORTED) {
      writer.rolledBack.add(write.sequence());
    } else if (write.writer().equals(Ledger.OFFICER)) {
      violations.accept(
          new Violation(
              Violation.Kind.NO_RECOVERY, write.call().start(), write + " has not committed"));
    }
  }

  void addDatabaseState(Event.DatabaseState state) {
    databaseStates = state.states();
    state
        .problems()
        .forEach(
            problem ->
                violations.accept(
                    new Violation(Violation.Kind.NO_RECOVERY, state.timeMicros(), problem)));
  }

  void checkRead(Event.LedgerRead read) {
    String errorCode = read.errorCode();
    if (errorCode != null) {
      if (read.isFinal() || !ReadChecker.PERMITTED_ERRORS.contains(errorCode)) {
        report(
            read.isFinal() ? Violation.Kind.NO_RECOVERY : Violation.Kind.UNEXPECTED_ERROR,
            read,
            errorCode);
      }
      return;
    }
    for (long id : Sets.union(writers.rowKeySet(), read.states().keySet()).immutableCopy()) {
      Map<String, Event.LedgerState> states = read.states().get(id);
      if (states == null) {
        report(Violation.Kind.OMISSION, read, "dossier " + id + " is absent");
      } else {
        checkDossier(read, id, states);
      }
    }
  }

  private void checkDossier(Event.LedgerRead read, long id, Map<String, Event.LedgerState> states) {
    long officerSequence = states.values().iterator().next().officerSequence();
    checkSequence(read, id, Ledger.OFFICER, officerSequence, 0);
    states.forEach(
        (name, state) -> {
          if (state.balance() != 0
              || state.rowCount() != Ledger.valueOf(name).rowCount
              || state.officerSequence() != officerSequence) {
            report(Violation.Kind.TORN_READ, read, "dossier " + id + " has " + states);
          }
          checkSequence(read, id, name, state.ownerSequence(), read.maxLagMicros());
          Event.LedgerState stored =
              databaseStates.getOrDefault(id, Map.of()).getOrDefault(name, state);
          if (read.isFinal() && !stored.equals(state)) {
            report(
                Violation.Kind.LOST_WRITE,
                read,
                "%s of dossier %d is %s, but %s in its database"
                    .formatted(name, id, state, stored));
          }
        });
  }

  private void checkSequence(
      Event.LedgerRead read, long id, String name, long sequence, long maxLagMicros) {
    WriterRecord writer = getWriter(id, name);
    String subject = "%s of dossier %d has write %d".formatted(name, id, sequence);
    long required = writer.acknowledged.getMaximumBefore(read.call().start() - maxLagMicros);
    Map.Entry<Long, Long> earlier = writer.sequencesBySnapshot.floorEntry(read.snapshot());
    Map.Entry<Long, Long> later = writer.sequencesBySnapshot.ceilingEntry(read.snapshot());
    if (sequence < required) {
      report(
          read.isFinal() ? Violation.Kind.LOST_WRITE : Violation.Kind.STALE_READ,
          read,
          subject + ", but needs " + required);
    } else if (writer.rolledBack.contains(sequence)
        || sequence > writer.submitted.getMaximumBefore(read.call().end())) {
      report(Violation.Kind.UNCOMMITTED_READ, read, subject);
    } else if ((earlier != null && earlier.getValue() > sequence)
        || (later != null && later.getValue() < sequence)) {
      report(
          Violation.Kind.WRONG_SNAPSHOT,
          read,
          subject + ", but the nearest snapshots had " + earlier + " and " + later);
    } else {
      writer.sequencesBySnapshot.put(read.snapshot(), sequence);
    }
  }

  private void report(Violation.Kind kind, Event.LedgerRead read, String reason) {
    violations.accept(
        new Violation(
            kind,
            read.call().start(),
            "%s at snapshot %d; %s".formatted(reason, read.snapshot(), read.call())));
  }
}
