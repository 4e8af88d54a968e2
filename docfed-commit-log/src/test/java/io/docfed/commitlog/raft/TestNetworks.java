package io.docfed.commitlog.raft;

import io.docfed.commitlog.protocol.Membership;

/** Creates networks for tests that start no other member. */
final class TestNetworks {
  private TestNetworks() {}

  static RaftNetwork createUnconnected(ElectionHold hold) {
    return new RaftNetwork(
        name -> {
          throw new IllegalArgumentException(name);
        },
        () -> Membership.NONE,
        new RecoveryGate(),
        new DiskMonitor(() -> 0),
        hold,
        _ -> true);
  }
}
