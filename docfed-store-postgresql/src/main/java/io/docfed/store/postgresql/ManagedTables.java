package io.docfed.store.postgresql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.mapping.Remapping;
import io.docfed.store.postgresql.table.CatalogVersion;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * The owner's tables, bound to their current definitions. A changed type or collation can make a
 * statement inexact without making it fail, and an owner can change rows while the guards are
 * disabled. So every read ends, and every write begins, with a condition that fails it after any
 * DDL. Thread-safe.
 */
final class ManagedTables {
  private static final String DIVISION_BY_ZERO = "22012";

  /**
   * The tables as of one version of their definitions.
   *
   * @param versionCall an expression whose value is versionText until the definitions change
   * @param precondition true, or an error if the definitions have changed
   */
  record Binding(
      String versionCall,
      String versionText,
      List<MappedTable> tables,
      Sql precondition,
      ReadPipeline pipeline,
      OwnerSequences sequences)
      implements PostgresStore.Binding {}

  private final PostgresSettings settings;
  private final WriterSession writer;

  /**
   * Fails a statement if pg_restore has replaced the tables while the server kept running. The
   * planner evaluates it, and plans again when the table is dropped, so an execution has no added
   * cost.
   */
  private final Sql sameStateCondition;

  /** By fragment index, as of the opening of the store. See {@link TableChecksums}. */
  private final Map<Integer, ChecksumSignature> fallbackSignatures = new HashMap<>();

  private volatile Binding binding;

  /** Installs the side tables and the guard, and verifies the rows, in the writer's transaction. */
  ManagedTables(
      PostgresSettings settings, WriterSession writer, Connection connection, Remapping remapping)
      throws SQLException {
    this.settings = settings;
    this.writer = writer;
    SideTables.install(connection, settings);
    String stateId = Sql.quoteLiteral(settings.getSideTable(SideTables.STATE)) + "::regclass::oid";
    sameStateCondition =
        requireEqual(stateId, Sql.of("SELECT {}::bigint", stateId).queryLong(connection) + "::oid");
    SideTables.adoptTables(connection, settings, settings.bindTables(connection));
    SearchPath.formatSetting(settings).execute(connection);
    binding = bindTables(connection);
    boolean hasEarlierColumns = true;
    for (MappedTable table : binding.tables()) {
      hasEarlierColumns &=
          new TableChecksums(settings, table, remapping).hasEarlierColumns(connection);
    }
    for (MappedTable table : binding.tables()) {
      TableChecksums checksums = new TableChecksums(settings, table, remapping);
      checksums.verifyRows(connection, hasEarlierColumns);
      ChecksumSignature fallback = checksums.readFallbackSignature(connection);
      if (fallback != null) {
        fallbackSignatures.put(table.getMapping().getFragment().index(), fallback);
      }
    }
  }

  TableChecksums createChecksums(MappedTable table) {
    return new TableChecksums(
        settings,
        table,
        Remapping.NONE,
        fallbackSignatures.get(table.getMapping().getFragment().index()));
  }

  private static Sql requireEqual(String actual, String expected) {
    return Sql.of("1 / ({} = {})::int = 1", actual, expected);
  }

  private Binding bindTables(Connection connection) throws SQLException {
    CatalogVersion version = settings.readCatalogVersion(connection);
    String text =
        version.text()
            + " "
            + Objects.toString(
                SideTables.selectStorageVersion(version.arguments())
                    .queryStrings(connection)
                    .getFirst(),
                "");
    String call =
        settings.getSideTable("read_catalog_version")
            + "("
            + String.join(", ", version.arguments())
            + ")";
    Sql precondition = Sql.and(sameStateCondition, requireEqual(call, Sql.quoteLiteral(text)));
    List<MappedTable> tables = settings.bindTables(connection);
    return new Binding(
        call,
        text,
        tables,
        precondition,
        new ReadPipeline(writer.getDatabase(), () -> precondition),
        OwnerSequences.read(connection, tables));
  }

  Binding getBinding() {
    return binding;
  }

  List<MappedTable> list() {
    return binding.tables();
  }

  /** Returns the precondition of a statement that needs only side tables. */
  Sql getSameStateCondition() {
    return sameStateCondition;
  }

  /** Runs the action, and again with a new binding if it has failed because of DDL. */
  @CanIgnoreReturnValue
  <T> T callWithBinding(Function<Binding, T> action) {
    while (true) {
      Binding used = binding;
      try {
        return action.apply(used);
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.SOURCE_ERROR || !(e.getCause() instanceof SQLException)) {
          throw e;
        }
        refreshBinding();
        if (binding.equals(used)) {
          throw e;
        }
      }
    }
  }

  /**
   * Checks the guards, and adapts to DDL that has changed no row. If it has, or if that takes a
   * long scan to decide, this throws SOURCE_UNREACHABLE, so that the node opens the store again.
   */
  void refreshBinding() {
    try {
      writer.commit(
          connection -> {
            Sql.of("SELECT {}", sameStateCondition).execute(connection);
            WriteGuard.checkGuards(connection, settings);
            if (!Sql.of("SELECT {}", binding.versionCall())
                .queryStrings(connection)
                .contains(binding.versionText())) {
              adaptBinding(connection);
            }
            return true;
          });

    } catch (DocfedException e) {
      if (e.getCause() instanceof SQLException cause
          && List.of(DIVISION_BY_ZERO, "42P01", "3F000", "42883").contains(cause.getSQLState())) {
        // The other states mean a missing table, schema or function.
        throw writer.invalidate("its tables were dropped or replaced");
      }
      throw e;
    }
  }

  private void adaptBinding(Connection connection) throws SQLException {
    for (MappedTable table : settings.bindTables(connection)) {
      WriteGuard.repairGuards(connection, settings, table);
    }
    Binding next = bindTables(connection);
    for (MappedTable table : next.tables()) {
      TableChecksums checksums = createChecksums(table);
      if (checksums.needsLongScan(connection)) {
        throw writer.invalidate(
            "table %s was altered, so the node verifies its rows".formatted(table.getSqlName()));
      }

      checksums.verifyRows(connection, false);
    }
    binding = next;
  }
}
