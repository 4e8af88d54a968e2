package io.docfed.definition.host;

import io.docfed.rpc.DefinitionBinding;

/**
 * Decides what a node does with a call of some version of the definition. Has no I/O.
 *
 * @param version that of the node's runtime, or {@link DefinitionBinding#UNBOUND_VERSION} if it has
 *     none
 * @param oldestReadVersion the oldest version that reads the same rows as the node's
 */
public record CallAdmission(long version, long oldestReadVersion, Phase phase) {
  public static final CallAdmission CLOSED =
      new CallAdmission(DefinitionBinding.UNBOUND_VERSION, 0, Phase.CLOSED);

  /** The state of the node's runtime. */
  public enum Phase {
    /** There is none, and none is about to open. */
    CLOSED,
    /** The node is replacing it. */
    SWITCHING,
    /** It has yet to record values that a write could change. */
    READS_ONLY,
    OPEN
  }

  /** What happens to a call. */
  public enum Action {
    SERVE,
    HOLD,
    REFUSE
  }

  public CallAdmission withPhase(Phase nextPhase) {
    return new CallAdmission(version, oldestReadVersion, nextPhase);
  }

  public Action decide(long callVersion, boolean isWrite) {
    if (phase == Phase.CLOSED) {
      return Action.REFUSE;
    }
    if (phase == Phase.SWITCHING || callVersion > version) {
      return Action.HOLD;
    }
    boolean isBound = callVersion != DefinitionBinding.UNBOUND_VERSION;
    // The log would refuse to commit a write of an earlier version.
    if (isBound && callVersion < (isWrite ? version : oldestReadVersion)) {
      return Action.REFUSE;
    }
    return isWrite && phase == Phase.READS_ONLY ? Action.HOLD : Action.SERVE;
  }
}
