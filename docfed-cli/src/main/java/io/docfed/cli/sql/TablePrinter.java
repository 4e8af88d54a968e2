package io.docfed.cli.sql;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.docfed.model.json.JsonNulls;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jline.utils.AttributedString;

/** Prints aligned columns. Rows are aligned in blocks, and a later block can widen a column. */
final class TablePrinter implements RowPrinter {
  private static final int BLOCK_CHARACTERS = 1 << 18;

  /** A longer cell is printed whole, but does not widen its column. */
  private static final int MAX_COLUMN_WIDTH = 100;

  /** Characters with which stored text could move the cursor or reorder a line. */
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");

  private final Writer output;
  private final Map<String, Integer> widths = new LinkedHashMap<>();
  private final List<Map<String, Cell>> block = new ArrayList<>();
  private Map<String, String> typesByColumn = Map.of();
  private int blockCharacterCount;
  private int headerColumnCount;

  private record Cell(String text, boolean isNumber) {
    int getWidth() {
      return new AttributedString(text).columnLength();
    }
  }

  TablePrinter(Writer output) {
    this.output = output;
  }

  static String escapeControlCharacters(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04X".formatted((int) match.group().charAt(0))));
  }

  @Override
  public void setColumnTypes(Map<String, String> typesByColumn) {
    this.typesByColumn = typesByColumn;
  }

  @Override
  public void printRow(JsonParser row) throws IOException {
    Map<String, Cell> cells = new HashMap<>();
    while (row.nextToken() == JsonToken.FIELD_NAME) {
      String name = escapeControlCharacters(row.currentName());
      if (name.equals(JsonNulls.KEY)) {
        row.nextToken();
        JsonNulls.readNames(row)
            .forEach(
                column ->
                    cells.put(escapeControlCharacters(column), new Cell(JsonNulls.VALUE, false)));
        continue;
      }
      Cell cell = readCell(row, typesByColumn.containsKey(row.currentName()));
      cells.put(name, cell);
      widths.computeIfAbsent(name, _ -> new Cell(name, false).getWidth());
      widths.merge(name, Math.min(cell.getWidth(), MAX_COLUMN_WIDTH), Math::max);
      blockCharacterCount += cell.text().length() + 8;
    }
    block.add(cells);
    if (blockCharacterCount > BLOCK_CHARACTERS) {
      finish();
    }
  }

  @Override
  public void finish() throws IOException {
    if (headerColumnCount < widths.size()) {
      headerColumnCount = widths.size();
      printLine(name -> new Cell(name, false));
      output.write(
          widths.values().stream().map("-"::repeat).collect(Collectors.joining("-+-", "", "\n")));
    }
    for (Map<String, Cell> cells : block) {
      printLine(name -> cells.getOrDefault(name, new Cell("", false)));
    }
    block.clear();
    blockCharacterCount = 0;
  }

  /** A collection, which has no type, is shown as its item count. */
  private static Cell readCell(JsonParser row, boolean hasType) throws IOException {
    JsonToken token = row.nextToken();
    if (token == JsonToken.START_ARRAY && !hasType) {
      long itemCount = 0;
      while (row.nextToken() != JsonToken.END_ARRAY) {
        row.skipChildren();
        itemCount++;
      }
      return new Cell(itemCount + (itemCount == 1 ? " item" : " items"), true);
    }
    String text =
        switch (token) {
          case START_OBJECT, START_ARRAY -> {
            StringWriter json = new StringWriter();
            JsonLinesPrinter.copyStructure(row, json);
            yield json.toString();
          }
          case VALUE_NULL -> "NULL";
          default -> row.getText();
        };
    return new Cell(escapeControlCharacters(text), token.isNumeric());
  }

  private void printLine(Function<String, Cell> cellsByColumn) throws IOException {
    List<String> parts = new ArrayList<>();
    widths.forEach(
        (name, width) -> {
          Cell cell = cellsByColumn.apply(name);
          String padding = " ".repeat(Math.max(0, width - cell.getWidth()));
          parts.add(cell.isNumber() ? padding + cell.text() : cell.text() + padding);
        });
    output.write(String.join(" | ", parts).stripTrailing() + "\n");
  }
}
