package io.docfed.benchmark.history;

import static io.docfed.benchmark.history.Event.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.history.Event.Call;
import io.docfed.benchmark.history.Event.Outage;
import io.docfed.benchmark.history.Event.Outcome;
import io.docfed.benchmark.history.Event.Page;
import io.docfed.benchmark.history.Event.Status;
import io.docfed.benchmark.history.Violation.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one anomaly at a time in a correct history, and expects the checker to name it. */
class HistoryCheckerTest {
  private static final Search ALL = new Search(Search.Kind.BY_CARRIER, "C", 0, 10);
  private static final Search FIRST = new Search(Search.Kind.BY_ID, "", 1, 1);
  private static final Outcome ABORTED = new Outcome(Status.ABORTED, ABSENT, ABSENT, null);
  private static final ObjectNode AMENDMENT =
      parseObject(
          """
          {"amendment_id": "a", "id": 1, "set": {"mrn": "new"},
           "upsert": {"line_items": [{"line_number": 1, "duty": 20}]}}""");

  private final ObjectNode oldFirst = createDocument(1, "P01", "old", 10).put("_version", 1);
  private final ObjectNode newFirst = createDocument(1, "P01", "new", 20).put("_version", 5);
  private final ObjectNode second = createDocument(2, "P02", "other", 30).put("_version", 1);
  private final List<Event> events = new ArrayList<>();

  @TempDir Path directory;

  /** Dossier 1 is amended from time 100 to 200, at snapshot 5. */
  @BeforeEach
  void addCorrectHistory() {
    events.add(
        new Event.Import(
            List.of(createDocument(1, "P01", "old", 10), createDocument(2, "P02", "other", 30))));
    addRead(10, ALL, createPage(1, second, oldFirst));
    events.add(new Event.Amendment(new Call(100, 200, ""), AMENDMENT, createCommit(5)));
    addRead(300, ALL, createPage(5, second), createPage(5, newFirst));
  }

  @Test
  void acceptsEitherVersionDuringAnAmendment() throws IOException {
    addRead(120, FIRST, createPage(ABSENT, newFirst));
    addRead(120, FIRST, createPage(ABSENT, oldFirst));
    addRead(120, ALL, createPage(4, second, oldFirst));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsTornRead() throws IOException {
    addRead(
        150, ALL, createPage(5, second, createDocument(1, "P01", "new", 10).put("_version", 5)));
    assertThat(findViolations()).containsExactly(Kind.TORN_READ);
  }

  @Test
  void detectsStaleSnapshotStaleRowAndStaleDocument() throws IOException {
    addRead(201, ALL, createPage(4, second, oldFirst));
    addRead(202, ALL, createPage(5, second, oldFirst));
    addRead(203, FIRST, createPage(ABSENT, oldFirst));
    assertThat(findViolations()).containsExactly(Kind.STALE_READ, Kind.STALE_READ, Kind.STALE_READ);
  }

  @Test
  void detectsReadOlderThanAnEarlierRead() throws IOException {
    addRead(110, ALL, createPage(5, second, newFirst));
    addRead(150, ALL, createPage(4, second, oldFirst));
    assertThat(findViolations()).containsExactly(Kind.STALE_READ);
  }

  @Test
  void detectsLostWrite() throws IOException {
    List<Page> pages = List.of(createPage(9, second, oldFirst));
    events.add(new Event.Read(new Call(400, 410, ""), ALL, false, ABSENT, pages, null, true));
    events.add(new Event.StatusPoll(new Call(500, 510, ""), "a", ABORTED));
    assertThat(findViolations()).containsExactly(Kind.LOST_WRITE, Kind.LOST_WRITE);
  }

  @Test
  void detectsOmission() throws IOException {
    addRead(400, ALL, createPage(5, newFirst));
    addRead(401, new Search(Search.Kind.BY_CARRIER, "C", 0, 1), createPage(5, newFirst));
    addRead(402, FIRST, createPage(ABSENT));
    assertThat(findViolations()).containsExactly(Kind.OMISSION, Kind.OMISSION, Kind.OMISSION);
  }

  @Test
  void detectsDuplicateAcrossPages() throws IOException {
    addRead(400, ALL, createPage(5, second), createPage(5, second, newFirst));
    assertThat(findViolations()).containsExactly(Kind.DUPLICATE);
  }

  @Test
  void detectsWrongOrderAndPageOfAnotherSnapshot() throws IOException {
    addRead(400, ALL, createPage(5, newFirst, second));
    addRead(401, ALL, createPage(5, second), createPage(6, newFirst));
    assertThat(findViolations()).containsExactly(Kind.WRONG_ROW, Kind.WRONG_SNAPSHOT);
  }

  @Test
  void detectsUncommittedData() throws IOException {
    addRead(400, FIRST, createPage(5, createDocument(1, "P01", "new", 99).put("_version", 5)));
    assertThat(findViolations()).containsExactly(Kind.UNCOMMITTED_READ);
  }

  @Test
  void permitsPartialAnswerToOmitOnlyRowsOfTheNamedSource() throws IOException {
    List<DocumentDigest> rows = List.of(DocumentDigest.of(newFirst));
    addRead(400, ALL, new Page(5, false, Set.of("port-02"), rows, List.of(), false));
    assertThat(findViolations()).isEmpty();
    addRead(401, ALL, new Page(5, false, Set.of("port-03"), rows, List.of(), false));
    addRead(402, ALL, new Page(5, false, Set.of(), rows, List.of(), false));
    assertThat(findViolations()).containsExactly(Kind.OMISSION, Kind.UNMARKED_PARTIAL);
  }

  @Test
  void detectsWrongCount() throws IOException {
    Search search = new Search(Search.Kind.COUNT_BY_PORT, "C", 0, 10);
    addRead(
        400, search, new Page(5, true, Set.of(), List.of(), List.of(Map.entry("P01", 1L)), false));
    assertThat(findViolations()).containsExactly(Kind.WRONG_ROW);
  }

  @Test
  void detectsAmendmentAppliedTwice() throws IOException {
    events.add(new Event.Amendment(new Call(400, 410, ""), AMENDMENT, createCommit(6)));
    assertThat(findViolations()).containsExactly(Kind.REPEATED_COMMIT);
  }

  @Test
  void detectsCommitOfRefusedAmendment() throws IOException {
    ObjectNode request = AMENDMENT.deepCopy().put("amendment_id", "b");
    Outcome refusal = createRefusal("SOURCE_UNREACHABLE", "tariff");
    events.add(new Event.Amendment(new Call(400, 410, ""), request, refusal));
    events.add(new Event.StatusPoll(new Call(500, 510, ""), "b", createCommit(6)));
    assertThat(findViolations()).containsExactly(Kind.ABORTED_WRITE_COMMITTED);
  }

  @Test
  void detectsCommitDespiteWrongExpectedVersion() throws IOException {
    ObjectNode request = AMENDMENT.deepCopy().put("amendment_id", "b").put("expected_version", 1);
    events.add(new Event.Amendment(new Call(400, 410, ""), request, createCommit(6)));
    assertThat(findViolations()).containsExactly(Kind.INVALID_COMMIT);
  }

  @Test
  void detectsInsertOfAnExistingKey() throws IOException {
    String request =
        """
        {"amendment_id": "%s", "id": 2, "insert": {"line_items": [{"line_number": 2, "hs_code": "1001"}]}}""";
    events.add(
        new Event.Amendment(
            new Call(400, 410, ""), parseObject(request.formatted("b")), createCommit(6)));
    assertThat(findViolations()).isEmpty();
    events.add(
        new Event.Amendment(
            new Call(420, 430, ""), parseObject(request.formatted("c")), createCommit(7)));
    assertThat(findViolations()).containsExactly(Kind.INVALID_COMMIT);
  }

  @Test
  void detectsCommitWhileAnAffectedSourceIsStopped() throws IOException {
    events.add(new Event.Fault(50, 250, "kill", List.of("lab"), Set.of("lab")));
    assertThat(findViolations()).isEmpty();
    events.add(new Event.Fault(50, 250, "kill", List.of("tariff"), Set.of("tariff")));
    assertThat(findViolations()).containsExactly(Kind.COMMIT_WITHOUT_SOURCE);
  }

  @Test
  void detectsHistoryThatLacksOrRepeatsAnAmendment() throws IOException {
    Call call = new Call(400, 410, "");
    events.add(new Event.DocumentHistory(call, 1, List.of("a"), null));
    events.add(new Event.DocumentHistory(call, 2, List.of(), null));
    assertThat(findViolations()).isEmpty();
    events.add(new Event.DocumentHistory(call, 1, List.of(), null));
    events.add(new Event.DocumentHistory(call, 1, List.of("a", "a"), null));
    assertThat(findViolations()).containsExactly(Kind.WRONG_HISTORY, Kind.WRONG_HISTORY);
  }

  @Test
  void permitsOnlyDocumentedErrorsAndNoneInAFinalRead() throws IOException {
    Call call = new Call(400, 410, "");
    events.add(new Event.Read(call, ALL, false, ABSENT, List.of(), "AUDIT_LOG_UNAVAILABLE", false));
    assertThat(findViolations()).isEmpty();
    events.add(new Event.Read(call, ALL, false, ABSENT, List.of(), "INTERNAL", false));
    events.add(new Event.Read(call, ALL, false, ABSENT, List.of(), "AUDIT_LOG_UNAVAILABLE", true));
    assertThat(findViolations()).containsExactly(Kind.UNEXPECTED_ERROR, Kind.NO_RECOVERY);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NOT_FOUND        | "id": 3, "drop": true             | "id": 2, "drop": true
          ALREADY_EXISTS   | "id": 2, "create": {}             | "id": 3, "create": {}
          VERSION_CONFLICT | "id": 1, "expected_version": 1    | "id": 1, "expected_version": 5
          VERSION_CONFLICT | "id": 1, "expected_version": 1    | "id": 3, "expected_version": 1
          INVALID_REQUEST  | "id": 1, "delete": {"payments": [1]} | "id": 1, "delete": {"line_items": [1]}
          ALREADY_EXISTS   | "id": 1, "insert": {"line_items": [{"line_number": 1}]} | "id": 1, "insert": {"line_items": [{"line_number": 2}]}
          """)
  void detectsRefusalThatTheStateDoesNotCause(
      String errorCode, String invalidFields, String validFields) throws IOException {
    addAttempt(400, "b", invalidFields, createRefusal(errorCode));
    assertThat(findViolations()).isEmpty();
    addAttempt(400, "c", validFields, createRefusal(errorCode));
    assertThat(findViolations()).containsExactly(Kind.UNJUSTIFIED_REFUSAL);
  }

  @Test
  void permitsRefusalOnlyForAStateDuringItsCall() throws IOException {
    addAttempt(400, "drop", "\"id\": 2, \"drop\": true", createCommit(6));
    addAttempt(405, "b", "\"id\": 2, \"drop\": true", createRefusal("NOT_FOUND"));
    addAttempt(405, "c", "\"id\": 2, \"create\": {}", createRefusal("ALREADY_EXISTS"));
    assertThat(findViolations()).isEmpty();
    addAttempt(380, "early", "\"id\": 2, \"drop\": true", createRefusal("NOT_FOUND"));
    addAttempt(420, "stale", "\"id\": 2, \"create\": {}", createRefusal("ALREADY_EXISTS"));
    assertThat(findViolations())
        .containsExactly(Kind.UNJUSTIFIED_REFUSAL, Kind.UNJUSTIFIED_REFUSAL);
  }

  @Test
  void detectsRefusalThatNamesNoNeededSource() throws IOException {
    String fields = "\"id\": 1, \"delete\": {\"line_items\": [1]}";
    addAttempt(400, "b", fields, createRefusal("SOURCE_UNREACHABLE", "tariff"));
    addAttempt(400, "c", fields, createRefusal("SOURCE_UNREACHABLE", "lab", "port-01"));
    addAttempt(400, "d", "\"id\": 1, \"drop\": true", createRefusal("SOURCE_UNREACHABLE", "lab"));
    assertThat(findViolations()).isEmpty();
    addAttempt(400, "e", fields, createRefusal("SOURCE_UNREACHABLE", "lab"));
    addAttempt(400, "f", fields, createRefusal("SOURCE_UNREACHABLE"));
    assertThat(findViolations())
        .containsExactly(Kind.UNJUSTIFIED_REFUSAL, Kind.UNJUSTIFIED_REFUSAL);
  }

  @Test
  void permitsOnlyOverloadAsTheRefusalOfACommittedAmendment() throws IOException {
    events.add(new Event.Amendment(new Call(400, 410, ""), AMENDMENT, createRefusal("OVERLOADED")));
    assertThat(findViolations()).isEmpty();
    Outcome refusal = createRefusal("COMMIT_LOG_UNAVAILABLE");
    events.add(new Event.Amendment(new Call(420, 430, ""), AMENDMENT, refusal));
    assertThat(findViolations()).containsExactly(Kind.LOST_WRITE);
  }

  @Test
  void detectsCommitOfAPendingAttemptAfterItsResendWasAborted() throws IOException {
    addAttempt(400, "b", "\"id\": 2", new Outcome(Status.PENDING, ABSENT, ABSENT, null));
    addAttempt(420, "b", "\"id\": 2", createRefusal("COMMIT_LOG_UNAVAILABLE"));
    events.add(new Event.StatusPoll(new Call(500, 510, ""), "b", createCommit(6)));
    assertThat(findViolations()).containsExactly(Kind.ABORTED_WRITE_COMMITTED);
  }

  @Test
  void detectsAbortOfAnUnansweredAttemptWhoseCommitWasVisible() throws IOException {
    Outcome lost = new Outcome(Status.UNKNOWN, ABSENT, ABSENT, RecordingClient.NO_RESPONSE);
    addAttempt(400, "b", "\"id\": 2, \"drop\": true", lost);
    addAttempt(450, "b", "\"id\": 2, \"drop\": true", createRefusal("COMMIT_LOG_UNAVAILABLE"));
    events.add(new Event.StatusPoll(new Call(500, 510, ""), "b", createCommit(6)));
    assertThat(findViolations()).isEmpty();
    addRead(420, ALL, createPage(6, newFirst));
    assertThat(findViolations()).containsExactly(Kind.INVALID_COMMIT);
  }

  @Test
  void detectsSourceThatIsNamedOutsideItsOutage() throws IOException {
    events.add(new Event.OutageList(List.of(new Outage(410, 500, "port-02"))));
    addResponsesNaming(400, "port-02");
    addResponsesNaming(500, "port-02");
    assertThat(findViolations()).isEmpty();
    addResponsesNaming(370, "port-02");
    addResponsesNaming(501, "port-02");
    addResponsesNaming(450, "port-02", "port-03");
    assertThat(findViolations()).hasSize(9).containsOnly(Kind.FALSE_OUTAGE);
  }

  @ParameterizedTest
  @CsvSource({
    "AUDIT_LOG_UNAVAILABLE, audit-log, mediator",
    "COMMIT_LOG_UNAVAILABLE, commit-log, lab",
    "COMMIT_LOG_UNAVAILABLE, mediator, audit-log",
    "SOURCE_UNREACHABLE, lab, audit-log",
    "SOURCE_UNREACHABLE, commit-log, audit-log"
  })
  void detectsErrorThatNoOutageExplains(String errorCode, String cause, String otherComponent)
      throws IOException {
    events.add(
        new Event.OutageList(
            List.of(new Outage(400, 410, cause), new Outage(500, 510, otherComponent))));
    events.add(
        new Event.Read(new Call(400, 410, ""), ALL, false, ABSENT, List.of(), errorCode, false));
    assertThat(findViolations()).isEmpty();
    events.add(
        new Event.Read(new Call(500, 510, ""), ALL, false, ABSENT, List.of(), errorCode, false));
    assertThat(findViolations()).containsExactly(Kind.FALSE_OUTAGE);
  }

  @Test
  void acceptsRefusalInAHistoryThatRecordsNoSourceNames() throws IOException {
    String line =
        """
        {"event": "Amendment", "call": {"start": 400, "end": 410, "endpoint": ""},
         "request": {"amendment_id": "b", "id": 1},
         "outcome": {"status": "ABORTED", "snapshot": -1, "version": -1, "errorCode": "SOURCE_UNREACHABLE"}}""";
    events.add(HistoryFile.JSON.readValue(line, Event.class));
    assertThat(findViolations()).isEmpty();
  }

  /** Adds a partial answer, a failed read and a refused amendment that name the sources. */
  private void addResponsesNaming(long start, String... sources) {
    List<DocumentDigest> rows = List.of(DocumentDigest.of(newFirst));
    addRead(start, ALL, new Page(5, false, Set.of(sources), rows, List.of(), false));
    Call call = new Call(start, start + 10, "");
    events.add(
        new Event.Read(
            call, ALL, false, ABSENT, List.of(), "SOURCE_UNREACHABLE", false, Set.of(sources)));
    addAttempt(start, "b" + start, "\"id\": 2", createRefusal("SOURCE_UNREACHABLE", sources));
  }

  private void addAttempt(long start, String amendmentId, String fields, Outcome outcome) {
    ObjectNode request = parseObject("{" + fields + "}").put("amendment_id", amendmentId);
    events.add(new Event.Amendment(new Call(start, start + 10, ""), request, outcome));
  }

  private static Outcome createRefusal(String errorCode, String... unreachableSources) {
    return new Outcome(Status.ABORTED, ABSENT, ABSENT, errorCode, Set.of(unreachableSources));
  }

  private List<Kind> findViolations() throws IOException {
    Path path = directory.resolve("history.jsonl.gz");
    try (HistoryFile history = new HistoryFile(path)) {
      events.forEach(history::append);
    }
    return HistoryChecker.checkHistory(() -> HistoryFile.readEvents(path)).violations().stream()
        .map(Violation::kind)
        .toList();
  }

  private void addRead(long start, Search search, Page... pages) {
    Call call = new Call(start, start + 20, "");
    events.add(new Event.Read(call, search, true, ABSENT, List.of(pages), null, false));
  }

  private static Page createPage(long snapshot, ObjectNode... documents) {
    List<DocumentDigest> digests = List.of(documents).stream().map(DocumentDigest::of).toList();
    return new Page(snapshot, true, Set.of(), digests, List.of(), false);
  }

  private static Outcome createCommit(long snapshot) {
    return new Outcome(Status.COMMITTED, snapshot, snapshot, null);
  }

  private static ObjectNode createDocument(long id, String port, String mrn, int duty) {
    return parseObject(
        """
        {"dossier_id": %d, "port": "%s", "mrn": "%s", "carrier": "C", "parties": [],
         "line_items": [{"line_number": 1, "hs_code": "1001", "duty": %d.00}],
         "inspections": [], "payments": []}"""
            .formatted(id, port, mrn, duty));
  }

  private static ObjectNode parseObject(String json) {
    try {
      return HistoryFile.JSON.readValue(json, ObjectNode.class);
    } catch (IOException e) {
      throw new IllegalArgumentException(json, e);
    }
  }
}
