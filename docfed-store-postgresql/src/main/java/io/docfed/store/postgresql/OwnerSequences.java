package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
   * and only nextval tells where it starts. A value outside its range collides with none.
   */
  private static final String ADVANCE_STATEMENT =
      """
      SELECT CASE WHEN step_count <= 1000 AND seqcache = 1 THEN (SELECT max(value) FROM (SELECT nextval(seqrelid) AS value FROM generate_series(1, step_count)) n)
          ELSE setval(seqrelid, target) END
      FROM (SELECT seqrelid, seqcache, target,
          floor((target::numeric - coalesce(pg_sequence_last_value(seqrelid), nextval(seqrelid))) / seqincrement) AS step_count
        FROM pg_sequence, LATERAL (SELECT CASE WHEN seqincrement > 0 THEN max(value) ELSE min(value) END::bigint AS target
          FROM (SELECT t.{}::numeric AS value FROM {}) v WHERE value BETWEEN seqmin AND seqmax) w
        WHERE seqrelid = {} AND target IS NOT NULL OFFSET 0) s
      WHERE step_count > 0""";

  private record Sequence(MappedTable table, MappedColumn column, long id) {
    Sql formatAdvance(Sql rows) {
      return Sql.of(ADVANCE_STATEMENT, column.getSqlName(), rows, id);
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

  /** Returns the tables that have a sequence. */
  public List<MappedTable> listTables() {
    return sequences.stream().map(Sequence::table).distinct().toList();
  }

  /**
   * Returns the statements that advance the sequences of one of {@link #listTables} past the rows
   * {@code t} of a FROM clause. A rollback does not undo them.
   */
  public Sql formatAdvance(MappedTable table, Sql rows) {
    return Sql.join(
        "; ",
        sequences.stream()
            .filter(sequence -> sequence.table().equals(table))
            .map(sequence -> sequence.formatAdvance(rows))
            .toList());
  }

  /** Covers the largest id that an earlier release has written without advancing its sequence. */
  void advancePastWrittenIds(Connection connection, String documentTable) throws SQLException {
    for (MappedTable table : listTables()) {
      Sql rows =
          Sql.of(
              "(SELECT max(id) AS id FROM {}) d JOIN {} t ON {}",
              documentTable,
              table.getSqlName(),
              table.getIdentity().matchExpression("t", "d.id"));
      formatAdvance(table, rows).execute(connection);
    }
  }
}
