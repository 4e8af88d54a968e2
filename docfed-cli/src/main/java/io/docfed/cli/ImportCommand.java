package io.docfed.cli;

import io.docfed.cli.cluster.ClusterImport;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.mediator.load.CsvDialect;
import java.io.IOException;
import java.nio.file.Path;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
      description = "The form of dates in CSV files, such as d/M/yyyy.")
  private @Nullable String datePattern;

  @Option(
      names = "--dialect",
      paramLabel = "DIALECT",
      description =
          "How CSV files encode text: csv or raw-csv for that format of docfed sql, or plain. Default: auto, which refuses an ambiguous cell.")
  private CsvDialect dialect = CsvDialect.AUTO;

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
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      if (dossierCount != null) {
        new ClusterImport(cluster).importGenerated(seed, dossierCount);
      } else {
        new ClusterImport(cluster)
            .importFiles(
                files, datePattern == null ? null : parseDatePattern(datePattern), dialect);
      }
    }
    return 0;
  }

  private static DateTimeFormatter parseDatePattern(String pattern) {
    try {
      // In strict mode y is the year of an era, which needs the era too.
      return DateTimeFormatter.ofPattern(pattern.replace('y', 'u'), Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException e) {
      throw new CommandException("--date-format " + pattern + ": " + e.getMessage());
    }
  }
}
