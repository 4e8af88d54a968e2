package io.docfed.commitlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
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
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The log's rules for live sources, of which {@code west} and {@code east} stand for two. */
class CaptureLogTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final Decision CONFLICT = new Decision.Conflict();
  private static final Decision ABORTED = new Decision.Aborted(0);
  private static final long HOLDER_ID = 7;

  private final AtomicLong clockMillis = new AtomicLong();
  private final CommitLog log =
      InMemoryCommitLogs.create(TestAmendments.FEDERATION, clockMillis::get);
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

  @Test
  void expiryDeletesCapturesAndKeepsAmendmentsVersionsAndPositions() {
    TestAmendments.commitUpdate(log, "officer", 1, "east");
    for (int i = 0; i < 1500; i++) {
      commit(
          createRequest(
              "west", createCapture("west", 1 + i % 2, Kind.UPDATE), CaptureRequest.UNCHECKED));
    }
    LogPosition middle = log.readHead(NO_DEADLINE).position();
    assertThat(upload("bulk", 3)).isInstanceOf(Decision.Accepted.class);
    commit(createRequest("west", createBulkCapture("bulk"), CaptureRequest.UNCHECKED));
    long amended = TestAmendments.commitUpdate(log, "second", 4, "east");
    LogExpiry expiry = log.getExpiry();
    assertThat(expiry.expireChanges(amended, 1, NO_DEADLINE)).as("before the horizon").isFalse();
    advanceClock(Duration.ofHours(1));
    assertThat(expiry.readProgress(Duration.ofHours(2), NO_DEADLINE))
        .isEqualTo(new LogExpiry.Progress(0, 0));
    assertThat(expiry.readProgress(Duration.ofMinutes(30), NO_DEADLINE).agedNumber())
        .isEqualTo(amended);
    assertThat(expiry.expireChanges(amended, 2, NO_DEADLINE))
        .as("under another definition")
        .isFalse();
    commit(createRequest("west", createCapture("west", 1, Kind.UPDATE), CaptureRequest.UNCHECKED));

    IdList ids = IdList.of(DocumentId.of(1), DocumentId.of(2), DocumentId.of(3));
    int stepCount = 0;
    for (boolean hasMore = true; hasMore; stepCount++) {
      hasMore = expiry.expireChanges(Long.MAX_VALUE, 1, NO_DEADLINE);
      assertThat(log.readVersions(ids, amended, NO_DEADLINE)).containsExactly(1500, 1501, 1502);
      assertThat(log.resolveSnapshot(amended, NO_DEADLINE).lastCommitByShard())
          .containsExactly(amended, 1502);
      assertThat(log.containsPosition(middle, NO_DEADLINE)).isTrue();
      assertThat(
              log.containsPosition(
                  new LogPosition(middle.number(), middle.checksum() + 2), NO_DEADLINE))
          .isFalse();
      assertThat(listHistory(3)).isEmpty();
      assertThat(expiry.readExpiredVersion(DocumentId.of(3), NO_DEADLINE)).isEqualTo(1502);
    }

    assertThat(stepCount).isGreaterThan(3);
    assertThat(listHistory(1)).containsExactly(amended + 1, 1L);
    assertThat(expiry.readExpiredVersion(DocumentId.of(1), NO_DEADLINE)).isEqualTo(1500);
    assertThat(log.findAmendment("officer", NO_DEADLINE).getNumber()).isEqualTo(1);
    assertThat(log.readCommits("east", LogPosition.START, NO_DEADLINE).commits()).hasSize(2);
    assertThat(log.readCommits("east", middle, NO_DEADLINE).commits()).hasSize(1);
    assertThat(log.readCommits("west", LogPosition.createUnverified(1502), NO_DEADLINE).commits())
        .hasSize(1);
    for (String shardName : Arrays.asList("west", null)) {
      assertThatThrownBy(() -> log.readCommits(shardName, middle, NO_DEADLINE))
          .isInstanceOfSatisfying(
              CommitsExpiredException.class,
              failure -> assertThat(failure.getOldestPosition()).isEqualTo(1502));
    }
    assertThatThrownBy(() -> log.readImportChunk(new ImportChunkId("bulk", "west", 0), NO_DEADLINE))
        .hasMessageContaining("not in the archive");
  }

  private List<Long> listHistory(long id) {
    return Lists.transform(
        log.readHistory(DocumentId.of(id), Long.MAX_VALUE, 10, NO_DEADLINE),
        Commit.Amendment::getNumber);
  }

  private void advanceClock(Duration duration) {
    for (long minute = 0; minute < duration.toMinutes(); minute++) {
      commit(createRequest("west", null, 0));
      clockMillis.addAndGet(60_000);
    }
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
                body, checkedSnapshot, new MirrorCondition(true, List.of(), List.of())));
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
