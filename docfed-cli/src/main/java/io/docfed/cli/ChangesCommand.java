package io.docfed.cli;

import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed changes}. */
@Command(name = "changes", description = "Print one line of JSON for each commit, oldest first.")
final class ChangesCommand implements Callable<Integer> {
  @Mixin private PagePrinter printer = new PagePrinter();

  @Option(
      names = "--after",
      paramLabel = "SNAPSHOT",
      description =
          "Begin after this snapshot, such as that of the last printed line. Default: the newest.")
  private @Nullable Long after;

  @Option(
      names = "--max-changes",
      paramLabel = "N",
      description = "List at most N changed rows of each document. Default: 1000.")
  private long maxChangeCount = 1000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (after == null && !printer.isFollowing()) {
      throw new CommandException("give --after SNAPSHOT, --follow or both");
    }
    printer.printList(
        "/v1/changes?max_changes=" + maxChangeCount + "&",
        "commits",
        after == null ? null : after.toString());
    return 0;
  }
}
