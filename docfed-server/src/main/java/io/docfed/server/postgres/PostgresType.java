package io.docfed.server.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL types that cross the wire or occur in the system catalog. */
public enum PostgresType {
  BOOL(16, 1, "boolean", DataType.BOOLEAN),
  CHAR(18, 1, "\"char\"", DataType.VARCHAR),
  NAME(19, 64, "name", DataType.VARCHAR),
  INT8(20, 8, "bigint", DataType.BIGINT),
  INT2(21, 2, "smallint", DataType.INTEGER),
  INT4(23, 4, "integer", DataType.INTEGER),
  REGPROC(24, 4, "regproc", DataType.BIGINT),
  TEXT(25, -1, "text", DataType.VARCHAR),
  OID(26, 4, "oid", DataType.BIGINT),
  JSON(114, -1, "json", DataType.JSON),
  FLOAT4(700, 4, "real", DataType.REAL),
  FLOAT8(701, 8, "double precision", DataType.DOUBLE),
  UNKNOWN(705, -2, "unknown", DataType.VARCHAR),
  BPCHAR(1042, -1, "character", DataType.VARCHAR),
  VARCHAR(1043, -1, "character varying", DataType.VARCHAR),
  DATE(1082, 4, "date", DataType.DATE),
  TIMESTAMP(1114, 8, "timestamp without time zone", DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 8, "timestamp with time zone", DataType.TIMESTAMPTZ),
  INTERVAL(1186, 16, "interval", DataType.INTERVAL),
  NUMERIC(1700, -1, "numeric", DataType.NUMERIC),
  REGCLASS(2205, 4, "regclass", DataType.BIGINT),
  REGTYPE(2206, 4, "regtype", DataType.BIGINT),
  VOID(2278, 4, "void", DataType.VARCHAR),
  UUID(2950, 16, "uuid", DataType.VARCHAR),
  JSONB(3802, -1, "jsonb", DataType.JSON),
  REGNAMESPACE(4089, 4, "regnamespace", DataType.BIGINT),
  BOOL_ARRAY(1000, BOOL),
  CHAR_ARRAY(1002, CHAR),
  NAME_ARRAY(1003, NAME),
  INT2_ARRAY(1005, INT2),
  INT4_ARRAY(1007, INT4),
  TEXT_ARRAY(1009, TEXT),
  BPCHAR_ARRAY(1014, BPCHAR),
  VARCHAR_ARRAY(1015, VARCHAR),
  INT8_ARRAY(1016, INT8),
  FLOAT4_ARRAY(1021, FLOAT4),
  FLOAT8_ARRAY(1022, FLOAT8),
  OID_ARRAY(1028, OID),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  DATE_ARRAY(1182, DATE),
  TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
  INTERVAL_ARRAY(1187, INTERVAL),
  NUMERIC_ARRAY(1231, NUMERIC),
  UUID_ARRAY(2951, UUID),
  JSONB_ARRAY(3807, JSONB);

  /** PostgreSQL adds the size of a length word to every type modifier. */
  private static final int MODIFIER_OFFSET = 4;

  private static final List<PostgresType> ALL = List.of(values());

  private final int oid;
  private final int length;
  private final String sqlName;
  private final @Nullable PostgresType elementType;

  @SuppressWarnings("ImmutableEnumChecker") // DataType is a record of immutable components.
  private final DataType dataType;

  PostgresType(int oid, int length, String sqlName, DataType dataType) {
    this.oid = oid;
    this.length = length;
    this.sqlName = sqlName;
    this.dataType = dataType;
    elementType = null;
  }

  PostgresType(int oid, PostgresType elementType) {
    this.oid = oid;
    this.elementType = elementType;
    length = -1;
    sqlName = elementType.sqlName + "[]";
    dataType = elementType.dataType;
  }

  /** Returns the type of a column. A null type denotes a collection. */
  public static PostgresType of(@Nullable DataType type) {
    if (type == null) {
      return JSONB;
    }
    return switch (type.kind()) {
      case BOOLEAN -> BOOL;
      case INTEGER -> INT4;
      case BIGINT -> INT8;
      case DECIMAL -> NUMERIC;
      case VARCHAR -> VARCHAR;
      case DATE -> DATE;
      case TIMESTAMP -> TIMESTAMP;
      case TIMESTAMPTZ -> TIMESTAMPTZ;
      case INTERVAL -> INTERVAL;
      case REAL -> FLOAT4;
      case DOUBLE -> FLOAT8;
      case JSON -> JSONB;
      case ARRAY -> requireNonNull(of(type.elementType()).findArrayType());
      case ROW ->
          throw new IllegalArgumentException("a row value is neither a column nor a parameter");
    };
  }

  public static @Nullable PostgresType findByOid(long oid) {
    return findFirst(type -> type.oid == oid);
  }

  /** Accepts the name in pg_type, or the name in standard SQL. */
  public static @Nullable PostgresType findByName(String name) {
    return name.equals("int")
        ? INT4
        : findFirst(type -> type.getTypeName().equals(name) || type.sqlName.equals(name));
  }

  private static @Nullable PostgresType findFirst(Predicate<PostgresType> condition) {
    return ALL.stream().filter(condition).findFirst().orElse(null);
  }

  /** Returns the precision and scale of a DECIMAL as {@code atttypmod}, or -1. */
  public static int getModifier(@Nullable DataType type) {
    if (type != null && type.isArray()) {
      return getModifier(type.elementType());
    }
    return type == null || type.precision() == 0
        ? -1
        : (type.precision() << 16 | type.scale()) + MODIFIER_OFFSET;
  }

  /** Returns the name as {@code format_type} does. */
  public String format(long modifier) {
    long packed = modifier - MODIFIER_OFFSET;
    if (elementType != null) {
      return elementType.format(modifier) + "[]";
    }
    return this == NUMERIC && packed > 0
        ? "numeric(" + (packed >> 16) + "," + (packed & 0xFFFF) + ")"
        : sqlName;
  }

  public int getOid() {
    return oid;
  }

  /** Returns the size of a value in bytes, or a negative number if it varies. */
  public int getLength() {
    return length;
  }

  public String getTypeName() {
    return elementType != null ? "_" + elementType.getTypeName() : Ascii.toLowerCase(name());
  }

  public boolean isArray() {
    return elementType != null;
  }

  /** Returns the type of an array's elements, or this type if it is not an array. */
  public PostgresType getScalarType() {
    return elementType != null ? elementType : this;
  }

  public @Nullable PostgresType findArrayType() {
    return findFirst(type -> type.elementType == this);
  }

  /** Returns whether the text form of a value is the name of a catalog object. */
  public boolean isObjectReference() {
    return this == REGPROC || this == REGCLASS || this == REGTYPE || this == REGNAMESPACE;
  }

  /** Returns the engine's type of a value, or of an array's elements. */
  public DataType getDataType() {
    return dataType;
  }
}
