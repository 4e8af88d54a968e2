package io.docfed.cli.cluster;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import io.docfed.server.auth.Tokens;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The nodes of a cluster that run on this machine, with their directory. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(30);
  private static final long POLL_MILLIS = 100;

  /** A node may refuse its file briefly, while its database is being restored. */
  private static final Duration MISMATCH_TIMEOUT = Duration.ofSeconds(10);

  private static final Set<Code> CONTRADICTION_CODES =
      Set.of(Code.DEFINITION_REFUSED, Code.ROWS_DIFFER, Code.BASELINE_REQUIRED, Code.LOG_DIVERGED);

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final List<NodeConfig> localNodes;
  private final NodeProcesses processes;
  private final ClusterConnection connection;

  /** What {@link #create} and the nodes create for a new cluster. Empty for an existing one. */
  private final List<Path> createdPaths;

  private LocalCluster(ClusterDirectory directory, ClusterConfig config, List<Path> createdPaths)
      throws IOException {
    this(directory, new ClusterConnection(config), createdPaths);
  }

  private LocalCluster(
      ClusterDirectory directory, ClusterConnection connection, List<Path> createdPaths)
      throws IOException {
    this.createdPaths = createdPaths;
    this.directory = directory;
    this.connection = connection;
    config = connection.getConfig();
    localNodes = directory.listLocalNodes(config);
    processes = new NodeProcesses(directory, config);
  }

  public static LocalCluster open(Path path) throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(path);
    return new LocalCluster(directory, directory.loadConfig(), List.of());
  }

  /**
   * Opens the cluster to inspect or stop its nodes, also while its federation file is being edited.
   */
  public static LocalCluster openAsWritten(Path path) throws IOException {
    return openAsWritten(ClusterDirectory.open(path));
  }

  static LocalCluster openAsWritten(ClusterDirectory directory) throws IOException {
    return new LocalCluster(directory, directory.loadWrittenConfig(), List.of());
  }

  /** Opens the cluster with its active definition, which the files need not have. */
  public static LocalCluster openActive(Path path) throws IOException {
    ClusterDirectory.open(path).tryRefreshPlacement();
    try (LocalCluster cluster = openAsWritten(path)) {
      return cluster.connectToActiveDefinition();
    }
  }

  /** See {@link ClusterConnection#connectToActiveDefinition}. */
  LocalCluster connectToActiveDefinition() throws IOException {
    return new LocalCluster(directory, connection.connectToActiveDefinition(), List.of());
  }

  /** Creates the directory of a cluster on loopback. Starts nothing. */
  public static LocalCluster create(Path path, String federationText, LocalLayout layout)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    Federation federation = FederationLoader.parse(federationText);
    List<NodeConfig> nodes = layout.createNodes(federation, null);
    List<Path> createdPaths = directory.listAbsentPaths();
    directory.checkUnused(federationText);
    checkPortsAreFree(nodes);
    directory.getStartMarker().create();
    String token = Tokens.generateToken();
    DurableFiles.writeString(directory.getAdminTokenFile(), token + "\n");
    DurableFiles.writeString(directory.getSecretFile(), Tokens.generateToken() + "\n");
    directory.installFiles(
        ClusterDirectory.formatPreamble(Tokens.hashToken(token))
            + ClusterConfig.formatPlacement(federation, nodes),
        federationText);
    return new LocalCluster(directory, directory.loadConfig(), createdPaths);
  }

  /** Opens a cluster on loopback, and moves it to {@code port} if it is stopped and has another. */
  public static LocalCluster openOnPort(Path path, int port) throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(path);
    if (Files.exists(directory.getHostFile())) {
      throw new CommandException(
          directory.path()
              + " is one machine of a planned cluster; start it with `docfed cluster start`");
    }
    ClusterConfig previous = directory.loadWrittenConfig();
    NodeProcesses processes = new NodeProcesses(directory, previous);
    List<NodeConfig> stopped =
        previous.nodes().stream()
            .filter(node -> processes.findProcess(node.getName()).isEmpty())
            .toList();
    if (port == LocalLayout.choosePort(null, previous)) {
      checkPortsAreFree(stopped);
      return openAsWritten(path);
    }
    if (stopped.size() < previous.nodes().size()) {
      throw new CommandException(
          "--port would move running nodes; run `docfed cluster down` first");
    }
    LocalLayout layout = LocalLayout.onPort(port);
    checkPortsAreFree(layout.createNodes(previous.federation(), previous));
    DurableFiles.writeString(
        directory.getClusterFile(),
        directory.formatClusterFile(previous, previous.federation(), layout));
    return openAsWritten(path);
  }

  /** Returns whether {@link #create} created this cluster. */
  boolean isNew() {
    return !createdPaths.isEmpty();
  }

  /** Deletes a new cluster. Keeps its logs, and every file that existed before it. */
  void deleteCreatedFiles() throws IOException {
    for (Path path : createdPaths) {
      DurableFiles.deleteDirectory(path);
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public ClusterConnection getConnection() {
    return connection;
  }

  public List<NodeConfig> getLocalNodes() {
    return localNodes;
  }

  public NodeProcesses getProcesses() {
    return processes;
  }

  public NodeConfig getLocalNode(String name) {
    NodeConfig node = config.getNode(name);
    if (!localNodes.contains(node)) {
      throw new CommandException("node " + name + " belongs to the machine " + node.node().host());
    }
    return node;
  }

  /** Returns the nodes of this machine and, last, its agent if it has one. */
  public List<NodeConfig> listLocalNodesAndAgent() throws IOException {
    return Stream.concat(localNodes.stream(), Stream.ofNullable(directory.findAgent(config)))
        .toList();
  }

  /** Returns the nodes that were not running. Throws if one exits at its start. */
  @CanIgnoreReturnValue
  public List<NodeConfig> startNodes(List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    List<NodeConfig> started = processes.startNodes(nodes, false);
    NodeStartWatch.awaitStartup(this, started);
    return started;
  }

  /** See {@link ClusterDirectory#listOutgoingLogNodes}. An agent runs those of its own moves. */
  void startOutgoingLogNodes() throws IOException {
    if (directory.findAgent(config) == null) {
      for (NodeConfig node : processes.startNodes(directory.listOutgoingLogNodes(config), false)) {
        System.out.println(
            node.getName() + " started: it is a member until `docfed cluster apply` removes it");
      }
    }
  }

  /** Probes the nodes in parallel. */
  public List<NodeStatus> fetchStatuses(List<NodeConfig> nodes) throws InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor
          .invokeAll(
              nodes.stream().<Callable<NodeStatus>>map(node -> () -> fetchStatus(node)).toList())
          .stream()
          .map(Future::resultNow)
          .toList();
    }
  }

  /** Waits until all the nodes are ready. Fails if a local one exits, or after a timeout. */
  public void waitUntilReady(List<NodeConfig> nodes, Progress progress)
      throws IOException, InterruptedException {
    var _ = waitUntilReady(nodes, progress, () -> false);
  }

  /** Returns false as soon as {@code isCancelled} holds. */
  boolean waitUntilReady(List<NodeConfig> nodes, Progress progress, BooleanSupplier isCancelled)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(READY_TIMEOUT);
    Map<NodeConfig, Deadline> mismatchDeadlines = new HashMap<>();
    for (int readyCount = 0; readyCount < nodes.size(); ) {
      NodeConfig node = nodes.get(readyCount);
      NodeStatus status = fetchStatus(node);
      if (status.isReady()) {
        readyCount++;
        continue;
      }
      if (isCancelled.getAsBoolean()) {
        return false;
      }
      for (NodeConfig other : nodes) {
        if (localNodes.contains(other) && processes.findAnyProcess(other.getName()).isEmpty()) {
          throw processes.createExitError(other.getName());
        }
      }
      // A conflict with a mirror ends shortly after that has caught up with its database.
      if (status.code() == Code.ID_CONFLICT
          && (config.federation().listLiveSources().isEmpty()
              || mismatchDeadlines
                  .computeIfAbsent(node, _ -> Deadline.after(MISMATCH_TIMEOUT))
                  .isExpired())) {
        throw new CommandException(
            "node %s cannot become ready: %s. `docfed config check --values` lists all such conflicts"
                .formatted(node.getName(), status.detail()));
      }
      if (isContradictedByLog(status)
          && mismatchDeadlines
              .computeIfAbsent(node, _ -> Deadline.after(MISMATCH_TIMEOUT))
              .isExpired()) {
        throw new CommandException(
            "node %s cannot become ready: %s. See %s"
                .formatted(node.getName(), status.detail(), directory.getLogFile(node.getName())));
      }
      if (deadline.isExpired()) {
        throw new CommandException(
            "node "
                + node.getName()
                + " is not ready after "
                + READY_TIMEOUT.toSeconds()
                + " s: "
                + status.detail());
      }
      progress.update(
          "waiting for "
              + node.getName()
              + ", node "
              + (readyCount + 1)
              + " of "
              + nodes.size()
              + (status.detail() == null || status.code() == null ? "" : ": " + status.detail()));
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }

  /** Returns whether the commit log contradicts a node that a restart would not change. */
  private boolean isContradictedByLog(NodeStatus status) throws IOException {
    return status.code() != null
        && CONTRADICTION_CODES.contains(status.code())
        && localNodes.contains(status.node())
        && processes.listOutdatedNodes(List.of(status.node())).isEmpty();
  }

  /**
   * Stops the agent, which would restart nodes, and then the mediators, so that their running
   * requests can still reach the other nodes.
   */
  public void stopAllNodes() throws InterruptedException {
    processes.stopAgent();
    processes.stopNodes(
        localNodes.stream().filter(node -> node.getRole() == Topology.Role.MEDIATOR).toList());
    processes.stopNodes(localNodes);
    processes.stopOtherNodes();
  }

  /** Closes the connections. The nodes keep running. */
  @Override
  public void close() {
    connection.close();
  }

  private NodeStatus fetchStatus(NodeConfig node) throws InterruptedException {
    boolean isLocal = localNodes.contains(node) || node.getRole() == Topology.Role.AGENT;
    Long pid =
        isLocal
            ? processes.findAnyProcess(node.getName()).map(ProcessHandle::pid).orElse(null)
            : null;
    if (isLocal && pid == null) {
      return new NodeStatus(node, null, "down", "no process", null);
    }
    ClusterConnection.Readiness readiness = connection.fetchReadiness(node);
    String reason = readiness.reason();
    boolean isReady = readiness.isReady();
    boolean isUnreachable = !isLocal && readiness.code() == null;
    return new NodeStatus(
        node,
        pid,
        isReady ? "ready" : isUnreachable ? "down" : "recovering",
        Strings.emptyToNull(reason),
        readiness.code());
  }

  static void checkPortsAreFree(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      for (HostAndPort address : node.listAddresses()) {
        try (ServerSocket socket = new ServerSocket()) {
          socket.bind(
              new InetSocketAddress(InetAddress.getByName(address.getHost()), address.getPort()));
        } catch (BindException e) {
          throw new CommandException(
              node.getName()
                  + " cannot listen on "
                  + address
                  + " ("
                  + e.getMessage()
                  + "); choose another --port");
        }
      }
    }
  }
}
