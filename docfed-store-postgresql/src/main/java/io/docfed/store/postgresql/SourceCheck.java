package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.IndexRecommendation;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tests a source's configuration against its database, in a transaction that cannot write. */
final class SourceCheck {
  /** Before version 17, PostgreSQL prints the result of an InitPlan as a parameter. */
  private static final String LOOKUP_VALUE = "(?:InitPlan|\\$\\d)";

  private static final Pattern INDEXED_LOOKUP =
      Pattern.compile(
          "Scan (?:Backward )?(?:using|on) (\"[^\"]+\"|\\S+).*\\n *Index Cond: (.*"
              + LOOKUP_VALUE
              + ".*)");

  private final PostgresSettings settings;
  private final Connection connection;
  private final List<String> warnings = new ArrayList<>();

  SourceCheck(PostgresSettings settings, Connection connection) {
    this.settings = settings;
    this.connection = connection;
  }

  /** Returns the warnings, or throws SOURCE_ERROR. */
  List<String> run(boolean scansValues) throws SQLException {
    Sql.of("SET default_transaction_read_only = on").execute(connection);
    if (StandbyGuard.isStandby(connection)) {
      if (!settings.getSource().readOnly()) {
        throw settings.createError(
            "its database is a standby, which only a read-only source allows");
      }
      warnings.add("the database is a standby, so answers can lack the primary's latest commits");
    }
    boolean isManaged = !settings.getSource().readOnly();
    boolean isNew = isManaged && !SideTables.checkState(connection, settings);
    if (isNew) {
      checkSchemaPrivilege();
    }
    for (FragmentMapping mapping : settings.mappings()) {
      if (settings.createsTables() && CatalogTable.find(connection, mapping.name()) == null) {
        return List.of("table " + mapping.name() + " will be created");
      }
    }
    List<MappedTable> tables = settings.bindTables(connection);
    for (MappedTable table : tables) {
      Sql.of(
              "SELECT {} FROM {} LIMIT 0",
              MappedTable.joinNames(table.listColumns()),
              table.getSqlName())
          .execute(connection);
      checkIndexes(table);
      if (isManaged) {
        checkWritable(table, isNew);
      } else {
        checkNullableColumns(table);
      }
      if (scansValues) {
        table.checkValues(connection);
      }
      if (scansValues && isManaged) {
        table.checkIdLengths(connection);
      }
    }
    if (scansValues && !isManaged) {
      // checkValues reads only the rows that the views select.
      new ValueCheck(connection, tables).checkViewSelections(connection);
    }
    return warnings;
  }

  private void checkSchemaPrivilege() throws SQLException {
    Sql schema = Sql.of("to_regnamespace({})", Sql.bind(settings.sideSchema(), "text"));
    if (!Sql.of(
            "SELECT WHERE coalesce(has_schema_privilege({}, 'CREATE'), has_database_privilege(current_database(), 'CREATE'))",
            schema)
        .queryExists(connection)) {
      throw settings.createError(
          "the user may not create the side tables in schema " + settings.sideSchema());
    }
  }

  private void checkIndexes(MappedTable table) throws SQLException {
    CatalogTable catalog = table.getCatalog();
    FragmentMapping mapping = table.getMapping();
    List<List<String>> indexes = new ArrayList<>();
    if (catalog.isTable() && !catalog.hasChildTables()) {
      catalog.indexes().stream()
          .filter(index -> !index.isPartial())
          .forEach(index -> indexes.add(index.columnNames()));
    } else {
      for (MappedColumn column : table.listColumns()) {
        if (isLookupIndexed(table, column)) {
          indexes.add(List.of(column.getMapping().getName()));
        }
      }
    }
    String identity = mapping.identity().getName();
    if (indexes.stream().noneMatch(index -> index.getFirst().equals(identity))) {
      warnings.add(
          "no index of %s starts with %s, so every fetch scans it"
              .formatted(catalog.sqlName(), identity));
    }
    CatalogColumn column = Objects.requireNonNull(catalog.columns().get(identity));
    if (table.getIdentity().getValueType().equals("text") && !column.hasCodePointOrder()) {
      warnings.add(
          "%s needs an index on %s to be read in identity order"
              .formatted(
                  catalog.sqlName(),
                  "((" + table.getIdentity().getSqlName() + "::text) COLLATE \"C\")"));
    }
    // The planner reports only whether one column has an index.
    List<List<FieldMapping>> missing =
        IndexRecommendation.listMissing(
                settings.getSource(), mapping, indexes, FieldMapping::getName)
            .stream()
            .filter(
                fields -> fields.size() == 1 || (catalog.isTable() && !catalog.hasChildTables()))
            .toList();
    IndexRecommendation.formatWarning(catalog.sqlName(), missing, FieldMapping::getName)
        .ifPresent(warnings::add);
  }

  /**
   * Asks the planner whether indexes serve an equality on a column of a view, a foreign table, or a
   * table with child tables. It cannot know that of another server.
   */
  private boolean isLookupIndexed(MappedTable table, MappedColumn column) throws SQLException {
    Sql.of("SET enable_seqscan = off; SET quote_all_identifiers = off").execute(connection);
    String plan =
        String.join(
            "\n",
            Sql.of(
                    "EXPLAIN (COSTS off) SELECT FROM {} t WHERE {}",
                    table.getSqlName(),
                    column.matchExpression("t", "SELECT NULL::" + column.getColumnType()))
                .queryStrings(connection));
    Sql.of("RESET enable_seqscan").execute(connection);
    for (Matcher lookup = INDEXED_LOOKUP.matcher(plan);
        lookup.find() && !plan.contains("Seq Scan"); ) {
      // The condition may be on a later column of an index, which is then read in full.
      if (Sql.of(
              "SELECT FROM pg_class WHERE quote_ident(relname) = {} AND strpos({}, pg_get_indexdef(oid, 1, false)) > 0",
              Sql.bind(lookup.group(1), "text"),
              Sql.bind(selectLookupCondition(lookup.group(2)), "text"))
          .queryExists(connection)) {
        return true;
      }
    }
    return plan.contains("Foreign Scan");
  }

  private static String selectLookupCondition(String indexConditions) {
    return Splitter.on(" AND ")
        .splitToStream(indexConditions)
        .filter(condition -> condition.matches(".*" + LOOKUP_VALUE + ".*"))
        .findFirst()
        .orElseThrow();
  }

  /** Names the columns for which a read-only subquery needs further statements, or even a scan. */
  private void checkNullableColumns(MappedTable table) {
    List<String> names =
        table.listColumns().stream()
            .filter(MappedColumn::mayOmitValue)
            .filter(
                column ->
                    table.listKeyColumns().contains(column)
                        || settings
                            .getSource()
                            .capabilities()
                            .filters()
                            .containsKey(column.getMapping().getField()))
            .map(column -> column.getMapping().getName())
            .toList();
    if (!names.isEmpty() && table.getCatalog().isTable()) {
      warnings.add(
          "these required columns of %s lack NOT NULL, so subqueries also search them for NULL: %s"
              .formatted(table.getSqlName(), String.join(", ", names)));
    }
  }

  private void checkWritable(MappedTable table, boolean isNew) throws SQLException {
    SideTables.checkManageable(connection, settings, table);
    Optional.ofNullable(SideTables.checkSchema(connection, settings, table))
        .ifPresent(warnings::add);
    Sql tableId = Sql.bind(table.getSqlName(), "regclass");
    if (isNew
        && !Sql.of(
                "SELECT FROM pg_class WHERE oid = {} AND pg_has_role(relowner, 'USAGE')", tableId)
            .queryExists(connection)) {
      throw settings.createError(
          "the user must be a member of the role that owns " + table.getSqlName() + " to guard it");
    }
    List<String> required =
        Sql.of(
                "SELECT attname FROM pg_attribute WHERE attrelid = {} AND attnum > 0 AND attnotnull AND NOT atthasdef"
                    + " AND attidentity = '' AND attname::text <> ALL({})",
                tableId,
                Sql.bindArray(listNames(table.listColumns()), "text"))
            .queryStrings(connection);
    if (!required.isEmpty()) {
      warnings.add(
          "%s refuses new rows, as these required columns are not mapped: %s"
              .formatted(table.getSqlName(), String.join(", ", required)));
    }
  }

  private static List<String> listNames(List<MappedColumn> columns) {
    return Lists.transform(columns, column -> column.getMapping().getName());
  }
}
