package io.docfed.store.postgresql.table;

import io.docfed.model.expression.ArrayText;
import io.docfed.model.value.StoredArrays;
import io.docfed.source.mapping.FieldMapping;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An array of one dimension whose first index is 1. Its elements convert like a column. */
final class ArrayColumn extends StructuredColumn {
  private static final String ELEMENT_ALIAS = "docfed_elements";

  private final MappedColumn element;

  ArrayColumn(FieldMapping mapping, CatalogColumn column, CatalogColumn elementColumn) {
    super(mapping, column);
    element = MappedColumn.create(mapping.createElementMapping(), elementColumn);
  }

  /** Returns whether {@link #formatText} is independent of the session's settings. */
  static boolean supportsElement(CatalogColumn element) {
    return element.isInteger()
        || !element.enumLabels().isEmpty()
        || element.hasType(
            "bool",
            "numeric",
            "float4",
            "float8",
            "text",
            "varchar",
            "bpchar",
            "citext",
            "uuid",
            "date",
            "timestamp",
            "timestamptz");
  }

  /** Returns the array's text as {@link ColumnDecoder} reads it. */
  static String formatText(CatalogColumn element, String reference) {
    String name = CatalogColumn.ELEMENT_NAME;
    String text =
        switch (element.typeName()) {
          case "float4", "float8" -> DoubleColumn.formatText(name);
          case "numeric" -> "trim_scale(%s)".formatted(name);
          case "bpchar" -> name + "::text";
          case "date", "timestamp" -> "translate(to_json(%s)::text, 'T\"', ' ')".formatted(name);
          case "timestamptz" ->
              "translate(to_json(%s AT TIME ZONE 'UTC')::text, 'T\"', ' ') || '+00'"
                  .formatted(name);
          default -> null;
        };
    return text == null
        ? reference + "::text"
        : ("CASE WHEN array_ndims(%1$s) = 1 AND array_lower(%1$s, 1) = 1 THEN ARRAY(SELECT %2$s FROM unnest(%1$s)"
                + " WITH ORDINALITY %3$s(%4$s, docfed_index) ORDER BY docfed_index)::text ELSE %1$s::text END")
            .formatted(reference, text, ELEMENT_ALIAS, name);
  }

  @Override
  public String getValue(String alias) {
    return formatText(element.column, getReference(alias));
  }

  @Override
  @Nullable String findLiteral(Object storedValue) {
    List<@Nullable String> literals = new ArrayList<>();
    for (Object value : StoredArrays.decode(mapping.getField().type(), (String) storedValue)) {
      String literal = value == null ? null : element.findLiteral(value);
      if (value != null && literal == null) {
        return null;
      }
      literals.add(literal);
    }
    return ArrayText.format(literals, Object::toString);
  }

  @Override
  String readLiteral(ResultSet row) throws SQLException {
    return String.valueOf(formatValue(readValue(row, 1)));
  }

  @Override
  boolean isWritable() {
    return element.isWritable();
  }

  @Override
  Sql matchOperand(String alias, Function<String, Sql> operand) {
    return Sql.of(
        "{}::{} = {}", getReference(alias), column.sqlType(), operand.apply(column.sqlType()));
  }

  @Override
  Sql matchInvalidValue(String alias) {
    String reference = getReference(alias);
    return Sql.or(
        List.of(
            Sql.of("array_ndims({}) > 1 OR array_lower({}, 1) <> 1", reference, reference),
            matchOversizedText("to_json(" + reference + ")::text"),
            Sql.of(
                "EXISTS (SELECT FROM unnest({}) {}({}) WHERE {})",
                reference,
                ELEMENT_ALIAS,
                CatalogColumn.ELEMENT_NAME,
                element.matchInvalidValue(ELEMENT_ALIAS))));
  }
}
