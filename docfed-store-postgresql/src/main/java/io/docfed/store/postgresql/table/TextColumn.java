package io.docfed.store.postgresql.table;

import com.google.common.primitives.Longs;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.RowCodec;
import io.docfed.model.value.Values;
import io.docfed.source.mapping.FieldMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A column that is read as text. Equality and order are those of code points, whatever its type and
 * collation. A {@code char(n)} value is read without its padding.
 */
class TextColumn extends MappedColumn {
  private final boolean isPlainText;
  private final boolean hasExactEquality;

  TextColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
    isPlainText = column.hasType("text", "varchar");
    hasExactEquality = isPlainText && column.isDeterministic();
  }

  /** Returns whether every literal from {@link #findLiteral} is valid for the column's own type. */
  @Override
  boolean isWritable() {
    return isPlainText
        || column.isInteger()
        || column.hasType("bpchar", "citext")
        || !column.enumLabels().isEmpty();
  }

  /**
   * A foreign data wrapper sends no function to its server unless it is immutable, which these two
   * are not. A COLLATE clause would not stop it where it names the column's declared collation.
   */
  @Override
  public String getValue(String alias) {
    String text = getReference(alias) + "::text";
    return column.isRemote() ? "convert_from(convert_to(" + text + ", 'UTF8'), 'UTF8')" : text;
  }

  @Override
  public String getValueType() {
    return "text";
  }

  @Override
  public boolean isUnboundedText() {
    return !mapping.hasCodes() && mapping.getDateFormat() == null;
  }

  /** Names a collation only where needed, because an index serves only its own. */
  String getOrderedValue(String alias) {
    return getValue(alias) + (isPlainText && column.hasCodePointOrder() ? "" : " COLLATE \"C\"");
  }

  @Override
  public Sql getSortKey(String alias) {
    return Sql.of("{}", getOrderedValue(alias));
  }

  /** The type's own equality uses an index, and may hold for more rows than the exact one. */
  @Override
  Sql matchOperand(String alias, Function<String, Sql> operand) {
    Sql indexed =
        isWritable()
            ? Sql.of(
                "{}{} = {}",
                getReference(alias),
                formatIndexedSuffix(),
                operand.apply(isPlainText ? "text" : column.sqlType()))
            : Sql.TRUE;
    return hasExactEquality
        ? indexed
        : Sql.and(indexed, Sql.of("{} COLLATE \"C\" = {}", getValue(alias), operand.apply("text")));
  }

  /** A domain over an enum has no operators, and an index serves only the column's collation. */
  private String formatIndexedSuffix() {
    if (!column.enumLabels().isEmpty()) {
      return "::" + column.sqlType();
    }
    return column.collation() == null ? "" : " COLLATE " + column.collation();
  }

  @Override
  public Sql matchRange(String alias, @Nullable Object start, @Nullable Object end) {
    return compareBounds(getOrderedValue(alias), ">=", bindText(start), "<", bindText(end));
  }

  @Override
  public Sql matchFilter(String alias, FieldFilter filter) {
    if (filter instanceof FieldFilter.Prefix(_, String prefix)
        && hasExactEquality
        && !column.hasCodePointOrder()
        && !mapping.hasCodes()) {
      // These operators compare bytes, and use an index with text_pattern_ops.
      return compareBounds(
          getValue(alias),
          "~>=~",
          bindText(prefix),
          "~<~",
          bindText(SqlField.findPrefixEnd(prefix)));
    }
    return super.matchFilter(alias, filter);
  }

  private static @Nullable Sql bindText(@Nullable Object text) {
    return text == null ? null : Sql.bind(text, "text");
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    String text = (String) storedValue;
    boolean fits =
        (column.enumLabels().isEmpty() || column.enumLabels().contains(text))
            && (!column.isInteger() || isIntegerText(text))
            && !(column.hasType("bpchar") && text.endsWith(" "))
            && !(column.hasType("bpchar", "varchar")
                && text.codePointCount(0, text.length()) > column.getMaxLength());
    return fits ? text : null;
  }

  /** Returns whether the text is how the integer column prints one of its values. */
  private boolean isIntegerText(String text) {
    Long number = Longs.tryParse(text);
    return number != null
        && number.toString().equals(text)
        && (column.hasType("int8")
            || number == (column.hasType("int4") ? number.intValue() : number.shortValue()));
  }

  @Override
  Sql matchInvalidValue(String alias) {
    return Sql.of("octet_length({}) > {}", getValue(alias), Values.MAX_STRING_BYTES);
  }

  @Override
  @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException {
    return row.getString(index);
  }

  /** Copies the UTF-8 bytes that the server sent, without decoding them. */
  @Override
  public void encodeValue(ResultSet row, int index, Field field, ByteWriter output)
      throws SQLException {
    byte[] bytes = isUnboundedText() ? row.getBytes(index) : null;
    if (bytes == null || bytes.length > Values.MAX_STRING_BYTES) {
      super.encodeValue(row, index, field, output);
    } else {
      RowCodec.writeUtf8(output, bytes);
    }
  }
}
