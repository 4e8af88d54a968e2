package io.docfed.cli.placement;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.definition.placement.Reshard;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code docfed cluster split}. */
@Command(
    name = "split",
    description = "Replace a shard of an embedded source or a live mirror by two halves.")
public final class SplitCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private WaitOption waitOption = new WaitOption();

  @Parameters(paramLabel = "NODE", description = "Any node of the shard.")
  private String nodeName = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (PlacementSession session = new PlacementSession(dataDirectory.getPath())) {
      Reshard split =
          session.submit(requests -> requests.splitShard(nodeName)).reshards().getLast();
      System.out.println(split.describe());
      if (waitOption.shouldWait()) {
        session.awaitResult(
            "Splitting",
            placement -> placement.findReshard(split.learners().getFirst()) == null,
            split::isAppliedIn);
      }
    }
    return 0;
  }
}
