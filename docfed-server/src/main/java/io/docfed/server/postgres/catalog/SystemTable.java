package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.CHAR;
import static io.docfed.server.postgres.PostgresType.INT2;
import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.OID;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.PostgresType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The definition of a table of pg_catalog or information_schema, as PostgreSQL 15 has it. */
record SystemTable(String schema, String name, long oid, List<Column> columns) {
  static final String PG_CATALOG = "pg_catalog";
  static final String INFORMATION_SCHEMA = "information_schema";

  /** Types of columns that have a close counterpart. The only real that is read is reltuples. */
  private static final Map<String, String> SUBSTITUTE_TYPES =
      Map.of("int2vector", "_int2", "oidvector", "_oid", "float4", "int8");

  private static final Map<List<String>, SystemTable> TABLES_BY_PATH = loadTables();

  /** Returns the table that a name with an optional schema denotes, or null. */
  static @Nullable SystemTable find(List<String> path) {
    return TABLES_BY_PATH.get(
        List.of(
            Objects.requireNonNullElse(Identifiers.findQualifier(path), PG_CATALOG),
            path.getLast()));
  }

  static @Nullable SystemTable findByOid(long oid) {
    return TABLES_BY_PATH.values().stream()
        .filter(table -> table.oid == oid)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns a row with the given values by column name. The others are null, except that in
   * pg_catalog a boolean is false, an integer 0 and a "char" empty.
   */
  List<@Nullable Object> createRow(Map<String, Object> values) {
    List<@Nullable Object> row = new ArrayList<>(columns.size());
    for (Column column : columns) {
      Object value = values.get(column.name());
      if (value == null && schema.equals(PG_CATALOG)) {
        value =
            switch (column.type()) {
              case BOOL -> false;
              case INT2, INT4, INT8, OID -> 0L;
              case CHAR -> "";
              default -> null;
            };
      }
      row.add(value instanceof Integer integer ? (Object) integer.longValue() : value);
    }
    return row;
  }

  private static Map<List<String>, SystemTable> loadTables() {
    try {
      return Resources.readLines(
              Resources.getResource(SystemTable.class, "system-tables.txt"), UTF_8)
          .stream()
          .filter(line -> !line.startsWith("#"))
          .map(line -> parseTable(Splitter.on(' ').splitToList(line)))
          .collect(
              Collectors.toUnmodifiableMap(
                  table -> List.of(table.schema, table.name), table -> table));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SystemTable parseTable(List<String> fields) {
    return new SystemTable(
        fields.get(0),
        fields.get(1),
        Long.parseLong(fields.get(2)),
        fields.stream().skip(3).map(SystemTable::parseColumn).toList());
  }

  private static Column parseColumn(String field) {
    List<String> parts = Splitter.on(':').splitToList(field);
    PostgresType type =
        PostgresType.findByName(SUBSTITUTE_TYPES.getOrDefault(parts.getLast(), parts.getLast()));
    return new Column(parts.getFirst(), type != null && Casts.isComputable(type) ? type : UNKNOWN);
  }
}
