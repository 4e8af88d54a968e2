package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.IndexRecommendation;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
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
  private final CheckReport report;

  SourceCheck(PostgresSettings settings, Connection connection) {
    this.settings = settings;
    this.connection = connection;
    report = new CheckReport(settings);
  }

  /** Returns the warnings, or throws SOURCE_ERROR with all problems. */
  List<String> run(boolean scansValues) throws SQLException {
    Sql.of("SET default_transaction_read_only = on").execute(connection);
    settings.checkEncoding(connection);
    boolean isManaged = !settings.getSource().readOnly();
    ManagedModeCheck managedCheck = new ManagedModeCheck(settings, connection, report);
    if (isManaged) {
      report.tryStep(managedCheck::checkDatabase);
    } else if (StandbyGuard.isStandby(connection)) {
      if (!settings.endpoint().allowsStandby()) {
        throw settings.createError(StandbyGuard.PROBLEM);
      }
      report.addWarning(
          "the database is a standby, so answers can lack the primary's latest commits");
    } else if (settings.endpoint().selectsPrimary()) {
      new StandbyGuard(settings).checkSinglePrimary();
    }
    List<MappedTable> tables = new ArrayList<>();
    for (FragmentMapping mapping : settings.mappings()) {
      if (settings.createsTables() && CatalogTable.find(connection, mapping.name()) == null) {
        report.addWarning("table " + mapping.name() + " will be created");
      } else {
        report.tryStep(() -> tryBindTable(mapping, tables).ifPresent(tables::add));
      }
    }
    boolean hasValidValues = tables.size() == settings.mappings().size();
    for (MappedTable table : tables) {
      boolean isReadable = report.tryStep(() -> checkReadable(table));
      if (isManaged) {
        managedCheck.checkTable(table, tables);
      } else {
        checkNullableColumns(table);
      }
      hasValidValues &= scansValues && isReadable && report.tryStep(() -> checkValues(table));
    }
    if (isManaged && !tables.isEmpty()) {
      report.tryStep(() -> managedCheck.checkExternalCalls(tables));
      report.tryStep(() -> managedCheck.checkUnmappedData(tables));
    } else if (hasValidValues) {
      // checkValues reads only the rows that the views select.
      report.tryStep(() -> new ValueCheck(connection, tables).checkViewSelections(connection));
    }
    return report.finish();
  }

  /** Reports each field that has no suitable column, and then returns nothing. */
  private Optional<MappedTable> tryBindTable(
      FragmentMapping mapping, List<MappedTable> earlierTables) throws SQLException {
    CatalogTable catalog = settings.findTable(connection, mapping);
    boolean isWritten = !settings.getSource().readOnly();
    boolean isJoined = !mapping.join().isEmpty();
    // A header that could not be bound has been reported.
    boolean isComplete = !isJoined || earlierTables.stream().anyMatch(MappedTable::isHeader);
    for (FieldMapping field :
        Iterables.concat(isJoined ? List.of() : List.of(mapping.identity()), mapping.fields())) {
      isComplete &=
          field.isConstant()
              || report.tryStep(() -> MappedTable.bindColumn(mapping, catalog, field, isWritten));
    }
    return isComplete
        ? Optional.of(settings.bindTable(mapping, catalog, earlierTables))
        : Optional.empty();
  }

  private void checkReadable(MappedTable table) throws SQLException {
    Sql.of(
            "SELECT {} FROM {} t LIMIT 0",
            MappedTable.joinNames(table.listColumns()),
            table.getUnfilteredRelation())
        .execute(connection);
    checkIndexes(table);
  }

  private void checkValues(MappedTable table) throws SQLException {
    table.checkValues(connection);
    if (!settings.getSource().readOnly()) {
      table.checkIdLengths(connection);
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
    HeaderJoin join = table.getJoin();
    if (join == null) {
      checkIdentityIndexes(table, indexes);
    } else {
      checkJoinIndex(catalog, mapping.join().keySet());
      checkJoinIndex(join.getHeader().getCatalog(), mapping.join().values());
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
        .ifPresent(report::addWarning);
  }

  private void checkJoinIndex(CatalogTable table, Collection<String> columnNames) {
    if (table.isTable() && columnNames.stream().noneMatch(table::isIndexed)) {
      report.addWarning(
          "no index of %s starts with %s, so every join scans it"
              .formatted(table.sqlName(), String.join(" or ", columnNames)));
    }
  }

  private void checkIdentityIndexes(MappedTable table, List<List<String>> indexes) {
    CatalogTable catalog = table.getCatalog();
    String identity = table.getMapping().identity().getName();
    if (indexes.stream().noneMatch(index -> index.getFirst().equals(identity))) {
      report.addWarning(
          "no index of %s starts with %s, so every fetch scans it"
              .formatted(catalog.sqlName(), identity));
    }
    CatalogColumn column = Objects.requireNonNull(catalog.columns().get(identity));
    if (table.getIdentity().getValueType().equals("text") && column.isRemote()) {
      report.addWarning(
          "%s has text ids on another server, whose order is unknown, so each page of a search reads all its matches"
              .formatted(catalog.sqlName()));
    } else if (table.getIdentity().getValueType().equals("text") && !column.hasCodePointOrder()) {
      report.addWarning(
          "%s needs an index on %s to be read in identity order"
              .formatted(
                  catalog.sqlName(),
                  "((" + table.getIdentity().getSqlName() + "::text) COLLATE \"C\")"));
    }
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
                    table.getUnfilteredRelation(),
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
            .filter(column -> table.getJoin() == null || !column.equals(table.getIdentity()))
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
      report.addWarning(
          "these required columns of %s lack NOT NULL, so subqueries also search them for NULL: %s"
              .formatted(table.getSqlName(), String.join(", ", names)));
    }
  }
}
