package io.docfed.store.mysql.catalog;

import io.docfed.store.mysql.protocol.SqlText;
import java.util.Locale;

/** A table and its database. */
public record TableName(String databaseName, String name) {
  /** Parses TABLE or DATABASE.TABLE, as in a mapping. */
  public static TableName parse(String text, String defaultDatabaseName) {
    int dotIndex = text.indexOf('.');
    return new TableName(
        dotIndex < 0 ? defaultDatabaseName : text.substring(0, dotIndex),
        text.substring(dotIndex + 1));
  }

  public TableName toLowerCase() {
    return new TableName(databaseName.toLowerCase(Locale.ROOT), name.toLowerCase(Locale.ROOT));
  }

  /** Returns the quoted name. */
  @Override
  public String toString() {
    return SqlText.quoteName(databaseName) + "." + SqlText.quoteName(name);
  }
}
