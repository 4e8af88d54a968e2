package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The part of a {@link SourceCheck} that predicts whether a managed source can write. */
final class ManagedModeCheck {
  private static final String PRIVILEGE_QUERY =
      """
      SELECT format('the user must be a member of the role that owns %s to guard it', id)
      FROM {} JOIN pg_class c ON c.oid = id WHERE NOT pg_has_role(relowner, 'USAGE') AND (NOT relispartition OR id = {})
      UNION ALL SELECT format('the owner of %s has revoked its own privilege %s', c.oid::regclass, privilege)
      FROM pg_class c, unnest(ARRAY['INSERT', 'UPDATE', 'DELETE', 'TRIGGER']) privilege
      WHERE c.oid = {} AND pg_has_role(relowner, 'USAGE') AND NOT has_table_privilege(c.oid, privilege)""";

  private final PostgresSettings settings;
  private final Connection connection;
  private final CheckReport report;

  ManagedModeCheck(PostgresSettings settings, Connection connection, CheckReport report) {
    this.settings = settings;
    this.connection = connection;
    this.report = report;
  }

  void checkDatabase() throws SQLException {
    if (StandbyGuard.isStandby(connection)) {
      report.addProblem("its database is a standby, which only a read-only source allows");
    }
    Sql schema = Sql.of("to_regnamespace({})", Sql.bind(settings.sideSchema(), "text"));
    if (!SideTables.checkState(connection, settings)
        && !Sql.of(
                "SELECT WHERE coalesce(has_schema_privilege({}, 'CREATE'), has_database_privilege(current_database(), 'CREATE'))",
                schema)
            .queryExists(connection)) {
      report.addProblem(
          "the user may not create the side tables in schema " + settings.sideSchema());
    }
  }

  void checkTable(MappedTable table, List<MappedTable> tables) {
    report.tryStep(() -> SideTables.checkManageable(connection, settings, table));
    report.tryStep(
        () ->
            Optional.ofNullable(SideTables.checkSchema(connection, settings, table))
                .ifPresent(report::addWarning));
    report.tryStep(() -> checkPrivileges(table));
    report.tryStep(() -> checkColumns(table, tables));
  }

  /** A table that is managed already gets a warning, so that its source can still be edited. */
  private void addObstacle(MappedTable table, String problem) throws SQLException {
    if (WriteGuard.isGuarded(connection, table)) {
      report.addWarning(problem);
    } else {
      report.addProblem(problem);
    }
  }

  private void checkPrivileges(MappedTable table) throws SQLException {
    Sql tableId = Sql.bind(table.getSqlName(), "regclass");
    List<String> problems =
        Sql.of(PRIVILEGE_QUERY, table.getCatalog().selectDescendants(), tableId, tableId)
            .queryStrings(connection);
    for (String problem :
        problems.isEmpty()
            ? UnguardedPartitions.selectProblems(table).queryStrings(connection)
            : problems) {
      addObstacle(table, problem);
    }
  }

  private void checkColumns(MappedTable table, List<MappedTable> tables) throws SQLException {
    List<String> suppliedNames =
        table.listColumns().stream()
            .map(MappedColumn::getMapping)
            .filter(field -> !field.isComputed())
            .map(FieldMapping::getName)
            .toList();
    List<TriggerAssignment> assignments =
        new ArrayList<>(TriggerAssignment.listAll(connection, table.getCatalog()));
    if (table.isHeader()) {
      assignments.addAll(
          TriggerAssignment.listUpdates(
              connection, table.getCatalog(), OwnerRules.selectTableIds(tables)));
    }
    for (TriggerAssignment assignment : assignments) {
      if (!suppliedNames.contains(assignment.columnName())) {
        continue;
      }
      if (assignment.isUnpredictable()) {
        addObstacle(table, assignment.describeProblem());
      } else {
        report.addWarning(assignment.describeProblem());
      }
    }
    for (MappedColumn column : table.listGeneratedColumns()) {
      if (column.getMapping().isComputed()) {
        continue;
      }
      report.addWarning(
          "%s.%s is generated, so an amendment that changes its inputs must also set the value that it gets, unless its field is listed under store.computed_fields"
              .formatted(table.getSqlName(), column.getMapping().getName()));
    }
    describeRequiredColumns(connection, table).ifPresent(report::addWarning);
  }

  static Optional<String> describeRequiredColumns(Connection connection, MappedTable table)
      throws SQLException {
    List<String> required = listRequiredColumns(connection, table);
    return required.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s refuses new rows, as these required columns are not mapped: %s"
                .formatted(table.getSqlName(), String.join(", ", required)));
  }

  /** Returns the unmapped columns without which no row can be inserted. */
  static List<String> listRequiredColumns(Connection connection, MappedTable table)
      throws SQLException {
    return Sql.of(
            "SELECT attname FROM pg_attribute WHERE attrelid = {} AND attnum > 0 AND attnotnull AND NOT atthasdef"
                + " AND attidentity = '' AND attname::text <> ALL({})",
            Sql.bind(table.getSqlName(), "regclass"),
            Sql.bindArray(
                Lists.transform(table.listColumns(), column -> column.getMapping().getName()),
                "text"))
        .queryStrings(connection);
  }

  void checkExternalCalls(List<MappedTable> tables) throws SQLException {
    Optional<String> problem = ExternalCalls.findProblem(connection, settings, tables);
    if (problem.isPresent()) {
      addObstacle(tables.getFirst(), problem.get());
    }
  }

  /** Says what keeps rows from moving to another source. */
  void checkUnmappedData(List<MappedTable> tables) throws SQLException {
    boolean reachesOtherRows = AffectedDataFinder.canReachOtherRows(connection, tables);
    if (reachesOtherRows) {
      AffectedDataFinder.checkCountersEnabled(connection, settings);
    }
    if (settings.getSource().views().stream().allMatch(view -> view.selection().isEmpty())) {
      return;
    }
    List<String> locations =
        new ArrayList<>(
            Lists.transform(
                UnmappedColumn.listAll(connection, tables),
                column -> column.tableName() + "." + column.name()));
    if (reachesOtherRows) {
      locations.add("rows that a trigger or a foreign key changes when it is deleted");
    }
    if (!locations.isEmpty()) {
      report.addWarning(
          "a row cannot move to another source while it has data in: "
              + String.join(", ", locations));
    }
  }
}
