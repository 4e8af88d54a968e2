package io.docfed.cli;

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
  @Mixin private PagePrinter printer = new PagePrinter();

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description =
          "Begin after the alert with this position, or after the latest. Default: at the oldest that is kept.")
  private @Nullable String after;

  @Override
  public Integer call() throws IOException, InterruptedException {
    printer.printList("/v1/alerts?", "alerts", after);
    return 0;
  }
}
