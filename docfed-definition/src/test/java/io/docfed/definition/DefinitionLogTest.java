package io.docfed.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DefinitionLogTest {
  private final Deadline deadline = Deadline.createUnlimited();
  private final CommitLog log = new InMemoryCommitLogs.Restorable().getClient();

  @Test
  void renewedProposalIsAnnouncedAlthoughItsCommandsClockIsBehind() {
    ClusterDefinition definition =
        new ClusterDefinition(
            2,
            new ClusterDefinition.Origin("id", 0, List.of()),
            "",
            Map.of(),
            List.of(),
            ClusterDefinition.History.NONE);
    DefinitionLog command = new DefinitionLog(log);
    DefinitionLog node = new DefinitionLog(log);
    command.announce(new Proposal(definition, 1000), deadline);
    // A killed command may have left it long ago.
    assertThat(node.findProposal(1, deadline)).isNull();

    Proposal renewed = new Proposal(definition, 11_000);
    assertThat(command.tryRenew(renewed, deadline)).isTrue();

    assertThat(node.findProposal(1, deadline)).isEqualTo(renewed);
  }
}
