package io.docfed.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.id.IdRange;
import io.docfed.storage.MemoryKeyValueStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Commit numbers after restores. */
class CommitGapTest {
  private final LogStateMachine machine = new LogStateMachine(new MemoryKeyValueStore());
  private final List<Long> numbers = new ArrayList<>();

  private void commitImport(String year) {
    long index = numbers.size() + 1L;
    long headNumber = machine.getArchive().getLastCommit(null);
    Decision decision =
        machine.apply(
            index,
            new EntryTime(0, Instant.parse(year + "-01-01T00:00:00Z").toEpochMilli(), headNumber),
            new Command.CommitBulkChange(
                headNumber,
                new CommitRecord.Import(
                    "import-" + index, Map.of("east", new byte[0]), IdRange.ALL)));
    numbers.add(((Decision.Accepted) decision).firstNumber());
  }

  @Test
  void twoRestoresAtTheSameTimeShareNoNumber() {
    long firstNumber = commitAfterRestore(0x1234_5678_9abc_def0L);
    long secondNumber = commitAfterRestore(0x0fed_cba9_8765_4321L);
    assertThat(Math.abs(firstNumber - secondNumber)).isGreaterThan(1L << 32);
    assertThat(List.of(firstNumber, secondNumber))
        .allMatch(number -> Long.toString(number).length() == 16);
  }

  private static long commitAfterRestore(long logId) {
    LogStateMachine restored = new LogStateMachine(new MemoryKeyValueStore());
    restored.openCommitGap();
    EntryTime time = new EntryTime(0, 1000, 0);
    var _ = restored.apply(1, time, new Command.AssignLogId(logId));
    var _ =
        restored.apply(
            2,
            time,
            new Command.CommitBulkChange(
                0, new CommitRecord.Import("import", Map.of(), IdRange.ALL)));
    return restored.getArchive().getLastCommit(null);
  }

  @Test
  void numbersExceedThoseOfALostHistoryAlsoAfterTheFirstCommit() {
    machine.openCommitGap();
    long index = 0;
    EntryTime time = new EntryTime(0, 1000, 0);
    for (long lostNumber : List.of(3_000_000_000_000_000L, 4_000_000_000_000_000L, 5L)) {
      long headNumber = machine.getArchive().getLastCommit(null);
      var _ = machine.apply(++index, time, new Command.SkipNumbers(lostNumber));
      machine.reload();
      var _ =
          machine.apply(
              ++index,
              time,
              new Command.CommitBulkChange(
                  headNumber, new CommitRecord.Import("import" + index, Map.of(), IdRange.ALL)));

      long number = machine.getArchive().getLastCommit(null);
      assertThat(number).isGreaterThan(lostNumber + 1_000_000);
      assertThat(machine.getArchive().getState().isSkipped(lostNumber)).isTrue();
      assertThat(number == headNumber + 1).isEqualTo(lostNumber < headNumber);
    }
  }

  @Test
  void numbersIncreaseAndFitADoubleWithAnyClock() {
    commitImport("2027");
    for (String year : List.of("2028", "2020", "9999", "2029")) {
      long lostNumber = numbers.getLast() + 1;
      machine.openCommitGap();
      machine.reload();
      assertThat(machine.getArchive().getState().isSkipped(lostNumber)).isTrue();
      commitImport(year);
      long firstNumber = numbers.getLast();
      commitImport(year);
      assertThat(numbers.getLast()).isEqualTo(firstNumber + 1).isLessThan(1L << 53);
      assertThat(machine.getArchive().contains(LogPosition.createUnverified(lostNumber))).isFalse();
    }

    machine.reload();
    Archive archive = machine.getArchive();
    assertThat(numbers).startsWith(1L).isSorted().noneMatch(archive.getState()::isSkipped);
    assertThat(archive.listCommits(null, 0, 100)).isEqualTo(numbers);
    assertThat(archive.listCommits("east", 0, 100)).isEqualTo(numbers);
  }
}
