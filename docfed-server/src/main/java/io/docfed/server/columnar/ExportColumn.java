package io.docfed.server.columnar;

import io.docfed.mediator.query.ResultColumn;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.math.BigDecimal;
import java.util.List;

/**
 * A node of an export's schema: the type mapping that all formats share. Every node is nullable.
 *
 * <p>The values of a computed DECIMAL each have their own scale, so its precision and scale are
 * final only after the last {@link #widenDecimal}.
 */
final class ExportColumn {
  /** That of a 128-bit decimal. DuckDB reads a wider one as a double. */
  private static final int MAX_PRECISION = 38;

  /** The name that Parquet prescribes for the child of a list. */
  private static final String ELEMENT_NAME = "element";

  enum Kind {
    BOOLEAN,
    INT32,
    INT64,
    FLOAT,
    DOUBLE,
    DECIMAL,
    TEXT,
    JSON,
    DATE,
    TIMESTAMP,
    UTC_TIMESTAMP,
    LIST,
    STRUCT
  }

  final String name;
  final Kind kind;
  final List<ExportColumn> children;

  /** For a STRUCT, the item field of each child. */
  final List<Field> fields;

  private boolean hasDeclaredPrecision;
  private int integerDigitCount;
  private int scale;
  private boolean hasNan;

  private ExportColumn(String name, Kind kind, List<ExportColumn> children, List<Field> fields) {
    this.name = name;
    this.kind = kind;
    this.children = children;
    this.fields = fields;
  }

  static ExportColumn fromResultColumn(String name, ResultColumn column) {
    if (column.type() != null) {
      return fromType(name, column.type());
    }
    List<Field> fields = column.itemFields();
    List<ExportColumn> children =
        fields.stream().map(field -> fromType(field.name(), field.type())).toList();
    ExportColumn item = new ExportColumn(ELEMENT_NAME, Kind.STRUCT, children, fields);
    return new ExportColumn(name, Kind.LIST, List.of(item), List.of());
  }

  private static ExportColumn fromType(String name, DataType type) {
    Kind kind =
        switch (type.kind()) {
          case BOOLEAN -> Kind.BOOLEAN;
          case INTEGER -> Kind.INT32;
          case BIGINT -> Kind.INT64;
          case REAL -> Kind.FLOAT;
          case DOUBLE -> Kind.DOUBLE;
          case DECIMAL -> Kind.DECIMAL;
          // Parquet's interval has neither a sign nor microseconds.
          case VARCHAR, INTERVAL, ROW -> Kind.TEXT;
          case JSON -> Kind.JSON;
          case DATE -> Kind.DATE;
          case TIMESTAMP -> Kind.TIMESTAMP;
          case TIMESTAMPTZ -> Kind.UTC_TIMESTAMP;
          case ARRAY -> Kind.LIST;
        };
    List<ExportColumn> children =
        kind == Kind.LIST ? List.of(fromType(ELEMENT_NAME, type.elementType())) : List.of();
    ExportColumn column = new ExportColumn(name, kind, children, List.of());
    if (kind == Kind.DECIMAL && type.precision() > 0 && type.precision() <= MAX_PRECISION) {
      column.hasDeclaredPrecision = true;
      column.integerDigitCount = type.precision() - type.scale();
      column.scale = type.scale();
    }
    return column;
  }

  /** Makes the type hold the value exactly, or throws LIMIT_EXCEEDED for the result column. */
  void widenDecimal(BigDecimal value, String resultColumnName) {
    scale = Math.max(scale, value.scale());
    if (value.signum() != 0) {
      integerDigitCount = Math.max(integerDigitCount, value.precision() - value.scale());
    }
    if (integerDigitCount + scale > MAX_PRECISION) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "column %s needs %d digits before the point and %d after it, and a decimal column holds %d in total; round it, or cast it to text"
              .formatted(
                  SqlValues.quote(resultColumnName), integerDigitCount, scale, MAX_PRECISION));
    }
  }

  int getPrecision() {
    return hasDeclaredPrecision ? integerDigitCount + scale : MAX_PRECISION;
  }

  int getScale() {
    return scale;
  }

  /** Returns whether the unscaled values of this DECIMAL fit a long. */
  boolean isCompactDecimal() {
    return getPrecision() <= DataType.MAX_STORED_PRECISION;
  }

  void recordFloatingPoint(double value) {
    hasNan |= Double.isNaN(value);
  }

  /** Returns whether a value of this column or of a descendant is NaN. */
  boolean containsNan() {
    return hasNan || children.stream().anyMatch(ExportColumn::containsNan);
  }

  int countLeaves() {
    return children.isEmpty() ? 1 : children.stream().mapToInt(ExportColumn::countLeaves).sum();
  }
}
