package io.docfed.cli.sql;

import com.google.common.base.Ascii;
import io.docfed.mediator.load.CsvDialect;
import java.io.Writer;
import java.util.List;
import java.util.function.Predicate;

/** The formats in which rows are printed. */
enum OutputFormat {
  /** Aligned columns, with each collection as its item count. */
  TABLE,
  /** JSON Lines. */
  JSON,
  /** One JSON array. */
  JSON_ARRAY,
  /** CSV with an apostrophe before text that a spreadsheet would evaluate or round. */
  CSV,
  /** CSV for a program, with every value unchanged. */
  RAW_CSV,
  /** Like {@link #RAW_CSV}, with tabs. */
  TSV,
  /** A workbook with typed cells. */
  XLSX,
  PARQUET,
  /** Arrow's IPC file format. */
  ARROW,
  /** Arrow's IPC streaming format. */
  ARROW_STREAM;

  /** Returns whether the mediator writes the file, which then is not text. */
  boolean isBinary() {
    return this == XLSX || this == PARQUET || this == ARROW || this == ARROW_STREAM;
  }

  static OutputFormat parse(String name) {
    for (OutputFormat format : values()) {
      if (Ascii.equalsIgnoreCase(format.toString(), name)) {
        return format;
      }
    }
    throw new IllegalArgumentException(
        "the format must be one of " + List.of(values()) + ", not \"" + name + "\"");
  }

  /** With escapesFormulas, even the formats of unchanged values mark text that would be run. */
  RowPrinter createPrinter(Writer output, boolean escapesFormulas) {
    Predicate<String> needsEscape = text -> escapesFormulas && CsvDialect.isFormula(text);
    return switch (this) {
      case TABLE -> new TablePrinter(output);
      case JSON -> new JsonLinesPrinter(output);
      case JSON_ARRAY -> new JsonArrayPrinter(output);
      case CSV -> new CsvPrinter(output, ",", CsvDialect::needsEscape);
      case RAW_CSV -> new CsvPrinter(output, ",", needsEscape);
      case TSV -> new CsvPrinter(output, "\t", needsEscape);
      case XLSX, PARQUET, ARROW, ARROW_STREAM ->
          throw new IllegalStateException("the format " + this + " is not text");
    };
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
