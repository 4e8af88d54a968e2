package io.docfed.cli.placement;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Host;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed cluster drain}. */
@Command(
    name = "drain",
    description = "Move all nodes off a machine, which then takes no new ones.")
public final class DrainCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Parameters(paramLabel = "HOST")
  private String hostName = "";

  @Option(names = "--remove", description = "Then remove the machine from the cluster.")
  private boolean removesHost;

  @Option(names = "--cancel", description = "Stop draining, and let the machine take nodes again.")
  private boolean cancelsDrain;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (removesHost && (cancelsDrain || !waitOption.shouldWait())) {
      throw new CommandException("--remove excludes --cancel and --no-wait");
    }
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      session.submit(
          requests -> cancelsDrain ? requests.cancelDrain(hostName) : requests.drainHost(hostName));
      if (cancelsDrain || !waitOption.shouldWait()) {
        return 0;
      }
      session.waitUntil("Draining " + hostName, this::isEmpty);
      session.refreshPlacementFile();
      if (removesHost) {
        session.submit(requests -> requests.removeHost(hostName));
      }
    }
    return 0;
  }

  /** A machine that is down deletes its files when it returns. */
  private boolean isEmpty(ClusterState cluster) {
    Host host = cluster.placement().findHost(hostName);
    if (host == null || !host.draining()) {
      throw new CommandException("another command has ended the drain of " + hostName);
    }
    List<Topology.Node> nodes = new ArrayList<>(cluster.nodes());
    nodes.addAll(cluster.placement().listLearners());
    cluster
        .placement()
        .moves()
        .forEach(move -> Stream.ofNullable(move.replaced()).forEach(nodes::add));
    cluster.placement().reshards().forEach(reshard -> nodes.addAll(reshard.replaced()));
    if (cluster.reportsByHost().containsKey(hostName)) {
      nodes.addAll(cluster.placement().listRetiredNodes());
    }
    return nodes.stream().noneMatch(node -> node.host().equals(hostName));
  }
}
