package io.docfed.cli.node;

import io.docfed.cli.io.MediatorClient;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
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
  /** The reason in the {@link Readiness} of the commit log's leader. */
  public static final String LEADER_DETAIL = "leader";

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_EVENT_LOOPS = 4;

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
  private final Transport rootTransport;
  private final Transport transport;
  private final @Nullable ReplicaFollower follower;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, MediatorClient> mediators = new HashMap<>();

  public ClusterConnection(ClusterConfig config) throws IOException {
    this(config, null);
  }

  /**
   * Returns a new connection whose configuration has the active definition. Its calls fail with a
   * DefinitionChangedException once a later one is active that does more than move replicas.
   */
  public ClusterConnection connectToActiveDefinition() throws IOException {
    try (CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), rootTransport)) {
      NodeDefinition active =
          config.readActiveDefinition(new DefinitionLog(log), Deadline.createUnlimited());
      return new ClusterConnection(config.withDefinition(active), active);
    }
  }

  private ClusterConnection(ClusterConfig config, @Nullable NodeDefinition definition)
      throws IOException {
    this.config = config;
    rootTransport =
        new Transport(
            config.readCredentials(),
            Math.min(MAX_EVENT_LOOPS, Runtime.getRuntime().availableProcessors()));
    follower =
        definition == null
            ? null
            : new ReplicaFollower(definition, config.getLocalSettings(), rootTransport);
    transport =
        rootTransport.bindTo(
            follower == null
                ? DefinitionBinding.of(DefinitionBinding.UNBOUND_VERSION)
                : follower.getBinding());
    for (NodeConfig mediator : config.getNodes(Topology.Role.MEDIATOR)) {
      mediators.put(mediator.getName(), config.createClient(mediator, ""));
    }
  }

  /** Returns a client of the sources that follows their moves. The caller closes it. */
  public RemoteSources connectToSources() {
    RemoteSources sources = new RemoteSources(config.federation(), config.getTopology(), transport);
    if (follower != null) {
      follower.addListener(sources::adoptTopology);
    }
    return sources;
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
              ? new Readiness(true, status.leader() ? LEADER_DETAIL : "", Code.NONE)
              : Readiness.createStarting(
                  status.reason().isEmpty()
                      ? "catching up with the other commit-log nodes"
                      : status.reason());
        }
        case AGENT -> {
          var _ = AgentCalls.fetchReport(getPeer(node), deadline);
          yield Readiness.READY;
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
          yield health.status() == 200 ? Readiness.READY : Readiness.createStarting(status);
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
    if (follower != null) {
      follower.close();
    }
    mediators.values().forEach(MediatorClient::close);
    rootTransport.close();
  }
}
