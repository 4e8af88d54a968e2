package io.docfed.mediator.query;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result. Names may repeat.
 *
 * @param type null for a collection, whose values are JSON arrays
 * @param itemFields the fields of a collection that the user may read, or else empty
 */
public record ResultColumn(String name, @Nullable DataType type, List<Field> itemFields) {
  private static final int MAX_TOTAL_NAME_LENGTH = 1 << 20;

  public ResultColumn(String name, DataType type) {
    this(name, type, List.of());
  }

  public boolean isCollection() {
    return type == null;
  }

  /** A JSON object cannot repeat a key, so later columns of one name get a suffix. */
  public static List<String> toJsonKeys(List<String> names) {
    if (names.stream().mapToLong(String::length).sum() > MAX_TOTAL_NAME_LENGTH) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the column names have more than " + MAX_TOTAL_NAME_LENGTH + " characters in total");
    }
    Set<String> allNames = new HashSet<>(names);
    Set<String> keys = new LinkedHashSet<>();
    Map<String, Integer> lastSuffixes = new HashMap<>();
    for (String name : names) {
      String key = name;
      while (keys.contains(key) || (!key.equals(name) && allNames.contains(key))) {
        key = name + "_" + lastSuffixes.compute(name, (_, last) -> last == null ? 2 : last + 1);
      }
      keys.add(key);
    }
    return List.copyOf(keys);
  }
}
