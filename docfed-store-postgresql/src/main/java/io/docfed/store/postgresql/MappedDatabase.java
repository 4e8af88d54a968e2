package io.docfed.store.postgresql;

import static java.util.Objects.requireNonNull;

import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.store.postgresql.driver.OversizedRowException;
import io.docfed.store.postgresql.table.MappedTable;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;

/** The database of a live source, with the options and the mapping rules of a read-only one. */
public final class MappedDatabase {
  /** The text of values must not depend on the role's or the database's defaults. */
  private static final String OUTPUT_SETTINGS =
      "SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres'; SET bytea_output = 'hex'"
          + "; SET extra_float_digits = 3; SET statement_timeout = 0; SET idle_session_timeout = 0";

  private final PostgresSettings settings;

  public MappedDatabase(Schema schema, Source source) {
    StoreConfig store = requireNonNull(source.capture()).database();
    for (String key : List.of("create_tables", "override_constraints", "side_schema")) {
      if (store.options().containsKey(key)) {
        throw StoreOptions.of(source).createError(key, "applies only to a managed source");
      }
    }
    Source readOnly =
        new Source(source.name(), source.views(), source.capabilities(), true, 1, 1, store);
    settings = PostgresSettings.read(schema, new Shard(0, readOnly, 0));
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
    return connect(properties, "SET lock_timeout = '1s'; SET synchronous_commit = local");
  }

  /** Opens a connection as cheaply as possible, for a query that no setting affects. */
  public Connection connectWithoutSettings(Duration socketTimeout) throws SQLException {
    Properties properties = settings.endpoint().getProperties();
    properties.setProperty("socketTimeout", String.valueOf(socketTimeout.toSeconds()));
    return DriverManager.getConnection(settings.endpoint().getDriverUrl(), properties);
  }

  /** Opens a connection for logical replication. */
  public Connection connectForReplication() throws SQLException {
    Properties properties = settings.endpoint().getProperties();
    properties.setProperty("replication", "database");
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("assumeMinServerVersion", "10");
    return connect(properties, "SET lock_timeout = 0");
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
      statement.execute(
          String.join(
              "; ",
              Database.formatSessionSettings(settings).text(),
              OUTPUT_SETTINGS,
              initializationSql));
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
