package io.docfed.cli.cluster;

import com.google.common.collect.Maps;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster profile}. */
@Command(
    name = "profile",
    description =
        "Print the sources section of a hosts file, from a trial cluster that is serving traffic.")
final class ProfileCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "The seconds over which CPU time is counted. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 30;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (durationSeconds < 1) {
      throw new CommandException("--duration must be positive, but is " + durationSeconds);
    }
    try (LocalCluster cluster = LocalCluster.openActive(dataDirectory.getPath())) {
      List<NodeConfig> nodes =
          cluster.getLocalNodes().stream()
              .filter(node -> node.getRole() == Topology.Role.SOURCE)
              .toList();
      // A process's total would mostly be its import and its compiler, not its queries.
      Map<NodeConfig, Duration> startTimes = Maps.toMap(nodes, node -> readCpuTime(cluster, node));
      Thread.sleep(Duration.ofSeconds(durationSeconds));
      Map<NodeConfig, Duration> cpuTimes =
          Maps.toMap(
              nodes,
              node ->
                  readCpuTime(cluster, node).minus(Objects.requireNonNull(startTimes.get(node))));
      Topology topology = cluster.getConfig().getTopology();
      System.out.println("sources:  # size: MB on disk for one copy; load: CPU seconds");
      for (Source source : cluster.getConfig().federation().getSources()) {
        double bytesPerCopy = 0;
        Duration cpuTime = Duration.ZERO;
        for (Map.Entry<NodeConfig, Duration> entry : cpuTimes.entrySet()) {
          NodeConfig node = entry.getKey();
          if (source.name().equals(node.node().source())) {
            long byteCount =
                PathUtils.sizeOfDirectory(cluster.getDirectory().getNodeDirectory(node.getName()));
            bytesPerCopy +=
                (double) byteCount
                    / topology.getReplicas(source.name(), node.node().shardIndex()).size();
            cpuTime = cpuTime.plus(entry.getValue());
          }
        }
        System.out.printf(
            Locale.ROOT,
            "  %s: {size: %.3f, load: %.2f}%n",
            source,
            bytesPerCopy / 1e6,
            Math.max(0.01, cpuTime.toMillis() / 1e3));
      }
    }
    return 0;
  }

  private static Duration readCpuTime(LocalCluster cluster, NodeConfig node) {
    return cluster
        .getProcesses()
        .findProcess(node.getName())
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow(() -> new CommandException("node " + node.getName() + " is down"));
  }
}
