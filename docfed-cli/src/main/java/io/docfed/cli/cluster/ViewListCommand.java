package io.docfed.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.server.api.ViewEndpoint;
import io.docfed.view.node.ViewStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed view list}. */
@Command(name = "list", description = "Show the coverage, size and lag of each materialized view.")
public final class ViewListCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-20s %-12s %-9s %8s %14s %9s %6s  %s%n";

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(names = "--wait", description = "First wait until all views are fully built.")
  private boolean shouldWait;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.openActive(dataDirectory.getPath())) {
      ClusterViews views = new ClusterViews(cluster);
      String problem = shouldWait ? views.awaitViews() : null;
      if (json) {
        printJson(views.fetchReplicas());
      } else {
        printTable(views.fetchReplicas());
      }
      if (problem != null) {
        throw new CommandException("cannot complete " + problem);
      }
    }
    return 0;
  }

  private static void printJson(List<ClusterViews.Replica> replicas) {
    ObjectNode root = MediatorClient.createObject();
    ArrayNode entries = root.putArray("views");
    for (ClusterViews.Replica replica : replicas) {
      ViewEndpoint.describeReplica(
          entries.addObject(), replica.view().name(), replica.node().node(), replica.status());
    }
    System.out.println(root.toPrettyString());
  }

  private static void printTable(List<ClusterViews.Replica> replicas) {
    System.out.printf(
        ROW_FORMAT, "VIEW", "NODE", "STATE", "COVERAGE", "DOCUMENTS", "MIB", "LAG", "IDS");
    for (ClusterViews.Replica replica : replicas) {
      ViewStatus status = replica.status();
      if (status == null) {
        System.out.printf(
            ROW_FORMAT, replica.view(), replica.node().getName(), "down", "-", "-", "-", "-", "-");
        continue;
      }
      System.out.printf(
          ROW_FORMAT,
          replica.view(),
          replica.node().getName(),
          status.state().getLabel(),
          (int) (status.coverage() * 100) + "%",
          String.format(Locale.ROOT, "%,d", status.documentCount()),
          String.format(Locale.ROOT, "%,.1f", status.byteCount() / (double) (1 << 20)),
          status.lag(),
          (status.range().isAll() ? "all" : status.range())
              + (status.problem() == null ? "" : " (" + status.problem() + ")"));
    }
  }
}
