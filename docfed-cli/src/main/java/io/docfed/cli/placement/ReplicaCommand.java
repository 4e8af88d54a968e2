package io.docfed.cli.placement;

import com.google.common.collect.Iterables;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementRequests;
import io.docfed.definition.placement.PlacementState;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed cluster replica}. */
@Command(
    name = "replica",
    description = "Add, move and retire replicas of embedded sources, live mirrors and views.")
public final class ReplicaCommand {
  @Command(name = "add", description = "Add a replica of the shard that a node holds.")
  void addReplica(
      @Mixin DataDirectoryOption dataDirectory,
      @Mixin WaitOption waitOption,
      @Parameters(paramLabel = "NODE", description = "Any node of the shard.") String nodeName,
      @Option(names = "--to", paramLabel = "HOST", description = "Default: the best host.")
          @Nullable String host)
      throws IOException, InterruptedException {
    runMove(dataDirectory, waitOption, requests -> requests.addReplica(nodeName, host));
  }

  @Command(name = "move", description = "Replace a node by a new one on another host.")
  void moveReplica(
      @Mixin DataDirectoryOption dataDirectory,
      @Mixin WaitOption waitOption,
      @Parameters(paramLabel = "NODE") String nodeName,
      @Option(names = "--to", paramLabel = "HOST", description = "Default: the best host.")
          @Nullable String host)
      throws IOException, InterruptedException {
    runMove(dataDirectory, waitOption, requests -> requests.moveReplica(nodeName, host));
  }

  @Command(name = "retire", description = "Remove a replica or a mediator, and delete its files.")
  void retireReplica(
      @Mixin DataDirectoryOption dataDirectory,
      @Mixin WaitOption waitOption,
      @Parameters(paramLabel = "NODE") String nodeName)
      throws IOException, InterruptedException {
    runMove(dataDirectory, waitOption, requests -> requests.retireReplica(nodeName));
  }

  @Command(name = "cancel", description = "Cancel the move that adds or replaces a node.")
  void cancelMove(
      @Mixin DataDirectoryOption dataDirectory, @Parameters(paramLabel = "NODE") String nodeName)
      throws IOException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      session.submit(requests -> requests.cancelMove(nodeName));
    }
  }

  private static void runMove(
      DataDirectoryOption dataDirectory,
      WaitOption waitOption,
      Function<PlacementRequests, PlacementState> request)
      throws IOException, InterruptedException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      Move move = Iterables.getOnlyElement(session.submit(request));
      System.out.println(move.describe());
      if (!waitOption.shouldWait()) {
        return;
      }
      ClusterState result =
          session.waitUntil(
              "Moving",
              cluster ->
                  cluster.placement().moves().stream()
                      .noneMatch(other -> other.describe().equals(move.describe())));
      session.refreshPlacementFile();
      if (!move.isAppliedIn(result.nodes())) {
        throw new CommandException(
            "the move was cancelled, and the replicas are as before; the log of the agent on "
                + result.placement().controllerHost()
                + " has its steps");
      }
    }
  }
}
