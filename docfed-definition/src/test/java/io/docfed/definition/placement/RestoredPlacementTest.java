package io.docfed.definition.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.commitlog.protocol.Command;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An agent's client of the log outlives a restore that has lost no commit, only metadata. */
class RestoredPlacementTest {
  private final Deadline deadline = Deadline.createUnlimited();
  private final InMemoryCommitLogs.Restorable log = new InMemoryCommitLogs.Restorable();
  private final PlacementLog placements = new PlacementLog(log.getClient());

  private void writeRetiredNode(String name) {
    PlacementState state =
        placements.readOrInitialize(
            () -> PlacementState.createInitial(List.of(), PlacementState.RepairSettings.DEFAULT, 1),
            deadline);
    PlacementState.Builder next = state.toBuilder();
    next.retiredNodes.clear();
    next.retiredNodes.add(new PlacementState.RetiredNode(Placements.createNode(name, "a"), true));
    assertThat(placements.tryReplace(state, next.build(), deadline)).isTrue();
  }

  @Test
  void clientForgetsThePlacementOfTheLostHistory() {
    writeRetiredNode("shop");
    List<Command> backup = log.createBackup();
    writeRetiredNode("shop.r1");
    PlacementState lost = placements.findState(deadline);
    log.restore(backup);
    assertThat(placements.findState(deadline).listRetiredNodes())
        .containsExactly(Placements.createNode("shop", "a"));
    assertThat(
            placements.tryReplace(lost, lost.toBuilder().setControllerHost("a").build(), deadline))
        .isFalse();
  }

  @Test
  void laterStateKeepsItsCountersAndOnlyTheRemovedHostsThatHaveNodes() {
    PlacementState backedUp =
        placements.readOrInitialize(
            () ->
                PlacementState.createInitial(
                    Stream.of("kept", "used", "unused")
                        .map(name -> Placements.createHost(name, "", Topology.Role.SOURCE))
                        .toList(),
                    PlacementState.RepairSettings.DEFAULT,
                    1),
            deadline);
    PlacementState.Builder later = backedUp.toBuilder();
    later.hosts.removeIf(host -> !host.name().equals("kept"));
    later.nextNodeNumber = 50;
    later.moves.add(
        new Move(Placements.createNode("shop.r49", "kept"), null, Move.Reason.REPAIR, 7));

    PlacementLog.restoreState(
            log.getClient().readMetadata(deadline), later.build(), List.of("used"))
        .forEach((key, value) -> log.getClient().putMetadata(key, value, deadline));

    PlacementState restored = placements.findState(deadline);
    assertThat(restored.hosts()).extracting(Host::name).containsExactly("kept", "used");
    assertThat(restored.nextNodeNumber()).isEqualTo(50);
    assertThat(restored.moves()).isEmpty();
  }

  @Test
  void retiredNodeIsDeletableOnlyByEvidenceOfTheRestoredHistory() {
    writeRetiredNode("shop");
    log.restore(log.createBackup());
    assertThat(placements.findState(deadline).retiredNodes())
        .singleElement()
        .matches(retired -> !retired.deletable());
    writeRetiredNode("shop");
    assertThat(placements.findState(deadline).retiredNodes())
        .singleElement()
        .matches(PlacementState.RetiredNode::deletable);
  }
}
