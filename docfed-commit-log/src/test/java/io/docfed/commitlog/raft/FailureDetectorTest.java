package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.raft.FailureDetector.Action;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private final FailureDetector detector = new FailureDetector(0);

  @Test
  void silentLeaderIsPingedAndThenReplacedInTheOrderOfRanks() {
    assertThat(findFirstMillis(Action.PING, 0)).isEqualTo(25);
    assertThat(findFirstMillis(Action.SUSPECT, 26)).isEqualTo(75);
    assertThat(findFirstMillis(Action.START_PRE_VOTE, 76)).isEqualTo(90);
    assertThat(findFirstMillis(Action.START_PRE_VOTE, 91)).isEqualTo(120);
    detector.recordGrantedPreVote(140);
    assertThat(findFirstMillis(Action.START_PRE_VOTE, 141)).isEqualTo(190);
    assertThat(findFirstMillis(Action.START_PRE_VOTE, 1100)).isEqualTo(-1);
  }

  @Test
  void refusedPingEndsTheWaitAndAnAnswerEndsTheSuspicion() {
    assertThat(findFirstMillis(Action.PING, 0)).isEqualTo(25);
    detector.recordRefusedPing();
    assertThat(detector.chooseAction(26, 1, 2)).isEqualTo(Action.SUSPECT);
    detector.recordContact(30);
    assertThat(findFirstMillis(Action.START_PRE_VOTE, 31)).isEqualTo(120);
  }

  @Test
  void onlyRepeatedDelaysLengthenTheTimeoutByMuch() {
    detector.recordDelay(0, 5000);
    assertThat(findFirstMillis(Action.SUSPECT, 0)).isBetween(90L, 95L);
    for (int i = 0; i < 20; i++) {
      detector.recordDelay(100, 300);
    }
    detector.recordContact(100);
    assertThat(findFirstMillis(Action.SUSPECT, 100)).isBetween(450L, 475L);
  }

  /** Returns -1 if the second of two candidates does not choose the action within two seconds. */
  private long findFirstMillis(Action expected, long startMillis) {
    return LongStream.range(startMillis, startMillis + 2000)
        .filter(millis -> detector.chooseAction(millis, 1, 2) == expected)
        .findFirst()
        .orElse(-1);
  }
}
