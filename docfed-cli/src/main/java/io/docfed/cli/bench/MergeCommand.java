package io.docfed.cli.bench;

import io.docfed.benchmark.report.BenchmarkReport;
import io.docfed.benchmark.report.ReportMerger;
import io.docfed.benchmark.report.TextReport;
import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed bench merge}. Exits with 1 if any answer was wrong. */
@Command(
    name = "merge",
    description = "Merge the JSON reports of drivers that ran at once into overall percentiles.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "REPORT", arity = "1..*", description = "Files written by --json.")
  private List<Path> reportFiles = new ArrayList<>();

  @Option(names = "--output", paramLabel = "FILE", description = "Also write the result as JSON.")
  private @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException {
    BenchmarkReport merged;
    try {
      merged = ReportMerger.mergeReports(BenchmarkReport.readFiles(reportFiles));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
    if (outputFile != null) {
      merged.writeFile(outputFile);
    }
    merged.runs().forEach(run -> System.out.println(TextReport.formatRun(run)));
    System.out.println(TextReport.formatHeadline(merged));
    return merged.countWrongAnswers() == 0 ? 0 : 1;
  }
}
