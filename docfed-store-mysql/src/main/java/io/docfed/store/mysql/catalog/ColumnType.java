package io.docfed.store.mysql.catalog;

import java.util.Arrays;
import java.util.List;

/** The types of columns that differ in their conversion or in the binary log. */
public enum ColumnType {
  TINYINT(1, "tinyint"),
  SMALLINT(2, "smallint"),
  MEDIUMINT(9, "mediumint"),
  INT(3, "int"),
  BIGINT(8, "bigint"),
  YEAR(13, "year"),
  BIT(16, "bit"),
  DECIMAL(246, "decimal"),
  FLOAT(4, "float"),
  DOUBLE(5, "double"),
  DATE(10, "date"),
  DATETIME(18, "datetime"),
  TIMESTAMP(17, "timestamp"),
  TIME(19, "time"),
  CHAR(254, "char"),
  VARCHAR(15, "varchar"),
  TEXT(252, "tinytext", "text", "mediumtext", "longtext"),
  ENUM(254, "enum"),
  SET(254, "set"),
  JSON(245, "json"),

  /** No field can map it. */
  OTHER(-1);

  private final int binlogCode;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> sqlNames;

  ColumnType(int binlogCode, String... sqlNames) {
    this.binlogCode = binlogCode;
    this.sqlNames = List.of(sqlNames);
  }

  static ColumnType forSqlName(String name) {
    return Arrays.stream(values())
        .filter(type -> type.sqlNames.contains(name))
        .findFirst()
        .orElse(OTHER);
  }

  /** Returns the type's code in a table map event. */
  public int getBinlogCode() {
    return binlogCode;
  }

  public boolean isInteger() {
    return compareTo(BIT) <= 0;
  }

  public boolean isExactNumber() {
    return isInteger() || this == DECIMAL;
  }

  public boolean isFloatingPoint() {
    return this == FLOAT || this == DOUBLE;
  }

  public boolean isText() {
    return this == CHAR || this == VARCHAR || this == TEXT;
  }

  public boolean canBeItemKey() {
    return isText() || isExactNumber() || hasDate() || this == ENUM;
  }

  public boolean hasDate() {
    return this == DATE || this == DATETIME || this == TIMESTAMP;
  }
}
