package io.docfed.source.node.apply;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.node.ShardCluster;
import io.docfed.source.node.apply.PendingCommits.RetainedChanges;
import io.docfed.source.testing.Orders;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The load of an unapplied amendment's rows, and their memory. */
@Timeout(60)
class PendingAmendmentTest {
  private static final DocumentId ID = DocumentId.of(7);

  private final List<ShardChange> changes =
      List.of(new ShardChange("shop", new Orders(new Random(1)).drawChange(ID, null)));
  private final Semaphore signals = new Semaphore(0);
  private final PendingCommits pending =
      new PendingCommits(Orders.createSource(1), 0, signals::release);

  @Test
  void rowsStayReservedUntilTheirLastReadHasEnded() throws Exception {
    long initialBytes = PendingAmendment.getTotalBytes();
    addAmendment(changes);
    RetainedChanges first = awaitChanges();
    RetainedChanges second = awaitChanges();

    pending.removeApplied(1);
    first.close();
    first.close();
    assertThat(PendingAmendment.getTotalBytes()).isGreaterThan(initialBytes);

    second.close();
    ShardCluster.waitUntil(() -> PendingAmendment.getTotalBytes() <= initialBytes);
  }

  @Test
  void loadIsRepeatedAfterAnOutageOfTheLog() throws Exception {
    AtomicInteger loadCount = new AtomicInteger();
    addAmendment(
        () -> {
          if (loadCount.incrementAndGet() <= 2) {
            throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "no leader");
          }
          return changes.iterator();
        });

    try (pending;
        RetainedChanges retained = awaitChanges()) {
      assertThat(retained.changes.changesById()).containsOnlyKeys(ID);
    }
    assertThat(loadCount).hasValue(3);
  }

  @Test
  void appliedCommitsNoLongerCountTowardTheLimitOfInlineRows() {
    RowChange row = new RowChange(0, null, Row.of(1L, "x".repeat(1 << 20)));
    int rowCount = (int) (PendingCommits.MAX_INLINE_BYTES / row.estimateBytes());
    List<ShardChange> parts =
        List.of(
            new ShardChange("shop", new DocumentChange(ID, Collections.nCopies(rowCount, row))));

    assertThat(pending.tryAdd(createAmendment(1, parts, 0))).isTrue();
    pending.removeApplied(1);
    assertThat(pending.tryAdd(createAmendment(2, parts, 0))).isTrue();
    assertThat(pending.tryAdd(createAmendment(3, parts, 0))).isFalse();
  }

  private void addAmendment(Iterable<ShardChange> parts) {
    assertThat(pending.tryAdd(createAmendment(1, parts, 1))).isTrue();
  }

  private static Commit createAmendment(long number, Iterable<ShardChange> parts, long uploadId) {
    Commit.Amendment amendment =
        new Commit.Amendment(
            LogPosition.createUnverified(number),
            Instant.EPOCH,
            ID,
            new AmendmentInfo("a", HashCode.fromInt(0), AmendmentInfo.Kind.CREATE, "test", null),
            parts,
            uploadId,
            0);
    return new Commit.Transaction(amendment.position(), amendment.time(), List.of(amendment));
  }

  /** Asks again only after a signal, as a waiting read does. */
  private RetainedChanges awaitChanges() throws InterruptedException {
    while (true) {
      RetainedChanges retained =
          pending.findChanges(new Subquery.Count(Selection.of()), 1, 1, false);
      if (retained != null) {
        return retained;
      }
      signals.acquire();
    }
  }
}
