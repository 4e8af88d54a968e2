package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.ClusterFile.Node;
import io.docfed.systemtests.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The nodes of a cluster file, each a {@code docfed node} process in its own network namespace. */
final class ProcessFederation {
  /** The offset of a node's debugger port from its own port. */
  static final int DEBUGGER_PORT_OFFSET = 3;

  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterFile clusterFile;
  private final VirtualNetwork network;
  private final Map<Node, Process> processes = new ConcurrentHashMap<>();

  ProcessFederation(ClusterFile clusterFile, VirtualNetwork network) {
    this.clusterFile = clusterFile;
    this.network = network;
  }

  ClusterFile getClusterFile() {
    return clusterFile;
  }

  Path getDataDirectory(Node node) {
    return clusterFile.path().resolveSibling(node.name());
  }

  void startNode(Node node) throws IOException {
    List<String> options =
        List.of(
            // Most of these processes run for seconds, in which the optimizing compiler only costs
            // CPU.
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "-Xmx512m",
            "-ea:io.docfed...",
            "-Ddocfed.test.logLevel=INFO",
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address="
                + node.formatAddress(DEBUGGER_PORT_OFFSET));
    List<String> arguments =
        List.of(
            "node",
            "--config",
            clusterFile.path().toString(),
            "--name",
            node.name(),
            "--data-dir",
            getDataDirectory(node).toString());
    ProcessBuilder command =
        new ProcessBuilder(
                Stream.concat(
                        network.getCommandPrefix(node).stream(),
                        Commands.createJavaCommand(options, Main.class, arguments).stream())
                    .toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node).toFile()));
    // RocksDB otherwise leaves a new copy of its native library in the temporary directory at each
    // kill.
    command
        .environment()
        .put(
            "ROCKSDB_SHAREDLIB_DIR",
            Files.createDirectories(clusterFile.path().resolveSibling(node.name() + ".native"))
                .toString());
    processes.put(node, command.start());
  }

  /** Returns whether the test has stopped the node. */
  boolean isStopped(Node node) {
    return !processes.containsKey(node);
  }

  /** Sends SIGKILL to all the nodes concurrently, and waits for their end. */
  void killNodes(List<Node> nodes) throws InterruptedException {
    nodes.forEach(this::checkRunning);
    List<Process> killed =
        nodes.stream().map(processes::remove).map(Process::destroyForcibly).toList();
    for (Process process : killed) {
      process.waitFor();
    }
  }

  /** Sends SIGTERM, and waits for the node's end. */
  void stopNode(Node node) throws InterruptedException {
    checkRunning(node);
    Process process = processes.remove(node);
    process.destroy();
    assertThat(process.waitFor(STOP_TIMEOUT))
        .as("%s ends within %s of SIGTERM", node.name(), STOP_TIMEOUT)
        .isTrue();
  }

  void sendSignal(Node node, String signal) throws IOException, InterruptedException {
    checkRunning(node);
    Commands.sendSignal(processes.get(node).pid(), signal);
  }

  /** Waits until all nodes are ready; fails if one has exited by itself. */
  void waitUntilReady() throws IOException {
    clusterFile.waitUntilReady(
        clusterFile.nodes(), () -> clusterFile.nodes().forEach(this::checkRunning));
  }

  private void checkRunning(Node node) {
    Process process = processes.get(node);
    assertThat(process.isAlive())
        .withFailMessage(
            () ->
                "%s exited with code %d; see %s"
                    .formatted(node.name(), process.exitValue(), getLogFile(node)))
        .isTrue();
  }

  private Path getLogFile(Node node) {
    return clusterFile.path().resolveSibling(node.name() + ".log");
  }
}
