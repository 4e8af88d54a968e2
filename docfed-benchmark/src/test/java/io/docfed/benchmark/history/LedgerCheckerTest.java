package io.docfed.benchmark.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerCheckerTest {
  private static final List<Event> WRITES =
      List.of(
          createWrite("PAYMENTS", 1, 10, Event.Status.COMMITTED),
          createWrite("PAYMENTS", 2, 20, Event.Status.ABORTED),
          createWrite("PAYMENTS", 3, 30, Event.Status.COMMITTED),
          createWrite(Ledger.OFFICER, 1, 40, Event.Status.COMMITTED));

  private static Event createWrite(String writer, long sequence, long time, Event.Status status) {
    return new Event.LedgerWrite(new Event.Call(time, time + 1, ""), 7, writer, sequence, status);
  }

  private static Map<Long, Map<String, Event.LedgerState>> createStates(
      long ownerSequence, long balance, long officerSequence) {
    return Map.of(
        7L, Map.of("PAYMENTS", new Event.LedgerState(3, ownerSequence, balance, officerSequence)));
  }

  /** The read may lag by 15 microseconds, and is final from time 100. */
  private static Event createRead(
      long time, long snapshot, Map<Long, Map<String, Event.LedgerState>> states) {
    return new Event.LedgerRead(
        new Event.Call(time, time + 1, ""), snapshot, 15, states, null, time >= 100);
  }

  private static List<Violation.Kind> listViolations(Event... events) {
    return HistoryChecker.checkHistory(() -> Stream.concat(WRITES.stream(), Stream.of(events)))
        .violations()
        .stream()
        .map(Violation::kind)
        .toList();
  }

  @Test
  void acceptsAnOwnersCommitThatLagsWithinTheBound() {
    assertThat(
            listViolations(
                createRead(35, 1, createStates(1, 0, 0)), createRead(50, 2, createStates(3, 0, 1))))
        .isEmpty();
  }

  @Test
  void findsEachKindOfViolation() {
    assertThat(listViolations(createRead(50, 1, createStates(3, 5, 1))))
        .containsExactly(Violation.Kind.TORN_READ);
    assertThat(listViolations(createRead(50, 1, createStates(1, 0, 1))))
        .containsExactly(Violation.Kind.STALE_READ);
    assertThat(listViolations(createRead(45, 1, createStates(3, 0, 0))))
        .containsExactly(Violation.Kind.STALE_READ);
    assertThat(listViolations(createRead(25, 1, createStates(2, 0, 0))))
        .containsExactly(Violation.Kind.UNCOMMITTED_READ);
    assertThat(listViolations(createRead(25, 1, createStates(3, 0, 0))))
        .containsExactly(Violation.Kind.UNCOMMITTED_READ);
    assertThat(listViolations(createRead(50, 1, Map.of())))
        .containsExactly(Violation.Kind.OMISSION);
    assertThat(
            listViolations(
                createRead(33, 1, createStates(3, 0, 0)), createRead(35, 2, createStates(1, 0, 0))))
        .containsExactly(Violation.Kind.WRONG_SNAPSHOT);
    assertThat(
            listViolations(
                new Event.DatabaseState(
                    90, createStates(3, 0, 0), List.of("a prepared transaction")),
                createRead(100, 1, createStates(3, 0, 1))))
        .containsExactly(Violation.Kind.NO_RECOVERY, Violation.Kind.LOST_WRITE);
  }
}
