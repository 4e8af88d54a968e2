package io.docfed.cli.cluster;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.definition.Release;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Topology;
import io.docfed.server.ClientServer;
import io.docfed.server.ServerOptions;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, finds and stops the node processes of one cluster directory. */
public final class NodeProcesses {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final String PID_SUFFIX = ".pid";
  private static final String STOPPED_SUFFIX = ".stopped";
  private static final String FEATURE_LEVEL_SUFFIX = ".feature-level";
  private static final String LAUNCHER_PROPERTY = "docfed.launcher";
  private static final long POLL_MILLIS = 25;
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final List<String> NODE_COMMAND = List.of("io.docfed.cli.Main", "node");

  /** The read ends with the agent, which holds the pipe. The delay bounds the rate of restarts. */
  private static final String WATCHDOG_SCRIPT = "read -r line; sleep 3; exec \"$@\"";

  private static final String ERROR_PREFIX = "docfed: ";

  private final ClusterDirectory directory;
  private final ClusterConfig config;

  /** Holds each child's standard input open, because its end stops an attached node. */
  private final Map<String, Process> children = new ConcurrentHashMap<>();

  public NodeProcesses(ClusterDirectory directory, ClusterConfig config) {
    this.config = config;
    this.directory = directory;
  }

  /**
   * Returns the node's running process. The command line must name the node's directory, which
   * excludes a reused pid and a zombie.
   */
  public Optional<ProcessHandle> findProcess(String nodeName) {
    Process child = children.get(nodeName);
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      Path pidFile = getPidFile(nodeName);
      if (!Files.exists(pidFile)) {
        return Optional.empty();
      }
      Long pid = Longs.tryParse(Files.readString(pidFile).strip());
      if (pid == null) {
        // The starting command may have been killed before it could write the pid.
        List<String> arguments = listNodeArguments(nodeName);
        return ProcessHandle.allProcesses()
            .filter(process -> hasArguments(process, arguments))
            .findFirst();
      }
      String argument = getRealDirectory().getNodeDirectory(nodeName).toString();
      return ProcessHandle.of(pid).filter(process -> hasArguments(process, List.of(argument)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Like {@link #findProcess}, but also finds a process that a supervisor such as systemd started.
   */
  public Optional<ProcessHandle> findAnyProcess(String nodeName) {
    return findProcess(nodeName)
        .or(
            () ->
                ProcessHandle.allProcesses()
                    .filter(process -> isNodeProcess(process, nodeName))
                    .findFirst());
  }

  /** Throws if one of the nodes runs under a supervisor, which alone can stop it permanently. */
  void checkNotSupervised(List<NodeConfig> nodes) {
    List<ProcessHandle> candidates =
        ProcessHandle.allProcesses()
            .filter(process -> hasArguments(process, NODE_COMMAND))
            .toList();
    List<String> descriptions = new ArrayList<>();
    for (NodeConfig node : nodes) {
      if (findProcess(node.getName()).isEmpty()) {
        candidates.stream()
            .filter(process -> isNodeProcess(process, node.getName()))
            .forEach(process -> descriptions.add(node.getName() + " (pid " + process.pid() + ")"));
      }
    }
    if (!descriptions.isEmpty()) {
      throw new CommandException(
          "`docfed cluster` did not start %s, and cannot stop such nodes; under systemd, use `systemctl stop docfed@NAME` or `systemctl restart docfed@NAME`"
              .formatted(String.join(", ", descriptions)));
    }
  }

  private boolean isNodeProcess(ProcessHandle process, String nodeName) {
    List<String> arguments = listArguments(process);
    if (!arguments.containsAll(NODE_COMMAND)
        || !getOptionValue(arguments, "--name").equals(nodeName)) {
      return false;
    }
    try {
      // The same path names another file in a container's mount namespace.
      String file = getOptionValue(arguments, "--config");
      return Files.isSameFile(
          Path.of(
              "/proc", Long.toString(process.pid()), file.startsWith("/") ? "root" : "cwd", file),
          directory.getClusterFile());
    } catch (IOException _) {
      // The process has exited, or belongs to another user.
      return false;
    }
  }

  /** Returns the empty string if arguments lacks the option. */
  private static String getOptionValue(List<String> arguments, String option) {
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i).startsWith(option + "=")) {
        return arguments.get(i).substring(option.length() + 1);
      }
      if (i > 0 && arguments.get(i - 1).equals(option)) {
        return arguments.get(i);
      }
    }
    return "";
  }

  /**
   * Starts the nodes that are not running, and returns them.
   *
   * @param attached whether they exit when this process does, however it ends
   */
  @CanIgnoreReturnValue
  @SuppressWarnings("try") // The lock is only held.
  public List<NodeConfig> startNodes(List<NodeConfig> nodes, boolean attached) throws IOException {
    try (FileChannel _ = directory.lock()) {
      List<NodeConfig> stopped =
          nodes.stream().filter(node -> findAnyProcess(node.getName()).isEmpty()).toList();
      for (NodeConfig node : stopped) {
        startProcess(node, attached);
      }
      return stopped;
    }
  }

  /**
   * Asks the nodes to drain and exit, kills those that have not after a timeout, and waits for all.
   */
  public void stopNodes(List<NodeConfig> nodes) throws InterruptedException {
    stopProcesses(Lists.transform(nodes, NodeConfig::getName), getExitTimeout(nodes));
  }

  /** Stops the nodes that this directory has started, and that its cluster file no longer has. */
  void stopOtherNodes() throws InterruptedException {
    String[] files =
        Objects.requireNonNullElse(directory.getRunDirectory().toFile().list(), new String[0]);
    Set<String> names = new HashSet<>();
    Stream.of(files)
        .filter(name -> name.endsWith(PID_SUFFIX))
        .forEach(name -> names.add(name.substring(0, name.length() - PID_SUFFIX.length())));
    config.nodes().forEach(node -> names.remove(node.getName()));
    stopProcesses(names);
  }

  void stopProcesses(Set<String> nodeNames) throws InterruptedException {
    stopProcesses(nodeNames, STOP_TIMEOUT);
  }

  void stopAgent() throws InterruptedException {
    try {
      if (Files.exists(getPidFile(LocalLayout.AGENT_NAME))) {
        DurableFiles.writeString(getRunFile(LocalLayout.AGENT_NAME, STOPPED_SUFFIX), "");
      }
    } catch (IOException e) {
      System.err.println(
          "warning: an agent that has just crashed may start again: " + e.getMessage());
    }
    stopProcesses(List.of(LocalLayout.AGENT_NAME), STOP_TIMEOUT);
  }

  /** Keeps the agent from restarting the nodes, until a command starts them. */
  void markStopped(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      DurableFiles.writeString(getRunFile(node.getName(), STOPPED_SUFFIX), "");
    }
  }

  /** Starts the node unless it runs or an operator has stopped it, and returns whether it did. */
  @SuppressWarnings("try") // The lock is only held.
  public boolean tryRestart(NodeConfig node) throws IOException {
    try (FileChannel _ = directory.lock()) {
      if (Files.exists(getRunFile(node.getName(), STOPPED_SUFFIX))
          || findAnyProcess(node.getName()).isPresent()) {
        return false;
      }
      startProcess(node, false);
      return true;
    }
  }

  /** Returns the file to which this process's launcher now leads, or null if there is none. */
  public static @Nullable Path resolveLauncher() {
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    try {
      return launcher == null ? null : Path.of(launcher).toRealPath();
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the feature level of the release that last started the node here, or 0. */
  public int readFeatureLevel(String nodeName) throws IOException {
    Path file = getRunFile(nodeName, FEATURE_LEVEL_SUFFIX);
    return Files.exists(file)
        ? Objects.requireNonNullElse(Ints.tryParse(Files.readString(file)), 0)
        : 0;
  }

  /**
   * Has a new process replace the agent, from the installation that its launcher now belongs to.
   */
  public void startAgentReplacement() throws IOException {
    startAgentCommand(List.of(), "restart");
  }

  /**
   * Starts a shell that waits for the end of this process, and then starts the agent unless a
   * command has stopped it.
   */
  public Process startAgentWatchdog() throws IOException {
    Process watchdog =
        startAgentCommand(
            List.of("/bin/sh", "-c", WATCHDOG_SCRIPT, "sh"), "start", "--unless-stopped");
    Files.writeString(getPidFile(LocalLayout.AGENT_NAME + "-watchdog"), watchdog.pid() + "\n");
    return watchdog;
  }

  @CanIgnoreReturnValue
  private Process startAgentCommand(List<String> prefix, String... subcommand) throws IOException {
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    List<String> command = createSessionCommand();
    command.addAll(prefix);
    command.addAll(
        launcher == null ? List.of(getJavaPath(), NODE_COMMAND.getFirst()) : List.of(launcher));
    command.add("cluster");
    command.addAll(List.of(subcommand));
    command.addAll(List.of("--data-dir", directory.path().toString(), LocalLayout.AGENT_NAME));
    Files.createDirectories(directory.getRunDirectory());
    return createBuilder(command, LocalLayout.AGENT_NAME).start();
  }

  /** Deletes the data of a node that has stopped permanently. Its log stays. */
  public void deleteNode(String nodeName) throws IOException {
    Path path = directory.getNodeDirectory(nodeName);
    Path data = NodeDirectory.resolveDataDirectory(path);
    if (Files.exists(data)) {
      // A kill must not leave a part of the data, or the data without its identity file.
      Files.move(data, path.resolve("deleted-" + UUID.randomUUID()));
      DurableFiles.syncFile(path);
    }
    DurableFiles.deleteDirectory(path);
    for (Path file :
        List.of(
            getPidFile(nodeName),
            getLogOffsetFile(nodeName),
            getConfigHashFile(nodeName),
            getRunFile(nodeName, STOPPED_SUFFIX),
            getRunFile(nodeName, FEATURE_LEVEL_SUFFIX))) {
      Files.deleteIfExists(file);
    }
  }

  /** Throws if one of the nodes has exited. */
  void checkRunning(List<NodeConfig> nodes) {
    for (NodeConfig node : nodes) {
      if (findProcess(node.getName()).isEmpty()) {
        try {
          throw createExitError(node.getName());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private void stopProcesses(Collection<String> names, Duration exitTimeout)
      throws InterruptedException {
    for (boolean force : new boolean[] {false, true}) {
      names.forEach(
          name ->
              findProcess(name)
                  .ifPresent(force ? ProcessHandle::destroyForcibly : ProcessHandle::destroy));
      Deadline deadline = Deadline.after(force ? STOP_TIMEOUT : exitTimeout);
      while (!deadline.isExpired()) {
        if (names.stream().allMatch(name -> findProcess(name).isEmpty())) {
          return;
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
    throw new CommandException("some nodes of " + directory.path() + " did not exit after SIGKILL");
  }

  private Duration getExitTimeout(List<NodeConfig> nodes) {
    if (Collections.disjoint(nodes, config.getNodes(Topology.Role.MEDIATOR))) {
      return STOP_TIMEOUT;
    }
    ServerOptions options;
    try {
      options = config.parseServerOptions();
    } catch (DocfedException _) {
      // An invalid edit of the mediator section must not keep running nodes from being stopped.
      options = ServerOptions.createDefault();
    }
    return ClientServer.getMaxDrainTime(options).plus(STOP_TIMEOUT);
  }

  /** Returns the running nodes that an edit of the configuration concerns. */
  List<NodeConfig> listOutdatedNodes(List<NodeConfig> nodes) throws IOException {

    List<NodeConfig> outdated = new ArrayList<>();
    for (NodeConfig node : nodes) {
      if (findProcess(node.getName()).isPresent()
          && !Files.readString(getConfigHashFile(node.getName()))
              .equals(config.computeFingerprint(node))) {
        outdated.add(node);
      }
    }
    return outdated;
  }

  /** Returns the error for a node that has exited, with the end of its log. */
  CommandException createExitError(String nodeName) throws IOException {
    return new CommandException(
        "node %s exited; the end of %s:\n%s"
            .formatted(nodeName, directory.getLogFile(nodeName), readLogEnd(nodeName)));
  }

  /** Returns the first line of the error with which the node's last process exited, if it did. */
  public Optional<String> findExitReason(String nodeName) throws IOException {
    if (!Files.exists(directory.getLogFile(nodeName))) {
      return Optional.empty();
    }
    return readLogEnd(nodeName).lines().toList().reversed().stream()
        .filter(line -> line.startsWith(ERROR_PREFIX))
        .map(line -> line.substring(ERROR_PREFIX.length()))
        .findFirst();
  }

  /** Returns the last output of the node's last process. The log holds that of earlier ones too. */
  private String readLogEnd(String nodeName) throws IOException {
    Path logFile = directory.getLogFile(nodeName);
    Path offsetFile = getLogOffsetFile(nodeName);
    Long offset = Files.exists(offsetFile) ? Longs.tryParse(Files.readString(offsetFile)) : null;
    long size = Files.size(logFile);
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(Math.max(offset == null || offset > size ? 0 : offset, size - 2000));
      return new String(log.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }

  private void startProcess(NodeConfig node, boolean attached) throws IOException {
    ClusterDirectory real = getRealDirectory();
    List<String> command = createSessionCommand();
    command.add(getJavaPath());
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    if (launcher != null && node.getRole() == Topology.Role.AGENT) {
      // Symbolic links stay unresolved, because an upgrade changes their target.
      command.add("-D" + LAUNCHER_PROPERTY + "=" + Path.of(launcher).toAbsolutePath());
    }
    command.add("-Djava.library.path=" + JvmOptions.extractRocksDbLibrary(real));
    command.addAll(JvmOptions.listOptions(node, config, real.listLocalNodes(config).size()));
    command.addAll(listNodeArguments(node.getName()));
    if (attached) {
      command.add("--exit-on-end-of-input");
    }
    Path logFile = directory.getLogFile(node.getName());
    ProcessBuilder builder = createBuilder(command, node.getName());
    Files.deleteIfExists(getRunFile(node.getName(), STOPPED_SUFFIX));
    Files.writeString(
        getRunFile(node.getName(), FEATURE_LEVEL_SUFFIX), Integer.toString(Release.FEATURE_LEVEL));
    Files.writeString(getConfigHashFile(node.getName()), config.computeFingerprint(node));
    Files.writeString(getLogOffsetFile(node.getName()), Long.toString(logFile.toFile().length()));
    Files.writeString(getPidFile(node.getName()), "");
    Process process = builder.start();
    children.put(node.getName(), process);
    Files.writeString(getPidFile(node.getName()), process.pid() + "\n");
  }

  /** In its own session, a process gets no signal from the terminal that started it. */
  private static List<String> createSessionCommand() {
    return Files.isExecutable(SETSID) ? Lists.newArrayList(SETSID.toString()) : new ArrayList<>();
  }

  private static String getJavaPath() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  private ProcessBuilder createBuilder(List<String> command, String nodeName) throws IOException {
    Path logFile = directory.getLogFile(nodeName);
    DurableFiles.createPrivateDirectory(logFile.resolveSibling(""));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    // glibc keeps freed memory in up to 8 arenas for each core, in each of the many processes.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return builder;
  }

  private Path getRunFile(String nodeName, String suffix) {
    return directory.getRunDirectory().resolve(nodeName + suffix);
  }

  private List<String> listNodeArguments(String nodeName) throws IOException {
    ClusterDirectory real = getRealDirectory();
    return List.of(
        "io.docfed.cli.Main",
        "node",
        "--name",
        nodeName,
        "--config",
        real.getClusterFile().toString(),
        "--data-dir",
        real.getNodeDirectory(nodeName).toString());
  }

  private static boolean hasArguments(ProcessHandle process, List<String> arguments) {
    return listArguments(process).containsAll(arguments);
  }

  private static List<String> listArguments(ProcessHandle process) {
    return process.info().arguments().map(List::of).orElse(List.of());
  }

  private ClusterDirectory getRealDirectory() throws IOException {
    return new ClusterDirectory(directory.path().toRealPath());
  }

  private Path getLogOffsetFile(String nodeName) {
    return getPidFile(nodeName).resolveSibling(nodeName + ".log-offset");
  }

  private Path getConfigHashFile(String nodeName) {
    return directory.getRunDirectory().resolve(nodeName + ".config-hash");
  }

  private Path getPidFile(String nodeName) {
    return directory.getRunDirectory().resolve(nodeName + PID_SUFFIX);
  }
}
