package io.docfed.cli.cluster;

import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.NodeConfig;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Starts the warm-up on all mediators concurrently. */
final class ClusterWarmUp {
  private ClusterWarmUp() {}

  /** A mediator that fails to warm up still serves, so its failure is only reported. */
  static void warmUpMediators(LocalCluster cluster) throws IOException, InterruptedException {
    String token = cluster.getDirectory().readAdminToken();
    Progress progress = new Progress("Warming up");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster
          .getConfig()
          .getNodes(Topology.Role.MEDIATOR)
          .forEach(mediator -> executor.execute(() -> requestWarmUp(cluster, mediator, token)));
      executor.shutdown();
      while (!executor.awaitTermination(1, TimeUnit.SECONDS)) {
        progress.update("compiling the query path");
      }
    }
    progress.finish("done");
  }

  private static void requestWarmUp(LocalCluster cluster, NodeConfig mediator, String token) {
    try (MediatorClient client = cluster.getConfig().createClient(mediator, token)) {
      var _ = client.post("/v1/warm-up", MediatorClient.createObject()).getBodyOrThrow();
    } catch (IOException | CommandException e) {
      System.err.println("docfed: " + mediator.getName() + " did not warm up: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
