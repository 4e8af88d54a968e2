package io.docfed.store.postgresql;

import com.google.common.hash.Hashing;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.IndexRecommendation;
import io.docfed.store.postgresql.migration.RestoredEarlierTables;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tables and indexes that {@code create_tables} makes in a database that has none. */
final class OwnTables {
  private static final Logger LOG = LoggerFactory.getLogger(OwnTables.class);

  /** A B-tree entry holds about 2,700 bytes, for at most three such values and an identity. */
  private static final int MAX_INDEXED_BYTES = 800;

  private OwnTables() {}

  /** Also moves the tables that an earlier release created in the role's side schema. */
  static void createMissing(Connection connection, PostgresSettings settings) throws SQLException {
    RestoredEarlierTables restored =
        new RestoredEarlierTables(
            settings.sideSchema(),
            SearchPath.getFallbackSchema(settings),
            List.of(WriteGuard.GUARD_TRIGGER, WriteGuard.ROW_TRIGGER));
    for (FragmentMapping mapping : settings.mappings()) {
      if (restored.tryRenameHidingTable(connection, mapping.name())) {
        SearchPath.formatSetting(settings).execute(connection);
      }
      CatalogTable table = CatalogTable.find(connection, mapping.name());
      String sqlName = CatalogTable.quoteTableName(mapping.name());
      boolean isQualified = mapping.name().contains(".");
      if (table == null) {
        createTable(
            connection,
            settings.getSource(),
            mapping,
            isQualified ? sqlName : requireTableSchema(connection, settings) + "." + sqlName);
        createIndexes(connection, settings.getSource(), mapping);
      } else if (!isQualified
          && connection
              .getMetaData()
              .getUserName()
              .equals(SearchPath.findSideSchema(connection, settings, table))) {
        String schema = SearchPath.resolveFallbackSchema(connection, settings);
        if (schema != null) {
          LOG.warn("Moving table {} from the side schema to schema {}", sqlName, schema);
          Sql.of("ALTER TABLE {} SET SCHEMA {}", sqlName, schema).execute(connection);
          SearchPath.formatSetting(settings).execute(connection);
        }
      }
    }
  }

  private static String requireTableSchema(Connection connection, PostgresSettings settings)
      throws SQLException {
    String schema = SearchPath.resolveTableSchema(connection, settings);
    if (schema == null) {
      throw settings.createError(
          "create_tables needs CREATE on the database, or on a schema of the search path that is no side schema");
    }
    return schema;
  }

  private static void createTable(
      Connection connection, Source source, FragmentMapping mapping, String sqlName)
      throws SQLException {
    List<FieldMapping> key = new ArrayList<>(List.of(mapping.identity()));
    if (!mapping.getFragment().isHeader()) {
      key.add(mapping.fields().getFirst());
    }
    Set<FieldMapping> indexed = new HashSet<>(key);
    listIndexes(source, mapping).forEach(indexed::addAll);
    String columns =
        Stream.concat(Stream.of(mapping.identity()), mapping.fields().stream())
            .filter(field -> !field.isConstant())
            .map(field -> defineColumn(field, indexed.contains(field)))
            .collect(Collectors.joining(", "));
    Sql.of("CREATE TABLE {} ({}, PRIMARY KEY ({}))", sqlName, columns, joinNames(key))
        .execute(connection);
  }

  private static String defineColumn(FieldMapping mapping, boolean isIndexed) {
    DataType type = mapping.getField().type();
    String name = Sql.quoteName(mapping.getName());
    String sqlType =
        type.isText() || mapping.hasCodes() || mapping.getDateFormat() != null
            ? "text COLLATE \"C\""
                + (isIndexed
                    ? " CHECK (octet_length(%s) <= %d)".formatted(name, MAX_INDEXED_BYTES)
                    : "")
            : mapping.hasUnit() ? "numeric" : formatColumnType(type);
    return name + " " + sqlType + (mapping.getField().nullable() ? "" : " NOT NULL");
  }

  private static String formatColumnType(DataType type) {
    return switch (type.kind()) {
      case TIMESTAMP -> "timestamptz";
      case DOUBLE -> "double precision";
      case JSON -> "jsonb";
      case ARRAY -> formatColumnType(type.elementType()) + "[]";
      default -> type.toString();
    };
  }

  /** Returns the declared composite indexes, and one for each declared filter. */
  private static List<List<FieldMapping>> listIndexes(Source source, FragmentMapping mapping) {
    List<Field> held = mapping.view().fields();
    List<List<Field>> indexes = new ArrayList<>(source.store().compositeIndexes());
    if (IndexRecommendation.declaresFilters(source)) {
      held.stream()
          .filter(source.capabilities().filters()::containsKey)
          .forEach(field -> indexes.add(List.of(field)));
    }
    return indexes.stream()
        .filter(fields -> held.containsAll(fields) && !fields.contains(Schema.VERSION_FIELD))
        .map(
            fields ->
                fields.stream()
                    .map(mapping::getField)
                    .filter(field -> !field.isConstant())
                    .toList())
        .filter(fields -> !fields.isEmpty())
        .distinct()
        .toList();
  }

  static void createIndexes(Connection connection, Source source, FragmentMapping mapping)
      throws SQLException {
    for (List<FieldMapping> fields : listIndexes(source, mapping)) {
      Sql.of(
              "CREATE INDEX IF NOT EXISTS {} ON {} ({}, {})",
              nameIndex(mapping, fields),
              CatalogTable.quoteTableName(mapping.name()),
              joinNames(fields),
              Sql.quoteName(mapping.identity().getName()))
          .execute(connection);
    }
  }

  /** Drops the indexes of {@link #createIndexes}, which is faster than filling them row by row. */
  static void dropIndexes(Connection connection, Source source, MappedTable table)
      throws SQLException {
    for (List<FieldMapping> fields : listIndexes(source, table.getMapping())) {
      for (CatalogTable.Index index : table.getCatalog().indexes()) {
        if (index.name().endsWith(nameIndex(table.getMapping(), fields))) {
          Sql.of("DROP INDEX IF EXISTS {}", index.name()).execute(connection);
        }
      }
    }
  }

  /** PostgreSQL truncates a name at 63 bytes, so it is a hash. */
  private static String nameIndex(FragmentMapping mapping, List<FieldMapping> fields) {
    return "docfed_"
        + Hashing.farmHashFingerprint64().hashUnencodedChars(mapping.name() + joinNames(fields));
  }

  private static String joinNames(List<FieldMapping> fields) {
    return fields.stream()
        .map(field -> Sql.quoteName(field.getName()))
        .collect(Collectors.joining(", "));
  }
}
