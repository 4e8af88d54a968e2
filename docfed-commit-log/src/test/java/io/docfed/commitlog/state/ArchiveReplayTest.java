package io.docfed.commitlog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.capture.CaptureRequest;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.protocol.Command;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.Codecs;
import io.docfed.storage.MemoryKeyValueStore;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays a log's commits on an earlier copy, as the restore of an incremental backup does. */
class ArchiveReplayTest {
  private static final String LIVE_SOURCE = "west";
  private static final String ATTEMPT_ID = "attempt";

  private final LogStateMachine original = new LogStateMachine(new MemoryKeyValueStore());
  private final LogStateMachine copy = new LogStateMachine(new MemoryKeyValueStore());

  @BeforeEach
  void commitBatchWhoseSecondAmendmentChangesTheLiveSource() {
    CaptureRequest lease =
        new CaptureRequest(
            LIVE_SOURCE,
            0,
            1,
            1,
            CommitLog.INITIAL_DEFINITION_VERSION,
            new byte[0],
            CaptureStatus.INITIAL,
            LeaderTime.UNKNOWN,
            null);
    applyCommand(original, new Command.Capture(lease));
    applyCommand(copy, new Command.Capture(lease));
    List<AmendmentBatch.Member> members =
        Stream.of("east", LIVE_SOURCE)
            .map(
                name ->
                    TestAmendments.createMember(
                        name,
                        AmendmentInfo.Kind.UPDATE,
                        0,
                        ChangePart.encode(TestAmendments.createChange(name, 1, "amended"))))
            .toList();
    applyCommand(
        original,
        new Command.Amend(new AmendmentBatch(DocumentId.of(1), 0, members, false, ATTEMPT_ID)));
  }

  @Test
  void keepsAnAttemptWhoseFirstCommitChangesAnotherSource() {
    replayCommit(1);
    replayCommit(2);

    assertThat(copy.getArchive().findAmendment(AmendmentBatch.formatAttemptKey(ATTEMPT_ID)))
        .isEqualTo(1);
    assertThat(copy.getArchive().getCaptures().listEncodedAttempts(LIVE_SOURCE, 0, 10))
        .containsExactly(Codecs.encode(new CommittedAttempt(ATTEMPT_ID, 1, 2)::write));
  }

  @Test
  void findsTheAttemptThatARestorePointDivides() {
    assertThat(copy.getArchive().getExport().findDividedAttempt()).isNull();
    replayCommit(1);
    assertThat(copy.getArchive().getExport().findDividedAttempt())
        .isEqualTo(new CommittedAttempt(ATTEMPT_ID, 1, 2));
    replayCommit(2);
    assertThat(copy.getArchive().getExport().findDividedAttempt()).isNull();
  }

  private static void applyCommand(LogStateMachine machine, Command command) {
    long index = machine.getArchive().getState().getAppliedIndex() + 1;
    assertThat(machine.apply(index, new EntryTime(0, 0, 0), command))
        .isInstanceOf(Decision.Accepted.class);
  }

  private void replayCommit(long number) {
    ArchiveReplay replay = copy.createReplay();
    for (ArchiveItem item : original.getArchive().getExport().listItems(number)) {
      assertThat(replay.tryReplayItem(ArchiveItem.decode(item.encode()))).isTrue();
    }
  }
}
