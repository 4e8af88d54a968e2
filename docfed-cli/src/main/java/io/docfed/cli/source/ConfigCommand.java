package io.docfed.cli.source;

import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.model.DocfedException;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.store.StoreProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code docfed config}. */
@Command(name = "config", description = "Work with a federation file.")
public final class ConfigCommand {
  @Command(
      name = "check",
      description =
          "Test a federation file against its live databases and services. Changes nothing.")
  public int checkFederation(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The federation file.")
          Path file,
      @Option(names = "--source", paramLabel = "NAME", description = "Test only this source.")
          @Nullable String sourceName,
      @Option(
              names = "--values",
              description =
                  "Also check that every stored value fits, and that no two partitions share an id. Reads all the data.")
          boolean scansValues)
      throws IOException {
    Federation federation = FederationLoader.load(file);
    if (sourceName != null && federation.findSource(sourceName) == null) {
      throw new CommandException(
          file
              + " has no source "
              + sourceName
              + Suggestions.suggestName(
                  sourceName, Lists.transform(federation.getSources(), Source::name)));
    }
    List<Shard> shards =
        federation.getShards().stream()
            .filter(shard -> sourceName == null || shard.source().name().equals(sourceName))
            .filter(
                shard ->
                    shard.source().isLive()
                        ? shard.number() == 0
                        : shard.source().store().getProperties().hasExternalDatabase())
            .toList();
    int failureCount = 0;
    for (Shard shard : shards) {
      try {
        List<String> warnings =
            shard.source().isLive()
                ? CaptureProvider.forSource(federation.getSchema(), shard.source())
                    .checkPrerequisites(scansValues)
                : StoreProvider.forSource(shard.source())
                    .checkSource(federation.getSchema(), shard, scansValues);
        System.out.println(shard + ": ok");
        warnings.forEach(warning -> System.out.println("  warning: " + warning));
      } catch (DocfedException e) {
        System.out.println(shard + ": FAILED\n  " + e.getMessage());
        failureCount++;
      }
    }
    federation
        .getViewCatalog()
        .warnings()
        .forEach(warning -> System.out.println("warning: " + warning));
    if (failureCount > 0) {
      throw new CommandException(
          "%d of %d external stores failed the check".formatted(failureCount, shards.size()));
    }
    if (scansValues
        && shards.stream().anyMatch(shard -> IdComparison.appliesTo(federation, shard))) {
      compareIds(federation, shards);
    }
    System.out.printf("%s is valid. External stores checked: %d.%n", file, shards.size());
    return 0;
  }

  private static void compareIds(Federation federation, List<Shard> checkedShards) {
    try (IdComparison comparison = new IdComparison(federation)) {
      for (Shard shard : federation.getShards()) {
        try {
          if (IdComparison.appliesTo(federation, shard)) {
            comparison.addShard(shard);
          }
        } catch (DocfedException e) {
          if (checkedShards.contains(shard)) {
            throw e;
          }
          System.out.println(
              "warning: the ids of " + shard + " are not compared: " + e.getMessage());
        }
      }
      List<String> conflicts = comparison.listConflicts(checkedShards::contains);
      if (!conflicts.isEmpty()) {
        throw new CommandException(String.join("\n", conflicts));
      }
    }
  }
}
