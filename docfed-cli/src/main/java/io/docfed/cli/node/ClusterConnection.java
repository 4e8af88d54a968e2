package io.docfed.cli.node;

import io.docfed.cli.io.MediatorClient;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.view.node.ViewHostStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Connects a command to the nodes of a cluster, with the nodes' own credentials. */
public final class ClusterConnection implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_EVENT_LOOPS = 4;

  /** The documented value of a mediator's {@code GET /health}. */
  private static final String OUTDATED_HEALTH_STATUS = "federation file outdated";

  /**
   * Whether a node serves.
   *
   * @param reason why it does not, or what limits a ready source, or empty
   * @param code the kind of that reason, or null if the node has not answered
   */
  public record Readiness(boolean isReady, String reason, @Nullable Code code) {
    private static final Readiness READY = new Readiness(true, "", Code.NONE);

    private static Readiness createStarting(String reason) {
      return new Readiness(false, reason, Code.STARTING);
    }
  }

  private final ClusterConfig config;
  private final Transport transport;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, MediatorClient> mediators = new HashMap<>();

  public ClusterConnection(ClusterConfig config) throws IOException {
    this.config = config;
    transport =
        new Transport(
            config.readCredentials(),
            Math.min(MAX_EVENT_LOOPS, Runtime.getRuntime().availableProcessors()));
    for (NodeConfig mediator : config.getNodes(Topology.Role.MEDIATOR)) {
      mediators.put(mediator.getName(), config.createClient(mediator, ""));
    }
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Transport getTransport() {
    return transport;
  }

  /** Returns why a node does not serve, or null if it is ready. */
  public @Nullable String probeNode(NodeConfig node) throws InterruptedException {
    Readiness readiness = fetchReadiness(node);
    return readiness.isReady() ? null : readiness.reason();
  }

  public Readiness fetchReadiness(NodeConfig node) throws InterruptedException {
    Deadline deadline = Deadline.after(PROBE_TIMEOUT);
    try {
      return switch (node.getRole()) {
        case SOURCE -> {
          SourceNodeStatus status = SourceNodeStatus.fetch(getPeer(node), deadline);
          yield status.state() == SourceNodeStatus.State.READY
              ? new Readiness(true, status.reason(), status.reasonCode())
              : new Readiness(
                  false,
                  status.state().name().toLowerCase(Locale.ROOT) + ": " + status.reason(),
                  status.reasonCode());
        }
        case COMMIT_LOG -> {
          LogNodeStatus status = LogNodeStatus.fetch(getPeer(node), deadline);
          yield status.ready()
              ? Readiness.READY
              : Readiness.createStarting(
                  status.reason().isEmpty()
                      ? "catching up with the other commit-log nodes"
                      : status.reason());
        }
        case VIEW ->
            ViewHostStatus.fetch(getPeer(node), deadline).isReady()
                ? Readiness.READY
                : Readiness.createStarting("opening its views and catching up with the commit log");
        case MEDIATOR -> {
          MediatorClient client = Objects.requireNonNull(mediators.get(node.getName()));
          MediatorClient.Response health =
              client.send(client.createRequest("/health").timeout(PROBE_TIMEOUT));
          String status =
              health.body().path("status").asText("GET /health returns " + health.status());
          yield health.status() == 200
              ? Readiness.READY
              : new Readiness(
                  false,
                  status,
                  status.equals(OUTDATED_HEALTH_STATUS) ? Code.DEFINITION_REFUSED : Code.STARTING);
        }
      };
    } catch (DocfedException | IOException e) {
      return new Readiness(false, "no answer: " + e.getMessage(), null);
    }
  }

  public Peer getPeer(NodeConfig node) {
    return peers.computeIfAbsent(node.getName(), _ -> transport.connect(node.node()));
  }

  @Override
  public void close() {
    mediators.values().forEach(MediatorClient::close);
    transport.close();
  }
}
