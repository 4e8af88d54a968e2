package io.docfed.cli.sql;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** How statements run and where their rows go. The shell's commands change some of them. */
final class QueryOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      converter = FormatConverter.class,
      description =
          "table, json (JSON Lines), json-array, xlsx, parquet, arrow, arrow-stream, raw-csv, tsv, or csv (with apostrophes for a"
              + " spreadsheet). Default: by the output file's extension, table on a terminal,"
              + " otherwise json.")
  @Nullable OutputFormat format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description =
          "Write the rows to FILE, which appears only once it is complete: .xlsx, .parquet, .arrow, .arrows, .csv, .tsv, .json or .jsonl, optionally followed by .gz.")
  @Nullable Path output;

  @Option(
      names = {"-p", "--parameter"},
      paramLabel = "VALUE",
      description = "The value of $1, then of $2, and so on.")
  List<String> parameters = new ArrayList<>();

  @Option(
      names = "--allow-partial",
      description = "Answer without the unreachable sources, with a warning.")
  boolean allowPartial;

  @Option(
      names = "--max-collection-size",
      paramLabel = "N",
      description = "Return only the first N items of each collection.")
  @Nullable Integer maxCollectionSize;

  @Option(names = "--snapshot", paramLabel = "N", description = "Read an earlier snapshot.")
  @Nullable Long snapshot;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The time limit of each statement, including its output. Default: 3600.")
  int timeoutSeconds = 3600;

  static final class FormatConverter implements CommandLine.ITypeConverter<OutputFormat> {
    @Override
    public OutputFormat convert(String name) {
      try {
        return OutputFormat.parse(name);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    }
  }

  /** Returns the format of the standard output. */
  OutputFormat getPrintedFormat(boolean isTerminal) {
    if (format != null && format.isBinary()) {
      throw new CommandException("the format " + format + " needs an output file");
    }
    return Objects.requireNonNullElse(format, isTerminal ? OutputFormat.TABLE : OutputFormat.JSON);
  }

  /** Returns the fields that a query and an export have in common. */
  ObjectNode createRequest(String sql) {
    ObjectNode request =
        MediatorClient.createObject()
            .put("sql", sql)
            .put("allow_partial", allowPartial)
            .put("max_collection_size", maxCollectionSize)
            .put("snapshot", snapshot)
            .put("timeout_ms", TimeUnit.SECONDS.toMillis(timeoutSeconds));
    ArrayNode values = request.putArray("parameters");
    parameters.forEach(values::add);
    return request;
  }
}
