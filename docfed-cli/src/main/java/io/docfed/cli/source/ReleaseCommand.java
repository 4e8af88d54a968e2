package io.docfed.cli.source;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed source release}. */
@Command(
    name = "release",
    description = "Remove all that docfed has added to a live source's database.")
public final class ReleaseCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The federation file.")
  private Path file = Path.of("");

  @Parameters(paramLabel = "SOURCE", description = "A live source whose nodes are stopped.")
  private String sourceName = "";

  @Override
  public Integer call() throws IOException {
    Federation federation = FederationLoader.load(file);
    Source source = ReconcileCommand.getLiveSource(federation, sourceName, file);
    List<String> steps =
        CaptureProvider.forSource(federation.getSchema(), source).releaseResources();
    steps.forEach(step -> System.out.println(source + ": " + step));
    if (steps.isEmpty()) {
      System.out.println(source + ": its database has nothing of this source");
    }
    return 0;
  }
}
