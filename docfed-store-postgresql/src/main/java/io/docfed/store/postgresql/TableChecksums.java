package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.Remapping;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects changes of a managed table's rows for which no guard fires, such as a dropped partition,
 * a rewritten column, or an update while the guards were disabled.
 *
 * <p>A side table holds the sum of each table's row hashes, which every write adjusts, and the
 * table's {@link Layout}. After a change of the layout that can affect rows, a scan must give the
 * same sum.
 *
 * <p>An edit that adds a column can be withdrawn, and the column dropped. So a <i>fallback</i> sum
 * covers only the earlier fields. Its row has the complement of the fragment's index, and {@link
 * UnmappedTables} deletes it once no edit is pending.
 */
final class TableChecksums {
  private static final Logger LOG = LoggerFactory.getLogger(TableChecksums.class);

  private static final String LAYOUT_QUERY =
      """
      WITH relations AS (SELECT id FROM {}),
        columns AS (SELECT attname, attnum, atttypid FROM pg_attribute
          WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped AND {})
      SELECT ARRAY(SELECT id::oid::text FROM relations),
        ARRAY(SELECT concat_ws(' ', attnum, atttypid, attname) FROM columns
          UNION ALL SELECT concat_ws(' ', e.oid, enumlabel) FROM columns JOIN pg_type t ON t.oid = atttypid
            JOIN pg_enum e ON enumtypid IN (t.oid, typbasetype)),
        ARRAY(SELECT concat_ws(' ', id::oid, pg_relation_filenode(id)) FROM relations),
        ARRAY(SELECT unnest(ARRAY({})) FROM relations)""";

  /** Reads and writes wait for the scan of a table up to this size, instead of failing. */
  private static final long MAX_SHORT_SCAN_BYTES = 32 << 20;

  private static final int MAX_COLUMN_NUMBER = 1600;

  /**
   * What the catalog says about a table's storage.
   *
   * @param columns the number, type and name of each column, and the labels of its enum
   * @param files the file of each relation, which VACUUM FULL changes too
   * @param guardVersions see {@link WriteGuard#selectGuardVersions}. They are stored in
   *     column_versions, whose values from an earlier release therefore cause one scan
   */
  private record Layout(
      List<String> relationIds,
      List<String> columns,
      List<String> files,
      List<String> guardVersions) {
    static Layout read(ResultSet row) throws SQLException {
      return new Layout(
          CatalogTable.readList(row, 1),
          CatalogTable.readList(row, 2),
          CatalogTable.readList(row, 3),
          CatalogTable.readList(row, 4));
    }

    /**
     * Omits the withdrawn columns, and the enum labels and triggers that the later layout no longer
     * has. A renamed label and a disabled trigger keep their ids.
     */
    Layout withdrawColumns(List<String> columnNames, Layout later) {
      Set<Long> ids = Set.copyOf(Lists.transform(later.columns, Layout::parseId));
      Set<String> triggerIds =
          Set.copyOf(Lists.transform(later.guardVersions, Layout::parseTriggerId));
      return new Layout(
          relationIds,
          columns.stream()
              .filter(
                  column ->
                      parseId(column) > MAX_COLUMN_NUMBER
                          ? ids.contains(parseId(column))
                          : !columnNames.contains(parseName(column)))
              .toList(),
          files,
          guardVersions.stream()
              .filter(version -> triggerIds.contains(parseTriggerId(version)))
              .toList());
    }

    /** Returns the number of a column, or the OID of an enum label. */
    private static long parseId(String column) {
      return Long.parseLong(column.substring(0, column.indexOf(' ')));
    }

    private static String parseName(String column) {
      return Splitter.on(' ').limit(3).splitToList(column).getLast();
    }

    /** Returns whether the named column has the number and type that it had in earlier. */
    boolean keepsColumnOf(Layout earlier, String name) {
      return earlier.columns.stream()
          .anyMatch(
              column ->
                  parseId(column) <= MAX_COLUMN_NUMBER
                      && parseName(column).equals(name)
                      && columns.contains(column));
    }

    private static String parseTriggerId(String guardVersion) {
      return guardVersion.substring(0, guardVersion.lastIndexOf(' ') + 1);
    }

    /** Returns whether the rows that existed in the earlier layout are certainly unchanged. */
    boolean keepsRowsOf(Layout earlier) {
      return Set.copyOf(relationIds).containsAll(earlier.relationIds)
          && columns.containsAll(earlier.columns)
          && Set.copyOf(files).containsAll(earlier.files)
          && Set.copyOf(guardVersions).containsAll(earlier.guardVersions);
    }
  }

  /** A row of the side table. */
  private record Entry(Layout layout, ChecksumSignature signature, String checksum) {}

  private final PostgresSettings settings;
  private final MappedTable table;
  private final Remapping remapping;
  private final String sideTable;
  private final @Nullable ChecksumSignature fallbackSignature;

  TableChecksums(PostgresSettings settings, MappedTable table, Remapping remapping) {
    this(settings, table, remapping, null);
  }

  /** A write needs the result of {@link #readFallbackSignature} as fallbackSignature. */
  TableChecksums(
      PostgresSettings settings,
      MappedTable table,
      Remapping remapping,
      @Nullable ChecksumSignature fallbackSignature) {
    this.fallbackSignature = fallbackSignature;
    this.remapping = remapping;
    this.settings = settings;
    this.table = table;
    sideTable = settings.getSideTable(SideTables.CHECKSUMS);
  }

  /** Side tables from a release without checksums get the table at their next start. */
  static void createIfAbsent(Connection connection, PostgresSettings settings) throws SQLException {
    String name = settings.getSideTable(SideTables.CHECKSUMS);
    if (Sql.of("SELECT WHERE to_regclass({}) IS NULL", Sql.bind(name, "text"))
        .queryExists(connection)) {
      Sql.of(
              "CREATE TABLE {} (fragment integer PRIMARY KEY, signature text NOT NULL, checksum numeric NOT NULL,"
                  + " relation_ids text[] NOT NULL, columns text[] NOT NULL, files text[] NOT NULL, column_versions text[] NOT NULL)"
                  + " WITH (fillfactor = 10)",
              name)
          .execute(connection);
      WriteGuard.guardTable(connection, settings, name);
      WriteGuard.recordGuard(connection, settings, name);
    }
  }

  /** Returns the statement that adds the hashes of the rows {@code t} of a FROM clause. */
  Sql addRows(Sql rows) {
    return adjustChecksum("+", rows);
  }

  /** Returns the statement that subtracts the hashes of the rows {@code t} of a FROM clause. */
  Sql subtractRows(Sql rows) {
    return adjustChecksum("-", rows);
  }

  private Sql adjustChecksum(String operator, Sql rows) {
    if (fallbackSignature != null) {
      return Sql.of(
          "UPDATE {} SET checksum = checksum {} CASE WHEN fragment >= 0 THEN ({}) ELSE ({}) END WHERE fragment IN ({}, {})",
          sideTable,
          operator,
          sumHashes(rows),
          sumHashes(rows, fallbackSignature.listValues(table, false)),
          getFragmentIndex(),
          getFallbackIndex());
    }
    return Sql.of(
        "UPDATE {} SET checksum = checksum {} ({}) WHERE fragment = {}",
        sideTable,
        operator,
        sumHashes(rows),
        getFragmentIndex());
  }

  private Sql sumHashes(Sql rows) {
    ZoneId zone = table.getMapping().identity().getTimeZone();
    return sumHashes(
        rows,
        Lists.transform(
            table.listColumns(),
            column -> column.getCanonicalValue("t", zone, column.dependsOnZoneRules())));
  }

  /** A row's hash does not depend on the columns' types. */
  private static Sql sumHashes(Sql rows, List<Sql> values) {
    List<Sql> hashes =
        IntStream.range(0, values.size())
            .mapToObj(
                i ->
                    Sql.of(
                        "coalesce(hashtextextended(({})::text COLLATE \"C\", {}), 0)",
                        values.get(i),
                        i))
            .toList();
    return Sql.of("SELECT coalesce(sum({}), 0) FROM {}", Sql.join(" # ", hashes), rows);
  }

  /**
   * Returns whether each field that the stored sum has, and that is still mapped, has its column.
   */
  boolean hasEarlierColumns(Connection connection) throws SQLException {
    Entry entry = readEntry(connection);
    if (entry == null) {
      return true;
    }
    Layout layout = readLayout(connection, Sql.TRUE);
    return entry
        .signature()
        .hasEarlierColumns(table, name -> layout.keepsColumnOf(entry.layout(), name));
  }

  private Sql selectAllRows() {
    return Sql.of("{} t", table.getSqlName());
  }

  /** Returns whether {@link #verifyRows} would have to scan a large table. */
  boolean needsLongScan(Connection connection) throws SQLException {
    Entry entry = readEntry(connection);
    return (entry == null || mayHaveChanged(connection, entry.layout()))
        && Sql.of("SELECT sum(pg_table_size(id)) FROM {}", table.getCatalog().selectDescendants())
                .queryLong(connection)
            > MAX_SHORT_SCAN_BYTES;
  }

  /**
   * Records the current layout, or throws SOURCE_UNREACHABLE if the rows have changed with it.
   *
   * @param readsEarlierColumns whether all tables {@linkplain #hasEarlierColumns have their earlier
   *     columns}. The node has then compared those with the edited mapping. Otherwise it cannot, so
   *     the current columns must give the stored sum
   */
  void verifyRows(Connection connection, boolean readsEarlierColumns) throws SQLException {
    // No DDL may come between the comparison and the layout that is recorded.
    Sql.of("LOCK TABLE {} IN ACCESS SHARE MODE", table.getSqlName()).execute(connection);
    ChecksumSignature signature = ChecksumSignature.of(table);
    Layout layout =
        readLayout(
            connection,
            Sql.of("attname = ANY({})", Sql.bindArray(signature.columnNames(), "name")));
    Entry entry = readEntry(connection);
    List<String> withdrawnNames =
        entry == null ? List.of() : entry.signature().listWithdrawnColumns(table);
    if (entry != null
        && mayHaveChanged(
            connection,
            // The node has replaced the row trigger, and a withdrawn field's column may be gone.
            withdrawnNames.isEmpty() || !readsEarlierColumns
                ? entry.layout()
                : entry.layout().withdrawColumns(withdrawnNames, layout))) {
      LOG.info("Verifying the rows of table {}", table.getSqlName());
      if (!matchesRows(connection, entry, readsEarlierColumns)
          && !matchesFallback(connection, entry, readsEarlierColumns)) {
        throw Database.createUnreachable(
            settings,
            "the rows of table %s differ from those that docfed has written, since a change of its partitions, columns, files or triggers; undo that, restore the database, or run `docfed source rebaseline`%s"
                .formatted(
                    table.getSqlName(),
                    withdrawnNames.isEmpty()
                        ? ""
                        : ". It was written with the mapping of an unfinished edit, which also had the columns "
                            + withdrawnNames));
      }
    }
    String checksum;
    if (entry != null && entry.signature().hasSameHashes(signature)) {
      checksum = entry.checksum();
    } else if (entry != null && entry.signature().readsSameValues(signature)) {
      // A column's type has gained or lost its time zone, or the sum predates local times.
      checksum = sumHashes(selectAllRows()).queryStrings(connection).getFirst();
    } else {
      // The mapping has gained a column or a table, or reads a column differently.
      if (entry != null) {
        table.checkValues(connection);
      }
      LOG.info("Computing the checksum of table {}", table.getSqlName());
      checksum = sumHashes(selectAllRows()).queryStrings(connection).getFirst();
      replaceFallback(connection, entry, layout);
    }
    writeEntry(connection, getFragmentIndex(), new Entry(layout, signature, checksum));
  }

  private boolean matchesRows(Connection connection, Entry entry, boolean readsEarlierColumns)
      throws SQLException {
    return sumHashes(selectAllRows(), entry.signature().listValues(table, readsEarlierColumns))
        .queryStrings(connection)
        .contains(entry.checksum());
  }

  /**
   * Returns whether a withdrawn column of entry is gone, and the fallback sum verifies all fields
   * of entry that are still mapped.
   */
  private boolean matchesFallback(Connection connection, Entry entry, boolean readsEarlierColumns)
      throws SQLException {
    Entry fallback = readEntry(connection, getFallbackIndex());
    return fallback != null
        && !table
            .getCatalog()
            .columns()
            .keySet()
            .containsAll(entry.signature().listWithdrawnColumns(table))
        && fallback
            .signature()
            .fieldIndexes()
            .containsAll(
                entry.signature().retainFieldsOf(ChecksumSignature.of(table)).fieldIndexes())
        && matchesRows(connection, fallback, readsEarlierColumns);
  }

  /** Sums the fields that precede all pending edits, unless the table maps no others. */
  private void replaceFallback(Connection connection, @Nullable Entry replaced, Layout layout)
      throws SQLException {
    ChecksumSignature earlier = readFallbackSignature(connection);
    Sql.of("DELETE FROM {} WHERE fragment = {}", sideTable, getFallbackIndex()).execute(connection);
    if (replaced == null) {
      return;
    }
    ChecksumSignature current = ChecksumSignature.of(table);
    ChecksumSignature fallback =
        current.retainFieldsOf(earlier == null ? replaced.signature() : earlier);
    if (!fallback.fieldIndexes().isEmpty() && !fallback.equals(current)) {
      String checksum =
          sumHashes(selectAllRows(), fallback.listValues(table, false))
              .queryStrings(connection)
              .getFirst();
      writeEntry(connection, getFallbackIndex(), new Entry(layout, fallback, checksum));
    }
  }

  @Nullable ChecksumSignature readFallbackSignature(Connection connection) throws SQLException {
    Entry fallback = readEntry(connection, getFallbackIndex());
    return fallback == null ? null : fallback.signature();
  }

  private void writeEntry(Connection connection, int index, Entry entry) throws SQLException {
    Layout layout = entry.layout();
    Sql.of(
            "DELETE FROM {} WHERE fragment = {}; INSERT INTO {} VALUES ({}, {}, {}, {})",
            sideTable,
            index,
            sideTable,
            index,
            Sql.bind(entry.signature().format(), "text"),
            Sql.bind(entry.checksum(), "numeric"),
            Sql.join(
                ", ",
                Stream.of(
                        layout.relationIds(),
                        layout.columns(),
                        layout.files(),
                        layout.guardVersions())
                    .map(values -> Sql.bindArray(values, "text"))
                    .toList()))
        .execute(connection);
  }

  private boolean mayHaveChanged(Connection connection, Layout earlier) throws SQLException {
    if (!readLayout(connection, Sql.TRUE).keepsRowsOf(earlier)) {
      return true;
    }
    for (String name :
        Sql.of(
                "SELECT id::text FROM {} WHERE id::oid <> ALL({})",
                table.getCatalog().selectDescendants(),
                Sql.bindArray(earlier.relationIds(), "oid"))
            .queryStrings(connection)) {
      if (mayHaveRows(connection, name)) {
        return true;
      }
    }
    return false;
  }

  /** The node's role may be able to read a partition only through its parent. */
  private static boolean mayHaveRows(Connection connection, String name) throws SQLException {
    Sql id = Sql.bind(name, "regclass");
    boolean isReadable =
        Sql.of("SELECT WHERE has_table_privilege({}, 'SELECT')", id).queryExists(connection);
    return (isReadable
            ? Sql.of("SELECT FROM {}", name)
            : Sql.of("SELECT WHERE pg_relation_size({}) > 0", id))
        .queryExists(connection);
  }

  private Layout readLayout(Connection connection, Sql columnCondition) throws SQLException {
    return Sql.of(
            LAYOUT_QUERY,
            table.getCatalog().selectDescendants(),
            Sql.bind(table.getSqlName(), "regclass"),
            columnCondition,
            WriteGuard.selectGuardVersions("id"))
        .queryRows(connection, Layout::read)
        .getFirst();
  }

  /** Returns null if the fragment has no sum yet. */
  private @Nullable Entry readEntry(Connection connection) throws SQLException {
    return readEntry(connection, getFragmentIndex());
  }

  private @Nullable Entry readEntry(Connection connection, int index) throws SQLException {
    FragmentMapping earlierMapping = remapping.findEarlierMapping(table.getMapping());
    List<Entry> entries =
        Sql.of(
                "SELECT relation_ids, columns, files, column_versions, signature, checksum FROM {} WHERE fragment = {}",
                sideTable,
                index)
            .queryRows(
                connection,
                row ->
                    new Entry(
                        Layout.read(row),
                        ChecksumSignature.parse(row.getString(5)).withFieldsOf(earlierMapping),
                        row.getString(6)));
    return entries.isEmpty() ? null : entries.getFirst();
  }

  private int getFallbackIndex() {
    return ~getFragmentIndex();
  }

  private int getFragmentIndex() {
    return table.getMapping().getFragment().index();
  }
}
