package io.docfed.source.node.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.SourceMethods;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks the shard's other replicas whether they have rows to adopt. The first recorded checksum is
 * final, and a database without rows is scanned fastest, so its node must not record before all
 * others have confirmed that they have none either. Thread-safe.
 */
public record AdoptionPoll(Transport transport, List<Topology.Node> replicas) {
  /** The id of a shard's first adoption. A later one has the id of its import. */
  public static final String INITIAL_ADOPTION_ID = "";

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Serves the side of the replica that is asked. mayHaveRows receives the adoption's id. */
  public static void addRoutes(Routes routes, Predicate<String> mayHaveRows) {
    routes.addBlocking(
        SourceMethods.HAS_ROWS_TO_ADOPT,
        call ->
            new byte[] {(byte) (mayHaveRows.test(new String(call.getPayload(), UTF_8)) ? 1 : 0)});
  }

  /** Returns whether the topology has no other node for this node's shard. */
  public boolean isOnlyReplica() {
    return replicas.isEmpty();
  }

  /** Returns why the adoption may not be recorded as empty, or null. */
  public @Nullable String findRefusal(String adoptionId) {
    for (Topology.Node replica : replicas) {
      // A new connection finds a started node without waiting for a reconnection's backoff.
      try (Peer peer = transport.connect(replica)) {
        byte[] response =
            peer.call(
                TrafficClass.BULK,
                SourceMethods.HAS_ROWS_TO_ADOPT,
                adoptionId.getBytes(UTF_8),
                Deadline.after(TIMEOUT));
        if (response[0] == 1) {
          return replica.name() + " has rows that are not adopted yet";
        }
      } catch (DocfedException _) {
        return replica.name() + " does not answer whether it has rows to adopt";
      }
    }
    return null;
  }
}
