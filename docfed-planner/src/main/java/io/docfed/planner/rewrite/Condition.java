package io.docfed.planner.rewrite;

import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A filter in negation normal form, independent of any source. It denotes the documents for which
 * the original expression is true.
 */
public sealed interface Condition {

  /** Returns the operands of a conjunction, or this condition alone. */
  default List<Condition> getConjuncts() {
    return this instanceof All all ? all.operands() : List.of(this);
  }

  /** Returns the filters that the header of every matching document satisfies. */
  default List<FieldFilter> getHeaderFilters() {
    List<FieldFilter> filters = new ArrayList<>();
    for (Condition conjunct : getConjuncts()) {
      if (conjunct instanceof Match match && match.atom().fragment().isHeader()) {
        filters.addAll(match.atom().filters());
      }
    }
    return filters;
  }

  static Condition allOf(List<Condition> conditions) {
    if (conditions.size() == 1
        && conditions.getFirst() instanceof Match match
        && !match.atom().fragment().isHeader()) {
      return match;
    }
    List<Condition> operands = new ArrayList<>();
    List<FieldFilter> headerFilters = new ArrayList<>();
    Fragment header = null;
    for (Condition condition : conditions) {
      for (Condition conjunct : condition.getConjuncts()) {
        if (conjunct.equals(Any.FALSE)) {
          return Any.FALSE;
        }
        if (conjunct instanceof Match match && match.atom().fragment().isHeader()) {
          header = match.atom().fragment();
          headerFilters.addAll(match.atom().filters());
        } else {
          operands.add(conjunct);
        }
      }
    }
    if (header != null) {
      List<FieldFilter> merged = FieldFilters.intersect(headerFilters);
      if (merged == null) {
        return Any.FALSE;
      }
      for (FieldFilter filter : merged) {
        operands.add(new Match(Atom.of(header, filter)));
      }
    }
    return operands.size() == 1 ? operands.getFirst() : new All(operands);
  }

  /** Flattens the disjunction, and joins its equalities on one field into one IN. */
  static Condition anyOf(List<Condition> conditions) {
    if (conditions.size() == 1 && conditions.getFirst() instanceof Match match) {
      return match;
    }
    List<Condition> operands = new ArrayList<>();
    Map<Fragment, Map<Field, List<Object>>> equalities = new LinkedHashMap<>();
    List<IdList> idLists = new ArrayList<>();
    for (Condition condition : conditions) {
      for (Condition disjunct :
          condition instanceof Any any ? any.operands() : List.of(condition)) {
        if (disjunct.equals(All.TRUE)) {
          return All.TRUE;
        }
        if (disjunct instanceof Match(Atom atom)
            && atom.filters().size() == 1
            && atom.filters().getFirst() instanceof FieldFilter.In in) {
          equalities
              .computeIfAbsent(atom.fragment(), _ -> new LinkedHashMap<>())
              .computeIfAbsent(in.field(), _ -> new ArrayList<>())
              .addAll(in.values());
        } else if (disjunct instanceof IdIn(IdList ids)) {
          idLists.add(ids);
        } else {
          operands.add(disjunct);
        }
      }
    }
    equalities.forEach(
        (fragment, valuesByField) ->
            valuesByField.forEach(
                (field, values) ->
                    operands.add(new Match(Atom.of(fragment, new FieldFilter.In(field, values))))));
    if (!idLists.isEmpty()) {
      operands.add(new IdIn(IdList.unionAll(idLists)));
    }
    return operands.size() == 1 ? operands.getFirst() : new Any(operands);
  }

  /** A conjunction. */
  record All(List<Condition> operands) implements Condition {
    public static final Condition TRUE = new All(List.of());
  }

  /** A disjunction. */
  record Any(List<Condition> operands) implements Condition {
    public static final Condition FALSE = new Any(List.of());
  }

  /** Some row satisfies the atom. A header atom has exactly one filter. */
  record Match(Atom atom) implements Condition {}

  /** No item satisfies the atom. */
  record NoMatch(Atom atom) implements Condition {}

  /** The identity is one of the ids. */
  record IdIn(IdList ids) implements Condition {}

  /** The identity lies in the range. */
  record IdWithin(IdRange range) implements Condition {}

  /** An expression that only the mediator can evaluate. */
  record Residual(Expression expression) implements Condition {}
}
