package io.docfed.store.postgresql.capture;

import io.docfed.source.capture.LiveSources;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.HeaderJoin;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Finds all that keeps a database from being followed safely, with the statements that fix it. */
final class Prerequisites {
  /**
   * The stream acknowledges a transaction only once it is visible, so its commit must not wait for
   * that.
   */
  static final String MAY_BE_SYNCHRONOUS =
      "current_setting('synchronous_standby_names') ~* '[*]|(^|[ ,(\"])docfed($|[ ,)\"])'";

  private static final String SERVER_QUERY =
      """
      SELECT problem FROM pg_roles, LATERAL (VALUES
        (pg_is_in_recovery(), 'the server is a standby; connect to the primary'),
        (current_setting('wal_level') <> 'logical',
          'logical decoding is off: ALTER SYSTEM SET wal_level = logical; and restart the server'),
        (current_setting('max_slot_wal_keep_size') = '-1',
          'a stopped reader could fill the disk with WAL: ALTER SYSTEM SET max_slot_wal_keep_size = ''10GB''; SELECT pg_reload_conf();'),
        (NOT {} AND (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int,
          format('no replication slot is free: ALTER SYSTEM SET max_replication_slots = %s; and restart the server',
            current_setting('max_replication_slots')::int + 10)),
        (NOT {} AND (SELECT count(*) FROM pg_stat_replication) >= current_setting('max_wal_senders')::int,
          format('no WAL sender is free: ALTER SYSTEM SET max_wal_senders = %s; and restart the server',
            current_setting('max_wal_senders')::int + 10)),
        ({},
          'docfed could become the synchronous standby, and stall every commit: list the standbys by name in synchronous_standby_names'),
        (NOT rolreplication AND NOT rolsuper,
          format('the role may not read the WAL: ALTER ROLE %I REPLICATION;', rolname))
      ) checks(has_failed, problem) WHERE rolname = current_user AND has_failed""";

  /**
   * Checks the mapped table and its partitions. The arrays hold the names of the key columns and of
   * all mapped columns.
   */
  private static final String TABLE_QUERY =
      """
      WITH arguments(root, keys, mapped, version) AS (SELECT {}, {}, {}, {}),
        relations AS (SELECT c.*, c.oid = root AS is_root, format('%I.%I', nspname, relname) AS name, nspname
          FROM arguments, {} JOIN pg_class c ON c.oid = t.id JOIN pg_namespace n ON n.oid = relnamespace),
        indexes AS (SELECT indrelid, indisprimary, indisreplident,
            ARRAY(SELECT attname::text FROM unnest(indkey) WITH ORDINALITY k(number, n)
              LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = number WHERE n <= indnkeyatts) AS names
          FROM pg_index WHERE indrelid IN (SELECT oid FROM relations)
            AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL)
      SELECT problem FROM arguments, relations r,
        LATERAL (SELECT string_agg(quote_ident(key), ', ') AS key_list FROM unnest(keys) key) k, LATERAL (VALUES
        (relkind NOT IN ('r', 'p'), format('%s is a view or a foreign table, whose changes are not in the WAL', name)),
        (relkind = 'r' AND relpersistence <> 'p', format('%1$s is unlogged: ALTER TABLE %1$s SET LOGGED;', name)),
        (NOT is_root AND NOT relispartition, format('%s inherits from %s; only partitions are supported', name, root)),
        (is_root AND NOT has_schema_privilege(relnamespace, 'USAGE'),
          format('the role may not use the schema: GRANT USAGE ON SCHEMA %I TO %I;', nspname, current_user)),
        (is_root AND NOT (SELECT bool_and(has_column_privilege(r.oid, m, 'SELECT')) FROM unnest(mapped) m),
          format('the role may not read %1$s: GRANT SELECT ON %1$s TO %2$I;', name, current_user)),
        (is_root AND row_security_active(r.oid),
          format('row security would hide rows of %s from the first load: ALTER ROLE %I BYPASSRLS;', name, current_user)),
        (is_root AND relkind IN ('r', 'p') AND NOT EXISTS (SELECT FROM indexes WHERE indrelid = r.oid AND names <@ keys),
          format(CASE WHEN EXISTS (SELECT FROM pg_partitioned_table, unnest(partattrs::int2[]) number
              LEFT JOIN pg_attribute ON attrelid = r.oid AND attnum = number WHERE partrelid = r.oid AND (attname = ANY(keys)) IS NOT TRUE)
            THEN '%1$s cannot be live: it is partitioned by other columns than (%2$s), so no index can keep those distinct'
            ELSE 'no immediate unique index keeps the keys of %1$s distinct: CREATE UNIQUE INDEX ON %1$s (%2$s);' END, name, key_list)),
        (is_root AND relkind = 'p' AND NOT EXISTS (SELECT FROM indexes WHERE indrelid = r.oid AND indisprimary),
          format('a new partition of %1$s would have no replica identity, so that its updates would fail: ALTER TABLE %1$s ADD PRIMARY KEY (%2$s);', name, key_list)),
        (relkind IN ('r', 'p') AND relreplident <> 'f' AND NOT EXISTS (SELECT FROM indexes WHERE indrelid = r.oid AND keys <@ names
            AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)),
          format('the WAL does not identify a deleted row of %1$s by (%2$s): ALTER TABLE %1$s REPLICA IDENTITY FULL;', name, key_list))
        ) checks(has_failed, problem) WHERE has_failed
      UNION ALL
      SELECT problem FROM arguments, relations r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped, LATERAL (VALUES
        (is_root AND relkind IN ('r', 'p') AND attname = ANY(keys) AND NOT attnotnull,
          format('the key column %2$I of %1$s allows NULL: ALTER TABLE %1$s ALTER %2$I SET NOT NULL;', name, attname)),
        (is_root AND attname = ANY(mapped) AND (attgenerated = 'v' OR attgenerated = 's' AND version < 18),
          format('column %I of %s is generated, so its values are not in the stream; only PostgreSQL 18 and later send stored ones', attname, name)),
        (attgenerated = 'v' AND (relreplident = 'f' OR attname IN (SELECT unnest(names) FROM indexes WHERE indrelid = r.oid)),
          format('the replica identity of %s includes the virtual column %I, so that its updates would fail once it is published', name, attname))
        ) checks(has_failed, problem) WHERE has_failed""";

  private static final String WRITE_QUERY =
      """
      SELECT problem FROM (SELECT {} AS id) t, LATERAL (VALUES
        (current_setting('max_prepared_transactions') = '0',
          'amendments need prepared transactions: ALTER SYSTEM SET max_prepared_transactions = 100; and restart the server'),
        (NOT current_setting('track_counts')::boolean,
          'amendments could not see what triggers write: ALTER SYSTEM SET track_counts = on; SELECT pg_reload_conf();'),
        (current_setting('default_transaction_read_only')::boolean AND NOT pg_is_in_recovery(),
          format('amendments cannot write: ALTER ROLE %I SET default_transaction_read_only = off;', current_user)),
        (NOT (has_table_privilege(id, 'INSERT') AND has_table_privilege(id, 'UPDATE') AND has_table_privilege(id, 'DELETE')),
          format('amendments may not write %1$s: GRANT INSERT, UPDATE, DELETE ON %1$s TO %2$I;', id, current_user))
      ) checks(has_failed, problem) WHERE has_failed""";

  /** An identity column needs no privilege. */
  private static final String SEQUENCE_QUERY =
      """
      SELECT DISTINCT format('amendments may not insert into %s: GRANT USAGE ON SEQUENCE %s TO %I;', adrelid::regclass, seqrelid::regclass, current_user)
      FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
        JOIN pg_depend ON (classid, objid) = (d.tableoid, d.oid) AND refclassid = 'pg_class'::regclass
        JOIN pg_sequence ON seqrelid = refobjid
      WHERE adrelid = {} AND attname <> ALL ({}) AND NOT has_sequence_privilege(seqrelid, 'USAGE, UPDATE')""";

  private final MappedDatabase database;
  private final Connection connection;
  private final ReplicationSlots slots;
  private final Publication publication;

  Prerequisites(
      MappedDatabase database,
      Connection connection,
      ReplicationSlots slots,
      Publication publication) {
    this.database = database;
    this.connection = connection;
    this.slots = slots;
    this.publication = publication;
  }

  /** Changes nothing. Throws SOURCE_ERROR with one line for each problem. */
  List<CapturedTable> bindCheckedTables(boolean checksWrites) throws SQLException {
    List<String> problems = new ArrayList<>(listServerProblems());
    List<CapturedTable> tables = new ArrayList<>();
    List<MappedTable> mappedTables = database.bindTables(connection);
    for (MappedTable mapped : mappedTables) {
      tables.add(CapturedTable.bind(connection, mapped));
      problems.addAll(
          listTableProblems(mapped, mapped.listKeyNames(), tables.getLast().listColumnNames()));
      problems.addAll(listJoinProblems(mapped));
      if (checksWrites) {
        problems.addAll(
            Sql.of(WRITE_QUERY, Sql.bind(mapped.getSqlName(), "regclass"))
                .queryStrings(connection));
        problems.addAll(listSequenceProblems(mapped));
      }
    }
    if (checksWrites) {
      problems.addAll(LedgerTable.forPublication(publication).listProblems(connection));
      database.findExternalCall(connection, mappedTables).ifPresent(problems::add);
    }
    String statements = publication.formatMissingStatements(connection, tables);
    if (!statements.isEmpty() && !publication.isCreatable(connection, tables)) {
      problems.add(
          "the role may not publish the tables, so their owner must, after any change above: "
              + statements);
    }
    LiveSources.checkNoProblems(database.getSource(), problems);
    return tables;
  }

  /** An insert takes the defaults of all columns except those whose values it always names. */
  private List<String> listSequenceProblems(MappedTable mapped) throws SQLException {
    List<String> writtenNames =
        mapped.listColumns().stream()
            .filter(column -> mapped.getJoin() == null || !column.equals(mapped.getIdentity()))
            .map(MappedColumn::getMapping)
            .filter(field -> !field.isComputed())
            .map(FieldMapping::getName)
            .toList();
    return Sql.of(
            SEQUENCE_QUERY,
            Sql.bind(mapped.getSqlName(), "regclass"),
            Sql.bindArray(writtenNames, "text"))
        .queryStrings(connection);
  }

  private List<String> listServerProblems() throws SQLException {
    boolean isStandby = Sql.of("SELECT WHERE pg_is_in_recovery()").queryExists(connection);
    boolean hasSlot = !isStandby && slots.hasSlot(connection);
    return Sql.of(SERVER_QUERY, hasSlot, hasSlot, MAY_BE_SYNCHRONOUS).queryStrings(connection);
  }

  /** The header's surrogate key has the requirements of its identity. */
  private List<String> listJoinProblems(MappedTable mapped) throws SQLException {
    HeaderJoin join = mapped.getJoin();
    if (join == null) {
      return List.of();
    }
    if (!JoinedTable.supportsJoin(join)) {
      return List.of(
          "the join of %s must have one column, with the same type in both tables: an integer, numeric(N), uuid or text with a deterministic collation"
              .formatted(mapped.getSqlName()));
    }
    List<String> names = List.copyOf(mapped.getMapping().join().values());
    return listTableProblems(join.getHeader(), names, names);
  }

  private List<String> listTableProblems(
      MappedTable mapped, List<String> keyNames, List<String> columnNames) throws SQLException {
    return Sql.of(
            TABLE_QUERY,
            Sql.bind(mapped.getSqlName(), "regclass"),
            Sql.bindArray(keyNames, "text"),
            Sql.bindArray(columnNames, "text"),
            connection.getMetaData().getDatabaseMajorVersion(),
            mapped.getCatalog().selectDescendants())
        .queryStrings(connection);
  }
}
