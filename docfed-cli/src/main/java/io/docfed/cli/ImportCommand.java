package io.docfed.cli;

import io.docfed.cli.cluster.ClusterImport;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.mediator.load.CsvDates;
import io.docfed.mediator.load.CsvDialect;
import io.docfed.mediator.load.CsvOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed import}. */
@Command(name = "import", description = "Load documents into a running cluster, all or nothing.")
final class ImportCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Parameters(
      paramLabel = "FILE",
      description =
          "One JSON Lines file (- for standard input), or one CSV file for each fragment. Each may be gzipped.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description =
          "The form of dates in CSV files, such as d/M/yyyy or 'M/d/yyyy h:mm a'. A cell may lack the time.")
  private @Nullable String datePattern;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "The zone of timestamps without an offset in CSV files, such as Europe/Amsterdam or +01:00. Default: UTC.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--dialect",
      paramLabel = "DIALECT",
      description =
          "How CSV files encode text: csv or raw-csv for that format of docfed sql, plain or unquoted. Default: auto, which refuses an ambiguous cell.")
  private CsvDialect dialect = CsvDialect.AUTO;

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description =
          "The decimal mark in CSV files: point or comma. Default: auto, which refuses an ambiguous number.")
  private CsvOptions.DecimalMark decimalMark = CsvOptions.DecimalMark.AUTO;

  @Option(
      names = "--generate",
      paramLabel = "N",
      description =
          "In place of files: N customs dossiers, which the source nodes compute. Repeat the command to resume it.")
  private @Nullable Long dossierCount;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The seed of --generate. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (files.isEmpty() == (dossierCount == null)) {
      throw new CommandException("pass either files or --generate");
    }
    try (LocalCluster cluster = LocalCluster.openAsWritten(dataDirectory.getPath())) {
      if (dossierCount != null) {
        new ClusterImport(cluster).importGenerated(seed, dossierCount);
      } else {
        new ClusterImport(cluster)
            .importFiles(
                files,
                new CsvOptions(
                    datePattern == null ? CsvDates.UNAMBIGUOUS : CsvDates.fromPattern(datePattern),
                    dialect,
                    decimalMark,
                    timeZone));
      }
    }
    return 0;
  }
}
