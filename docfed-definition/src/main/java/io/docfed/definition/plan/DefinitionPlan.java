package io.docfed.definition.plan;

import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.change.Quorum;
import java.util.List;

/**
 * The change from the active definition to a proposed one.
 *
 * @param steps empty if the definitions are equivalent
 * @param quorums the nodes that must validate the change
 * @param emptyShardNames the removed shards that the steps assume to have no commit
 */
public record DefinitionPlan(
    ClusterDefinition proposed,
    List<Step> steps,
    List<Quorum> quorums,
    List<String> emptyShardNames) {
  public boolean discardsData() {
    return steps.stream().anyMatch(step -> step.effect() == Step.Effect.DISCARDS_DATA);
  }
}
