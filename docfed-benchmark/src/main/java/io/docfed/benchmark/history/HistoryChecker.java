package io.docfed.benchmark.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a history against the guarantees.
 *
 * <p>Every committed amendment reports its position in the commit order, so the checker needs no
 * search: it replays the commits, verifies that their order agrees with real time, and compares
 * each answer with the replayed state.
 */
public final class HistoryChecker {
  /** The label of complete answers whose headers came from materialized views. */
  public static final String VIEW_READ_LABEL = "read complete (views)";

  private static final int PRINTED_VIOLATION_COUNT = 20;

  /**
   * The result of a check.
   *
   * @param counts the number of events of each type and outcome
   */
  public record Report(List<Violation> violations, Map<String, Long> counts) {
    /** Returns the number of events whose label starts with {@code prefix}. */
    public long countEvents(String prefix) {
      return counts.entrySet().stream()
          .filter(count -> count.getKey().startsWith(prefix))
          .mapToLong(Map.Entry::getValue)
          .sum();
    }

    @Override
    public String toString() {
      StringBuilder text = new StringBuilder();
      counts.forEach((label, count) -> text.append("%9d  %s%n".formatted(count, label)));
      violations.stream().limit(PRINTED_VIOLATION_COUNT).forEach(v -> text.append(v).append('\n'));
      return text.append(
              "%d operations, %d faults, %d violations %s"
                  .formatted(
                      countEvents("read") + countEvents("amendment"),
                      countEvents("fault"),
                      violations.size(),
                      violations.stream()
                          .collect(Collectors.groupingBy(Violation::kind, Collectors.counting()))))
          .toString();
    }
  }

  private HistoryChecker() {}

  /** Checks a history in two passes; {@code history} must supply the same events each time. */
  public static Report checkHistory(Supplier<Stream<Event>> history) {
    List<Violation> violations = new ArrayList<>();
    Map<String, Long> counts = new TreeMap<>();
    List<Event.Fault> faults = new ArrayList<>();
    List<OutageChecker> outageCheckers = new ArrayList<>();
    Timeline timeline = new Timeline();
    RunningMaximum observed = new RunningMaximum();
    RunningMaximum submitted = new RunningMaximum();
    AmendmentChecker amendments = new AmendmentChecker(violations::add);
    LedgerChecker ledgers = new LedgerChecker(violations::add);
    try (Stream<Event> events = history.get()) {
      events.forEachOrdered(
          event -> {
            counts.merge(getLabel(event), 1L, Long::sum);
            switch (event) {
              case Event.Import imported -> imported.documents().forEach(timeline::addImported);
              case Event.Fault fault -> faults.add(fault);
              case Event.OutageList list -> outageCheckers.add(new OutageChecker(list.outages()));
              case Event.Amendment attempt -> {
                amendments.addAttempt(attempt);
                observed.add(attempt.call().end(), attempt.outcome().snapshot());
              }
              case Event.StatusPoll poll -> {
                amendments.addPoll(poll);
                observed.add(poll.call().end(), poll.outcome().snapshot());
              }
              case Event.LedgerWrite write -> ledgers.addWrite(write);
              case Event.DatabaseState state -> ledgers.addDatabaseState(state);
              case Event.LedgerRead read -> observed.add(read.call().end(), read.snapshot());
              case Event.DocumentHistory _ -> {}
              case Event.Read read ->
                  read.pages().forEach(page -> observed.add(read.call().end(), page.snapshot()));
            }
          });
    }
    counts.put(
        "distinct commits", (long) amendments.replayCommits(timeline, observed, submitted, faults));
    ReadChecker reads = new ReadChecker(timeline, observed, submitted);
    RefusalChecker refusals =
        new RefusalChecker(timeline, observed, submitted, ledgers.hasWrites());
    try (Stream<Event> events = history.get()) {
      events.forEachOrdered(
          event -> {
            outageCheckers.forEach(outages -> outages.checkEvent(event).ifPresent(violations::add));
            if (event instanceof Event.Amendment attempt) {
              refusals.checkAttempt(attempt).ifPresent(violations::add);
            } else if (event instanceof Event.Read read) {
              reads.checkRead(read).ifPresent(violations::add);
            } else if (event instanceof Event.DocumentHistory read) {
              amendments.checkDocumentHistory(read);
            } else if (event instanceof Event.LedgerRead read) {
              ledgers.checkRead(read);
            }
          });
    }
    violations.sort(Comparator.comparingLong(Violation::timeMicros));
    return new Report(violations, counts);
  }

  private static String getLabel(Event event) {
    return switch (event) {
      case Event.Import _ -> "import";
      case Event.DatabaseState _ -> "database state";
      case Event.LedgerWrite write ->
          (write.writer().equals(Ledger.OFFICER) ? "ledger amendment " : "owner transaction ")
              + write.status();
      case Event.LedgerRead read ->
          "ledger read " + Objects.requireNonNullElse(read.errorCode(), "complete");
      case Event.OutageList _ -> "outage list";
      case Event.DocumentHistory _ -> "document history";
      case Event.Fault fault -> "fault " + fault.kind();
      case Event.StatusPoll poll -> "status poll " + poll.outcome().status();
      case Event.Amendment(_, _, Event.Outcome outcome) ->
          "amendment "
              + outcome.status()
              + (outcome.errorCode() == null ? "" : " " + outcome.errorCode());
      case Event.Read read when read.errorCode() != null -> "read failed " + read.errorCode();
      case Event.Read read when !read.pages().getLast().complete() -> "read partial";
      case Event.Read read when read.pages().getFirst().hasViewHeaders() -> VIEW_READ_LABEL;
      case Event.Read read ->
          read.call().endpoint().startsWith("jdbc:")
              ? "read complete (PostgreSQL protocol)"
              : "read complete";
    };
  }
}
