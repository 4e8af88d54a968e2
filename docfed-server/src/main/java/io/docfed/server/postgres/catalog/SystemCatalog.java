package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.INT2;
import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.NAME;
import static io.docfed.server.postgres.PostgresType.OID;
import static io.docfed.server.postgres.PostgresType.REGCLASS;
import static io.docfed.server.postgres.PostgresType.REGNAMESPACE;
import static io.docfed.server.postgres.PostgresType.REGPROC;
import static io.docfed.server.postgres.PostgresType.REGTYPE;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;
import static io.docfed.server.postgres.PostgresType.VOID;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableBiMap;
import io.docfed.mediator.access.Principal;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.PostgresProtocol;
import io.docfed.server.postgres.PostgresType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the system tables, as one user sees them: hidden fields are not listed. */
public final class SystemCatalog {
  static final String OWNER = "docfed";
  static final String SCHEMA = "public";
  private static final String DATABASE = PostgresProtocol.DATABASE_NAME;
  private static final int OWNER_OID = 10;
  private static final int TABLESPACE_OID = 1663;
  private static final int UTF8_ENCODING = 6;
  private static final int FIRST_TABLE_OID = 16_384;
  private static final ImmutableBiMap<String, Long> SCHEMA_OIDS =
      ImmutableBiMap.of(SystemTable.PG_CATALOG, 11L, SCHEMA, 2200L);

  /** Drivers recognize an array type by this input function. */
  private static final ImmutableBiMap<String, Long> FUNCTION_OIDS =
      ImmutableBiMap.of("array_in", 750L);

  /** A table of documents or items. */
  private record Table(long oid, String name, List<Attribute> attributes) {}

  /** The type of a collection is null. */
  private record Attribute(int number, String name, @Nullable DataType dataType, boolean nullable) {
    PostgresType getType() {
      return PostgresType.of(dataType);
    }
  }

  final Principal user;
  final SessionState session;
  private final Supplier<List<Table>> tables;
  private final Map<Long, List<List<@Nullable Object>>> rowsByTableOid = new HashMap<>();

  public SystemCatalog(Schema schema, Principal user, SessionState session) {
    this.user = user;
    this.session = session;
    tables =
        Suppliers.memoize(
            () -> {
              DocumentAccess access = user.policy().compile(schema);
              return schema.fragments().stream()
                  .filter(access::isVisible)
                  .map(fragment -> createTable(access, fragment))
                  .toList();
            });
  }

  private static Table createTable(DocumentAccess access, Fragment fragment) {
    Schema schema = access.getSchema();
    List<Attribute> columns = new ArrayList<>();
    columns.add(new Attribute(1, schema.identityName(), schema.identityType(), false));
    fragment.getDeclaredFields().stream()
        .filter(access::isVisible)
        .forEach(
            field ->
                columns.add(
                    new Attribute(
                        columns.size() + 1, field.name(), field.type(), field.mayReadAsNull())));
    if (fragment.isHeader()) {
      access
          .getVisibleCollections()
          .forEach(
              collection ->
                  columns.add(new Attribute(columns.size() + 1, collection.name(), null, true)));
      columns.add(
          new Attribute(
              columns.size() + 1, Schema.VERSION_FIELD.name(), Schema.VERSION_FIELD.type(), true));
    }
    return new Table(FIRST_TABLE_OID + (long) fragment.index(), fragment.name(), columns);
  }

  List<List<@Nullable Object>> getRows(SystemTable table) {
    return rowsByTableOid.computeIfAbsent(
        table.oid(), _ -> listValues(table.name()).map(table::createRow).toList());
  }

  /** A system table without counterpart here, such as pg_trigger, is empty. */
  private Stream<Map<String, Object>> listValues(String tableName) {
    return switch (tableName) {
      case "pg_class" -> tables.get().stream().map(SystemCatalog::describeClass);
      case "pg_attribute" -> mapAttributes(SystemCatalog::describeAttribute);
      case "pg_type" -> Arrays.stream(PostgresType.values()).map(SystemCatalog::describeType);
      case "pg_tables" ->
          tables.get().stream()
              .map(
                  table ->
                      Map.of("schemaname", SCHEMA, "tablename", table.name(), "tableowner", OWNER));
      case "pg_namespace" ->
          SCHEMA_OIDS.entrySet().stream()
              .map(
                  entry ->
                      Map.of(
                          "oid",
                          entry.getValue(),
                          "nspname",
                          entry.getKey(),
                          "nspowner",
                          OWNER_OID));
      case "pg_database" ->
          Stream.of(
              Map.of(
                  "oid",
                  1,
                  "datname",
                  DATABASE,
                  "datdba",
                  OWNER_OID,
                  "encoding",
                  UTF8_ENCODING,
                  "datcollate",
                  "C",
                  "datctype",
                  "C",
                  "datlocprovider",
                  "c",
                  "datallowconn",
                  true,
                  "datconnlimit",
                  -1,
                  "dattablespace",
                  TABLESPACE_OID));
      case "pg_tablespace" ->
          Stream.of(Map.of("oid", TABLESPACE_OID, "spcname", "pg_default", "spcowner", OWNER_OID));
      case "pg_settings" ->
          session.listSettingNames().stream()
              .map(name -> Map.of("name", name, "setting", session.getSetting(name)));
      case "schemata" ->
          Stream.of(Map.of("catalog_name", DATABASE, "schema_name", SCHEMA, "schema_owner", OWNER));
      case "tables" -> tables.get().stream().map(SystemCatalog::describeTable);
      case "columns" -> mapAttributes(SystemCatalog::describeColumn);
      case "character_sets" ->
          Stream.of(
              Map.of(
                  "character_set_name",
                  "UTF8",
                  "character_repertoire",
                  "UCS",
                  "form_of_use",
                  "UTF8"));
      default -> Stream.of();
    };
  }

  private Stream<Map<String, Object>> mapAttributes(
      BiFunction<Table, Attribute, Map<String, Object>> mapper) {
    return tables.get().stream()
        .flatMap(
            table -> table.attributes().stream().map(attribute -> mapper.apply(table, attribute)));
  }

  private static Map<String, Object> describeClass(Table table) {
    return Map.of(
        "oid",
        table.oid(),
        "relname",
        table.name(),
        "relnamespace",
        requireNonNull(SCHEMA_OIDS.get(SCHEMA)),
        "relkind",
        "r",
        "relowner",
        OWNER_OID,
        "relpersistence",
        "p",
        "relreplident",
        "d",
        "reltuples",
        -1,
        "relispopulated",
        true,
        "relnatts",
        table.attributes().size());
  }

  private static Map<String, Object> describeAttribute(Table table, Attribute attribute) {
    return Map.of(
        "attrelid",
        table.oid(),
        "attname",
        attribute.name(),
        "attnum",
        attribute.number(),
        "atttypid",
        attribute.getType().getOid(),
        "atttypmod",
        PostgresType.getModifier(attribute.dataType()),
        "attlen",
        attribute.getType().getLength(),
        "attnotnull",
        !attribute.nullable(),
        "attislocal",
        true,
        "attstorage",
        "p",
        "attstattarget",
        -1);
  }

  private static Map<String, Object> identifyTable(Table table) {
    return new HashMap<>(
        Map.of("table_catalog", DATABASE, "table_schema", SCHEMA, "table_name", table.name()));
  }

  private static Map<String, Object> describeTable(Table table) {
    Map<String, Object> values = identifyTable(table);
    values.putAll(Map.of("table_type", "BASE TABLE", "is_insertable_into", "NO", "is_typed", "NO"));
    return values;
  }

  private static Map<String, Object> describeColumn(Table table, Attribute attribute) {
    PostgresType type = attribute.getType();
    Map<String, Object> values = identifyTable(table);
    values.putAll(Map.of("column_name", attribute.name(), "ordinal_position", attribute.number()));
    values.putAll(Map.of("data_type", type.format(-1), "udt_name", type.getTypeName()));
    values.putAll(Map.of("udt_catalog", DATABASE, "udt_schema", SystemTable.PG_CATALOG));
    values.putAll(Map.of("is_identity", "NO", "is_generated", "NEVER", "is_updatable", "NO"));
    values.put("is_nullable", attribute.nullable() ? "YES" : "NO");
    DataType dataType = attribute.dataType();
    if (type.isArray()) {
      values.put("data_type", "ARRAY");
    } else if (type == PostgresType.FLOAT8) {
      values.putAll(Map.of("numeric_precision", Double.PRECISION, "numeric_precision_radix", 2));
    } else if (dataType != null && dataType.isNumeric()) {
      boolean isDecimal = type == PostgresType.NUMERIC;
      values.put(
          "numeric_precision", isDecimal ? dataType.precision() : type.getLength() * Byte.SIZE);
      values.put("numeric_precision_radix", isDecimal ? 10 : 2);
      values.put("numeric_scale", dataType.scale());
    } else if (type == PostgresType.DATE || type == PostgresType.TIMESTAMP) {
      values.put("datetime_precision", type == PostgresType.DATE ? 0 : 6);
    }
    return values;
  }

  private static Map<String, Object> describeType(PostgresType type) {
    PostgresType arrayType = type.findArrayType();

    Map<String, Object> values =
        new HashMap<>(
            Map.of(
                "oid",
                type.getOid(),
                "typname",
                type.getTypeName(),
                "typnamespace",
                requireNonNull(SCHEMA_OIDS.get(SystemTable.PG_CATALOG)),
                "typowner",
                OWNER_OID,
                "typlen",
                type.getLength(),
                "typtype",
                type == VOID || type == UNKNOWN ? "p" : "b",
                "typcategory",
                getCategory(type),
                "typtypmod",
                -1,
                "typisdefined",
                true,
                "typdelim",
                ","));
    values.put("typelem", type.isArray() ? type.getScalarType().getOid() : 0);
    values.put("typarray", arrayType == null ? 0 : arrayType.getOid());
    if (type.isArray()) {
      values.put("typinput", requireNonNull(FUNCTION_OIDS.get("array_in")));
    }
    return values;
  }

  private static String getCategory(PostgresType type) {
    return switch (type) {
      case BOOL -> "B";
      case DATE, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      case INT2, INT4, INT8, OID, FLOAT4, FLOAT8, NUMERIC -> "N";
      case NAME, TEXT, VARCHAR, BPCHAR -> "S";
      default -> type.isArray() ? "A" : type.isObjectReference() ? "N" : "U";
    };
  }

  /**
   * Returns the OID that a cast of the text to regclass, regtype or regnamespace gives, or null.
   */
  @Nullable Long findObject(PostgresType referenceType, String text) {
    if (referenceType != REGTYPE) {
      return findObject(referenceType, Identifiers.parsePath(text));
    }
    PostgresType type =
        PostgresType.findByName(
            Ascii.toLowerCase(text.strip()).replace("\"", "").replaceFirst("^pg_catalog\\.", ""));
    return type == null ? null : (Long) (long) type.getOid();
  }

  /** Returns the OID of a table, schema or function, or null. */
  @Nullable Long findObject(PostgresType referenceType, List<String> path) {
    if (referenceType == REGNAMESPACE) {
      return SCHEMA_OIDS.get(String.join(".", path));
    } else if (referenceType == REGPROC) {
      return FUNCTION_OIDS.get(path.getLast());
    }
    SystemTable systemTable = SystemTable.find(path);
    if (systemTable != null) {
      return systemTable.oid();
    }
    return tables.get().stream()
        .filter(table -> table.name().equals(path.getLast()))
        .filter(_ -> path.size() == 1 || SCHEMA.equals(Identifiers.findQualifier(path)))
        .map(Table::oid)
        .findFirst()
        .orElse(null);
  }

  long resolveObject(PostgresType referenceType, String text) {
    Long oid = findObject(referenceType, text);
    if (oid == null) {
      throw new PostgresException(
          referenceType == REGCLASS
              ? PostgresException.UNDEFINED_TABLE
              : PostgresException.UNDEFINED_OBJECT,
          "the " + referenceType.getTypeName() + " " + SqlValues.quote(text) + " does not exist");
    }
    return oid;
  }

  /** Returns the name of the object with the OID, or null. */
  @Nullable String findObjectName(PostgresType referenceType, long oid) {
    if (referenceType == REGTYPE) {
      PostgresType type = PostgresType.findByOid(oid);
      return type == null ? null : type.format(-1);
    } else if (referenceType == REGNAMESPACE) {
      return SCHEMA_OIDS.inverse().get(oid);
    } else if (referenceType == REGPROC) {
      return FUNCTION_OIDS.inverse().get(oid);
    } else if (oid < FIRST_TABLE_OID) {
      SystemTable table = SystemTable.findByOid(oid);
      return table == null ? null : table.name();
    }
    return tables.get().stream()
        .filter(table -> table.oid() == oid)
        .map(table -> Identifiers.quoteIfNeeded(table.name()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the text form of a regclass, regtype or regnamespace. */
  String formatObject(PostgresType referenceType, long oid) {
    return oid == 0
        ? "-"
        : Objects.requireNonNullElse(findObjectName(referenceType, oid), Long.toString(oid));
  }
}
