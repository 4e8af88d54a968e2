package io.docfed.source.node.prepare;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.id.DocumentId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The order in which replicas admit amendments whose values depend on other documents. */
class ComputationQueueTest {
  private static final DocumentId FIRST = DocumentId.of(1);
  private static final DocumentId SECOND = DocumentId.of(2);

  private static ComputationQueue createQueue() {
    return new ComputationQueue(() -> 0);
  }

  private static void assertWaits(
      ComputationQueue queue, DocumentId id, long snapshot, boolean hasOtherIntent) {
    assertThatThrownBy(() -> queue.admitAmendment(id, snapshot, false, hasOtherIntent))
        .isInstanceOf(Reservations.ReservedValueException.class);
  }

  private static void assertIsOutdated(ComputationQueue queue, DocumentId id, long snapshot) {
    assertThatThrownBy(() -> queue.admitAmendment(id, snapshot, false, false))
        .hasMessage(ComputationQueue.createOutdatedError().getMessage());
  }

  @Test
  void anOutdatedAmendmentKeepsItsPriorityWhileItIsComputedAgain() {
    ComputationQueue queue = createQueue();
    queue.raiseMinSnapshot(6);
    assertIsOutdated(queue, SECOND, 5);
    assertWaits(queue, FIRST, 6, false);
    queue.admitAmendment(SECOND, 6, false, false);
    assertWaits(queue, FIRST, 6, true);

    queue.raiseMinSnapshot(7);
    queue.removeEntry(SECOND);
    assertIsOutdated(queue, FIRST, 6);
    queue.admitAmendment(FIRST, 7, false, false);
  }

  @Test
  void replicasThatAdmittedDifferentAmendmentsAgreeAfterAFence() {
    ComputationQueue left = createQueue();
    ComputationQueue right = createQueue();
    left.admitAmendment(FIRST, 5, false, false);
    right.admitAmendment(SECOND, 5, false, false);
    assertWaits(left, SECOND, 5, true);
    assertWaits(right, FIRST, 5, true);

    for (ComputationQueue queue : List.of(left, right)) {
      queue.expire(6);
      assertWaits(queue, SECOND, 6, false);
      assertIsOutdated(queue, FIRST, 5);
      queue.admitAmendment(FIRST, 6, false, false);
    }
  }

  @Test
  void anAmendmentThatDoesNotReturnLosesItsPriority() {
    long[] nowNanos = {0};
    ComputationQueue queue = new ComputationQueue(() -> nowNanos[0]);
    queue.raiseMinSnapshot(6);
    assertIsOutdated(queue, FIRST, 5);
    nowNanos[0] += 2_000_000_000L;
    queue.admitAmendment(SECOND, 6, false, false);
  }
}
