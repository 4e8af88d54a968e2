package io.docfed.model.subquery;

import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.stream.Collectors;

/** Holds for a document with one row of the fragment that satisfies all the filters. */
public record Atom(Fragment fragment, List<FieldFilter> filters) {
  public Atom {
    filters = List.copyOf(filters);
  }

  public static Atom of(Fragment fragment, FieldFilter... filters) {
    return new Atom(fragment, List.of(filters));
  }

  public boolean matches(Row row) {
    return FieldFilter.matchesAll(filters, row);
  }

  /** Returns true only if every row that matches this atom matches other. */
  public boolean implies(Atom other) {
    if (!fragment.equals(other.fragment)) {
      return false;
    }
    for (FieldFilter filter : other.filters) {
      if (!implies(filter)) {
        return false;
      }
    }
    return true;
  }

  public boolean implies(FieldFilter other) {
    for (FieldFilter filter : filters) {
      if (filter.implies(other)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return fragment
        + filters.stream().map(Object::toString).collect(Collectors.joining(" AND ", "(", ")"));
  }
}
