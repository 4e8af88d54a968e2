package io.docfed.cli.sql;

import com.google.common.base.Ascii;
import com.google.common.io.Files;
import io.docfed.cli.io.CommandException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The content of an output file, which must match the extension of its name. */
record FileType(OutputFormat format, boolean isGzipped) {
  /** The first format is the default. */
  private static final Map<String, List<OutputFormat>> FORMATS_BY_EXTENSION =
      Map.of(
          "csv", List.of(OutputFormat.RAW_CSV, OutputFormat.CSV),
          "tsv", List.of(OutputFormat.TSV),
          "xlsx", List.of(OutputFormat.XLSX),
          "parquet", List.of(OutputFormat.PARQUET),
          "arrow", List.of(OutputFormat.ARROW, OutputFormat.ARROW_STREAM),
          "feather", List.of(OutputFormat.ARROW),
          "arrows", List.of(OutputFormat.ARROW_STREAM),
          "json", List.of(OutputFormat.JSON_ARRAY, OutputFormat.JSON),
          "jsonl", List.of(OutputFormat.JSON),
          "ndjson", List.of(OutputFormat.JSON));

  /** Names that promise no format, such as /dev/stdout. */
  private static final Set<String> NEUTRAL_EXTENSIONS = Set.of("", "txt");

  /** Throws {@link CommandException} if the name promises content that is not written. */
  static FileType resolve(Path file, @Nullable OutputFormat requested) {
    String name = Ascii.toLowerCase(String.valueOf(file.getFileName()));
    boolean isGzipped = name.endsWith(".gz");
    String extension =
        Files.getFileExtension(isGzipped ? Files.getNameWithoutExtension(name) : name);
    List<OutputFormat> formats = FORMATS_BY_EXTENSION.get(extension);
    if (formats == null && requested == null && !NEUTRAL_EXTENSIONS.contains(extension)) {
      throw new CommandException(
          "cannot write a .%s file: end the name %s in .xlsx, .parquet, .arrow, .arrows, .csv, .tsv, .json or .jsonl, optionally followed by .gz, or pass --format"
              .formatted(extension, file));
    }
    if (formats != null && requested != null && !formats.contains(requested)) {
      throw new CommandException(
          "the format %s does not match the extension of %s".formatted(requested, file));
    }
    OutputFormat defaultFormat = formats == null ? OutputFormat.JSON : formats.getFirst();
    return new FileType(requested != null ? requested : defaultFormat, isGzipped);
  }
}
