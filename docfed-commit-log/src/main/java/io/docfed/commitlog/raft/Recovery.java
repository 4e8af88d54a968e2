package io.docfed.commitlog.raft;

import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Lane;
import io.docfed.rpc.Peer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the other members what they hold, until this member has caught up with it. */
final class Recovery implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int ATTEMPTS_PER_WARNING = 200;

  private final Map<String, Peer> peers;
  private final RecoveryGate gate;
  private final LogMember member;

  Recovery(Map<String, Peer> peers, RecoveryGate gate, LogMember member) {
    this.peers = peers;
    this.gate = gate;
    this.member = member;
  }

  /** Returns when the member has caught up, or when the thread is interrupted. */
  @Override
  public void run() {
    Map<String, RecoveryGate.Probe> probes = new HashMap<>();
    for (int attempt = 1; !Thread.currentThread().isInterrupted(); attempt++) {
      try {
        if (gate.isOpen() && member.checkCaughtUp()) {
          LOG.info("Caught up with the other members");
          return;
        }
        peers.forEach((name, peer) -> probes.computeIfAbsent(name, _ -> sendProbe(peer)));
        gate.acceptProbes(probes.values());
        probes.clear();
      } catch (DocfedException e) {
        if (attempt % ATTEMPTS_PER_WARNING == 0) {
          LOG.warn("Recovery needs an answer from every other member: {}", e.getMessage());
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private static RecoveryGate.Probe sendProbe(Peer peer) {
    return RecoveryGate.Probe.decode(
        peer.call(Lane.INTERACTIVE, Methods.PROBE, new byte[0], Deadline.after(PROBE_TIMEOUT)));
  }
}
