package io.docfed.cli.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.docfed.benchmark.report.LatencyBreakdown;
import io.docfed.benchmark.report.SearchTrace;
import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code docfed bench breakdown}. */
@Command(
    name = "breakdown",
    description = "Show where the time of the typical and of the slowest searches went.")
final class BreakdownCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TRACE", arity = "1..*", description = "Files written by --trace.")
  private List<Path> traceFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<SearchTrace.Entry> entries = new ArrayList<>();
    for (Path file : traceFiles) {
      try {
        entries.addAll(SearchTrace.readEntries(file));
      } catch (JsonProcessingException e) {
        throw new CommandException(file + " is not a trace: " + e.getMessage());
      }
    }
    if (entries.isEmpty()) {
      throw new CommandException("no search is recorded in " + traceFiles);
    }
    System.out.print(new LatencyBreakdown(entries).formatReport());
    return 0;
  }
}
