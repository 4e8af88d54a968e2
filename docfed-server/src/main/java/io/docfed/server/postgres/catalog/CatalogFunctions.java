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

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.PostgresProtocol;
import io.docfed.server.postgres.PostgresType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The scalar functions of catalog queries. An unknown one fails when it is evaluated. */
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
    String signature = name + "/" + arguments.size();
    Operand call = compileSystemCall(signature, arguments);
    compilation.usesSystemObject |= call != null;
    call = call != null ? call : compileGeneralCall(signature, arguments);
    if (call == null && name.equals("coalesce") && !arguments.isEmpty()) {
      List<Operand> choices = casts.unify(arguments);
      call =
          compilation.createOperand(
              choices.getFirst().type(),
              () ->
                  choices.stream()
                      .map(Operand::evaluate)
                      .filter(Objects::nonNull)
                      .findFirst()
                      .orElse(null));
    }
    return call != null
        ? call
        : compilation.createRefusal(
            "the function " + SqlValues.quote(name) + " of " + arguments.size() + " arguments");
  }

  /** Compiles a function that the engine lacks, or returns null. */
  private @Nullable Operand compileSystemCall(String signature, List<Operand> arguments) {
    return switch (signature) {
      case "version/0" ->
          createConstant(TEXT, "PostgreSQL " + PostgresProtocol.SERVER_VERSION + " (docfed)");
      case "current_database/0", "current_catalog/0" ->
          createConstant(NAME, PostgresProtocol.DATABASE_NAME);
      case "current_schema/0" -> createConstant(NAME, SystemCatalog.SCHEMA);
      case "current_user/0", "current_role/0", "session_user/0", "user/0" ->
          createConstant(NAME, catalog.user.name());
      case "current_schemas/1" ->
          createStrict(
              NAME_ARRAY,
              arguments,
              List.of(BOOL),
              values ->
                  (Boolean) values.getFirst()
                      ? List.of(SystemTable.PG_CATALOG, SystemCatalog.SCHEMA)
                      : List.of(SystemCatalog.SCHEMA));
      case "current_setting/1", "current_setting/2" ->
          createStrict(TEXT, arguments, List.of(TEXT, BOOL), this::readSetting);
      case "set_config/3" ->
          createStrict(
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
      case "pg_advisory_unlock_all/0" -> createConstant(VOID, "");
      case "pg_get_expr/2",
          "pg_get_expr/3",
          "pg_get_serial_sequence/2",
          "pg_get_partkeydef/1",
          "obj_description/1",
          "obj_description/2",
          "col_description/2",
          "shobj_description/2" ->
          createConstant(TEXT, null);
      case "pg_table_size/1",
          "pg_relation_size/1",
          "pg_total_relation_size/1",
          "pg_indexes_size/1",
          "pg_database_size/1" ->
          createConstant(INT8, null);
      case "pg_size_pretty/1" ->
          compilation.mapOperand(
              TEXT,
              arguments.getFirst(),
              _ -> compilation.createRefusal("pg_size_pretty").evaluate());
      case "pg_my_temp_schema/0" -> createConstant(OID, 0L);
      case "pg_relation_is_publishable/1", "pg_is_in_recovery/0", "pg_is_other_temp_schema/1" ->
          createConstant(BOOL, false);
      case "pg_get_userbyid/1" ->
          createStrict(NAME, arguments, List.of(OID), _ -> SystemCatalog.OWNER);
      case "pg_encoding_to_char/1" -> createStrict(NAME, arguments, List.of(INT4), _ -> "UTF8");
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
          createStrict(
              TEXT,
              arguments,
              List.of(TEXT),
              values -> Names.quoteIfNeeded((String) values.getFirst()));
      case "quote_literal/1" ->
          compilation.mapOperand(
              TEXT, casts.cast(arguments.getFirst(), TEXT), value -> quoteLiteral((String) value));
      default -> null;
    };
  }

  private @Nullable Operand compileGeneralCall(String signature, List<Operand> arguments) {
    return switch (signature) {
      case "nullif/2" -> {
        List<Operand> pair = casts.unify(arguments);
        yield compilation.mapOperand(
            pair.getFirst().type(),
            pair.getFirst(),
            value -> value.equals(pair.getLast().evaluate()) ? null : value);
      }
      case "lower/1" -> callEngine(ScalarFunction.LOWER, TEXT, arguments, List.of(TEXT));
      case "upper/1" -> callEngine(ScalarFunction.UPPER, TEXT, arguments, List.of(TEXT));
      case "length/1", "char_length/1" ->
          callEngine(ScalarFunction.LENGTH, INT4, arguments, List.of(TEXT));
      // With a text argument, substring takes a regular expression.
      case "substring/2", "substring/3", "substr/2", "substr/3" ->
          Casts.isInteger(arguments.get(1).type())
              ? callEngine(ScalarFunction.SUBSTRING, TEXT, arguments, List.of(TEXT, INT4, INT4))
              : null;
      case "replace/3" ->
          callEngine(ScalarFunction.REPLACE, TEXT, arguments, List.of(TEXT, TEXT, TEXT));
      case "strpos/2" -> callEngine(ScalarFunction.STRPOS, INT4, arguments, List.of(TEXT, TEXT));
      case "split_part/3" ->
          callEngine(ScalarFunction.SPLIT_PART, TEXT, arguments, List.of(TEXT, TEXT, INT4));
      case "array_length/2", "array_upper/2", "array_lower/2" ->
          createStrict(
              INT4,
              arguments,
              List.of(UNKNOWN, INT4),
              values -> {
                long size = Casts.getElements(values.getFirst()).size();
                return size == 0 || !values.getLast().equals(1L)
                    ? null
                    : (Object) (signature.equals("array_lower/2") ? 1L : size);
              });
      case "array_to_string/2" ->
          createStrict(TEXT, arguments, List.of(UNKNOWN, TEXT), this::joinElements);
      default -> null;
    };
  }

  private Operand createConstant(PostgresType type, @Nullable Object value) {
    return compilation.createOperand(type, () -> value);
  }

  /** Returns a call that is null if an argument is. The parameter type UNKNOWN accepts any. */
  private Operand createStrict(
      PostgresType resultType,
      List<Operand> arguments,
      List<PostgresType> parameterTypes,
      Function<List<?>, @Nullable Object> body) {
    List<Operand> converted = new ArrayList<>(arguments);
    for (int i = 0; i < converted.size(); i++) {
      if (parameterTypes.get(i) != UNKNOWN) {
        converted.set(i, casts.coerce(converted.get(i), parameterTypes.get(i)));
      }
    }
    return compilation.createOperand(
        resultType,
        () -> {
          List<@Nullable Object> values = Operand.evaluateAll(converted);
          return values.contains(null) ? null : body.apply(values);
        });
  }

  private Operand callEngine(
      ScalarFunction function,
      PostgresType resultType,
      List<Operand> arguments,
      List<PostgresType> parameterTypes) {
    return createStrict(
        resultType,
        arguments,
        parameterTypes,
        compilation.createEngineFunction(
            parameterTypes.subList(0, arguments.size()),
            operands -> new Expression.Call(function, operands, resultType.dataType())));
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
    return createStrict(
        BOOL,
        arguments,
        List.of(OID),
        values ->
            catalog.findObjectName(referenceType, (Long) values.getFirst()) == null ? null : true);
  }

  /** The catalog lists only what the user may read, and nothing can be written. */
  private Operand compilePrivilege(Operand object, Operand privileges) {
    return createStrict(
        BOOL,
        List.of(object, privileges),
        List.of(UNKNOWN, TEXT),
        values -> READ_PRIVILEGE.matcher((String) values.getLast()).find());
  }

  private Operand compileLookup(PostgresType referenceType, List<Operand> arguments) {
    return createStrict(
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

  private String joinElements(List<?> arguments) {
    List<?> elements = Casts.getElements(arguments.getFirst());
    String separator = (String) arguments.getLast();
    compilation.charge((long) elements.size() * separator.length());
    return elements.stream()
        .filter(Objects::nonNull)
        .map(Casts::formatOutput)
        .collect(Collectors.joining(separator));
  }
}
