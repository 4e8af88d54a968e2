package io.docfed.server.columnar;

import io.docfed.mediator.query.QueryResult;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of spooled rows, from which the formats' writers copy values.
 *
 * <p>A value starts with a boolean that is false for NULL. Text is its length and UTF-8. A list has
 * true before each element and false after the last. A struct is its children. A decimal is read by
 * this class. Every other value is a signed varint: the number, the bits of a double, epoch days or
 * epoch microseconds.
 */
final class ValueCodec {
  /** The widest fixed-size value of any format, which a NULL also occupies in Arrow. */
  private static final int MAX_VALUE_BYTES = 16;

  private final List<ExportColumn> columns;
  private final LongConsumer bufferSizeListener;
  private String columnName = "";
  private long valueCount;

  /** The listener receives the output's size whenever it may have grown by much. */
  ValueCodec(List<ExportColumn> columns, LongConsumer bufferSizeListener) {
    this.columns = columns;
    this.bufferSizeListener = bufferSizeListener;
  }

  /** Returns the row's weight, which is an upper bound of its size in a columnar batch. */
  long writeRow(ByteWriter output, IntFunction<@Nullable Object> values) {
    int start = output.size();
    valueCount = 0;
    for (int i = 0; i < columns.size(); i++) {
      columnName = columns.get(i).name;
      writeValue(output, columns.get(i), values.apply(i));
    }
    return output.size() - start + valueCount * MAX_VALUE_BYTES;
  }

  private void writeValue(ByteWriter output, ExportColumn column, @Nullable Object value) {
    valueCount++;
    output.writeBoolean(value != null);
    if (value == null) {
      return;
    }
    switch (column.kind) {
      case BOOLEAN -> output.writeSignedVarLong((Boolean) value ? 1 : 0);
      case INT32 -> {
        int number = Math.toIntExact((Long) value);
        output.writeSignedVarLong(number);
      }
      case INT64 -> output.writeSignedVarLong((Long) value);
      case FLOAT, DOUBLE -> {
        double number = ((Number) value).doubleValue();
        column.recordFloatingPoint(number);
        output.writeSignedVarLong(Double.doubleToLongBits(number));
      }
      case DECIMAL ->
          writeDecimal(
              output,
              column,
              value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value);
      case TEXT, JSON -> {
        output.writeString(value instanceof String text ? text : SqlValues.format(value));
        bufferSizeListener.accept(output.size());
      }
      case DATE -> output.writeSignedVarLong(((LocalDate) value).toEpochDay());
      case TIMESTAMP, UTC_TIMESTAMP -> {
        LocalDateTime time = (LocalDateTime) value;
        output.writeSignedVarLong(
            time.toEpochSecond(ZoneOffset.UTC) * DataType.MICROS_PER_SECOND
                + time.get(ChronoField.MICRO_OF_SECOND));
      }
      case LIST -> {
        Iterable<?> elements =
            value instanceof QueryResult.CollectionValue items ? items.getItems() : (List<?>) value;
        ExportColumn elementColumn = column.children.getFirst();
        for (Object element : elements) {
          output.writeBoolean(true);
          writeValue(output, elementColumn, element);
          bufferSizeListener.accept(output.size());
        }
        output.writeBoolean(false);
      }
      case STRUCT -> writeItem(output, column, (Row) value);
    }
  }

  /** Most stored values are already in this encoding, and need no SQL value. */
  private void writeItem(ByteWriter output, ExportColumn column, Row item) {
    for (int i = 0; i < column.fields.size(); i++) {
      Field field = column.fields.get(i);
      Object stored = item.get(field);
      if (!(stored instanceof Long number) || field.type().isFloatingPoint()) {
        writeValue(output, column.children.get(i), field.type().toSqlValue(stored));
        continue;
      }
      valueCount++;
      output.writeBoolean(true);
      if (field.type().kind() == DataType.Kind.DECIMAL) {
        writeCompactDecimal(output, number, field.type().scale());
      } else {
        output.writeSignedVarLong(number);
      }
    }
  }

  private void writeDecimal(ByteWriter output, ExportColumn column, BigDecimal value) {
    column.widenDecimal(value, columnName);
    if (value.precision() <= DataType.MAX_STORED_PRECISION) {
      // Unlike unscaledValue, this allocates no BigInteger.
      writeCompactDecimal(
          output, value.scaleByPowerOfTen(value.scale()).longValue(), value.scale());
    } else {
      output.writeSignedVarLong(value.scale());
      output.writeBoolean(false);
      output.writeByteArray(value.unscaledValue().toByteArray());
    }
  }

  private static void writeCompactDecimal(ByteWriter output, long unscaled, int scale) {
    output.writeSignedVarLong(scale);
    output.writeBoolean(true);
    output.writeSignedVarLong(unscaled);
  }

  static double readDouble(ByteReader input) {
    return Double.longBitsToDouble(input.readSignedVarLong());
  }

  /** Returns the unscaled value at the scale of a column whose values fit a long. */
  static long readCompactDecimal(ByteReader input, ExportColumn column) {
    int scale = (int) input.readSignedVarLong();
    input.skip(1);
    long unscaled = input.readSignedVarLong();
    return scale == column.getScale()
        ? unscaled
        : BigDecimal.valueOf(unscaled, scale - column.getScale()).longValueExact();
  }

  /** Returns the value at the column's scale. */
  static BigDecimal readDecimal(ByteReader input, ExportColumn column) {
    int scale = (int) input.readSignedVarLong();
    BigDecimal value =
        input.readBoolean()
            ? BigDecimal.valueOf(input.readSignedVarLong(), scale)
            : new BigDecimal(new BigInteger(input.readByteArray()), scale);
    return value.setScale(column.getScale());
  }
}
