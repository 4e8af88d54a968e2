package io.docfed.planner.rewrite;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.List;

/** Chooses the sources whose views answer for part of a fragment. */
public final class ViewSelector {
  private final Federation federation;

  public ViewSelector(Federation federation) {
    this.federation = federation;
  }

  public Federation getFederation() {
    return federation;
  }

  /**
   * Returns the sources to ask for a group's fields of the rows that match the atom. Sources whose
   * selection contradicts the atom or headerFilters are omitted.
   */
  public List<Source> select(ViewGroup group, Atom atom, List<FieldFilter> headerFilters) {
    List<Source> sources = group.sources();
    if (testsPartitioningField(headerFilters) || testsPartitioningField(atom.filters())) {
      sources =
          sources.stream()
              .filter(
                  source ->
                      !FieldFilters.areDisjoint(source.getHeaderSelection(), headerFilters)
                          && !FieldFilters.areDisjoint(
                              source.getView(atom.fragment()).selection(), atom.filters()))
              .toList();
    }
    return sources;
  }

  /** Returns false if the filters cannot make {@link #select} omit a source. */
  public boolean testsPartitioningField(List<FieldFilter> filters) {
    for (FieldFilter filter : filters) {
      if (federation.getPartitioningFields().contains(filter.field())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether each document's rows of the fragment are all at one of the sources. */
  public static boolean isExclusive(List<Source> sources, Fragment fragment) {
    return sources.size() < 2
        || fragment.isHeader()
        || sources.stream().allMatch(source -> source.getView(fragment).selection().isEmpty());
  }

  /**
   * Returns whether two of the sources may hold items of one document with the same key. An owner
   * writes without the checks that keep keys distinct, also before a database is adopted.
   */
  public static boolean mayShareKeys(List<Source> sources, Fragment collection) {
    for (Source source : sources) {
      if (source.hasOwnerRows()
          && sources.stream()
              .anyMatch(
                  other -> !other.equals(source) && !haveDisjointKeys(source, other, collection))) {
        return true;
      }
    }
    return false;
  }

  private static boolean haveDisjointKeys(Source first, Source second, Fragment collection) {
    List<FieldFilter> keyFilters =
        first.getView(collection).selection().stream()
            .filter(filter -> filter.field().equals(collection.getKeyField()))
            .toList();
    return FieldFilters.areDisjoint(first.getHeaderSelection(), second.getHeaderSelection())
        || FieldFilters.areDisjoint(keyFilters, second.getView(collection).selection());
  }

  /** Splits an atom into the part that the source evaluates and the filters that remain. */
  public static SearchPlan.Recheck split(Atom atom, Source source) {
    Atom selection = new Atom(atom.fragment(), source.getView(atom.fragment()).selection());
    List<FieldFilter> pushed = new ArrayList<>();
    List<FieldFilter> remaining = new ArrayList<>();
    for (FieldFilter filter : atom.filters()) {
      if (selection.implies(filter)) {
        continue;
      }
      FieldFilter accepted = source.capabilities().accepts(filter) ? filter : widen(filter);
      boolean isPushed = source.capabilities().accepts(accepted);
      if (isPushed) {
        pushed.add(accepted);
      }
      if (!isPushed
          || (accepted.getOperator() != filter.getOperator() && !accepted.implies(filter))) {
        remaining.add(filter);
      }
    }
    return new SearchPlan.Recheck(new Atom(atom.fragment(), pushed), remaining);
  }

  /** Returns a superset that needs another capability, or the filter itself. */
  private static FieldFilter widen(FieldFilter filter) {
    if (filter instanceof FieldFilter.In(Field field, List<Object> values)) {
      if (values.getFirst() instanceof Long min) {
        return new FieldFilter.Range(field, min, (Long) values.getLast());
      }
      if (values.size() == 1) {
        return new FieldFilter.Prefix(field, (String) values.getFirst());
      }
    }
    return filter;
  }
}
