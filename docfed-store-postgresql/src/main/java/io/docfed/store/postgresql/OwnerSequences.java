package io.docfed.store.postgresql;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequences that generate the values of mapped columns. docfed writes explicit values, so each
 * write advances the sequences past them. No code of docfed runs when the owner releases the
 * tables.
 */
public final class OwnerSequences {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerSequences.class);

  /** Finds the sequence of an identity column, or of a default that is a call of nextval. */
  private static final String SEQUENCE_QUERY =
      """
      SELECT attname, seqrelid::bigint, has_sequence_privilege(seqrelid, 'UPDATE') AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
      FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        JOIN pg_sequence ON CASE WHEN attidentity <> '' THEN seqrelid = pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass
          ELSE pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', seqrelid::regclass) END
      WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped AND (atthasdef OR attidentity <> '')""";

  /**
   * The sequence may serve other tables, whose sessions call nextval meanwhile. setval could then
   * move it back, so a short distance is covered by nextval. An unused sequence has no last value,
   * and only nextval tells where it starts. A value outside its range collides with none. It moves
   * by whole increments, because partitions can interleave their values.
   */
  private static final String ADVANCE_STATEMENT =
      """
      SELECT CASE WHEN step_count <= 1000 AND seqcache = 1 THEN (SELECT max(value) FROM (SELECT nextval(seqrelid) AS value FROM generate_series(1, step_count)) n)
          ELSE setval(seqrelid, (last_value + step_count * seqincrement)::bigint) END
      FROM (SELECT seqrelid, seqcache, seqincrement, target, coalesce(pg_sequence_last_value(seqrelid), nextval(seqrelid)) AS last_value
        FROM pg_sequence, LATERAL (SELECT CASE WHEN seqincrement > 0 THEN max(value) ELSE min(value) END::bigint AS target
          FROM ({}) v WHERE value BETWEEN seqmin AND seqmax) w
        WHERE seqrelid = {} AND target IS NOT NULL OFFSET 0) s,
        floor((target::numeric - last_value) / seqincrement) step_count
      WHERE step_count > 0""";

  /**
   * Selects the first of the longest runs of ids in the sequence's range. A gap of over 1,000
   * increments ends a run.
   */
  private static final String LONGEST_RUN_QUERY =
      """
      SELECT unnest(bounds) AS value FROM (SELECT ARRAY[min(value), max(value)] AS bounds
        FROM (SELECT value, count(*) FILTER (WHERE is_first) OVER (ORDER BY value) AS run
          FROM (SELECT value, value - lag(value) OVER (ORDER BY value) > 1000 * abs(seqincrement::numeric) AS is_first
            FROM ({}) v WHERE value BETWEEN seqmin AND seqmax
              AND sign(seqincrement) * (value - seqstart) >= 0) gaps) runs
        GROUP BY run ORDER BY count(*) DESC, sign(seqincrement) * run LIMIT 1) longest""";

  private record Sequence(MappedTable table, MappedColumn column, long id) {
    Sql selectValues(Sql rows) {
      return Sql.of("SELECT t.{}::numeric AS value FROM {}", column.getSqlName(), rows);
    }

    Sql formatAdvance(Sql values) {
      return Sql.of(ADVANCE_STATEMENT, values, id);
    }

    boolean generatesIds() {
      return column.getSqlName().equals(table.getIdentity().getSqlName());
    }

    /** Only a partition has documents that have moved here, with ids of another one's sequence. */
    boolean mayHaveForeignIds() {
      return generatesIds() && table.isHeader() && !table.getMapping().view().selection().isEmpty();
    }

    boolean hasNewValue(DocumentChange change, boolean isExistingDocument) {
      return change.rows().stream()
          .filter(row -> row.fragmentIndex() == table.getMapping().getFragment().index())
          .anyMatch(
              row ->
                  generatesIds()
                      ? row.before() == null && !isExistingDocument
                      : row.setsField(column.getMapping().getField()));
    }
  }

  private record CatalogEntry(String columnName, long sequenceId, boolean isWritable) {}

  private final List<Sequence> sequences;

  private OwnerSequences(List<Sequence> sequences) {
    this.sequences = sequences;
  }

  public static OwnerSequences read(Connection connection, List<MappedTable> tables)
      throws SQLException {
    List<Sequence> sequences = new ArrayList<>();
    for (MappedTable table : tables) {
      for (CatalogEntry entry :
          Sql.of(SEQUENCE_QUERY, Sql.bind(table.getSqlName(), "regclass"))
              .queryRows(
                  connection,
                  row -> new CatalogEntry(row.getString(1), row.getLong(2), row.getBoolean(3)))) {
        for (MappedColumn column : table.listColumns()) {
          if (!column.getMapping().getName().equals(entry.columnName())
              || !isNumeric(table, entry.columnName())) {
            continue;
          }
          if (entry.isWritable()) {
            sequences.add(new Sequence(table, column, entry.sequenceId()));
          } else {
            LOG.warn(
                "The sequence of column {}.{} will not be advanced, because the role lacks UPDATE or USAGE on it",
                table.getSqlName(),
                entry.columnName());
          }
        }
      }
    }
    return new OwnerSequences(sequences);
  }

  private static boolean isNumeric(MappedTable table, String columnName) {
    CatalogColumn column = Objects.requireNonNull(table.getCatalog().columns().get(columnName));
    return column.isInteger() || column.hasType("numeric");
  }

  /**
   * Returns the statements that advance the sequences past the values that the changes have
   * written. A rollback does not undo them.
   *
   * @param existingIds the documents that are not new. No sequence advances past their ids
   * @param rowSelector returns a FROM clause with the rows {@code t} that changes have written to a
   *     table
   */
  public List<Sql> listAdvances(
      List<DocumentChange> changes,
      Set<DocumentId> existingIds,
      BiFunction<MappedTable, List<DocumentChange>, Sql> rowSelector) {
    List<Sql> statements = new ArrayList<>();
    for (Sequence sequence : sequences) {
      List<DocumentChange> writing =
          changes.stream()
              .filter(change -> sequence.hasNewValue(change, existingIds.contains(change.id())))
              .toList();
      if (!writing.isEmpty()) {
        statements.add(
            sequence.formatAdvance(
                sequence.selectValues(rowSelector.apply(sequence.table(), writing))));
      }
    }
    return statements;
  }

  /**
   * Advances the table's sequences past the loaded rows {@code t} of a FROM clause.
   *
   * @param isCopy whether the rows are those of a backup or another replica. These do not say which
   *     documents have moved here, so a partition's own ids are taken to be its longest run
   */
  void advancePastLoad(Connection connection, MappedTable table, Sql rows, boolean isCopy)
      throws SQLException {
    for (Sequence sequence : sequences) {
      if (sequence.table().equals(table)) {
        Sql values = sequence.selectValues(rows);
        sequence
            .formatAdvance(
                isCopy && sequence.mayHaveForeignIds() ? Sql.of(LONGEST_RUN_QUERY, values) : values)
            .execute(connection);
      }
    }
  }

  /**
   * Covers the largest id that an earlier release has written without advancing its sequence. In a
   * partition, it must be within 1,000 increments of the sequence.
   */
  void advancePastWrittenIds(Connection connection, String documentTable) throws SQLException {
    for (Sequence sequence : sequences) {
      MappedTable table = sequence.table();
      Sql values =
          sequence.selectValues(
              Sql.of(
                  "(SELECT max(id) AS id FROM {}) d JOIN {} t ON {}",
                  documentTable,
                  table.getSqlName(),
                  table.getIdentity().matchExpression("t", "d.id")));
      sequence
          .formatAdvance(
              sequence.mayHaveForeignIds()
                  ? Sql.of(
                      "SELECT value FROM ({}) v WHERE (value - coalesce(pg_sequence_last_value(seqrelid), seqstart)) / seqincrement <= 1000",
                      values)
                  : values)
          .execute(connection);
    }
  }
}
