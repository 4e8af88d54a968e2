package io.docfed.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.AmendmentInfo.Kind;
import io.docfed.commitlog.capture.CaptureChunk;
import io.docfed.commitlog.capture.CaptureLog;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The log's rules for live sources, of which {@code west} and {@code east} stand for two. */
class CaptureLogTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final Decision CONFLICT = new Decision.Conflict();
  private static final Decision ABORTED = new Decision.Aborted(0);
  private static final long HOLDER_ID = 7;

  private final CommitLog log = InMemoryCommitLogs.create(TestAmendments.FEDERATION, () -> 0);
  private final CaptureLog captures = log.getCaptureLog();
  private long requestCount;

  @Test
  void captureCommitsOnceForEachSequenceNumberWhateverWasAmended() {
    CaptureRequest request =
        createRequest("west", createCapture("west", 1, Kind.UPDATE), CaptureRequest.UNCHECKED);
    CaptureRequest rival =
        createRequest("west", createCapture("west", 1, Kind.UPDATE), CaptureRequest.UNCHECKED);
    TestAmendments.commitUpdate(log, "officer", 1, "east");

    assertThat(commit(request)).isEqualTo(new Decision.Accepted(2));
    assertThat(commit(request)).isEqualTo(new Decision.Duplicate(0, 2));
    assertThat(commit(rival)).isEqualTo(ABORTED);
    CaptureRequest renewal = createRequest("west", null, 0);
    assertThat(commit(renewal)).isEqualTo(new Decision.Accepted(2));
    assertThat(commit(request)).isEqualTo(ABORTED);
    assertThat(captures.readStates(NO_DEADLINE).get("west").checkpoint())
        .isEqualTo(renewal.checkpoint());
    assertThat(log.readCommits("west", LogPosition.START, NO_DEADLINE).commits())
        .singleElement()
        .isInstanceOf(Commit.Capture.class);
  }

  @Test
  void capturedUpdateConflictsOnlyWithAnAmendmentThatChecksTheVersion() {
    LogHead head = log.readHead(NO_DEADLINE);
    commit(createRequest("west", createCapture("west", 1, Kind.UPDATE), CaptureRequest.UNCHECKED));
    commit(createRequest("west", createCapture("west", 2, Kind.DROP), CaptureRequest.UNCHECKED));

    assertThat(amend(head, 1, true)).isEqualTo(CONFLICT);
    assertThat(amend(head, 2, false)).isEqualTo(CONFLICT);
    assertThat(log.readVersions(IdList.of(DocumentId.of(1)), 2, NO_DEADLINE)).containsExactly(1);
    assertThat(amend(head, 1, false)).isEqualTo(new Decision.Accepted(3));
  }

  @Test
  void uploadReservesItsHeadersUntilItCommitsOrAnotherReplacesIt() {
    commit(createRequest("west", null, 0));
    assertThat(upload("first", 1)).isInstanceOf(Decision.Accepted.class);
    assertThat(commit(createRequest("east", createCapture("east", 1, Kind.CREATE), 0)))
        .isEqualTo(CONFLICT);
    assertThat(log.readHistory(DocumentId.of(1), Long.MAX_VALUE, 10, NO_DEADLINE)).isEmpty();

    assertThat(upload("second", 2)).isInstanceOf(Decision.Accepted.class);
    assertThat(commit(createRequest("east", createCapture("east", 1, Kind.CREATE), 0)))
        .isEqualTo(new Decision.Accepted(1));
    assertThat(commit(createRequest("west", createBulkCapture("first"), 0))).isEqualTo(ABORTED);
    assertThat(commit(createRequest("west", createBulkCapture("second"), 0)))
        .isEqualTo(new Decision.Accepted(2));
    assertThat(commit(createRequest("east", createCapture("east", 2, Kind.CREATE), 1)))
        .isEqualTo(CONFLICT);
    assertThat(log.readVersions(IdList.of(DocumentId.of(1), DocumentId.of(2)), 2, NO_DEADLINE))
        .containsExactly(1, 2);
    assertThat(
            log.readHistory(DocumentId.of(2), Long.MAX_VALUE, 10, NO_DEADLINE).getFirst().changes())
        .extracting(change -> change.change().rows().getFirst().after())
        .containsExactly(Row.of(2L, "captured"));
  }

  @Test
  void earlierSnapshotHasTheFreshnessAndTheConditionOfItsTime() {
    commit(createRequest("west", createCapture("west", 1, Kind.UPDATE), CaptureRequest.UNCHECKED));
    CaptureRequest lastRenewal = createRequest("west", null, 0);
    commit(lastRenewal);
    commit(createRequest("west", createCapture("west", 1, Kind.UPDATE), CaptureRequest.UNCHECKED));

    assertThat(captures.readHeads(0, NO_DEADLINE).get("west")).isEqualTo(MirrorHead.NOT_LOADED);
    assertThat(captures.readHeads(1, NO_DEADLINE).get("west"))
        .isEqualTo(new MirrorHead(lastRenewal.freshAsOf(), 1, 1));
    assertThat(captures.readHeads(2, NO_DEADLINE))
        .isEqualTo(log.readHead(NO_DEADLINE).mirrors().headsBySource());
  }

  @CanIgnoreReturnValue
  private Decision commit(CaptureRequest request) {
    return captures.commitCapture(request, NO_DEADLINE);
  }

  private Decision upload(String uploadId, long id) {
    return captures.uploadChunk(
        new CaptureChunk(
            "west",
            HOLDER_ID,
            new ImportChunkId(uploadId, "west", 0),
            0,
            createCapture("west", id, Kind.CREATE).writes()),
        NO_DEADLINE);
  }

  private Decision amend(LogHead head, long id, boolean checksVersion) {
    AmendmentInfo info =
        new AmendmentInfo(
            "amendment-" + ++requestCount, HashCode.fromInt(1), Kind.UPDATE, "ann", null);
    List<ChangePart> parts =
        List.of(ChangePart.encode(TestAmendments.createChange("east", id, "amended")));
    return log.commitAmendments(
        new AmendmentBatch(
            DocumentId.of(id),
            head.snapshot().number(),
            List.of(new AmendmentBatch.Member(info, head.epoch(), parts)),
            checksVersion),
        NO_DEADLINE);
  }

  private CaptureRequest createRequest(
      String sourceName, CommitRecord.Body body, long checkedSnapshot) {
    requestCount++;
    return new CaptureRequest(
        sourceName,
        captures.readStates(NO_DEADLINE).getOrDefault(sourceName, CaptureState.INITIAL).sequence(),
        requestCount,
        HOLDER_ID,
        log.readHead(NO_DEADLINE).definitionVersion(),
        Longs.toByteArray(requestCount),
        CaptureStatus.INITIAL,
        new LeaderTime(1, requestCount, requestCount),
        body == null
            ? null
            : new CaptureRequest.Change(
                body, checkedSnapshot, new MirrorCondition(true, List.of(), false)));
  }

  private static CommitRecord.Capture createCapture(String sourceName, long id, Kind kind) {
    List<ChangePart> parts =
        List.of(ChangePart.encode(TestAmendments.createChange(sourceName, id, "captured")));
    return new CommitRecord.Capture(
        sourceName,
        List.of(
            new DocumentWrite(DocumentId.of(id), AmendmentInfo.ofCapture(kind, "test"), parts)));
  }

  private static CommitRecord.BulkCapture createBulkCapture(String uploadId) {
    return new CommitRecord.BulkCapture(uploadId, "west", Map.of("west", 1L), IdRange.ALL);
  }
}
