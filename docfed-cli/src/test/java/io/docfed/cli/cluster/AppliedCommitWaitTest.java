package io.docfed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.StatusReason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AppliedCommitWaitTest {
  @Test
  @Timeout(30)
  void waitsForAStalledReplicaOnlyUntilAnotherHasApplied() throws InterruptedException {
    AtomicInteger slowPollCount = new AtomicInteger();
    List<String> warnings = new ArrayList<>();
    AppliedCommitWait wait =
        new AppliedCommitWait(
            name -> createStatus(name, name.equals("slow") ? slowPollCount.incrementAndGet() : 0),
            _ -> {},
            warnings::add);

    wait.waitUntilApplied(List.of("stalled", "slow"), 3);

    assertThat(slowPollCount).hasValue(3);
    assertThat(warnings).singleElement().asString().startsWith("stalled has not applied");
  }

  private static SourceNodeStatus createStatus(String reason, long appliedCommit) {
    return new SourceNodeStatus(
        State.RECOVERING,
        reason,
        StatusReason.Code.CATCHING_UP,
        appliedCommit,
        0,
        0,
        0,
        0,
        0,
        0,
        false);
  }
}
