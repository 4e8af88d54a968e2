package io.docfed.cli.sql;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.docfed.cli.io.MediatorClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
          "table, json (JSON Lines), csv (safe in a spreadsheet) or raw-csv. Default: csv for an"
              + " output file named *.csv, table on a terminal, otherwise json.")
  @Nullable OutputFormat format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write the rows to FILE, which appears only once it is complete.")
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

  OutputFormat getFormat(boolean isTerminal) {
    if (format != null) {
      return format;
    }
    if (output != null) {
      return Ascii.toLowerCase(output.toString()).endsWith(".csv")
          ? OutputFormat.CSV
          : OutputFormat.JSON;
    }
    return isTerminal ? OutputFormat.TABLE : OutputFormat.JSON;
  }

  /** Asks for one page of any size, which is streamed, so that a sort runs only once. */
  ObjectNode createRequest(String sql) {
    ObjectNode request =
        MediatorClient.createObject()
            .put("sql", sql)
            .put("page_size", Long.MAX_VALUE)
            .put("describe_columns", true)
            .put("allow_partial", allowPartial)
            .put("max_collection_size", maxCollectionSize)
            .put("snapshot", snapshot)
            .put("timeout_ms", TimeUnit.SECONDS.toMillis(timeoutSeconds));
    ArrayNode values = request.putArray("parameters");
    parameters.forEach(values::add);
    return request;
  }
}
