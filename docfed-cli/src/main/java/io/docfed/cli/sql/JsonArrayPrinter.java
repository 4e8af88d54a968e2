package io.docfed.cli.sql;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.Writer;

/** Prints one JSON array, with a row on each line. */
final class JsonArrayPrinter implements RowPrinter {
  private final Writer output;
  private boolean hasRow;

  JsonArrayPrinter(Writer output) {
    this.output = output;
  }

  @Override
  public void printRow(JsonParser row) throws IOException {
    output.write(hasRow ? ",\n" : "[");
    hasRow = true;
    JsonLinesPrinter.copyStructure(row, output);
  }

  @Override
  public void finish() throws IOException {
    output.write(hasRow ? "]\n" : "[]\n");
  }
}
