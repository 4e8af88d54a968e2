package io.docfed.server.postgres;

import io.docfed.model.schema.DataType;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL types that cross the wire. Only some of them occur in results. */
public enum PostgresType {
  BOOL(16, 1, "boolean", DataType.BOOLEAN),
  NAME(19, 64, "name", DataType.VARCHAR),
  INT8(20, 8, "bigint", DataType.BIGINT),
  INT2(21, 2, "smallint", DataType.INTEGER),
  INT4(23, 4, "integer", DataType.INTEGER),
  TEXT(25, -1, "text", DataType.VARCHAR),
  OID(26, 4, "oid", DataType.BIGINT),
  FLOAT4(700, 4, "real", DataType.NUMERIC),
  FLOAT8(701, 8, "double precision", DataType.NUMERIC),
  BPCHAR(1042, -1, "character", DataType.VARCHAR),
  VARCHAR(1043, -1, "character varying", DataType.VARCHAR),
  DATE(1082, 4, "date", DataType.DATE),
  TIMESTAMP(1114, 8, "timestamp without time zone", DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 8, "timestamp with time zone", DataType.TIMESTAMP),
  NUMERIC(1700, -1, "numeric", DataType.NUMERIC),
  UUID(2950, 16, "uuid", DataType.VARCHAR),
  JSONB(3802, -1, "jsonb", DataType.VARCHAR);

  /** PostgreSQL adds the size of a length word to every type modifier. */
  private static final int MODIFIER_OFFSET = 4;

  private final int oid;
  private final int length;
  private final String sqlName;

  @SuppressWarnings("ImmutableEnumChecker") // DataType is a record of immutable components.
  private final DataType dataType;

  PostgresType(int oid, int length, String sqlName, DataType dataType) {
    this.oid = oid;
    this.length = length;
    this.sqlName = sqlName;
    this.dataType = dataType;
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
      case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMP;
      case INTERVAL, REAL, DOUBLE, ARRAY, ROW -> TEXT;
    };
  }

  public static @Nullable PostgresType findByOid(long oid) {
    return Arrays.stream(values()).filter(type -> type.oid == oid).findFirst().orElse(null);
  }

  /** Returns the precision and scale of a DECIMAL as {@code atttypmod}, or -1. */
  public static int getModifier(@Nullable DataType type) {
    return type == null || type.precision() == 0
        ? -1
        : (type.precision() << 16 | type.scale()) + MODIFIER_OFFSET;
  }

  /** Returns the name as {@code format_type} does. */
  public String format(long modifier) {
    long packed = modifier - MODIFIER_OFFSET;
    return this == NUMERIC && packed > 0
        ? "numeric(" + (packed >> 16) + "," + (packed & 0xFFFF) + ")"
        : sqlName;
  }

  public int oid() {
    return oid;
  }

  /** Returns the size of a value in bytes, or -1 if it varies. */
  public int length() {
    return length;
  }

  public String typeName() {
    return name().toLowerCase(Locale.ROOT);
  }

  DataType dataType() {
    return dataType;
  }
}
