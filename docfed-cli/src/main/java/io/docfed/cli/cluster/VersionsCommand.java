package io.docfed.cli.cluster;

import io.docfed.cli.change.ClusterChange;
import io.docfed.cli.io.CommandException;
import io.docfed.definition.ClusterDefinition;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed cluster versions}. */
@Command(
    name = "versions",
    description = "List the versions of the cluster's definition, or print one's federation file.")
final class VersionsCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--show",
      paramLabel = "N",
      description = "Print the federation file of version N.")
  private @Nullable Long shownVersion;

  @Override
  public Integer call() throws IOException {
    try (ClusterChange change =
        new ClusterChange(ClusterDirectory.open(dataDirectory.getPath()).loadWrittenConfig())) {
      if (shownVersion != null) {
        System.out.print(getVersion(change, shownVersion).federationText());
        return 0;
      }
      for (ClusterDefinition version : change.listVersions()) {
        System.out.printf(
            "Version %d, %s%s%n",
            version.version(),
            Instant.ofEpochMilli(version.origin().timeMillis()).truncatedTo(ChronoUnit.SECONDS),
            version.version() == change.getActive().version() ? " (active)" : "");
        version.origin().steps().forEach(step -> System.out.println("  " + step));
      }
    }
    return 0;
  }

  static ClusterDefinition getVersion(ClusterChange change, long number) {
    List<ClusterDefinition> versions = change.listVersions();
    if (number < 1 || number > versions.size()) {
      throw new CommandException(
          "the cluster has no version " + number + ", only 1.." + versions.size());
    }
    return versions.get((int) number - 1);
  }
}
