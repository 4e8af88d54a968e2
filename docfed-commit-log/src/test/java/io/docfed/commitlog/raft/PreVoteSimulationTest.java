package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pre-votes of a dead leader's followers, with equal logs and seeded delays. */
class PreVoteSimulationTest {
  private static final int SEED_COUNT = 5000;
  private static final int MAX_START_MILLIS = 40;
  private static final int MAX_DELAY_MILLIS = 20;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void concurrentPreVotesMakeAtMostOneCandidate(int memberCount) {
    List<Integer> candidateCounts =
        IntStream.range(0, SEED_COUNT)
            .mapToObj(seed -> new Round(memberCount, seed).countCandidates())
            .toList();
    assertThat(candidateCounts.stream().filter(count -> count > 1).count())
        .as("seeds with several candidates")
        .isZero();
    assertThat(candidateCounts.stream().filter(count -> count == 0).count())
        .as("seeds that need a second pre-vote")
        .isLessThanOrEqualTo(memberCount == 3 ? 0 : SEED_COUNT / 20);
  }

  @Test
  void candidateThatKeepsAskingBlocksOthersOnlyHalfOfTheTime() {
    PreVoteArbiter arbiter = new PreVoteArbiter();
    int sendableCount = 0;
    for (long nowMillis = 0; nowMillis < 1000; nowMillis += 10) {
      assertThat(arbiter.tryGrant(createRequest(0), nowMillis)).isTrue();
      sendableCount += arbiter.trySend(createRequest(1), nowMillis) ? 1 : 0;
    }
    assertThat(sendableCount).isEqualTo(50);
  }

  private static RequestVoteRequest createRequest(int memberIndex) {
    return RequestVoteRequest.newBuilder()
        .setPreVote(true)
        .setGroupId("log")
        .setServerId("member-" + memberIndex)
        .setPeerId("")
        .setTerm(2)
        .setLastLogTerm(1)
        .setLastLogIndex(1)
        .build();
  }

  private record Event(long timeMillis, Runnable action) {}

  /** Each follower tries one pre-vote. */
  private static final class Round {
    private final Queue<Event> events =
        new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis));
    private final Set<Integer> candidateIndexes = new HashSet<>();
    private final Random random;
    private final List<PreVoteArbiter> followers;
    private final int[] grantCounts;
    private long nowMillis;

    Round(int memberCount, long seed) {
      random = new Random(seed);
      followers = Stream.generate(PreVoteArbiter::new).limit(memberCount - 1).toList();
      grantCounts = new int[followers.size()];
    }

    int countCandidates() {
      IntStream.range(0, followers.size())
          .forEach(index -> scheduleAction(MAX_START_MILLIS, () -> startPreVote(index)));
      for (Event event = events.poll(); event != null; event = events.poll()) {
        nowMillis = event.timeMillis();
        event.action().run();
      }
      return candidateIndexes.size();
    }

    private void scheduleAction(int maxDelayMillis, Runnable action) {
      events.add(new Event(nowMillis + random.nextInt(maxDelayMillis), action));
    }

    private void startPreVote(int senderIndex) {
      if (followers.get(senderIndex).trySend(createRequest(senderIndex), nowMillis)) {
        IntStream.range(0, followers.size())
            .filter(index -> index != senderIndex)
            .forEach(
                index -> scheduleAction(MAX_DELAY_MILLIS, () -> answerPreVote(index, senderIndex)));
      }
    }

    private void answerPreVote(int receiverIndex, int senderIndex) {
      if (followers.get(receiverIndex).tryGrant(createRequest(senderIndex), nowMillis)
          && ++grantCounts[senderIndex] >= followers.size() / 2) {
        candidateIndexes.add(senderIndex);
      }
    }
  }
}
