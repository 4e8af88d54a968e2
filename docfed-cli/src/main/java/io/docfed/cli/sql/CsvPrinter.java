package io.docfed.cli.sql;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.io.FileBackedOutputStream;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.schema.DataType;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Prints RFC 4180 CSV. Text is always quoted, NULL is an empty cell without quotes, and a
 * collection is a cell of JSON. CSV libraries need a whole cell in memory, which a collection may
 * not fit.
 */
final class CsvPrinter implements RowPrinter {
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private final Writer output;
  private final String delimiter;
  private final Predicate<String> needsEscape;
  private final List<String> columns = new ArrayList<>();
  private Map<String, String> typesByColumn = Map.of();

  /**
   * For each JSON column that is null in the current row, the text up to the next such column. Only
   * the row's end tells which null it is.
   */
  private final Map<String, FileBackedOutputStream> deferredTexts = new LinkedHashMap<>();

  private boolean hasHeader;
  private long truncationCount;
  private long escapedCellCount;

  /** Text for which needsEscape holds gets a leading apostrophe. */
  CsvPrinter(Writer output, String delimiter, Predicate<String> needsEscape) {
    this.output = output;
    this.delimiter = delimiter;
    this.needsEscape = needsEscape;
  }

  @Override
  public void setColumnTypes(Map<String, String> typesByColumn) {
    this.typesByColumn = typesByColumn;
  }

  private boolean hasType(String columnName, DataType type) {
    return type.toString().equals(typesByColumn.get(columnName));
  }

  @Override
  public void printRow(JsonParser row) throws IOException {
    if (hasHeader) {
      writeRow(row, output);
      return;
    }
    // The header is known only at the end of the first row, which can have any size.
    FileBackedOutputStream firstRow = new FileBackedOutputStream(MAX_BUFFERED_BYTES);
    try {
      try (Writer buffer = new OutputStreamWriter(firstRow, StandardCharsets.UTF_8)) {
        writeRow(row, buffer);
      }
      writeHeader(columns);
      firstRow.asByteSource().asCharSource(StandardCharsets.UTF_8).copyTo(output);
    } finally {
      firstRow.reset();
    }
    hasHeader = true;
  }

  @Override
  public void printEmptyResult(List<String> columnNames) throws IOException {
    writeHeader(columnNames);
  }

  private void writeHeader(List<String> columnNames) throws IOException {
    for (int i = 0; i < columnNames.size(); i++) {
      output.write(i == 0 ? "" : delimiter);
      writeText(columnNames.get(i), output);
    }
    output.write("\r\n");
  }

  @Override
  public long getUnmarkedTruncationCount() {
    return truncationCount;
  }

  @Override
  public long getEscapedCellCount() {
    return escapedCellCount;
  }

  /** Every row has its keys in one order, but a document in a partial answer may lack _version. */
  private void writeRow(JsonParser row, Writer rowOutput) throws IOException {
    try {
      List<String> nullNames = writeCells(row, rowOutput);
      for (Map.Entry<String, FileBackedOutputStream> entry : deferredTexts.entrySet()) {
        rowOutput.write(nullNames.contains(entry.getKey()) ? JsonNulls.VALUE : "");
        entry.getValue().asByteSource().asCharSource(StandardCharsets.UTF_8).copyTo(rowOutput);
      }
    } finally {
      for (FileBackedOutputStream text : deferredTexts.values()) {
        text.reset();
      }
      deferredTexts.clear();
    }
  }

  /** Returns the columns whose value is JSON's null. */
  private List<String> writeCells(JsonParser row, Writer rowOutput) throws IOException {
    Writer target = rowOutput;
    List<String> nullNames = List.of();
    int columnIndex = 0;
    while (row.nextToken() == JsonToken.FIELD_NAME) {
      String name = row.currentName();
      JsonToken value = row.nextToken();
      if (!hasHeader && !(value == JsonToken.START_OBJECT && ANNOTATIONS.contains(name))) {
        columns.add(name);
      }
      int distance = columns.subList(columnIndex, columns.size()).indexOf(name);
      if (distance < 0) {
        if (name.equals("_truncated")) {
          truncationCount++;
        } else if (name.equals(JsonNulls.KEY)) {
          nullNames = JsonNulls.readNames(row);
        }
        row.skipChildren();
        continue;
      }
      target.write(delimiter.repeat(distance));
      columnIndex += distance;
      // JSON has no number for NaN and the infinities, so they arrive as strings.
      if (value == JsonToken.VALUE_STRING && !hasType(name, DataType.DOUBLE)) {
        writeText(
            hasType(name, DataType.JSON)
                ? TextNode.valueOf(row.getText()).toString()
                : row.getText(),
            target);
      } else if (value.isStructStart()) {
        target.write('"');
        JsonLinesPrinter.copyStructure(row, new QuoteDoublingWriter(target));
        target.write('"');
      } else if (value != JsonToken.VALUE_NULL) {
        target.write(row.getText());
      } else if (hasType(name, DataType.JSON)) {
        flushIfDeferred(target);
        FileBackedOutputStream text = new FileBackedOutputStream(MAX_BUFFERED_BYTES);
        deferredTexts.put(name, text);
        target = new OutputStreamWriter(text, StandardCharsets.UTF_8);
      }
    }
    target.write(delimiter.repeat(columns.size() - 1 - columnIndex) + "\r\n");
    flushIfDeferred(target);
    return nullNames;
  }

  private void flushIfDeferred(Writer target) throws IOException {
    if (!deferredTexts.isEmpty()) {
      target.flush();
    }
  }

  private void writeText(String text, Writer target) throws IOException {
    target.write('"');
    if (needsEscape.test(text)) {
      target.write('\'');
      escapedCellCount++;
    }
    target.write(text.replace("\"", "\"\""));
    target.write('"');
  }

  /** Jackson's generator writes only arrays of characters. */
  private static final class QuoteDoublingWriter extends FilterWriter {
    QuoteDoublingWriter(Writer target) {
      super(target);
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
      write(new String(characters, offset, length), 0, length);
    }

    @Override
    public void write(String text, int offset, int length) throws IOException {
      out.write(text.substring(offset, offset + length).replace("\"", "\"\""));
    }

    @Override
    public void write(int character) throws IOException {
      write(Character.toString(character));
    }
  }
}
