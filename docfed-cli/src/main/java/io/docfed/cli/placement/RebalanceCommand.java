package io.docfed.cli.placement;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.definition.placement.PlacementRequests;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code docfed cluster rebalance}. */
@Command(
    name = "rebalance",
    description = "Move source replicas until the hosts have similar sizes and loads.")
public final class RebalanceCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      session.submit(PlacementRequests::startRebalance);
      if (waitOption.shouldWait()) {
        session.waitUntil("Rebalancing", cluster -> !cluster.placement().rebalancing());
        session.refreshPlacementFile();
      }
    }
    return 0;
  }
}
