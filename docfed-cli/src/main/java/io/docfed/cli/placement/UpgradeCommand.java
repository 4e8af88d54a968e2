package io.docfed.cli.placement;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import io.docfed.definition.placement.ClusterState;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster upgrade}. */
@Command(
    name = "upgrade",
    aliases = "restart-all",
    description =
        "Restart every node of every machine in turn, with the release that is installed there now.")
public final class UpgradeCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Option(
      names = "--allow-downtime",
      description = "Also restart nodes that have no second replica.")
  private boolean allowsDowntime;

  @Option(names = "--cancel", description = "Restart no further node.")
  private boolean cancelsRollout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      session.submit(
          requests ->
              cancelsRollout ? requests.cancelRollout() : requests.startRollout(allowsDowntime));
      if (!cancelsRollout && waitOption.shouldWait()) {
        ClusterState result =
            session.waitUntil("Restarting", cluster -> !cluster.placement().rollout().running());
        if (result.listOutdatedNodes().stream()
            .anyMatch(node -> result.reportsByHost().containsKey(node.host()))) {
          throw new CommandException("another command has cancelled the restarts");
        }
      }
    }
    return 0;
  }
}
