package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Statements that fail their transaction if a trigger or rule of the owner has made a table differ
 * from what was written. {@link SideTables#ROW_TRIGGER} covers the rows that were not written.
 */
final class WriteChecks {
  private final String raiseFunction;
  private final MappedTable table;

  WriteChecks(PostgresSettings settings, MappedTable table) {
    raiseFunction = settings.getSideTable(SideTables.RAISE_FUNCTION);
    this.table = table;
  }

  /** A rule's statements are indistinguishable from the engine's own, so none is allowed. */
  Sql refuseRules() {
    return Sql.of("SELECT {}(message) FROM ({}) m", raiseFunction, selectRuleErrors(table));
  }

  static Sql selectRuleErrors(MappedTable table) {
    return Sql.of(
        "SELECT format('table %s has the rule %s, which only a read-only source allows', ev_class::regclass, rulename)"
            + " AS message FROM pg_rewrite WHERE ev_class = {} AND ev_enabled <> 'D'",
        Sql.bind(table.getSqlName(), "regclass"));
  }

  /**
   * Fails unless the table holds each row of the relation {@code r}.
   *
   * @param values expressions over {@code r}, aligned with a prefix of {@link
   *     MappedTable#listColumns}
   * @param isCompared the condition under which the value with an index is compared
   */
  Sql requireWritten(Sql rows, List<String> values, IntFunction<Sql> isCompared) {
    return Sql.of(
        "SELECT count(*) FILTER (WHERE {}) FROM {} LEFT JOIN {} t ON {}",
        requireValues(values, isCompared),
        rows,
        table.getSqlName(),
        matchKey(table, values));
  }

  /**
   * Returns an expression that fails unless the row {@code t} is as {@link #requireWritten}
   * expects.
   */
  Sql requireValues(List<String> values, IntFunction<Sql> isCompared) {
    List<MappedColumn> columns = table.listColumns();
    List<Sql> cases = new ArrayList<>();
    cases.add(
        Sql.of(
            "WHEN t.{} IS NULL THEN {}({})",
            table.getIdentity().getSqlName(),
            raiseFunction,
            bindMessage(table.getIdentity(), "skipped the row or changed its key")));
    for (int i = table.listKeyColumns().size(); i < values.size(); i++) {
      MappedColumn column = columns.get(i);
      cases.add(
          Sql.of(
              "WHEN {} AND NOT coalesce({}, t.{} IS NULL AND {} IS NULL) THEN {}({})",
              isCompared.apply(i),
              column.matchExpression("t", values.get(i)),
              column.getSqlName(),
              values.get(i),
              raiseFunction,
              describeChangedValue(column)));
    }
    return Sql.of("CASE {} END IS NULL", Sql.join(" ", cases));
  }

  private Sql describeChangedValue(MappedColumn column) {
    if (column.isGenerated()) {
      String message =
          "field %s: the amendment must also set it, so that its generated column in table %s has the value "
              .formatted(column.getMapping().getQualifiedName(), table.getMapping().name());
      return Sql.of(
          "{} || coalesce(to_json(t.{})::text, 'null')",
          Sql.bind(message, "text"),
          column.getSqlName());
    }
    return bindMessage(
        column,
        "changed the value"
            + (column.mayRespell() ? ", or the column's type respells the code" : ""));
  }

  /** Fails if the table holds a key of the relation {@code r}. */
  Sql requireDeleted(Sql keys, List<String> keyValues) {
    return Sql.of(
        "SELECT {}({}) FROM {} JOIN {} t ON {}",
        raiseFunction,
        bindMessage(table.getIdentity(), "kept a deleted row"),
        keys,
        table.getSqlName(),
        matchKey(table, keyValues));
  }

  /** Matches the row {@code t} whose key equals the first of the values. */
  static Sql matchKey(MappedTable table, List<String> values) {
    return matchKey(table, "t", values);
  }

  static Sql matchKey(MappedTable table, String alias, List<String> values) {
    List<MappedColumn> key = table.listKeyColumns();
    return Sql.and(
        IntStream.range(0, key.size())
            .mapToObj(i -> key.get(i).matchExpression(alias, values.get(i)))
            .toList());
  }

  private Sql bindMessage(MappedColumn column, String problem) {
    return Sql.bind(
        "field %s: a trigger of table %s %s"
            .formatted(column.getMapping().getQualifiedName(), table.getMapping().name(), problem),
        "text");
  }
}
