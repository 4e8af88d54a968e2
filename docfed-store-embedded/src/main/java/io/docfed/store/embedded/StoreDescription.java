package io.docfed.store.embedded;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.store.embedded.segment.StoreSchema;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The manifest's record of what a store holds, which a configuration must fit. */
final class StoreDescription {
  private static final String FORMAT_VERSION = "1";
  private static final String NULLABLE_SUFFIX = " NULL";
  private static final String REQUIRED_SUFFIX = " NOT NULL";

  /** Absent until a store has opened under a cluster definition, which vouches for a rename. */
  private static final String STABLE_POSITIONS_KEY = "the identity of a field";

  private static final Pattern FIELD_KEY = Pattern.compile("field (\\d+) of fragment (\\d+)");

  private StoreDescription() {}

  /**
   * Returns the format version, the identity type and each held field, by a name that is stable
   * across configurations.
   */
  static Map<String, String> describeSchema(StoreSchema schema) {
    Map<String, String> description = new LinkedHashMap<>();
    description.put("the format version", FORMAT_VERSION);
    description.put(STABLE_POSITIONS_KEY, "its position");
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
   * Allows the changes on which no stored byte depends: added nullable fields and collections,
   * dropped ones, other names, and wider types.
   */
  static void checkCompatible(Path directory, Map<String, String> stored, StoreSchema schema) {
    Map<String, String> configured = describeSchema(schema);
    boolean comparesNames = !stored.containsKey(STABLE_POSITIONS_KEY);
    stored.forEach(
        (name, storedValue) -> {
          String value = configured.getOrDefault(name, "nothing");
          Matcher position = FIELD_KEY.matcher(name);
          boolean fits =
              position.matches()
                  ? isDropped(
                          schema.schema(),
                          Integer.parseInt(position.group(2)),
                          Integer.parseInt(position.group(1)))
                      || canRead(value, storedValue, comparesNames)
                  : value.equals(storedValue);
          if (!fits) {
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

  private static boolean isDropped(Schema schema, int fragmentIndex, int fieldIndex) {
    Fragment fragment = schema.findFragment(fragmentIndex);
    return fragment == null
        ? schema.isDropped(fragmentIndex)
        : fieldIndex < fragment.rowWidth() && fragment.findField(fieldIndex) == null;
  }

  /** Compares two descriptions of a field. */
  private static boolean canRead(String configured, String stored, boolean comparesNames) {
    String ignored = "(?<= DECIMAL\\()\\d+" + (comparesNames ? "" : "|^\\S+");
    String expected = stored.replaceAll(ignored, "");
    return Stream.of(expected, expected.replaceFirst(" INTEGER\\b", " BIGINT"))
        .flatMap(type -> Stream.of(type, type.replace(REQUIRED_SUFFIX, NULLABLE_SUFFIX)))
        .anyMatch(configured.replaceAll(ignored, "")::equals);
  }

  private static String getName(Field field) {
    return "field " + field.index() + " of fragment " + field.fragmentIndex();
  }

  private static DocfedException createException(Path directory, String reason) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "the configuration does not fit the data in " + directory + ": " + reason);
  }
}
