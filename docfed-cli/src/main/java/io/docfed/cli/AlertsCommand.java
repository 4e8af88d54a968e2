package io.docfed.cli;

import io.docfed.cli.io.MediatorClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed alerts}. */
@Command(
    name = "alerts",
    description = "Print one line of JSON for each alert of your saved searches, oldest first.")
final class AlertsCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description =
          "Begin after the alert with this position, or after the latest. Default: at the oldest that is kept.")
  private @Nullable String after;

  @Option(names = "--follow", description = "Keep waiting for further alerts.")
  private boolean follows;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (MediatorClient client = connection.connect()) {
      new PagePrinter(client, "/v1/alerts?", "alerts").printPages(after, follows);
    }
    return 0;
  }
}
