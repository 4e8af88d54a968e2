package io.docfed.source.store;

import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A necessary condition on header values, by which a store may skip documents. The reader evaluates
 * the exact condition on the others.
 *
 * @param predicatesByField thread-safe tests of stored values, whose result for a value is constant
 * @param barrier a user's row filter, which implies {@code predicatesByField}, or null
 */
public record HeaderPrefilter(
    Fragment header,
    Map<Field, Predicate<@Nullable Object>> predicatesByField,
    @Nullable Barrier barrier) {
  /**
   * A row filter that the atoms of a selection do not express. A store returns no document that
   * fails it, and the time of its search must not depend on whether such a document matches.
   *
   * @param fields the fields that it reads
   * @param isDecidedByFields whether the atoms and {@code predicatesByField} together imply it
   * @param testFactory returns its test, for one thread
   */
  public record Barrier(
      List<Field> fields, boolean isDecidedByFields, Supplier<HeaderTest> testFactory) {}

  /** A test of a document's identity and header values. */
  public interface HeaderTest {
    boolean test(DocumentId id, Function<Field, @Nullable Object> values);
  }

  /** Tests {@code predicatesByField}. */
  public boolean mayMatch(Function<Field, @Nullable Object> values) {
    for (Map.Entry<Field, Predicate<@Nullable Object>> entry : predicatesByField.entrySet()) {
      if (!entry.getValue().test(values.apply(entry.getKey()))) {
        return false;
      }
    }
    return true;
  }

  public boolean acceptsNull(Field field) {
    Predicate<@Nullable Object> predicate = predicatesByField.get(field);
    return predicate == null || predicate.test(null);
  }

  /** Returns whether a header may have passed before a change, and may be skipped after it. */
  public boolean mayStopMatching(Row before, @Nullable Row after) {
    return mayMatch(before::get)
        && (after == null
            || !mayMatch(after::get)
            || (barrier != null
                && barrier.fields().stream()
                    .anyMatch(field -> !Objects.equals(before.get(field), after.get(field)))));
  }
}
