package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The columns of {@code computed_fields}. A dry run lets the database compute their values, which
 * then enter the commit. Every other write stores the commit's values, although the owner's
 * triggers fire again: one trigger before theirs saves the values, and one after them restores
 * those. See journal/computed-columns.md.
 */
final class ComputedColumns {
  // Triggers fire in the order of their names' bytes.
  static final String FIRST_TRIGGER = "!docfed_save_computed";
  static final String LAST_TRIGGER = "~docfed_keep_computed";

  /**
   * Each table has a function of its own, because PL/pgSQL can assign only a field that it names. A
   * detour through JSON would turn JSON's null into NULL. Another trigger's update of a header must
   * leave the columns as they are, because the commit's own statement sets their final values. They
   * are reset before the owner's triggers too, which would see an item counted twice. During the
   * dry run, the setting docfed.computed_document is # followed by the id of the header that it
   * reads back.
   */
  private static final String FUNCTION_BODY =
      """
      DECLARE
        setting text := 'docfed.saved_values_' || pg_trigger_depth();
        is_nested boolean := pg_trigger_depth() > 1;
        document text := coalesce(current_setting('docfed.computed_document', true), '');
        saved text[];
      BEGIN
        IF is_nested AND (TG_OP = 'INSERT' OR NOT %1$s) THEN
          RETURN NEW;
        ELSIF TG_NAME = '%2$s' THEN
          saved := CASE WHEN is_nested THEN %3$s ELSE %4$s END;
          PERFORM set_config(setting, saved::text, true);
          IF is_nested AND document = '' THEN
            %5$s
          END IF;
        ELSIF document = '' THEN
          saved := current_setting(setting)::text[];
          %5$s
        ELSIF is_nested AND document <> '#' || rtrim(to_json(ARRAY[OLD.%6$s]) ->> 0)
            AND (%4$s)::text <> current_setting(setting) THEN
          RAISE EXCEPTION 'a trigger changes a computed column of %% in a row that the amendment does not write', TG_TABLE_NAME;
        END IF;
        RETURN NEW;
      END""";

  /** The index of the table's fragment follows it. */
  static final String FUNCTION_PREFIX = "keep_computed_";

  /** A partition inherits the row triggers of its parent. */
  private static final String OUTDATED_TABLE_QUERY =
      """
      SELECT id::text FROM {} JOIN pg_class c ON c.oid = id, LATERAL (
        SELECT count(*) AS total, count(*) FILTER (WHERE tgenabled IN ('O', 'A') AND tgfoid = to_regproc({})) AS valid
        FROM pg_trigger WHERE tgrelid = id AND tgname IN ('{}', '{}')) counts
      WHERE (NOT relispartition OR id = {}) AND (total <> {} OR valid <> total)""";

  private ComputedColumns() {}

  /** Creates, replaces or drops the table's two triggers. A generated column needs none. */
  static void installTriggers(Connection connection, PostgresSettings settings, MappedTable table)
      throws SQLException {
    List<String> columnNames =
        listColumns(table).stream()
            .filter(column -> !column.isGenerated())
            .map(MappedColumn::getSqlName)
            .toList();
    boolean needsTriggers = !columnNames.isEmpty();
    String functionName =
        settings.getSideTable(FUNCTION_PREFIX + table.getMapping().getFragment().index());
    if (needsTriggers) {
      Sql.of(
              "CREATE OR REPLACE FUNCTION {}() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp"
                  + " SET extra_float_digits = 3 SET DateStyle = ISO SET array_nulls = on AS {}",
              functionName,
              Sql.quoteLiteral(formatFunctionBody(table, columnNames)))
          .execute(connection);
    }
    for (String name :
        Sql.of(
                OUTDATED_TABLE_QUERY,
                table.getCatalog().selectDescendants(),
                Sql.bind(functionName, "text"),
                FIRST_TRIGGER,
                LAST_TRIGGER,
                Sql.bind(table.getSqlName(), "regclass"),
                needsTriggers ? 2 : 0)
            .queryStrings(connection)) {
      for (String trigger : List.of(FIRST_TRIGGER, LAST_TRIGGER)) {
        Sql.of("DROP TRIGGER IF EXISTS {} ON {}", Sql.quoteName(trigger), name).execute(connection);
        if (needsTriggers) {
          Sql.of(
                  "CREATE TRIGGER {} BEFORE INSERT OR UPDATE ON {} FOR EACH ROW EXECUTE FUNCTION {}()",
                  Sql.quoteName(trigger),
                  name,
                  functionName)
              .execute(connection);
        }
      }
    }
  }

  private static String formatFunctionBody(MappedTable table, List<String> columnNames) {
    return FUNCTION_BODY.formatted(
        table.isHeader(),
        FIRST_TRIGGER,
        formatTextArray("OLD", columnNames),
        formatTextArray("NEW", columnNames),
        IntStream.range(0, columnNames.size())
            .mapToObj(index -> "NEW.%s := saved[%d];".formatted(columnNames.get(index), index + 1))
            .collect(Collectors.joining(" ")),
        table.getIdentity().getSqlName());
  }

  private static String formatTextArray(String rowName, List<String> columnNames) {
    return columnNames.stream()
        .map(name -> rowName + "." + name + "::text")
        .collect(Collectors.joining(", ", "ARRAY[", "]"));
  }

  private static List<MappedColumn> listColumns(MappedTable table) {
    return table.listColumns().stream().filter(column -> column.getMapping().isComputed()).toList();
  }

  /** Implements {@link io.docfed.source.store.Store#computeValues}. The caller rolls back. */
  static DocumentChange computeValues(
      Connection connection,
      PostgresSettings settings,
      List<MappedTable> tables,
      DocumentChange change)
      throws SQLException {
    boolean hasHeader =
        change.rows().stream().anyMatch(row -> row.fragmentIndex() == Schema.HEADER_INDEX);
    Sql.of(
            "SELECT set_config('docfed.computed_document', {}, true)",
            Sql.bind(
                "#" + (hasHeader ? tables.getFirst().getMapping().toExternalId(change.id()) : ""),
                "text"))
        .execute(connection);
    Function<List<RowChange>, List<Sql>> statementWriter =
        written ->
            new ChangeStatements(settings, tables)
                .listComputingStatements(new DocumentChange(change.id(), written));
    List<Sql> statements =
        new ArrayList<>(
            statementWriter.apply(
                new DerivedValues(connection, tables.getFirst(), change.id(), statementWriter)
                    .resetComputedValues(change.rows())));
    statements.addAll(
        statementWriter.apply(MovedTimes.listUpdates(connection, tables, change.rows())));
    statements.add(Sql.of("SET CONSTRAINTS ALL IMMEDIATE"));
    Sql.join("; ", statements).execute(connection);
    List<RowChange> rows = new ArrayList<>(change.rows());
    for (MappedTable table : tables) {
      List<Field> fields =
          Lists.transform(listColumns(table), column -> column.getMapping().getField());
      if (!fields.isEmpty()) {
        Map<Object, Row> storedRows = readRows(connection, settings, table, fields, change);
        rows.replaceAll(
            row ->
                row.fragmentIndex() == table.getMapping().getFragment().index()
                    ? copyValues(row, fields, storedRows)
                    : row);
      }
    }
    return new DocumentChange(change.id(), rows);
  }

  /** Returns the fields of the changed rows, by {@link #getKey}. */
  private static Map<Object, Row> readRows(
      Connection connection,
      PostgresSettings settings,
      MappedTable table,
      List<Field> fields,
      DocumentChange change)
      throws SQLException {
    List<Field> selected = new ArrayList<>(fields);
    if (!table.isHeader()) {
      selected.add(table.getMapping().getFragment().getKeyField());
    }
    Map<Object, Row> rowsByKey = new HashMap<>();
    for (Sql query :
        new ChangeStatements(settings, List.of(table))
            .mapChangedRows(
                List.of(change),
                (_, rows) ->
                    Sql.of("SELECT {} FROM {}", table.selectFields("t", selected), rows))) {
      try {
        query
            .queryRows(connection, row -> table.readRow(selected, row, 1))
            .forEach(
                row -> rowsByKey.put(getKey(table.getMapping().getFragment().index(), row), row));
      } catch (StoredValueException e) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "source %s refuses the data: its database computes a value that does not fit one of the fields %s"
                .formatted(settings.getSource(), fields),
            e);
      }
    }
    return rowsByKey;
  }

  /** A row that a trigger has skipped stays as it is, and the prepare refuses it. */
  private static RowChange copyValues(
      RowChange change, List<Field> fields, Map<Object, Row> storedRows) {
    Row after = change.after();
    Row stored = after == null ? null : storedRows.get(getKey(change.fragmentIndex(), after));
    if (after == null || stored == null) {
      return change;
    }
    for (Field field : fields) {
      after = after.with(field, stored.get(field));
    }
    return new RowChange(change.fragmentIndex(), change.before(), after);
  }

  private static Object getKey(int fragmentIndex, Row row) {
    return fragmentIndex == Schema.HEADER_INDEX ? fragmentIndex : row.getKey();
  }
}
