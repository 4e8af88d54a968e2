package io.docfed.source.node.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplicaStateMachineTest {
  private static final int SEED_COUNT = 200;

  @Test
  void replicaAnswersOnlyWithTheRowsOfTheLogAndRecoversOnceFaultsEnd() {
    Set<Class<?>> visitedStates = new HashSet<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      ReplicaSimulation simulation = new ReplicaSimulation(seed, (_, event) -> event);
      assertThatCode(() -> visitedStates.addAll(simulation.run()))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
    assertThat(visitedStates).hasSize(ReplicaState.class.getPermittedSubclasses().length - 2);
  }

  /** Each turns an event into one whose transition a defective machine would take. */
  enum Defect {
    REPLAYS_ACROSS_A_BASELINE("below a known baseline"),
    IGNORES_A_REPLACED_MAPPING("a baseline for the mapping"),
    TRUSTS_AN_OLD_DISK("every commit from before its opening"),
    IGNORES_A_DIVERGED_LOG("contains the store's position"),
    ACCEPTS_OTHER_INITIAL_ROWS("has the log's rows"),
    KEEPS_THE_STORE_AFTER_A_FAILED_WRITE("knows its position");

    final String violation;

    Defect(String violation) {
      this.violation = violation;
    }

    ReplicaEvent replaceEvent(ReplicaState state, ReplicaEvent event) {
      return switch (event) {
        case ReplicaEvent.HeadRead head when this == REPLAYS_ACROSS_A_BASELINE ->
            new ReplicaEvent.HeadRead(head.lastCommit(), 0, head.replacementFence());
        case ReplicaEvent.HeadRead head when this == IGNORES_A_REPLACED_MAPPING ->
            new ReplicaEvent.HeadRead(head.lastCommit(), head.lastBaseline(), 0);
        case ReplicaEvent.HeadRead head when this == TRUSTS_AN_OLD_DISK ->
            new ReplicaEvent.HeadRead(0, head.lastBaseline(), head.replacementFence());
        case ReplicaEvent.LogDiverged _ when this == IGNORES_A_DIVERGED_LOG ->
            new ReplicaEvent.HeadRead(0, 0, 0);
        case ReplicaEvent.Refused _
            when this == ACCEPTS_OTHER_INITIAL_ROWS
                && state instanceof ReplicaState.MatchingInitialRows ->
            new ReplicaEvent.Succeeded();
        case ReplicaEvent.StoreFailed _ when this == KEEPS_THE_STORE_AFTER_A_FAILED_WRITE ->
            new ReplicaEvent.LogUnavailable();
        default -> event;
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void simulationCatchesTheDefect(Defect defect) {
    assertThat(LongStream.range(0, SEED_COUNT))
        .anySatisfy(
            seed ->
                assertThatThrownBy(new ReplicaSimulation(seed, defect::replaceEvent)::run)
                    .hasMessageContaining(defect.violation));
  }

  @Test
  void readOnlyReplicaFollowsNoLog() {
    ReplicaStateMachine machine = new ReplicaStateMachine("shop", true);
    assertThat(machine.handleEvent(new ReplicaEvent.StoreFailed("down"), 0).next())
        .isEqualTo(new ReplicaState.Closed());
    assertThat(machine.handleEvent(new ReplicaEvent.Succeeded(), 0).next())
        .isEqualTo(new ReplicaState.ReadOnly());
  }

  @Test
  void refusesAnEventThatItsStateCannotHave() {
    ReplicaStateMachine machine = new ReplicaStateMachine("shop", false);
    assertThatThrownBy(() -> machine.handleEvent(new ReplicaEvent.Applied(), 0))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("Closed");
  }
}
