package io.docfed.store.postgresql;

import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens the stores of type {@code postgresql}. */
public final class PostgresStoreProvider implements StoreProvider {
  public static final String TYPE = "postgresql";

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public Store open(Schema schema, Shard shard, Path directory, boolean durable) {
    return openRemapped(schema, shard, directory, Remapping.NONE);
  }

  @Override
  public Store openRemapped(Schema schema, Shard shard, Path directory, Remapping remapping) {
    PostgresSettings settings = PostgresSettings.read(schema, shard);
    return shard.source().readOnly()
        ? ReadOnlyStore.open(settings, directory)
        : ManagedStore.open(settings, directory, remapping);
  }

  @Override
  public List<String> listManagedOptions() {
    return List.of("create_tables");
  }

  @Override
  public List<String> checkSource(Schema schema, Shard shard, boolean scansValues) {
    PostgresSettings settings = PostgresSettings.read(schema, shard);
    return Database.callDirectly(
        settings, connection -> new SourceCheck(settings, connection).run(scansValues));
  }

  @Override
  public boolean isDatabaseEmpty(Schema schema, Shard shard) {
    PostgresSettings settings = PostgresSettings.read(schema, shard);
    return Database.callDirectly(
        settings,
        connection -> {
          for (MappedTable table : bindExistingTables(connection, settings)) {
            if (SideTables.hasRows(connection, table)) {
              return false;
            }
          }
          if (!SideTables.checkState(connection, settings)) {
            return true;
          }
          WriteGuard.checkGuards(connection, settings);
          return Sql.of(
                  "SELECT FROM {} WHERE position = 0", settings.getSideTable(SideTables.STATE))
              .queryExists(connection);
        });
  }

  @Override
  public byte @Nullable [] readJournalRecord(Schema schema, Shard shard, String key) {
    PostgresSettings settings = PostgresSettings.read(schema, shard);
    Sql query =
        Sql.of(
            "SELECT value FROM {} WHERE key = {}",
            settings.getSideTable(SideTables.JOURNAL),
            Sql.bind(key, "text"));
    List<byte[]> values =
        Database.callDirectly(
            settings,
            connection ->
                SideTables.checkState(connection, settings)
                    ? query.queryRows(connection, row -> row.getBytes(1))
                    : List.of());
    return values.isEmpty() ? null : values.getFirst();
  }

  @Override
  public void resetSideState(Schema schema, Shard shard, Map<String, byte[]> journalRecords) {
    SideTableReset.run(PostgresSettings.read(schema, shard), journalRecords);
  }

  @Override
  public void releaseDatabase(Schema schema, Shard shard) {
    SideTableReset.release(PostgresSettings.read(schema, shard));
  }

  @Override
  public void releaseClosedDatabase(Schema schema, Shard shard) {
    releaseDatabase(schema, shard);
  }

  @Override
  public Map<Integer, List<String>> listRequiredColumns(Schema schema, Shard shard) {
    PostgresSettings settings = PostgresSettings.read(schema, shard);
    return Database.callDirectly(
        settings,
        connection -> {
          Map<Integer, List<String>> namesByFragment = new HashMap<>();
          for (MappedTable table : bindExistingTables(connection, settings)) {
            namesByFragment.put(
                table.getMapping().getFragment().index(),
                ManagedModeCheck.listRequiredColumns(connection, table));
          }
          return namesByFragment;
        });
  }

  @Override
  public boolean canHoldUnmappedData(Schema schema, Shard shard) {
    PostgresSettings settings = PostgresSettings.read(schema, shard);
    return Database.callDirectly(
        settings,
        connection ->
            !UnmappedColumn.listAll(connection, bindExistingTables(connection, settings))
                .isEmpty());
  }

  /** Omits the tables that {@code create_tables} has yet to create. */
  private static List<MappedTable> bindExistingTables(
      Connection connection, PostgresSettings settings) throws SQLException {
    List<MappedTable> tables = new ArrayList<>();
    for (FragmentMapping mapping : settings.mappings()) {
      CatalogTable table = CatalogTable.find(connection, mapping.name());
      if (table != null) {
        String documentTable = settings.getSideTable(SideTables.DOCUMENTS);
        tables.add(new MappedTable(mapping, table, documentTable, null));
      }
    }
    return tables;
  }
}
