package io.docfed.store.jdbc;

import io.docfed.store.jdbc.table.CatalogTable;
import io.docfed.store.jdbc.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the owner's tables apart from the side tables. PostgreSQL's default search path begins with
 * the schema that has the role's name, which is a side schema for the role {@code docfed}. Its
 * tables would hide the owner's, and dropping it would drop the tables that were created there.
 */
final class SearchPath {
  /** The role's schema keeps its position only if it exists and is no side schema. */
  private static final String SETTING =
      """
      SELECT set_config('search_path', array_to_string(CASE
          WHEN '"$user"' <> ALL(path) OR EXISTS (SELECT FROM pg_namespace WHERE nspname = current_user AND NOT {})
          THEN path || fallback ELSE array_remove(path, '"$user"') || fallback || '"$user"'::text END, ', '), false)
      FROM (SELECT regexp_split_to_array(replace(replace(current_setting('search_path'), '"$user"', '$user'), '$user', '"$user"'), ' *, *') AS path,
        {}::text AS fallback) p""";

  private SearchPath() {}

  /** Returns the statement that sets a session's search path. It has no parameter. */
  static Sql formatSetting(PostgresSettings settings) {
    return Sql.of(
        SETTING, matchSideSchema(settings), Sql.quoteLiteral(getFallbackSchema(settings)));
  }

  /** Matches the row of pg_namespace for the side schema of this source or another. */
  private static Sql matchSideSchema(PostgresSettings settings) {
    return Sql.of(
        "(pg_namespace.oid IS NOT DISTINCT FROM to_regnamespace({}) OR {})",
        Sql.quoteLiteral(settings.sideSchema()),
        CatalogTable.matchSideSchema("pg_namespace.oid"));
  }

  /** Returns the quoted schema for the tables of a role that may create none in its search path. */
  private static String getFallbackSchema(PostgresSettings settings) {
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
    if (!names.isEmpty()) {
      return names.getFirst();
    }
    if (!Sql.of("SELECT WHERE has_database_privilege(current_database(), 'CREATE')")
        .queryExists(connection)) {
      return null;
    }
    Sql.of("CREATE SCHEMA {}", getFallbackSchema(settings)).execute(connection);
    return getFallbackSchema(settings);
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
