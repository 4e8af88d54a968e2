package io.docfed.store.postgresql;

import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.util.stream.Collectors;

/**
 * Gives a session the settings with which the owner of the first mapped table logs in, so that
 * views, defaults and triggers compute the owner's values. A setting of the session's own role or
 * of its URL takes precedence.
 */
final class OwnerSettings {
  /** The relations {@code owner} and {@code role_settings}, of the owner and the session's role. */
  private static final String RELATIONS =
      """
      WITH owner AS (SELECT r.oid, rolname FROM pg_class c JOIN pg_roles r ON r.oid = relowner
          WHERE c.oid = to_regclass({}) AND rolcanlogin AND rolname <> session_user),
        role_settings AS (SELECT DISTINCT ON (1, 2) r.rolname <> session_user AS is_owner,
            lower(split_part(entry, '=', 1)) AS key, substr(entry, strpos(entry, '=') + 1) AS value
          FROM owner JOIN pg_roles r ON r.rolname IN (owner.rolname, session_user)
            JOIN pg_db_role_setting ON setrole = r.oid, unnest(setconfig) entry
          WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          ORDER BY 1, 2, setdatabase DESC)""";

  private static final String VALUE_SETTINGS =
      """
      {} SELECT set_config(name, value, false) FROM role_settings JOIN pg_settings ON lower(name) = key
      WHERE is_owner AND source NOT IN ('user', 'database user', 'client')
        AND key IN ('timezone', 'timezone_abbreviations', 'datestyle', 'intervalstyle', 'extra_float_digits',
          'bytea_output', 'xmlbinary', 'xmloption', 'lc_monetary', 'lc_numeric', 'lc_time', 'default_text_search_config',
          'standard_conforming_strings', 'array_nulls', 'transform_null_equals', 'quote_all_identifiers')""";

  /** Puts the owner's schemas first, except one that would hide a mapped table. */
  private static final String SEARCH_PATH =
      """
      {} SELECT set_config('search_path', array_to_string(ARRAY(
          SELECT quote_ident(nspname)
          FROM regexp_split_to_table(coalesce((SELECT value FROM role_settings WHERE key = 'search_path'),
              (SELECT reset_val FROM pg_settings WHERE name = 'search_path')), ' *, *') WITH ORDINALITY p(element, n)
            JOIN pg_namespace ON nspname = CASE WHEN btrim(element, '"') = '$user' THEN owner.rolname::text
              WHEN element LIKE '"%' THEN btrim(element, '"') ELSE lower(element) END
          WHERE NOT EXISTS (SELECT FROM pg_class c
            WHERE relnamespace = pg_namespace.oid AND relname IN ({}) AND NOT pg_table_is_visible(c.oid))
          ORDER BY n) || current_setting('search_path'), ', '), false)
      FROM owner WHERE NOT EXISTS (SELECT FROM role_settings WHERE key = 'search_path' AND NOT is_owner)""";

  private OwnerSettings() {}

  /** Returns statements without parameters, which must follow {@link SearchPath#formatSetting}. */
  static Sql formatStatements(PostgresSettings settings) {
    Sql relations =
        Sql.of(
            RELATIONS,
            Sql.quoteLiteral(CatalogTable.quoteTableName(settings.mappings().getFirst().name())));
    Sql valueSettings = Sql.of(VALUE_SETTINGS, relations);
    // The search path also decides where missing tables are created.
    if (settings.createsTables()) {
      return valueSettings;
    }
    String tableNames =
        settings.mappings().stream()
            .map(mapping -> Sql.quoteLiteral(mapping.name()))
            .collect(Collectors.joining(", "));
    return Sql.of("{}; {}", valueSettings, Sql.of(SEARCH_PATH, relations, tableNames));
  }
}
