package io.docfed.definition.host;

import io.docfed.rpc.DefinitionBinding;

/**
 * Decides what a node does with a call of some version of the definition. Has no I/O.
 *
 * @param version that of the node's runtime, or {@link DefinitionBinding#UNBOUND_VERSION} if it has
 *     none
 * @param oldestReadVersion the oldest version that reads the same rows as the node's
 * @param oldestWriteVersion the oldest version whose writes it prepares. The log refuses to commit
 *     those of an earlier version than its own, and their mediator then starts again
 */
public record CallAdmission(
    long version, long oldestReadVersion, long oldestWriteVersion, Phase phase) {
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

  public CallAdmission(long version, long oldestReadVersion, Phase phase) {
    this(version, oldestReadVersion, version, phase);
  }

  public CallAdmission withPhase(Phase nextPhase) {
    return new CallAdmission(version, oldestReadVersion, oldestWriteVersion, nextPhase);
  }

  public Action decide(long callVersion, boolean isWrite) {
    if (phase == Phase.CLOSED) {
      return Action.REFUSE;
    }
    if (phase == Phase.SWITCHING || callVersion > version) {
      return Action.HOLD;
    }
    boolean isBound = callVersion != DefinitionBinding.UNBOUND_VERSION;
    if (isBound && callVersion < (isWrite ? oldestWriteVersion : oldestReadVersion)) {
      return Action.REFUSE;
    }
    return isWrite && phase == Phase.READS_ONLY ? Action.HOLD : Action.SERVE;
  }
}
