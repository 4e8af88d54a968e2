package io.docfed.store.postgresql;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.CatalogVersion;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A shard's {@code store.options}.
 *
 * @param sideSchema the quoted name of the schema that holds the side tables of managed mode
 * @param overridesConstraints whether a refused commit gets a {@link ConstraintOverride}, which
 *     keeps the source available. Off by default, because it skips the owner's triggers and leaves
 *     rows that violate the owner's constraints; turn it on if the owner agrees. See
 *     journal/owners-data.md
 * @param transactionalFunctions the names of the functions that {@link ExternalCalls} skips
 */
record PostgresSettings(
    Schema schema,
    Shard shard,
    Endpoint endpoint,
    int poolSize,
    String sideSchema,
    boolean createsTables,
    boolean overridesConstraints,
    List<String> transactionalFunctions,
    List<FragmentMapping> mappings) {
  private static final String SHARD_PLACEHOLDER = "{shard}";
  private static final String SOURCE_PLACEHOLDER = "{source}";

  static PostgresSettings read(Schema schema, Shard shard) {
    Source source = shard.source();
    StoreOptions options = StoreOptions.of(source);
    Optional<Supplier<String>> password = options.findSecretSupplier("password");
    options.checkKeys(
        List.of(
            "url",
            "user",
            "password_file",
            "password_env",
            "pool_size",
            "side_schema",
            "time_zone",
            "create_tables",
            "override_constraints",
            ExternalCalls.OPTION,
            "mapping"));
    String url = options.getString("url");
    if (source.getShardCount() > 1 && !url.contains(SHARD_PLACEHOLDER)) {
      throw options.createError(
          "url", "each shard needs its own database; put " + SHARD_PLACEHOLDER + " in the URL");
    }
    url =
        url.replace(SHARD_PLACEHOLDER, String.valueOf(shard.number()))
            .replace(SOURCE_PLACEHOLDER, source.name());
    Optional<String> problem = Endpoint.findUrlProblem(url);
    if (problem.isPresent()) {
      throw options.createError("url", problem.get());
    }
    boolean createsTables = options.getBoolean("create_tables", false);
    if (createsTables && source.readOnly()) {
      throw options.createError("create_tables", "a read-only source creates nothing");
    }
    Endpoint endpoint =
        new Endpoint(url, options.findString("user").orElse(null), password.orElse(null));
    return new PostgresSettings(
        schema,
        shard,
        source.readOnly() ? endpoint.withReadOnlyRole() : endpoint,
        options.getInt("pool_size", 8, 1, 256),
        Sql.quoteName(options.findString("side_schema").orElse("docfed")),
        createsTables,
        options.getBoolean("override_constraints", false),
        options.getStringList(ExternalCalls.OPTION),
        FragmentMapping.readAll(schema, source, source.readOnly()));
  }

  Source getSource() {
    return shard.source();
  }

  String getSideTable(String name) {
    return sideSchema + "." + name;
  }

  DocfedException createError(String problem) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR, "source %s: %s".formatted(getSource(), problem));
  }

  /** Read it before {@link #bindTables}, so that a change in between is detected later. */
  CatalogVersion readCatalogVersion(Connection connection) throws SQLException {
    return CatalogVersion.read(connection, Lists.transform(mappings, FragmentMapping::name));
  }

  /** Binds every fragment, in the order of the source's views, or throws SOURCE_ERROR. */
  List<MappedTable> bindTables(Connection connection) throws SQLException {
    checkEncoding(connection);
    List<MappedTable> tables = new ArrayList<>();
    for (FragmentMapping mapping : mappings) {
      tables.add(bindTable(mapping, findTable(connection, mapping), tables));
    }
    return tables;
  }

  void checkEncoding(Connection connection) throws SQLException {
    String encoding = Sql.of("SHOW server_encoding").queryStrings(connection).getFirst();
    if (!encoding.equals("UTF8")) {
      throw createError("the database's encoding is " + encoding + ", and must be UTF8");
    }
  }

  /** Throws SOURCE_ERROR if the mapping names no relation that the source can use. */
  CatalogTable findTable(Connection connection, FragmentMapping mapping) throws SQLException {
    CatalogTable table = CatalogTable.find(connection, mapping.name());
    if (table == null) {
      throw createError(
          "the database has no table \"%s\" for %s"
              .formatted(mapping.name(), mapping.getFragment()));
    }
    if (!table.isTable() && !getSource().readOnly()) {
      throw createError(mapping.name() + " is not a table, which only a read-only source allows");
    }
    return table;
  }

  MappedTable bindTable(
      FragmentMapping mapping, CatalogTable table, List<MappedTable> earlierTables) {
    return new MappedTable(
        mapping,
        table,
        getSource().readOnly() ? null : getSideTable(SideTables.DOCUMENTS),
        earlierTables.stream().filter(MappedTable::isHeader).findFirst().orElse(null));
  }
}
