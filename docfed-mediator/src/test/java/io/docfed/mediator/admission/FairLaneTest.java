package io.docfed.mediator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class FairLaneTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_OVERDUE_PER_SLOT = 7;

  private long nowNanos;
  private final FairLane lane = createLane(4, () -> false);
  private final Deque<FairLane.Claim> admitted = new ArrayDeque<>();
  private int refusalCount;

  private FairLane createLane(int slotCount, BooleanSupplier hasStalledPeer) {
    return new FairLane(
        new FairLane.Capacity(slotCount, slotCount, slotCount * MAX_OVERDUE_PER_SLOT, true),
        hasStalledPeer,
        () -> nowNanos);
  }

  private void offer(String user, int count) {
    for (int i = 0; i < count; i++) {
      FairLane.Claim claim = lane.tryClaim(user, Long.MAX_VALUE);
      if (claim == null) {
        refusalCount++;
      } else {
        admitted.add(claim);
      }
    }
  }

  /** Each millisecond some requests arrive and some running ones finish. Returns how many did. */
  private int simulate(int millis, int arrivals, int completions) {
    int completedCount = 0;
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLISECOND;
      offer("heavy", arrivals);
      for (int remaining = completions; remaining > 0 && !admitted.isEmpty(); ) {
        FairLane.Claim claim = admitted.remove();
        if (claim.awaitSlot(Deadline.createUnlimited(), 0)) {
          completedCount++;
          remaining--;
        } else {
          refusalCount++;
        }
        claim.release();
      }
    }
    return completedCount;
  }

  @Test
  void servesUsersRoundRobinRegardlessOfQueueLength() {
    offer("heavy", 100);
    FairLane.Claim light = lane.claim("light");
    admitted.remove().release();
    assertThat(light.isQueued()).isTrue();
    admitted.remove().release();
    assertThat(light.isQueued()).isFalse();
  }

  @Test
  void refusesTheExcessUnderOverloadAndRecovers() {
    simulate(1000, 20, 2);
    assertThat(lane.getLoad().overloaded()).isTrue();
    assertThat(lane.getLoad().queued()).isLessThanOrEqualTo(4);
    assertThat(simulate(5000, 20, 2)).isEqualTo(10_000);
    assertThat(lane.getLoad().queued()).isLessThanOrEqualTo(4);

    simulate(1200, 1, 2);
    refusalCount = 0;
    offer("heavy", 100);
    assertThat(refusalCount).isZero();
  }

  @Test
  void admitsALightUserWhileAHeavyOneIsRefused() {
    simulate(1000, 20, 2);
    offer("heavy", 2);
    assertThat(lane.tryClaim("heavy", Long.MAX_VALUE)).isNull();
    assertThat(lane.tryClaim("light", Long.MAX_VALUE)).isNotNull();
  }

  @Test
  void refusesNothingDuringAStallOrWhileItsBacklogDrains() {
    simulate(500, 2, 3);
    simulate(2000, 2, 0);
    simulate(6000, 2, 3);
    assertThat(refusalCount).isZero();
    assertThat(lane.getLoad().queued()).isZero();
  }

  @Test
  void refusesNothingWhileBlockedRequestsTakeTheSlotsAndOnlyAFewOthersFinish() {
    FairLane wideLane = createLane(32, () -> false);
    for (int i = 0; i < 31; i++) {
      assertThat(wideLane.claim("user").isQueued()).isFalse();
    }
    for (int i = 0; i < 2 * OverloadDetector.CONGESTED_WINDOW_LIMIT - 1; i++) {
      for (int j = 0; j < 8; j++) {
        admitted.add(wideLane.claim("user"));
      }
      nowNanos += OverloadDetector.WINDOW_NANOS;
      admitted.remove().release();
    }
    assertThat(wideLane.getLoad().queued()).isGreaterThan(32);
    assertThat(wideLane.tryClaim("user", Long.MAX_VALUE)).isNotNull();
  }

  @Test
  void refusesNothingWhileRequestsForAStalledPeerLeaveOneSlotToTheOthers() {
    AtomicBoolean isStalled = new AtomicBoolean(true);
    FairLane stalledLane = createLane(4, isStalled::get);
    for (int i = 0; i < 3; i++) {
      assertThat(stalledLane.claim("user").isQueued()).isFalse();
    }
    Runnable simulateWindow =
        () -> {
          for (int i = 0; i < 20; i++) {
            admitted.add(stalledLane.claim("user"));
            admitted.add(stalledLane.claim("user"));
            nowNanos += OverloadDetector.WINDOW_NANOS / 20;
            admitted.remove().release();
          }
        };
    for (int i = 0; i < 4 * OverloadDetector.CONGESTED_WINDOW_LIMIT; i++) {
      simulateWindow.run();
      assertThat(stalledLane.getLoad().overloaded()).isFalse();
    }

    isStalled.set(false);
    for (int i = 0; i <= OverloadDetector.CONGESTED_WINDOW_LIMIT; i++) {
      simulateWindow.run();
    }
    assertThat(stalledLane.getLoad().overloaded()).isTrue();
  }

  @Test
  void reassignsTheSlotsOfBlockedRequestsUpToABound() {
    offer("heavy", 1000);
    nowNanos += FairLane.LEASE_NANOS;
    assertThat(lane.getLoad().running()).isEqualTo(8);
    simulate(10_000, 1, 0);
    assertThat(lane.getLoad().running()).isEqualTo(4 * (1 + MAX_OVERDUE_PER_SLOT));
    assertThat(lane.getLoad().queued()).isEqualTo(FairLane.MAX_QUEUE_LENGTH);
  }

  @Test
  void keepsTheSlotOfARequestThatMakesSteps() {
    offer("heavy", 8);

    for (int i = 0; i < 10; i++) {
      nowNanos += FairLane.LEASE_NANOS / 2;
      admitted.forEach(FairLane.Claim::recordStep);
      assertThat(lane.getLoad().running()).isEqualTo(4);
    }
  }

  @Test
  void reassignsSlotsSoonerWhileAPeerIsStalled() {
    FairLane stalledLane = createLane(1, () -> true);
    assertThat(stalledLane.claim("user").isQueued()).isFalse();
    FairLane.Claim next = stalledLane.claim("user");

    nowNanos += FairLane.LEASE_CHECK_NANOS;

    assertThat(stalledLane.getLoad().running()).isEqualTo(2);
    assertThat(next.isQueued()).isFalse();
  }

  @Test
  void cancellationRemovesAWaitingRequestFromTheQueue() {
    offer("heavy", 5);
    Deadline deadline = Deadline.createUnlimited();
    deadline.cancel();
    assertThatThrownBy(() -> admitted.getLast().awaitSlot(deadline, Long.MAX_VALUE))
        .hasMessageContaining("cancelled");
    assertThat(lane.getLoad().queued()).isZero();
  }
}
