package io.docfed.systemtests.faults;

/** The faults that the test injects. */
enum FaultKind {
  /** SIGKILL, and a start up to three seconds later. */
  KILL,
  /** SIGKILL, and another while the node starts or recovers. */
  KILL_DURING_RECOVERY,
  /** SIGKILL of all replicas of a source, all log nodes or all mediators. */
  KILL_GROUP,
  /** SIGTERM, and a start once the process has ended. */
  RESTART,
  /** SIGKILL of every process. */
  FULL_RESTART,
  /** SIGSTOP for up to six seconds. */
  PAUSE,
  /** No packets between the node and all, or a random half, of the others. */
  TWO_WAY_PARTITION,
  /** No packets, or no calls, in one direction between the node and others. */
  ONE_WAY_PARTITION,
  /** A start from an earlier copy of the node's directory. */
  OLD_DISK,
  /** A start from an empty directory. */
  EMPTY_DISK,
  /** SIGKILL at the next {@link AmendmentStep} of the node's role. */
  CRASH_IN_AMENDMENT,
  /** A start with one byte changed in each segment file of a view node. */
  DAMAGED_DISK,
  /** No packets from a view node to the commit log, so that it lags while it serves. */
  LOG_PARTITION;

  boolean isOnlyForViews() {
    return this == DAMAGED_DISK || this == LOG_PARTITION;
  }
}
