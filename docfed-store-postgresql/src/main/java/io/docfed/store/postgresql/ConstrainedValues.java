package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.value.Row;
import io.docfed.source.store.ConstraintValue;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values of {@link CrossRowConstraint}s that a change needs until it commits, and those
 * that staged imports hold. For one transaction.
 */
final class ConstrainedValues {
  private final Connection connection;
  private final StagedLoads loads;
  private final List<MappedTable> tables;
  private final Map<MappedTable, List<CrossRowConstraint>> constraintsByTable = new HashMap<>();

  ConstrainedValues(Connection connection, StagedLoads loads, List<MappedTable> tables) {
    this.connection = connection;
    this.loads = loads;
    this.tables = tables;
  }

  /** Returns the referenced values that the change removes. Call it before applying the change. */
  List<ConstraintValue> listRemoved(DocumentChange change) throws SQLException {
    return listValues(change, true);
  }

  /** Returns the values that the change enters. Call it after applying the change. */
  List<ConstraintValue> listEntered(DocumentChange change) throws SQLException {
    return listValues(change, false);
  }

  private List<ConstraintValue> listValues(DocumentChange change, boolean isRemoval)
      throws SQLException {
    List<ConstraintValue> values = new ArrayList<>();
    for (MappedTable table : tables) {
      List<RowChange> rows =
          change.rows().stream()
              .filter(row -> row.fragmentIndex() == table.getMapping().getFragment().index())
              .toList();
      if (rows.isEmpty()) {
        continue;
      }
      for (CrossRowConstraint constraint : listConstraints(table, isRemoval)) {
        List<List<@Nullable String>> changedRows = new ArrayList<>();
        for (RowChange row : rows) {
          Row stored = isRemoval ? row.before() : row.after();
          Row other = isRemoval ? row.after() : row.before();
          if (stored == null) {
            continue;
          }
          List<@Nullable String> literals = table.formatRow(change.id(), stored);
          if (other == null
              || differsIn(table, constraint, literals, table.formatRow(change.id(), other))) {
            changedRows.add(literals);
          }
        }
        if (!changedRows.isEmpty()) {
          values.addAll(readValues(table, constraint, changedRows));
        }
      }
    }
    return values;
  }

  private static boolean differsIn(
      MappedTable table,
      CrossRowConstraint constraint,
      List<@Nullable String> first,
      List<@Nullable String> second) {
    List<String> names =
        Lists.transform(table.listColumns(), column -> column.getMapping().getName());
    // An expression, a predicate or a generated column may depend on any field.
    boolean dependsOnAll = !names.containsAll(constraint.columnNames());
    return IntStream.range(0, names.size())
        .filter(i -> dependsOnAll || constraint.columnNames().contains(names.get(i)))
        .anyMatch(i -> !Objects.equals(first.get(i), second.get(i)));
  }

  private List<ConstraintValue> readValues(
      MappedTable table, CrossRowConstraint constraint, List<List<@Nullable String>> rows)
      throws SQLException {
    List<MappedColumn> key = table.listKeyColumns();
    return Sql.of(
            "SELECT {}, {} FROM (SELECT t.* FROM {} JOIN {} t ON {}) t WHERE {}",
            constraint.hash(),
            constraint.holder(),
            ChangeStatements.bindRows(key, rows),
            table.getSqlName(),
            WriteChecks.matchKey(table, ChangeStatements.listBoundValues(key)),
            constraint.condition())
        .queryRows(
            connection,
            row -> new ConstraintValue(constraint.name(), row.getLong(1), row.getString(2)));
  }

  /**
   * Throws INVALID_REQUEST, which names otherWrite, if a row of the loads conflicts with a value.
   */
  void checkStagedLoads(List<String> loadNames, List<ConstraintValue> values, String otherWrite)
      throws SQLException {
    for (MappedTable table : tables) {
      for (CrossRowConstraint constraint : listConstraints(table, false)) {
        List<ConstraintValue> candidates =
            values.stream()
                .filter(value -> value.constraintName().equals(constraint.name()))
                .toList();
        for (String loadName : candidates.isEmpty() ? List.<String>of() : loadNames) {
          if (hasConflict(
              loads.getRowTable(loadName, table.getMapping()), constraint, candidates)) {
            throw new DocfedException(
                ErrorCode.INVALID_REQUEST,
                "%s holds a conflicting value of the constraint %s"
                    .formatted(otherWrite, constraint.name()));
          }
        }
      }
    }
  }

  private boolean hasConflict(
      String rowTable, CrossRowConstraint constraint, List<ConstraintValue> values)
      throws SQLException {
    return Sql.of(
            "SELECT FROM (SELECT {}, {} FROM {} WHERE {}) t(hash, holder) JOIN unnest({}, {}) v(hash, holder)"
                + " ON v.hash = t.hash AND v.holder <> t.holder COLLATE \"C\"",
            constraint.hash(),
            constraint.holder(),
            rowTable,
            constraint.condition(),
            Sql.bind(values.stream().mapToLong(ConstraintValue::hash).toArray(), "bigint[]"),
            Sql.bindArray(Lists.transform(values, ConstraintValue::holder), "text"))
        .queryExists(connection);
  }

  boolean hasConstraints() throws SQLException {
    for (MappedTable table : tables) {
      if (!listConstraints(table, false).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private List<CrossRowConstraint> listConstraints(MappedTable table, boolean isRemoval)
      throws SQLException {
    List<CrossRowConstraint> constraints = constraintsByTable.get(table);
    if (constraints == null) {
      constraints = CrossRowConstraint.listAll(connection, table, tables);
      constraintsByTable.put(table, constraints);
    }
    return constraints.stream()
        .filter(
            constraint -> (constraint.kind() == CrossRowConstraint.Kind.REFERENCED) == isRemoval)
        .toList();
  }
}
