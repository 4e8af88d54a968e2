package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import org.junit.jupiter.api.Test;

class ElectionHoldTest {
  private long nowNanos;
  private final ElectionHold hold = new ElectionHold(() -> nowNanos);

  @Test
  void saveHoldsTheTimersForThreeTimesItsDuration() {
    saveVote(1, 100);
    assertThat(getIdleNanosAfter(300)).isZero();
    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
  }

  @Test
  void stalledSaveHoldsThemOnlyForTheMaximum() {
    saveVote(1, 10 * ElectionHold.MAX_WAIT.toNanos());
    assertThat(getIdleNanosAfter(ElectionHold.MAX_WAIT.toNanos() + 7)).isEqualTo(7);
  }

  @Test
  void onlyACurrentLeaderEndsTheHold() {
    saveVote(2, 100);
    hold.recordLeader(1);
    assertThat(getIdleNanosAfter(7)).isZero();
    hold.recordLeader(2);
    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
  }

  @Test
  void candidateWaitsForAMajorityButNotForEveryMember() {
    requestTwoVotes(1);
    assertThat(getIdleNanosAfter(1000)).isZero();
    hold.endVoteRequest(1, true);
    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
    hold.endVoteRequest(1, false);
    assertThat(getIdleNanosAfter(1)).isEqualTo(8);
  }

  @Test
  void holdEndsOnceAllRequestsOfTheTermHaveFailed() {
    requestTwoVotes(1);
    requestTwoVotes(2);
    hold.endVoteRequest(1, true);
    hold.endVoteRequest(2, false);
    assertThat(getIdleNanosAfter(1000)).isZero();
    hold.endVoteRequest(2, false);
    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
  }

  @Test
  void laterTermEndsTheWaitForAnswers() {
    requestTwoVotes(1);
    saveVote(2, 0);
    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
  }

  @Test
  void leaderEndsItsOwnHoldWithItsFirstMessage() {
    RaftNetwork network = TestNetworks.createUnconnected(hold);
    AppendEntriesRequest heartbeat = AppendEntriesRequest.newBuilder().setTerm(2).buildPartial();
    saveVote(2, 100);

    assertThatThrownBy(() -> network.send("unknown-member", heartbeat, (_, _) -> {}, 0))
        .hasMessage("unknown-member");

    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
  }

  @Test
  void candidateExpectsNoSaveOnceAllItsRequestsHaveEnded() {
    saveVote(1, 100);
    hold.beginVoteRequest(1, 1);
    hold.beginVoteRequest(1, 1);
    hold.endVoteRequest(1, true);
    assertThat(getIdleNanosAfter(7)).isZero();
    hold.endVoteRequest(1, false);
    assertThat(getIdleNanosAfter(7)).isEqualTo(7);
  }

  private void requestTwoVotes(long term) {
    saveVote(term, 0);
    hold.beginVoteRequest(term, 1);
    hold.beginVoteRequest(term, 1);
  }

  private void saveVote(long term, long durationNanos) {
    assertThat(hold.runSave(term, () -> getIdleNanosAfter(durationNanos) == 0)).isTrue();
  }

  private long getIdleNanosAfter(long durationNanos) {
    nowNanos += durationNanos;
    return hold.getIdleNanos();
  }
}
