package io.docfed.cli.source;

import static java.util.Objects.requireNonNull;

import io.docfed.cli.io.CommandException;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.store.postgresql.table.Sql;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Creates ordinary tables for a source's views, as its owner would have them, and fills them. */
final class OwnerTables {
  private static final int COPY_BYTES = 4 << 20;

  private final Schema schema;
  private final Connection connection;
  private final Map<FragmentView, StringBuilder> linesByView = new LinkedHashMap<>();

  private OwnerTables(Schema schema, Source source, Connection connection) {
    this.schema = schema;
    this.connection = connection;
    source.views().forEach(view -> linesByView.put(view, new StringBuilder()));
  }

  /** The generator passes the source's part of each document to its argument. */
  static void create(
      Schema schema, Source source, Connection connection, Consumer<Consumer<Document>> generator)
      throws SQLException {
    OwnerTables tables = new OwnerTables(schema, source, connection);
    for (FragmentView view : source.views()) {
      tables.createTable(view);
    }
    generator.accept(tables::addDocument);
    for (FragmentView view : source.views()) {
      tables.copyLines(view);
      Fragment fragment = view.fragment();
      Sql.of(
              "ALTER TABLE {} ADD PRIMARY KEY ({}{}); ANALYZE {}",
              Sql.quoteName(fragment.name()),
              Sql.quoteName(schema.identityName()),
              fragment.isHeader() ? "" : ", " + Sql.quoteName(fragment.getKeyField().name()),
              Sql.quoteName(fragment.name()))
          .execute(connection);
    }
  }

  private static List<Field> listFields(FragmentView view) {
    return view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList();
  }

  private void createTable(FragmentView view) throws SQLException {
    StringJoiner columns =
        new StringJoiner(", ")
            .add(Sql.quoteName(schema.identityName()) + " " + schema.identityType());
    for (Field field : listFields(view)) {
      Object type = field.type().equals(DataType.TIMESTAMP) ? "timestamptz" : field.type();
      columns.add(Sql.quoteName(field.name()) + " " + type + (field.nullable() ? "" : " NOT NULL"));
    }
    Sql.of("CREATE TABLE {} ({})", Sql.quoteName(view.fragment().name()), columns)
        .execute(connection);
  }

  private void addDocument(Document document) {
    linesByView.forEach(
        (view, lines) -> {
          List<Field> fields = listFields(view);
          for (Row row : document.getRows(view.fragment())) {
            appendValue(lines, document.id().getStoredValue());
            fields.forEach(
                field -> appendValue(lines.append(','), field.type().toSqlValue(row.get(field))));
            if (lines.append('\n').length() >= COPY_BYTES) {
              copyLines(view);
            }
          }
        });
  }

  /** Appends a field of CSV, in which NULL is empty and unquoted. */
  private static void appendValue(StringBuilder line, @Nullable Object sqlValue) {
    switch (sqlValue) {
      case null -> {}
      case String text -> line.append('"').append(text.replace("\"", "\"\"")).append('"');
      case LocalDateTime time -> line.append(time.toInstant(ZoneOffset.UTC));
      default -> line.append(sqlValue);
    }
  }

  private void copyLines(FragmentView view) {
    StringBuilder lines = requireNonNull(linesByView.get(view));
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY " + Sql.quoteName(view.fragment().name()) + " FROM STDIN (FORMAT csv)",
              new StringReader(lines.toString()));
    } catch (SQLException | IOException e) {
      throw new CommandException(
          "cannot fill the table " + view.fragment() + ": " + e.getMessage());
    }
    lines.setLength(0);
  }
}
