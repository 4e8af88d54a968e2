package io.docfed.cli.cluster;

import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.PlacementFile;
import io.docfed.definition.plan.DefinitionPlan;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster apply}. */
@Command(
    name = "apply",
    description =
        "Change the running cluster's definition, and return once the new version is active.")
final class ApplyCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The federation file. Default: the one in DIR.")
  private @Nullable Path federationFile;

  @Option(
      names = "--to-version",
      paramLabel = "N",
      description = "Apply the federation file of an earlier version again.")
  private @Nullable Long earlierVersion;

  @Option(names = "--dry-run", description = "Print the plan, and change nothing.")
  private boolean isDryRun;

  @Option(names = "--yes", description = "Do not ask before data is discarded.")
  private boolean isConfirmed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (federationFile != null && earlierVersion != null) {
      throw new CommandException("pass --config or --to-version, not both");
    }
    ClusterDirectory directory =
        ClusterDirectory.open(dataDirectory.getPath()).withAppliedFile(federationFile);
    directory.tryRefreshPlacement();
    if (PlacementFile.read(directory.path()).learners().stream()
        .anyMatch(node -> node.role() == Topology.Role.COMMIT_LOG)) {
      throw new CommandException(
          "a member of the commit log is being replaced; `docfed cluster hosts` shows when that has ended");
    }
    boolean changesLog = new LogMemberChange(directory).applyClusterFile(isDryRun);
    LocalLayout layout = LocalLayout.keepNodes(directory.loadWrittenConfig());
    Path file = Objects.requireNonNullElse(federationFile, directory.getFederationFile());
    try (DefinitionUpdate update = new DefinitionUpdate(directory, file)) {
      DefinitionUpdate.Target target =
          earlierVersion == null
              ? update.createTarget(file, layout)
              : update.createTarget(
                  VersionsCommand.getVersion(update.getChange(), earlierVersion), layout);
      DefinitionPlan plan = target.plan();
      long version = plan.proposed().version();
      if (plan.steps().isEmpty()) {
        System.out.println(
            (changesLog ? "Nothing else" : "Nothing")
                + " to change: version "
                + (version - 1)
                + " is active.");
      } else {
        DefinitionUpdate.printPlan(plan, System.out);
      }
      if (isDryRun) {
        return 0;
      }

      if (!isConfirmed) {
        DefinitionUpdate.confirm(plan);
      }
      update.apply(target, false);
      if (!plan.steps().isEmpty()) {
        System.out.println("Version " + version + " is active.");
      }
    }
    return 0;
  }
}
