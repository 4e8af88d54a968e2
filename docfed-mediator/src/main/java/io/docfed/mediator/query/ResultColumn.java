package io.docfed.mediator.query;

import io.docfed.model.schema.DataType;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result. Names may repeat.
 *
 * @param type null for a collection, whose values are JSON arrays
 */
public record ResultColumn(String name, @Nullable DataType type) {
  public boolean isCollection() {
    return type == null;
  }

  /** A JSON object cannot repeat a key, so later columns of one name get a suffix. */
  public static List<String> toJsonKeys(List<String> names) {
    Set<String> allNames = new HashSet<>(names);
    Set<String> keys = new LinkedHashSet<>();
    for (String name : names) {
      String key = name;
      for (int suffix = 2;
          keys.contains(key) || (!key.equals(name) && allNames.contains(key));
          suffix++) {
        key = name + "_" + suffix;
      }
      keys.add(key);
    }
    return List.copyOf(keys);
  }
}
