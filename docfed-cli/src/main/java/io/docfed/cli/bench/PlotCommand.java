package io.docfed.cli.bench;

import io.docfed.benchmark.report.BenchmarkReport;
import io.docfed.benchmark.report.LatencyPlot;
import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed bench plot}. */
@Command(
    name = "plot",
    description = "Draw p99 latency against throughput from JSON reports, as SVG.")
final class PlotCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "REPORT",
      arity = "1..*",
      description = "Files written by --json; each becomes one line.")
  private List<Path> reportFiles = new ArrayList<>();

  @Option(names = "--output", required = true, paramLabel = "FILE")
  private Path outputFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    List<BenchmarkReport> reports = BenchmarkReport.readFiles(reportFiles);
    try {
      Files.writeString(outputFile, LatencyPlot.drawSvg(reports));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
    return 0;
  }
}
