package io.docfed.cli.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.NodeProcesses;
import io.docfed.cli.node.AgentCalls;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.cli.plan.HostsFile;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.Proposal;
import io.docfed.definition.StoredJson;
import io.docfed.definition.placement.AgentReport;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Routes;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent of one machine. One thread follows the placement and supervises the nodes, which
 * outlive the agent, and another runs the controller or watches the agent that does.
 */
public final class HostAgent {
  private static final Logger LOG = LoggerFactory.getLogger(HostAgent.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(3);

  /** An agent whose disk or lock holds up its rounds for this long counts as down. */
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(30);

  private record TimedReport(AgentReport report, Deadline expiry) {}

  private interface Round {
    /** Returns whether the next round should follow at once. */
    boolean run() throws IOException, InterruptedException;
  }

  private final ClusterDirectory directory;
  private final String hostName;
  private final ClusterConnection connection;
  private final DefinitionLog definitions;
  private final NodeSupervisor supervisor;
  private final ControllerDriver controller;
  private volatile ClusterConfig config;
  private volatile @Nullable TimedReport lastReport;

  /** Until when the files count as having the present members of the commit log. */
  private volatile Deadline logNodesExpiry = Deadline.afterMillis(0);

  private volatile @Nullable String configProblem;
  private List<Object> loadedState = List.of();
  private @Nullable ClusterDefinition followedVersion;
  private @Nullable PlacementState followedPlacement;
  private List<Topology.Node> followedLogMembers = List.of();

  private HostAgent(ClusterDirectory directory, String hostName) throws IOException {
    this.directory = directory;
    this.hostName = hostName;
    config = directory.loadWrittenConfig();
    connection = new ClusterConnection(config);
    Transport transport = connection.getTransport();
    definitions =
        new DefinitionLog(CommitLogs.connectWithoutFederation(config.getTopology(), transport));
    supervisor = new NodeSupervisor(directory, hostName, this::isServing);
    controller =
        new ControllerDriver(
            hostName,
            transport,
            definitions,
            () -> new ClusterObserver(config, transport, definitions));
  }

  /** Runs until the process ends. Its port keeps a second agent of this machine from starting. */
  @SuppressWarnings("try") // The server is only held.
  public static void run(ClusterDirectory directory, NodeConfig node)
      throws IOException, InterruptedException {
    HostAgent agent = new HostAgent(directory, node.node().host());
    Routes routes =
        new Routes()
            .addInline(
                AgentCalls.REPORT_METHOD,
                call -> call.respond(StoredJson.encode(agent.getReport())))
            .addInline(
                AgentCalls.LIST_LOG_NODES_METHOD,
                call -> call.respond(StoredJson.encode(agent.getLogNodes())));
    HostCertificateFile.addRoutes(routes, agent.config.tls());
    try (RpcServer _ = agent.connection.getTransport().listen(node.node(), routes)) {
      LOG.info(
          "The agent of {} started with pid {}", node.node().host(), ProcessHandle.current().pid());
      Process watchdog = new NodeProcesses(directory, agent.config).startAgentWatchdog();
      Runtime.getRuntime().addShutdownHook(new Thread(watchdog::destroyForcibly));
      Thread.ofPlatform()
          .daemon()
          .name("controller")
          .start(() -> repeatRound(agent.controller::runRound));
      repeatRound(agent::superviseNodes);
    }
  }

  private static void repeatRound(Round round) {
    String lastFailure = "";
    while (true) {
      boolean isUrgent = false;
      try {
        isUrgent = round.run();
        lastFailure = "";
      } catch (IOException | RuntimeException e) {
        if (!e.toString().equals(lastFailure)) {
          LOG.warn(
              "A round failed, and is repeated: {}",
              e.getMessage(),
              e instanceof DocfedException ? null : e);
        }
        lastFailure = e.toString();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
      if (!isUrgent) {
        Uninterruptibles.sleepUninterruptibly(ROUND_INTERVAL);
      }
    }
  }

  private AgentReport getReport() {
    TimedReport last = lastReport;
    if (last == null || last.expiry().isExpired()) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE, "the agent has not inspected its nodes lately");
    }
    return last.report()
        .withController(
            controller.isControlling(),
            Stream.concat(Stream.ofNullable(configProblem), controller.getProblems().stream())
                .toList());
  }

  private Topology getLogNodes() {
    return new Topology(
        logNodesExpiry.isExpired()
            ? List.of()
            : config.getTopology().getNodes(Topology.Role.COMMIT_LOG));
  }

  /**
   * The clients of its log cannot turn to another one. The watchdog restarts it, unless a shutdown
   * hook runs.
   */
  private static void restartAgent(String reason) {
    LOG.warn("The agent restarts, because {}", reason);
    Runtime.getRuntime().halt(1);
  }

  /** The nodes are supervised also while the commit log, which is among them, is down. */
  private boolean superviseNodes() throws IOException, InterruptedException {
    PlacementState placement = null;
    try {
      placement = followPlacement();
    } catch (LogDivergedException e) {
      restartAgent(String.valueOf(e.getMessage()));
    } catch (DocfedException e) {
      LOG.debug("Cannot read the placement: {}", e.getMessage());
      if (PlacementFile.tryDiscoverLog(
          directory.path(), config, directory.listAgents(config), connection.getTransport())) {
        // They have read the same files.
        new NodeProcesses(directory, config).stopNodes(directory.listLocalNodes(config));
        restartAgent("all members of the commit log that it knew have been replaced");
      }
    }
    reloadConfig();
    if (placement != null) {
      logNodesExpiry = Deadline.after(LOG_TIMEOUT);
    }
    lastReport =
        new TimedReport(
            supervisor.reconcile(directory.addAuxiliaryNodes(config), placement),
            Deadline.after(REPORT_LIFETIME));
    return false;
  }

  /** Returns null before the first definition. */
  private @Nullable PlacementState followPlacement() throws IOException {
    Deadline deadline = Deadline.after(LOG_TIMEOUT);
    if (followedVersion == null && definitions.findActive(deadline) == null) {
      return null;
    }
    PlacementState placement =
        new PlacementLog(definitions.getCommitLog())
            .readOrInitialize(() -> HostsFile.createPlacement(directory, config), deadline);
    List<Topology.Node> logMembers = definitions.getCommitLog().listKnownMembers();
    if (!placement.equals(followedPlacement)
        || !logMembers.equals(followedLogMembers)
        || placement.moves().stream()
            .anyMatch(move -> move.promotionVersion() == Move.LOG_PROMOTION)) {
      PlacementFile.updateLogMembers(
          directory.path(), placement, config.getTopology(), connection.getTransport(), deadline);
      followedPlacement = placement;
      followedLogMembers = logMembers;
    }
    long activeVersion = definitions.getCommitLog().readHead(deadline).definitionVersion();
    List<ClusterDefinition> versions = new ArrayList<>();
    Stream.ofNullable(followedVersion).forEach(versions::add);
    for (long number = versions.isEmpty() ? 1 : versions.getLast().version() + 1;
        number <= activeVersion;
        number++) {
      versions.add(requireNonNull(definitions.findVersion(number, Deadline.after(LOG_TIMEOUT))));
    }
    PlacementFile.update(directory.path(), versions, placement.listLearners());
    recordRemovedNodes(versions);
    followedVersion = versions.getLast();
    return placement;
  }

  /**
   * Keeps this machine from running the nodes that {@code cluster apply} has removed elsewhere. It
   * handles each version once, because an operator may list such a node again.
   */
  private void recordRemovedNodes(List<ClusterDefinition> versions) throws IOException {
    Path file = directory.getFollowedVersionFile();
    Long recorded = Files.exists(file) ? Longs.tryParse(Files.readString(file).strip()) : null;
    long activeVersion = versions.getLast().version();
    long firstVersion = Math.min(activeVersion, Objects.requireNonNullElse(recorded, 0L));
    Proposal proposal = definitions.findProposal(activeVersion, Deadline.after(LOG_TIMEOUT));
    reloadConfig();
    List<Topology.Node> listed =
        Lists.transform(config.listNodesOnHost(hostName), NodeConfig::node);
    PlacementFile previous = PlacementFile.read(directory.path());
    PlacementFile next =
        previous.applyRemovals(
            versions.stream().filter(version -> version.version() >= firstVersion).toList(),
            listed,
            proposal == null ? List.of() : proposal.definition().nodes());
    if (!next.equals(previous)) {
      next.write(directory.path());
    }
    if (recorded == null || recorded != activeVersion) {
      Files.createDirectories(directory.getRunDirectory());
      DurableFiles.writeString(file, activeVersion + "\n");
    }
  }

  private void reloadConfig() throws IOException {
    List<Object> state =
        List.of(
            Files.getLastModifiedTime(directory.getClusterFile()),
            directory.getFederationFile().toFile().lastModified(),
            PlacementFile.read(directory.path()));
    if (!state.equals(loadedState)) {
      try {
        config = directory.loadWrittenConfig();
        configProblem = null;
      } catch (ConfigException e) {
        // The last valid files must not bring back a node that has been removed since.
        config = config.withCurrentPlacement();
        configProblem = "the agent keeps its last valid files: " + e.getMessage();
      }
      loadedState = state;
    }
  }

  private boolean isServing(Topology.Node node) {
    try {
      return connection.fetchReadiness(new NodeConfig(node, null, null, null)).isReady();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return true;
    }
  }
}
