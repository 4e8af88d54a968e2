package io.docfed.cli.placement;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.plan.HostsFile;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.config.ConfigNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster repair}. */
@Command(
    name = "repair",
    description = "Show or set when and how fast the controller moves replicas.")
public final class RepairCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long a node must have failed before it is replaced, such as 90s or 5m.")
  private @Nullable String timeoutText;

  @Option(
      names = "--max-copies",
      paramLabel = "N",
      description =
          "The replicas that may be copied at one time. 0 pauses the controller's own moves.")
  private @Nullable Integer maxCopyCount;

  @Option(
      names = "--max-shard-mib",
      paramLabel = "N",
      description =
          "The size at which a shard is split. The newest range rolls over at 75%% of it.")
  private @Nullable Integer maxShardMib;

  @Override
  public Integer call() throws IOException {
    if (maxShardMib != null && maxShardMib < 1) {
      throw new CommandException(
          "--max-shard-mib is " + maxShardMib + ", expected a positive number");
    }
    if (maxCopyCount != null && (maxCopyCount < 0 || maxCopyCount > HostsFile.MAX_COPY_COUNT)) {
      throw new CommandException(
          "--max-copies is " + maxCopyCount + ", expected 0.." + HostsFile.MAX_COPY_COUNT);
    }
    Duration timeout =
        timeoutText == null ? null : ConfigNode.parse("--timeout", timeoutText).asDuration();
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      session.submit(requests -> requests.setRepair(timeout, maxCopyCount, maxShardMib));
      PlacementState.RepairSettings settings = session.observe().placement().repair();
      System.out.println(
          "timeout: "
              + settings.timeoutMillis() / 1000
              + "s\nmax_copies: "
              + settings.maxCopyCount()
              + "\nmax_shard_mib: "
              + (settings.getMaxShardBytes() >> 20));
    }
    return 0;
  }
}
