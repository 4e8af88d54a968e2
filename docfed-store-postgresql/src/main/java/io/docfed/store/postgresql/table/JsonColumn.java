package io.docfed.store.postgresql.table;

import io.docfed.model.value.JsonbValue;
import io.docfed.source.mapping.FieldMapping;
import java.util.List;
import java.util.function.Function;

/** A jsonb column, or a json column that is read as jsonb. */
final class JsonColumn extends StructuredColumn {
  JsonColumn(FieldMapping mapping, CatalogColumn column) {
    super(mapping, column);
  }

  static String formatText(String reference) {
    return reference + "::jsonb::text";
  }

  @Override
  public String getValue(String alias) {
    return formatText(getReference(alias));
  }

  @Override
  String findLiteral(Object storedValue) {
    return (String) storedValue;
  }

  /** The equality of jsonb ignores the scales of numbers. */
  @Override
  Sql matchOperand(String alias, Function<String, Sql> operand) {
    return Sql.of("{} = {}", getValue(alias), operand.apply("text"));
  }

  @Override
  Sql matchInvalidValue(String alias) {
    String json = getReference(alias) + "::jsonb";
    return Sql.or(
        List.of(
            matchOversizedText(getValue(alias)),
            Sql.of(
                "jsonb_path_exists({}, {})",
                json,
                Sql.bind("strict $.**{%d}".formatted(JsonbValue.MAX_DEPTH + 1), "jsonpath")),
            Sql.of(
                "length({}) > {} AND EXISTS (SELECT FROM jsonb_path_query({}, {}) docfed_number"
                    + " WHERE scale(docfed_number::numeric) > {} OR abs(docfed_number::numeric) >= 1e{})",
                getValue(alias),
                JsonbValue.MAX_DIGIT_COUNT,
                json,
                Sql.bind("strict $.** ? (@.type() == \"number\")", "jsonpath"),
                JsonbValue.MAX_DIGIT_COUNT,
                JsonbValue.MAX_DIGIT_COUNT)));
  }
}
