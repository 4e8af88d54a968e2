package io.docfed.cli.source;

import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.store.StoreProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed source release}. */
@Command(
    name = "release",
    description =
        "Return the database of a live or managed source to its owner. Keeps its tables and rows.")
public final class ReleaseCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The federation file.")
  private Path file = Path.of("");

  @Parameters(paramLabel = "SOURCE", description = "A source whose nodes are stopped.")
  private String sourceName = "";

  @Override
  public Integer call() throws IOException {
    Federation federation = FederationLoader.load(file);
    Source source = federation.findSource(sourceName);
    if (source == null) {
      List<String> names = Lists.transform(federation.getSources(), Source::name);
      throw new CommandException(
          "%s has no source %s%s"
              .formatted(file, sourceName, Suggestions.suggestName(sourceName, names)));
    }
    List<String> steps =
        source.isLive()
            ? CaptureProvider.forSource(federation.getSchema(), source).releaseResources()
            : releaseManagedDatabases(federation, source);
    steps.forEach(step -> System.out.println(source + ": " + step));
    if (steps.isEmpty()) {
      System.out.println(source + ": its database has nothing of this source");
    }
    return 0;
  }

  private static List<String> releaseManagedDatabases(Federation federation, Source source) {
    StoreProvider provider = StoreProvider.forSource(source);
    if (source.readOnly()) {
      throw new CommandException(
          "source %s is read-only, so its database has nothing to release".formatted(source));
    }
    List<String> steps = new ArrayList<>();
    for (Shard shard : federation.getShards(source)) {
      provider.releaseClosedDatabase(federation.getSchema(), shard);
      steps.add("the database of " + shard.getName() + " has no guards or side tables any more");
    }
    return steps;
  }
}
