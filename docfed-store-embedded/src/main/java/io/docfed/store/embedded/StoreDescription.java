package io.docfed.store.embedded;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import io.docfed.store.embedded.segment.StoreSchema;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The manifest's record of what a store holds, which a configuration must fit. */
final class StoreDescription {
  private static final String FORMAT_VERSION = "1";
  private static final String NULLABLE_SUFFIX = " NULL";
  private static final String REQUIRED_SUFFIX = " NOT NULL";

  private StoreDescription() {}

  /**
   * Returns the format version, the identity type and each held field, by a name that is stable
   * across configurations.
   */
  static Map<String, String> describeSchema(StoreSchema schema) {
    Map<String, String> description = new LinkedHashMap<>();
    description.put("the format version", FORMAT_VERSION);
    description.put("the identity type", schema.schema().identityType().toString());
    for (FragmentView view : schema.getViews()) {
      for (Field field : view.fields()) {
        description.put(
            getName(field),
            view.fragment().name()
                + "."
                + field.name()
                + " "
                + field.type()
                + (field.nullable() ? NULLABLE_SUFFIX : REQUIRED_SUFFIX));
      }
    }
    return description;
  }

  /**
   * Allows new nullable fields, new collections, required fields that become nullable, and another
   * precision, on which no stored byte depends.
   */
  static void checkCompatible(Path directory, Map<String, String> stored, StoreSchema schema) {
    Map<String, String> configured = describeSchema(schema);
    stored.forEach(
        (name, storedValue) -> {
          String value = configured.getOrDefault(name, "nothing");
          String expected = removePrecision(storedValue);
          if (!List.of(expected, expected.replace(REQUIRED_SUFFIX, NULLABLE_SUFFIX))
              .contains(removePrecision(value))) {
            throw createException(
                directory, name + " is stored as " + storedValue + ", but configured as " + value);
          }
        });
    for (FragmentView view : schema.getViews()) {
      boolean isStored =
          view.fields().stream().anyMatch(field -> stored.containsKey(getName(field)));
      for (Field field : view.fields()) {
        if (isStored && !field.nullable() && !stored.containsKey(getName(field))) {
          throw createException(
              directory,
              "the new field " + view.fragment().name() + "." + field.name() + " must be nullable");
        }
      }
    }
  }

  private static String removePrecision(String description) {
    return description.replaceFirst(" DECIMAL\\(\\d+,", " DECIMAL(");
  }

  static String getName(Field field) {
    return "field " + field.index() + " of fragment " + field.fragmentIndex();
  }

  private static DocfedException createException(Path directory, String reason) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "the configuration does not fit the data in " + directory + ": " + reason);
  }
}
