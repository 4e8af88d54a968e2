package io.docfed.store.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** A row of a query's result. A cell has the bytes of its column's character set, or null. */
public record ResultRow(List<String> columnNames, byte[][] cells) {
  /** Decodes the cell as UTF-8, and NULL as an empty text. */
  public String getText(int index) {
    byte[] cell = cells[index];
    return cell == null ? "" : new String(cell, UTF_8);
  }

  public String getText(String columnName) {
    return getText(columnNames.indexOf(columnName));
  }

  public long getLong(int index) {
    return Long.parseLong(getText(index));
  }
}
