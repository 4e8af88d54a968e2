package io.docfed.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LargeValueTest {
  @Test
  void unchangedTextIsStoredOnceAndEveryReaderGetsWholeRows() {
    AtomicLong proposedBytes = new AtomicLong();
    CommitLog log =
        InMemoryCommitLogs.createObserved(
            TestAmendments.FEDERATION, command -> proposedBytes.addAndGet(command.encode().length));
    Deadline deadline = TestAmendments.createDeadline();
    String text = "\u00e9".repeat(50_000);
    List<DocumentChange> changes = new ArrayList<>();
    for (long count = 0; count < 3; count++) {
      proposedBytes.set(0);
      changes.add(
          new DocumentChange(
              DocumentId.of(1),
              List.of(
                  new RowChange(1, Row.of(1L, text, count), Row.of(1L, text, count + 1)),
                  new RowChange(1, null, Row.of(2L, "added")),
                  new RowChange(1, Row.of(3L, text + "x", text), null))));
      LogHead head = log.readHead(deadline);
      AmendmentInfo info =
          new AmendmentInfo(
              "id" + count, HashCode.fromInt(1), AmendmentInfo.Kind.UPDATE, "ann", null);
      AmendmentBatch.Member member =
          new AmendmentBatch.Member(
              info,
              head.epoch(),
              List.of(ChangePart.encode(new ShardChange("east", changes.getLast()))));
      assertThat(
              log.commitAmendments(
                  new AmendmentBatch(DocumentId.of(1), count, List.of(member)), deadline))
          .isEqualTo(new Decision.Accepted(count + 1));
      assertThat(proposedBytes.get()).isLessThan(count == 0 ? 200_300 : 250);
    }

    assertThat(listChanges(log.readCommits("east", LogPosition.START, deadline).listAmendments()))
        .isEqualTo(changes);
    assertThat(listChanges(log.readHistory(DocumentId.of(1), Long.MAX_VALUE, 10, deadline)))
        .isEqualTo(changes.reversed());
  }

  private static List<DocumentChange> listChanges(List<Commit.Amendment> amendments) {
    return Lists.transform(
        amendments, amendment -> Iterables.getOnlyElement(amendment.changes()).change());
  }
}
