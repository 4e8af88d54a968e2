package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.NAME;
import static io.docfed.server.postgres.PostgresType.NAME_ARRAY;
import static io.docfed.server.postgres.PostgresType.OID;
import static io.docfed.server.postgres.PostgresType.REGCLASS;
import static io.docfed.server.postgres.PostgresType.REGNAMESPACE;
import static io.docfed.server.postgres.PostgresType.REGTYPE;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;
import static io.docfed.server.postgres.PostgresType.VOID;

import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.PostgresProtocol;
import io.docfed.server.postgres.PostgresType;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The system functions of catalog queries. An unknown function fails when it is evaluated. */
final class CatalogFunctions {
  private static final Set<String> WITHOUT_PARENTHESES =
      Set.of(
          "current_catalog",
          "current_role",
          "current_schema",
          "current_user",
          "session_user",
          "user");
  private static final Pattern READ_PRIVILEGE =
      Pattern.compile("(?i)(^|,)\\s*+(select|connect|usage)\\s*+(,|$)");

  private final Compilation compilation;
  private final SystemCatalog catalog;
  private final Casts casts;

  CatalogFunctions(Compilation compilation) {
    this.compilation = compilation;
    catalog = compilation.catalog;
    casts = compilation.casts;
  }

  static boolean hasNoParentheses(String name) {
    return WITHOUT_PARENTHESES.contains(name);
  }

  Operand compileCall(String name, List<Operand> arguments) {
    Operand call = compileIfKnown(name, arguments);
    return call != null
        ? call
        : compilation.createRefusal(
            "the function " + SqlValues.quote(name) + " of " + arguments.size() + " arguments");
  }

  @Nullable Operand compileIfKnown(String name, List<Operand> arguments) {
    String signature = name + "/" + arguments.size();
    Operand call = compileSystemCall(signature, arguments);
    compilation.usesSystemObject |= call != null;
    return call != null ? call : new GeneralFunctions(compilation).compileIfKnown(name, arguments);
  }

  /** Compiles a function that the engine lacks, or returns null. */
  private @Nullable Operand compileSystemCall(String signature, List<Operand> arguments) {
    return switch (signature) {
      case "version/0" ->
          compilation.createConstant(
              TEXT, "PostgreSQL " + PostgresProtocol.SERVER_VERSION + " (docfed)");
      case "current_database/0", "current_catalog/0" ->
          compilation.createConstant(NAME, PostgresProtocol.DATABASE_NAME);
      case "current_schema/0" -> compilation.createConstant(NAME, SystemCatalog.SCHEMA);
      case "current_user/0", "current_role/0", "session_user/0", "user/0" ->
          compilation.createConstant(NAME, catalog.user.name());
      case "pg_backend_pid/0" ->
          compilation.createConstant(INT4, (long) catalog.session.processId());
      case "current_schemas/1" ->
          compilation.createStrictCall(
              NAME_ARRAY,
              arguments,
              List.of(BOOL),
              values ->
                  (Boolean) values.getFirst()
                      ? List.of(SystemTable.PG_CATALOG, SystemCatalog.SCHEMA)
                      : List.of(SystemCatalog.SCHEMA));
      case "current_setting/1", "current_setting/2" ->
          compilation.createStrictCall(TEXT, arguments, List.of(TEXT, BOOL), this::readSetting);
      case "set_config/3" ->
          compilation.createStrictCall(
              TEXT,
              arguments,
              List.of(TEXT, TEXT, BOOL),
              values -> {
                catalog.session.setSetting(
                    (String) values.get(0), (String) values.get(1), (Boolean) values.get(2));
                return catalog.session.getSetting((String) values.get(0));
              });
      // A session holds no locks, and the catalog has no defaults, comments, sizes or temporary
      // objects.
      case "pg_advisory_unlock_all/0" -> compilation.createConstant(VOID, "");
      case "pg_get_expr/2",
          "pg_get_expr/3",
          "pg_get_serial_sequence/2",
          "pg_get_partkeydef/1",
          "obj_description/1",
          "obj_description/2",
          "col_description/2",
          "shobj_description/2" ->
          compilation.createConstant(TEXT, null);
      case "pg_table_size/1",
          "pg_relation_size/1",
          "pg_total_relation_size/1",
          "pg_indexes_size/1",
          "pg_database_size/1" ->
          compilation.createConstant(INT8, null);
      case "pg_size_pretty/1" ->
          compilation.mapOperand(
              TEXT,
              arguments.getFirst(),
              _ -> compilation.createRefusal("pg_size_pretty").evaluate());
      case "pg_my_temp_schema/0" -> compilation.createConstant(OID, 0L);
      case "pg_relation_is_publishable/1", "pg_is_in_recovery/0", "pg_is_other_temp_schema/1" ->
          compilation.createConstant(BOOL, false);
      case "pg_get_userbyid/1" ->
          compilation.createStrictCall(NAME, arguments, List.of(OID), _ -> SystemCatalog.OWNER);
      case "pg_encoding_to_char/1" ->
          compilation.createStrictCall(NAME, arguments, List.of(INT4), _ -> "UTF8");
      case "pg_table_is_visible/1" -> compileVisibility(REGCLASS, arguments);
      case "pg_type_is_visible/1" -> compileVisibility(REGTYPE, arguments);
      case "has_table_privilege/2",
          "has_table_privilege/3",
          "has_any_column_privilege/2",
          "has_any_column_privilege/3" ->
          compilePrivilege(
              casts.cast(arguments.get(arguments.size() - 2), REGCLASS), arguments.getLast());
      case "has_schema_privilege/2", "has_schema_privilege/3" ->
          compilePrivilege(
              casts.cast(arguments.get(arguments.size() - 2), REGNAMESPACE), arguments.getLast());
      case "has_database_privilege/2", "has_database_privilege/3" ->
          compilePrivilege(arguments.get(arguments.size() - 2), arguments.getLast());
      case "to_regclass/1" -> compileLookup(REGCLASS, arguments);
      case "to_regtype/1" -> compileLookup(REGTYPE, arguments);
      case "to_regnamespace/1" -> compileLookup(REGNAMESPACE, arguments);
      case "format_type/2" ->
          compileFormatType(
              casts.coerce(arguments.getFirst(), OID), casts.coerce(arguments.getLast(), INT4));
      case "quote_ident/1" ->
          compilation.createStrictCall(
              TEXT,
              arguments,
              List.of(TEXT),
              values -> Identifiers.quoteIfNeeded((String) values.getFirst()));
      case "quote_literal/1" ->
          compilation.mapOperand(
              TEXT, casts.cast(arguments.getFirst(), TEXT), value -> quoteLiteral((String) value));
      default -> null;
    };
  }

  private @Nullable Object readSetting(List<?> arguments) {
    String name = (String) arguments.getFirst();
    boolean allowsMissing = arguments.getLast().equals(true);
    return allowsMissing
            && catalog.session.listSettingNames().stream().noneMatch(name::equalsIgnoreCase)
        ? null
        : catalog.session.getSetting(name);
  }

  private Operand compileVisibility(PostgresType referenceType, List<Operand> arguments) {
    return compilation.createStrictCall(
        BOOL,
        arguments,
        List.of(OID),
        values ->
            catalog.findObjectName(referenceType, (Long) values.getFirst()) == null ? null : true);
  }

  /** The catalog lists only what the user may read, and nothing can be written. */
  private Operand compilePrivilege(Operand object, Operand privileges) {
    return compilation.createStrictCall(
        BOOL,
        List.of(object, privileges),
        List.of(UNKNOWN, TEXT),
        values -> READ_PRIVILEGE.matcher((String) values.getLast()).find());
  }

  private Operand compileLookup(PostgresType referenceType, List<Operand> arguments) {
    return compilation.createStrictCall(
        referenceType,
        arguments,
        List.of(TEXT),
        values -> catalog.findObject(referenceType, (String) values.getFirst()));
  }

  private Operand compileFormatType(Operand typeOid, Operand modifier) {
    return compilation.mapOperand(
        TEXT,
        typeOid,
        oid -> {
          PostgresType type = PostgresType.findByOid((Long) oid);
          if (type == null) {
            return oid.equals(0L) ? "-" : "???";
          }
          return type.format(modifier.evaluate() instanceof Long value ? value : -1);
        });
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E" : "") + SqlValues.formatLiteral(text.replace("\\", "\\\\"));
  }
}
