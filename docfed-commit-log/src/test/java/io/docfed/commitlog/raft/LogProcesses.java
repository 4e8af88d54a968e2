package io.docfed.commitlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.protocol.LogNodeStatus;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Three log nodes as child processes, which can be paused and killed. */
final class LogProcesses implements AutoCloseable {
  final Topology topology = TestLogCluster.createTopology(TestLogCluster.MEMBER_COUNT);
  private final Transport transport = new Transport(TestLogCluster.CREDENTIALS, 1);
  private final List<Peer> peers = topology.nodes().stream().map(transport::connect).toList();
  private final Process[] processes = new Process[TestLogCluster.MEMBER_COUNT];
  private final Path root;

  LogProcesses(Path root) {
    this.root = root;
  }

  /** Runs one node until its input ends. Arguments: its index, the root directory, all ports. */
  public static void main(String[] arguments) throws IOException {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int i = 2; i < arguments.length; i++) {
      int port = Integer.parseInt(arguments[i]);
      nodes.add(
          new Topology.Node(
              "log-" + (i - 2), Topology.Role.COMMIT_LOG, null, 0, "127.0.0.1", port));
    }
    String name = "log-" + arguments[0];
    try (CommitLogNode _ =
        CommitLogNode.start(
            new Topology(nodes), name, TestLogCluster.CREDENTIALS, Path.of(arguments[1], name))) {
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  void startNode(int index) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-Xmx256m",
                // A killed process leaves its extracted native library behind.
                "-Djava.io.tmpdir=" + root,
                "-cp",
                System.getProperty("java.class.path"),
                LogProcesses.class.getName(),
                Integer.toString(index),
                root.toString()));
    topology.nodes().forEach(node -> command.add(Integer.toString(node.port())));
    processes[index] =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve(index + ".log").toFile()))
            .start();
  }

  void startAll() throws IOException {
    for (int i = 0; i < processes.length; i++) {
      startNode(i);
    }
    waitUntilReady();
  }

  void waitUntilReady() {
    TestLogCluster.waitUntil(() -> peers.stream().allMatch(peer -> fetchStatus(peer).ready()));
  }

  int waitForLeader() {
    AtomicInteger leader = new AtomicInteger();
    TestLogCluster.waitUntil(
        () -> {
          leader.set(Iterables.indexOf(peers, peer -> fetchStatus(peer).leader()));
          return leader.get() >= 0;
        });
    return leader.get();
  }

  long getTerm(int index) {
    return LogNodeStatus.fetch(peers.get(index), Deadline.afterMillis(60_000)).term();
  }

  private static LogNodeStatus fetchStatus(Peer peer) {
    try {
      return LogNodeStatus.fetch(peer, Deadline.afterMillis(2000));
    } catch (DocfedException _) {
      return new LogNodeStatus(false, false, 0, 0, 0);
    }
  }

  CommitLog connect() {
    return CommitLogs.connect(TestAmendments.FEDERATION, topology, transport);
  }

  void sendSignal(int index, String signal) throws IOException, InterruptedException {
    assertThat(processes[index].isAlive())
        .as("node %d is alive: %s", index, processes[index])
        .isTrue();
    String command = "kill -" + signal + " " + processes[index].pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    // On a busy machine, threads continue to run briefly after the signal was sent.
    TestLogCluster.waitUntil(() -> !signal.equals("STOP") || isStopped(processes[index]));
  }

  private static boolean isStopped(Process process) {
    try {
      for (Path thread : MoreFiles.listFiles(Path.of("/proc/" + process.pid() + "/task"))) {
        if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      // A thread ended during the scan.
      return false;
    }
  }

  /** Delays each fsync of the node until it exits. Returns false if strace cannot attach to it. */
  boolean delayFsyncs(int index, Duration delay) {
    Process tracer;
    try {
      tracer =
          new ProcessBuilder(
                  "strace",
                  "--follow-forks",
                  "--output=/dev/null",
                  "--trace=fsync,fdatasync",
                  "--inject=fsync,fdatasync:delay_exit=" + TimeUnit.MICROSECONDS.convert(delay),
                  "--attach=" + processes[index].pid())
              .redirectError(root.resolve(index + ".strace").toFile())
              .start();
    } catch (IOException _) {
      return false;
    }
    // strace prints its first line once it has attached to all threads, or has failed.
    TestLogCluster.waitUntil(() -> root.resolve(index + ".strace").toFile().length() > 0);
    try {
      return tracer.isAlive()
          && Files.readString(root.resolve(index + ".strace")).contains(" attached");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void killNode(int index) {
    processes[index].destroyForcibly().onExit().join();
  }

  Duration getCpuTime() {
    return Arrays.stream(processes)
        .map(process -> process.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    transport.close();
    IntStream.range(0, processes.length).filter(i -> processes[i] != null).forEach(this::killNode);
  }
}
