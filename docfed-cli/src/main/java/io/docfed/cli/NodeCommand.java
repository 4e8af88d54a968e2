package io.docfed.cli;

import io.docfed.cli.agent.HostAgent;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.JvmOptions;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.RunningNode;
import io.docfed.rpc.Topology;
import io.docfed.server.runtime.CarrierLimit;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed node}. */
@Command(
    name = "node",
    description = "Run one node in the foreground. SIGTERM drains and stops it.")
final class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path configFile = Path.of("");

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NODE",
      description = "The node's name in that file.")
  private String name = "";

  @Option(
      names = "--exit-on-end-of-input",
      description = "Exit when standard input closes, as it does when the parent process ends.")
  private boolean exitOnEndOfInput;

  @Option(
      names = "--print-jvm-options",
      description = "Print the JVM options for this node on this machine, and do not start it.")
  private boolean printsJvmOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory cluster = new ClusterDirectory(configFile.toAbsolutePath().resolveSibling(""));
    ClusterConfig config = addOwnNode(cluster, ClusterConfig.loadWithoutFederation(configFile));
    Topology.Role role = config.getNode(name).getRole();
    if (role != Topology.Role.COMMIT_LOG && role != Topology.Role.AGENT) {
      config = addOwnNode(cluster, ClusterConfig.loadWithoutPendingNodes(configFile));
    }
    if (printsJvmOptions) {
      NodeConfig node = config.getNode(name);
      int localNodeCount = config.listNodesOnHost(node.node().host()).size();
      System.out.println(String.join(" ", JvmOptions.listOptions(node, config, localNodeCount)));
      return 0;
    }
    // Netty otherwise takes a stack trace for every 128th buffer: 0.8% of a mediator with TLS.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    if (role == Topology.Role.AGENT) {
      HostAgent.run(cluster, config.getNode(name));
      return 0;
    }
    if (cluster.holdsCluster()) {
      cluster.linkNodeDirectory(config.getNode(name).getName(), dataDirectory.getPath());
    }
    if (role == Topology.Role.MEDIATOR) {
      CarrierLimit.startAdjusting();
    }
    RunningNode node = RunningNode.start(config, name, dataDirectory.getPath());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  LOG.info("{} is stopping", name);
                  node.close();
                }));
    LOG.info("{} started with pid {}", name, ProcessHandle.current().pid());
    if (exitOnEndOfInput) {
      Thread.ofPlatform().daemon().name("parent-watcher").start(NodeCommand::exitAtEndOfInput);
    }
    throw node.getFailure().join();
  }

  /** A learner, an outgoing member of the log and the agent are not among the file's nodes. */
  private ClusterConfig addOwnNode(ClusterDirectory cluster, ClusterConfig config)
      throws IOException {
    if (config.nodes().stream().anyMatch(node -> node.getName().equals(name))) {
      return config;
    }
    List<NodeConfig> candidates = new ArrayList<>(cluster.addAuxiliaryNodes(config).nodes());
    candidates.addAll(cluster.listOutgoingLogNodes(config));
    NodeConfig own = config.withNodes(candidates).getNode(name);
    return config.withNodes(Stream.concat(config.nodes().stream(), Stream.of(own)).toList());
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LOG.warn("cannot read standard input", e);
    }
    System.exit(0);
  }
}
