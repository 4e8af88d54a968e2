package io.docfed.source.store;

import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A necessary condition on header values, by which a store may skip documents. The reader evaluates
 * the exact condition on the others.
 *
 * @param predicatesByField thread-safe tests of stored values, whose result for a value is constant
 */
public record HeaderPrefilter(
    Fragment header, Map<Field, Predicate<@Nullable Object>> predicatesByField) {
  public boolean mayMatch(Function<Field, @Nullable Object> values) {
    for (Map.Entry<Field, Predicate<@Nullable Object>> entry : predicatesByField.entrySet()) {
      if (!entry.getValue().test(values.apply(entry.getKey()))) {
        return false;
      }
    }
    return true;
  }
}
