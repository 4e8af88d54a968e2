package io.docfed.source.mapping;

import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A header that enters a database together with items, and already has computed values. If the
 * items' triggers add to such a value, as to a total, it would count each item twice.
 *
 * @param fields the selected fields with a value, except times, which no trigger accumulates
 */
public record MovedHeader(RowChange header, List<RowChange> items, List<Field> fields) {
  /**
   * Returns null unless the changes of one document have such a header.
   *
   * @param mapping that of the source's first view
   */
  public static @Nullable MovedHeader find(FragmentMapping mapping, List<RowChange> changes) {
    return find(mapping, changes, FieldMapping::isComputed);
  }

  /**
   * Like {@link #find(FragmentMapping, List)}, for the selected fields instead of computed ones.
   */
  public static @Nullable MovedHeader find(
      FragmentMapping mapping, List<RowChange> changes, Predicate<FieldMapping> isSelected) {
    RowChange header =
        changes.stream()
            .filter(change -> change.fragmentIndex() == mapping.getFragment().index())
            .findFirst()
            .orElse(null);
    if (!mapping.getFragment().isHeader()
        || changes.size() < 2
        || header == null
        || header.before() != null
        || header.after() == null) {
      return null;
    }
    Row values = header.after();
    List<Field> fields =
        mapping.fields().stream()
            .filter(isSelected)
            .map(FieldMapping::getField)
            .filter(field -> values.get(field) != null && !field.type().isTimestamp())
            .toList();
    List<RowChange> items = changes.stream().filter(change -> !change.equals(header)).toList();
    return fields.isEmpty() ? null : new MovedHeader(header, items, fields);
  }

  /** Compares the stored header before and after the items' insertion. A missing one has none. */
  public List<Field> listDerivedFields(@Nullable Row beforeItems, @Nullable Row afterItems) {
    return beforeItems == null || afterItems == null
        ? List.of()
        : fields.stream()
            .filter(field -> !Objects.equals(beforeItems.get(field), afterItems.get(field)))
            .toList();
  }

  public Row getValues() {
    return Objects.requireNonNull(header.after());
  }

  /** Returns this with another initial value. A computed field without one takes its default. */
  public MovedHeader withValue(Field field, @Nullable Object value) {
    return new MovedHeader(
        new RowChange(header.fragmentIndex(), null, getValues().with(field, value)), items, fields);
  }

  /** Returns all changes, with the header first. */
  public List<RowChange> listChanges() {
    List<RowChange> changes = new ArrayList<>(items);
    changes.addFirst(header);
    return changes;
  }
}
