package io.docfed.store.postgresql;

import com.google.common.collect.ImmutableMap;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.capture.PrimaryProbe;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.store.postgresql.driver.OversizedRowException;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The database of a live source, with the options and the mapping rules of a read-only one. */
public final class MappedDatabase {
  /** The text of values must not depend on the role's or the database's defaults. */
  public static final ImmutableMap<String, String> OUTPUT_SETTINGS =
      ImmutableMap.of(
          "TimeZone", "UTC",
          "DateStyle", "ISO",
          "IntervalStyle", "postgres",
          "bytea_output", "hex",
          "extra_float_digits", "3");

  private static final String READ_SETTINGS =
      OUTPUT_SETTINGS.entrySet().stream()
          .map(setting -> "SET %s = '%s'; ".formatted(setting.getKey(), setting.getValue()))
          .collect(
              Collectors.joining(
                  "", "", "SET statement_timeout = 0; SET idle_session_timeout = 0"));

  /**
   * An amendment yields before an owner's transaction could be chosen to resolve a deadlock. A
   * prepared transaction must survive a failover to a synchronous standby.
   */
  private static final String WRITE_SETTINGS =
      "SET lock_timeout = '100ms'; SET statement_timeout = '5s'; SET idle_in_transaction_session_timeout = '3s'; SET idle_session_timeout = 0"
          + "; SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') IN ('off', 'local')";

  private static final Duration WRITE_SOCKET_TIMEOUT = Duration.ofSeconds(8);

  private final PostgresSettings settings;

  public MappedDatabase(Schema schema, Source source) {
    Source readOnly = LiveSources.toDatabaseSource(source);
    for (String key : List.of("create_tables", "override_constraints", "side_schema")) {
      if (readOnly.store().options().containsKey(key)) {
        throw StoreOptions.of(source).createError(key, "applies only to a managed source");
      }
    }
    settings = PostgresSettings.read(schema, new Shard(0, readOnly, 0));
    if (source.hasPreparedWrites()) {
      settings.mappings().stream()
          .filter(mapping -> !mapping.join().isEmpty())
          .forEach(this::checkWritableJoin);
    }
  }

  /**
   * An amendment locks the header that gives items their identity, and never changes their link.
   */
  private void checkWritableJoin(FragmentMapping items) {
    FragmentMapping header = settings.mappings().getFirst();
    String path = "mapping.%s.join".formatted(items.getFragment().name());
    StoreOptions options = StoreOptions.of(getSource());
    if (!header.view().listsAllDocuments()) {
      throw options.createError(
          path,
          "excludes amendments: true, because a document may lack this source's part of the header");
    }
    for (FieldMapping field : items.fields()) {
      if (!field.isConstant() && items.join().containsKey(field.getName())) {
        throw options.createError(
            path,
            "with amendments: true, no field may map its column %s; remove the field %s"
                .formatted(field.getName(), field.getField().name()));
      }
    }
    for (FieldMapping field : header.fields()) {
      if (!field.isConstant()
          && !field.isComputed()
          && items.join().containsValue(field.getName())) {
        throw options.createError(
            path,
            "an amendment must not set the header's column %s; remove the field %s, or make it nullable and list it under computed_fields"
                .formatted(field.getName(), field.getField().name()));
      }
    }
  }

  public Source getSource() {
    return settings.getSource();
  }

  public List<FragmentMapping> getMappings() {
    return settings.mappings();
  }

  /** Opens a connection that returns all values as text. */
  public Connection connect(Duration socketTimeout) throws SQLException {
    Properties properties = settings.endpoint().getProperties();
    properties.setProperty("binaryTransfer", "false");
    properties.setProperty("socketTimeout", String.valueOf(socketTimeout.toSeconds()));
    return connect(
        properties, READ_SETTINGS + "; SET lock_timeout = '1s'; SET synchronous_commit = local");
  }

  /** Opens a connection in which the owner's triggers and defaults see the owner's settings. */
  public Connection connectForWrites() throws SQLException {
    Properties properties = settings.endpoint().getProperties();
    properties.setProperty("socketTimeout", String.valueOf(WRITE_SOCKET_TIMEOUT.toSeconds()));
    return connect(properties, WRITE_SETTINGS);
  }

  /** Opens a connection as cheaply as possible, for a query that no setting affects. */
  public Connection connectWithoutSettings(Duration socketTimeout) throws SQLException {
    Properties properties = settings.endpoint().getProperties();
    properties.setProperty("socketTimeout", String.valueOf(socketTimeout.toSeconds()));
    return DriverManager.getConnection(settings.endpoint().getDriverUrl(), properties);
  }

  public PrimaryProbe createPrimaryProbe() {
    return RoleQuery.createProbe(settings.endpoint());
  }

  /** Opens a connection for logical replication. */
  public Connection connectForReplication() throws SQLException {
    Properties properties = settings.endpoint().getProperties();
    properties.setProperty("replication", "database");
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("assumeMinServerVersion", "10");
    return connect(properties, READ_SETTINGS + "; SET lock_timeout = 0");
  }

  private Connection connect(Properties properties, String initializationSql) throws SQLException {
    Connection connection =
        DriverManager.getConnection(settings.endpoint().getDriverUrl(), properties);
    try (Statement statement = connection.createStatement()) {
      int version = connection.getMetaData().getDatabaseMajorVersion();
      if (version < 14) {
        throw createError(
            "mode: live needs PostgreSQL 14 or later, but the server has version " + version);
      }
      // A WAL sender decodes each of the owner's transactions within one of its own.
      String timeoutSetting = version < 17 ? "" : "SET transaction_timeout = 0; ";
      statement.execute(
          timeoutSetting
              + Database.formatSessionSettings(settings).text()
              + "; "
              + initializationSql);
      return connection;
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Binds every fragment, in the order of the source's views, or throws SOURCE_ERROR. */
  public List<MappedTable> bindTables(Connection connection) throws SQLException {
    return settings.bindTables(connection);
  }

  /**
   * Applies the change in the connection's transaction, which the caller rolls back. See {@link
   * AffectedDataFinder}.
   */
  public List<UnmappedData> listAffectedData(
      Connection connection,
      List<MappedTable> tables,
      DocumentChange change,
      Function<DocumentChange, List<Sql>> statementWriter)
      throws SQLException {
    return new AffectedDataFinder(settings, connection, tables)
        .listAffectedData(change, statementWriter);
  }

  /** See {@link ExternalCalls#findProblem}. */
  public Optional<String> findExternalCall(Connection connection, List<MappedTable> tables)
      throws SQLException {
    return ExternalCalls.findProblem(connection, settings, tables);
  }

  public void checkNoExternalCalls(Connection connection, List<MappedTable> tables)
      throws SQLException {
    ExternalCalls.checkAbsent(connection, settings, tables);
  }

  public MoveGuard createMoveGuard(List<DocumentChange> removals) {
    return new MoveGuard(settings, removals);
  }

  public List<WriteRule> listWriteRules(Connection connection, List<MappedTable> tables)
      throws SQLException {
    return WriteRuleReader.readRules(connection, settings.schema(), tables);
  }

  public DocfedException translateWriteError(SQLException error) {
    return Database.translateWriteError(settings, error);
  }

  public DocfedException createError(String problem) {
    return settings.createError(problem);
  }

  public DocfedException createUnreachable(String reason) {
    return Database.createUnreachable(settings, reason);
  }

  public DocfedException translateError(SQLException error) {
    OversizedRowException oversized = OversizedRowException.findCause(error);
    return oversized == null
        ? Database.translateError(settings, error)
        : createError(String.valueOf(oversized.getMessage()));
  }
}
