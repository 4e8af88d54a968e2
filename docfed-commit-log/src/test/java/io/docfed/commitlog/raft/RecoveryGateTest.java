package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.raft.RecoveryGate.LogEnd;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  @Test
  void successorBoundsTheVotesAndEntriesBeforeAndSinceTheStart() {
    RecoveryGate gate = new RecoveryGate();
    assertThat(gate.createSuccessor(5, new LogEnd(4, 20)).isOpen()).isFalse();
    gate.acceptProbes(List.of(new RecoveryGate.Probe(3, new LogEnd(3, 10))));

    RecoveryGate unchanged = gate.createSuccessor(1, LogEnd.EMPTY);
    assertThat(unchanged.permitsVote(3, new LogEnd(3, 10))).isFalse();
    assertThat(unchanged.permitsVote(4, new LogEnd(3, 9))).isFalse();
    assertThat(unchanged.permitsVote(4, new LogEnd(3, 10))).isTrue();

    RecoveryGate raised = gate.createSuccessor(5, new LogEnd(4, 20));
    assertThat(raised.permitsLeader(4)).isFalse();
    assertThat(raised.permitsVote(5, new LogEnd(4, 20))).isFalse();
    assertThat(raised.permitsVote(6, new LogEnd(4, 19))).isFalse();
    assertThat(raised.permitsVote(6, new LogEnd(4, 20))).isTrue();
  }
}
