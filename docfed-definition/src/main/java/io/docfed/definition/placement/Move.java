package io.docfed.definition.placement;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.docfed.rpc.Topology;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The addition of a node, its removal, or both in one version of the definition.
 *
 * @param learner runs and copies its data, but is in no client's topology
 * @param promotionVersion 0, or the version of the definition that may apply this move. While that
 *     version is open, the move cannot be cancelled
 */
public record Move(
    Topology.@Nullable Node learner,
    Topology.@Nullable Node replaced,
    Reason reason,
    long promotionVersion) {

  /** The promotionVersion of a commit-log node, which is in no definition. */
  public static final long LOG_PROMOTION = Long.MAX_VALUE;

  /** Why a move was started. */
  public enum Reason {
    REQUEST,
    REPAIR,
    DRAIN,
    /** The replica shared its site with another one, or ran on a machine that may not hold it. */
    MISPLACEMENT,
    REBALANCE
  }

  @JsonIgnore
  public NodeGroup getGroup() {
    return NodeGroup.of(learner != null ? learner : requireNonNull(replaced));
  }

  Move withPromotionVersion(long version) {
    return new Move(learner, replaced, reason, version);
  }

  /** Returns whether {@code nodes} show the result of this move. */
  public boolean isAppliedIn(List<Topology.Node> nodes) {
    return (learner == null || nodes.contains(learner))
        && (replaced == null || !nodes.contains(replaced));
  }

  public String describe() {
    String action =
        learner == null
            ? "retire " + describeNode(requireNonNull(replaced))
            : replaced == null
                ? "add " + describeNode(learner)
                : "replace " + describeNode(replaced) + " by " + describeNode(learner);
    return action + " (" + reason.name().toLowerCase(Locale.ROOT) + ")";
  }

  private static String describeNode(Topology.Node node) {
    return node.name() + " on " + node.host();
  }
}
