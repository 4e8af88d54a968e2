package io.docfed.store.postgresql;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.docfed.model.change.WriteRule;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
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
   * Returns a row for each column whose change runs a rule, or one without a column if any write to
   * the table does. An expression names its columns as {@code :varattno N}, and a whole row as 0. A
   * generated column stands for its inputs too.
   *
   * <p>A program is a rule that runs the owner's code, whatever volatility that declares: OIDs from
   * 16384 are not built in. The built-in {@code *_to_xml} functions read tables too.
   *
   * <p>In {@code action} and {@code cascade}, a null array of columns stands for a deletion. A
   * constraint on a column that a cascade writes may compare it with a copy of any field.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE managed(id, table_index) AS ({}),
      action(name, parent_id, parent_columns, child_id, child_columns) AS (
        SELECT conname, confrelid, confkey, conrelid, conkey FROM pg_constraint WHERE confupdtype IN ('c', 'n', 'd')
        UNION ALL SELECT conname, confrelid, NULL, conrelid, CASE WHEN confdeltype <> 'c' THEN conkey END
          FROM pg_constraint WHERE confdeltype IN ('c', 'n', 'd')),
      cascade(origin_id, origin_columns, foreign_key, child_id, child_columns) AS (
        SELECT parent_id, parent_columns, name, child_id, child_columns FROM action JOIN managed ON id = parent_id
        UNION SELECT origin_id, origin_columns, name, a.child_id, a.child_columns FROM cascade c JOIN action a
          ON parent_id = c.child_id AND (parent_columns && c.child_columns OR parent_columns IS NULL AND c.child_columns IS NULL)),
      written(id) AS (SELECT id FROM managed UNION SELECT child_id FROM cascade),
      rule(owner_id, name, table_id, column_numbers, expression) AS (SELECT r.* FROM (
        SELECT conrelid, conname::text, conrelid AS table_id, conkey, conbin::text FROM pg_constraint WHERE contype IN ('c', 'f')
        UNION ALL SELECT conrelid, conname, confrelid, confkey, NULL FROM pg_constraint WHERE contype = 'f'
        UNION ALL SELECT indrelid, relname, indrelid, indkey::int2[], concat(indexprs, indpred)
          FROM pg_index JOIN pg_class c ON c.oid = indexrelid
          WHERE indisunique OR indisexclusion OR indexprs IS NOT NULL OR indpred IS NOT NULL
        UNION ALL SELECT partrelid, 'partition_key', partrelid, partattrs::int2[], partexprs::text FROM pg_partitioned_table
        UNION ALL SELECT adrelid, attname, adrelid, NULL, adbin::text
          FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)) r JOIN written ON id = table_id),
      rule_column AS (
        SELECT owner_id, name, table_id, attnum FROM rule JOIN pg_attribute ON attrelid = table_id
        WHERE attnum > 0 AND (attnum = ANY (column_numbers) OR expression ~ format(':varattno (0|%s) ', attnum))),
      expression(table_id, type_id, name, tree) AS (
        SELECT table_id, 0::oid, name, expression FROM rule
        UNION ALL SELECT 0, contypid, conname, conbin::text FROM pg_constraint WHERE contypid <> 0
        UNION ALL SELECT 0, oid, typname, typdefaultbin::text FROM pg_type WHERE typdefaultbin IS NOT NULL),
      reference AS (
        SELECT table_id, type_id, name, m[1] AS kind, m[2]::oid AS id
        FROM expression, regexp_matches(tree, ':(funcid|opno|resulttype) ([0-9]+)', 'g') m),
      call AS (
        SELECT table_id, type_id, name FROM reference WHERE kind <> 'resulttype'
          AND (id >= 16384 OR id IN (SELECT oid FROM pg_proc WHERE proname ~ '_to_xml'))),
      program_type(id) AS (
        SELECT type_id FROM call WHERE type_id <> 0
        UNION SELECT outer_id FROM program_type, LATERAL (
          SELECT oid FROM pg_type WHERE id IN (typbasetype, typelem)
          UNION ALL SELECT reltype FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE atttypid = id
          UNION ALL SELECT type_id FROM reference r WHERE r.id = program_type.id AND kind = 'resulttype') t(outer_id)
          WHERE outer_id <> 0),
      program(table_id, name) AS (
        SELECT tgrelid, tgname::text FROM pg_trigger
          WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgname NOT IN ({})
        UNION SELECT ev_class, rulename FROM pg_rewrite WHERE ev_type <> '1'
        UNION SELECT polrelid, polname FROM pg_policy WHERE row_security_active(polrelid)
        UNION SELECT table_id, name FROM call
        UNION SELECT table_id, name FROM reference JOIN program_type USING (id) WHERE kind = 'resulttype'
        UNION SELECT attrelid, attname FROM pg_attribute JOIN program_type ON id = atttypid),
      opaque_rule(owner_id, name, table_id, column_numbers) AS (
        SELECT table_id, name, table_id, NULL::int2[] FROM program
        UNION SELECT table_id, name, origin_id, origin_columns FROM program JOIN cascade ON child_id = table_id
        UNION SELECT owner_id, name, origin_id, origin_columns FROM rule_column JOIN cascade
          ON child_id = table_id AND attnum = ANY (child_columns) AND (owner_id, name) <> (child_id, foreign_key::text)),
      direct_input(owner_id, name, table_id, attnum, is_opaque) AS (
        SELECT *, false FROM rule_column
        UNION SELECT owner_id, name, table_id, attnum, true FROM opaque_rule LEFT JOIN unnest(column_numbers) attnum ON true),
      input AS (
        TABLE direct_input
        UNION SELECT owner_id, name, table_id, a.attnum, is_opaque FROM direct_input i
          JOIN pg_attrdef ON (adrelid, adnum) = (table_id, i.attnum)
          JOIN pg_attribute a ON attrelid = table_id AND adbin::text ~ format(':varattno %s ', a.attnum))
      SELECT DISTINCT relname || '.' || name, table_index, attname::text, is_opaque
      FROM input i JOIN managed ON id = table_id JOIN pg_class c ON c.oid = owner_id
        LEFT JOIN pg_attribute a ON (attrelid, a.attnum) = (table_id, i.attnum)
      ORDER BY 1, 2, 3, 4""";

  /**
   * @param columnName null if the rule runs for any write to the table
   * @param isOpaque whether the rule may read any field
   */
  private record Input(
      String ruleName, MappedTable table, @Nullable String columnName, boolean isOpaque) {}

  private WriteRuleReader() {}

  static List<WriteRule> readRules(Connection connection, Schema schema, List<MappedTable> tables)
      throws SQLException {
    List<Input> inputs =
        Sql.of(QUERY, selectTables(tables), WriteGuard.TRIGGER_NAMES)
            .queryRows(
                connection,
                row ->
                    new Input(
                        row.getString(1),
                        tables.get(row.getInt(2)),
                        row.getString(3),
                        row.getBoolean(4)));
    // The owner's code can read the tables of other sources too.
    List<Field> allFields =
        schema.fragments().stream().flatMap(fragment -> fragment.fields().stream()).toList();
    List<WriteRule> rules = new ArrayList<>();
    SetMultimap<String, Field> fieldsByConstraint = LinkedHashMultimap.create();
    for (Input input : inputs) {
      List<Field> fields = listFields(input.table(), input.columnName());
      if (input.isOpaque()) {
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
