package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the owner's tables apart from the side tables. PostgreSQL's default search path begins with
 * the schema that has the role's name, which is a side schema for the role {@code docfed}. Its
 * tables would hide the owner's, and dropping it would drop the tables that were created there.
 */
final class SearchPath {
  /**
   * The role's schema keeps its position if it is no side schema, or holds a mapped relation. The
   * fallback schema comes first once it holds a managed table, which nothing may hide.
   */
  private static final String SETTING =
      """
      SELECT set_config('search_path', array_to_string(
        ARRAY(SELECT fallback FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
          WHERE tgname = '{}' AND relnamespace = to_regnamespace(fallback) LIMIT 1)
        || CASE WHEN '"$user"' <> ALL(path) OR EXISTS (SELECT FROM pg_namespace WHERE nspname = current_user
            AND (NOT {} OR EXISTS (SELECT FROM pg_class WHERE relnamespace = pg_namespace.oid AND relname IN ({})
              AND NOT (relname IN ('state', 'journal', 'documents', 'loads', 'checksums') AND {}))))
          THEN path || fallback ELSE array_remove(path, '"$user"') || fallback || '"$user"'::text END, ', '), false)
      FROM (SELECT regexp_split_to_array(replace(replace(current_setting('search_path'), '"$user"', '$user'), '$user', '"$user"'), ' *, *') AS path,
        {}::text AS fallback) p""";

  private SearchPath() {}

  /**
   * Returns the statement that sets a session's search path. It has no parameter, and can be
   * repeated.
   */
  static Sql formatSetting(PostgresSettings settings) {
    Sql hasSideTables = CatalogTable.matchSideSchema("pg_namespace.oid");
    return Sql.of(
        SETTING,
        WriteGuard.GUARD_TRIGGER,
        settings.getSource().readOnly() ? hasSideTables : matchSideSchema(settings),
        settings.mappings().stream()
            .map(mapping -> Sql.quoteLiteral(mapping.name()))
            .collect(Collectors.joining(", ")),
        hasSideTables,
        Sql.quoteLiteral(getFallbackSchema(settings)));
  }

  /** Matches the row of pg_namespace for the side schema of this source or another. */
  private static Sql matchSideSchema(PostgresSettings settings) {
    return Sql.of(
        "(pg_namespace.oid IS NOT DISTINCT FROM to_regnamespace({}) OR {})",
        Sql.quoteLiteral(settings.sideSchema()),
        CatalogTable.matchSideSchema("pg_namespace.oid"));
  }

  /**
   * Returns the quoted schema for tables that would otherwise be in a side schema, or have none.
   */
  static String getFallbackSchema(PostgresSettings settings) {
    return settings.sideSchema().replaceFirst("\"$", "_data\"");
  }

  /**
   * Returns the quoted schema for a table whose name has none, and creates it if needed. Returns
   * null if the role may create tables only in a side schema.
   */
  static @Nullable String resolveTableSchema(Connection connection, PostgresSettings settings)
      throws SQLException {
    List<String> names =
        Sql.of(
                "SELECT quote_ident(name) FROM unnest(current_schemas(false)) WITH ORDINALITY s(name, n)"
                    + " JOIN pg_namespace ON nspname = name WHERE has_schema_privilege(oid, 'CREATE') AND NOT {} ORDER BY n",
                matchSideSchema(settings))
            .queryStrings(connection);
    // Roles with side schemas of their own may create tables of one name in one database.
    boolean prefersFallback =
        names.isEmpty()
            || Sql.of(
                    "SELECT FROM pg_namespace WHERE nspname = current_user AND {}",
                    matchSideSchema(settings))
                .queryExists(connection);
    String fallback = prefersFallback ? resolveFallbackSchema(connection, settings) : null;
    return fallback != null || names.isEmpty() ? fallback : names.getFirst();
  }

  /**
   * Returns the source's own schema for tables, and creates it if needed. Returns null if the role
   * may not.
   */
  static @Nullable String resolveFallbackSchema(Connection connection, PostgresSettings settings)
      throws SQLException {
    String name = getFallbackSchema(settings);
    Sql schemaId = Sql.of("to_regnamespace({})", Sql.bind(name, "text"));
    if (!Sql.of(
            "SELECT WHERE coalesce(has_schema_privilege({}, 'CREATE'), has_database_privilege(current_database(), 'CREATE'))",
            schemaId)
        .queryExists(connection)) {
      return null;
    }
    if (Sql.of("SELECT WHERE {} IS NULL", schemaId).queryExists(connection)) {
      Sql.of("CREATE SCHEMA {}", name).execute(connection);
    }
    return name;
  }

  /** Returns the name of the side schema that holds the table, or null if none does. */
  static @Nullable String findSideSchema(
      Connection connection, PostgresSettings settings, CatalogTable table) throws SQLException {
    return Sql.of(
            "SELECT nspname FROM {} JOIN pg_class c ON c.oid = id JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE {}",
            table.selectDescendants(),
            matchSideSchema(settings))
        .queryStrings(connection)
        .stream()
        .findFirst()
        .orElse(null);
  }
}
