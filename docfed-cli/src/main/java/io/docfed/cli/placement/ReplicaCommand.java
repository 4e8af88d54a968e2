package io.docfed.cli.placement;

import io.docfed.cli.cluster.DataDirectoryOption;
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

  @Command(
      name = "cancel",
      description = "Cancel the move or the split that adds a node, or the move that replaces it.")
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
      Move move = session.submit(request).moves().getLast();
      System.out.println(move.describe());
      if (waitOption.shouldWait()) {
        session.awaitResult(
            "Moving",
            placement ->
                placement.moves().stream()
                    .noneMatch(other -> other.describe().equals(move.describe())),
            move::isAppliedIn);
      }
    }
  }
}
