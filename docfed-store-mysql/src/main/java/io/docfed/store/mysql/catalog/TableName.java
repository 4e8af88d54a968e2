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

  /** Returns a query for an aggregate of the table's row in information_schema.tables. */
  public String formatStatusQuery(String aggregate) {
    return "SELECT %s FROM information_schema.tables WHERE table_schema = %s AND table_name = %s"
        .formatted(aggregate, SqlText.quoteText(databaseName), SqlText.quoteText(name));
  }

  /** Returns the quoted name. */
  @Override
  public String toString() {
    return SqlText.quoteName(databaseName) + "." + SqlText.quoteName(name);
  }
}
