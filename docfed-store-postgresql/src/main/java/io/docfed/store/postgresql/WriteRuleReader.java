package io.docfed.store.postgresql;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.docfed.model.change.WriteRule;
import io.docfed.model.schema.Field;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads from the catalog which mapped fields each of the owner's rules can read. */
final class WriteRuleReader {
  /**
   * Returns a row for each column that a rule reads, and one without a column for a rule that runs
   * the owner's code. An expression names its columns as {@code :varattno N}, and a whole row as 0.
   * A generated column stands for its inputs too.
   */
  private static final String QUERY =
      """
      WITH managed(id, table_index) AS ({}),
      rule(owner_id, name, table_id, column_numbers, expression) AS (
        SELECT conrelid, conname::text, conrelid, conkey, conbin::text FROM pg_constraint WHERE contype IN ('c', 'f')
        UNION ALL SELECT conrelid, conname, confrelid, confkey, NULL FROM pg_constraint WHERE contype = 'f'
        UNION ALL SELECT indrelid, relname, indrelid, indkey::int2[], concat(indexprs, indpred)
          FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indisunique OR indisexclusion OR indexprs IS NOT NULL
        UNION ALL SELECT partrelid, 'partition_key', partrelid, partattrs::int2[], partexprs::text FROM pg_partitioned_table
        UNION ALL SELECT adrelid, attname, adrelid, NULL, adbin::text
          FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> ''),
      managed_rule AS (SELECT * FROM rule JOIN managed ON id = table_id),
      direct_input AS (
        SELECT owner_id, name, table_id, table_index, attnum, attname FROM managed_rule JOIN pg_attribute ON attrelid = table_id
        WHERE attnum > 0 AND (attnum = ANY (column_numbers) OR expression ~ format(':varattno (0|%s) ', attnum))),
      input AS (
        SELECT owner_id, name, table_index, attname FROM direct_input
        UNION SELECT owner_id, name, table_index, a.attname FROM direct_input i
          JOIN pg_attrdef ON (adrelid, adnum) = (table_id, i.attnum)
          JOIN pg_attribute a ON attrelid = table_id AND adbin::text ~ format(':varattno %s ', a.attnum)),
      program(table_id, name) AS (
        SELECT tgrelid, tgname::text FROM pg_trigger
          WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgname NOT IN ('{}', '{}')
        UNION SELECT ev_class, rulename FROM pg_rewrite WHERE ev_type <> '1'
        UNION SELECT polrelid, polname FROM pg_policy WHERE row_security_active(polrelid)
        UNION SELECT conrelid, conname FROM pg_constraint k
          JOIN pg_depend ON (classid, objid, refclassid) = ('pg_constraint'::regclass, k.oid, 'pg_proc'::regclass)
          JOIN pg_proc p ON p.oid = refobjid WHERE provolatile <> 'i')
      SELECT relname || '.' || name, table_index, attname::text FROM input JOIN pg_class c ON c.oid = owner_id
      UNION SELECT relname || '.' || name, table_index, NULL FROM program JOIN managed ON id = table_id
        JOIN pg_class c ON c.oid = id
      ORDER BY 1, 2, 3""";

  /** The column is null if the rule runs for any write to the table, and may read any field. */
  private record Input(String ruleName, MappedTable table, @Nullable String columnName) {}

  private WriteRuleReader() {}

  static List<WriteRule> readRules(Connection connection, List<MappedTable> tables)
      throws SQLException {
    List<Input> inputs =
        Sql.of(QUERY, selectTables(tables), WriteGuard.GUARD_TRIGGER, WriteGuard.ROW_TRIGGER)
            .queryRows(
                connection,
                row -> new Input(row.getString(1), tables.get(row.getInt(2)), row.getString(3)));
    List<Field> allFields =
        tables.stream().flatMap(table -> listFields(table, null).stream()).toList();
    List<WriteRule> rules = new ArrayList<>();
    SetMultimap<String, Field> fieldsByConstraint = LinkedHashMultimap.create();
    for (Input input : inputs) {
      List<Field> fields = listFields(input.table(), input.columnName());
      if (input.columnName() == null) {
        rules.add(new WriteRule(input.ruleName(), fields, allFields));
      } else {
        fieldsByConstraint.putAll(input.ruleName(), fields);
      }
    }
    fieldsByConstraint
        .asMap()
        .forEach(
            (name, fields) -> rules.add(WriteRule.createConstraint(name, List.copyOf(fields))));
    return rules;
  }

  private static Sql selectTables(List<MappedTable> tables) {
    return Sql.join(
        " UNION ALL ",
        IntStream.range(0, tables.size())
            .mapToObj(
                index ->
                    Sql.of(
                        "SELECT id::oid, {} FROM {}",
                        index,
                        tables.get(index).getCatalog().selectDescendants()))
            .toList());
  }

  /** Returns the fields of one column, or of all if columnName is null, without the identity. */
  private static List<Field> listFields(MappedTable table, @Nullable String columnName) {
    return table.listColumns().stream()
        .skip(1)
        .filter(
            column -> columnName == null || column.getSqlName().equals(Sql.quoteName(columnName)))
        .map(column -> column.getMapping().getField())
        .toList();
  }
}
