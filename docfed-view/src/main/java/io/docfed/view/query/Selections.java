package io.docfed.view.query;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FieldFilters;
import io.docfed.view.summary.SliceSummary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a condition as a union of selections, which a store answers without the mediator's
 * operators. Each selection repeats the conjuncts around an OR, so that the store chooses the most
 * selective index for each alternative.
 */
final class Selections {
  private static final int MAX_SELECTION_COUNT = 16;

  private Selections() {}

  /** Returns null if the condition has a negation, a residual or too many alternatives. */
  static @Nullable List<Selection> expand(Condition condition) {
    List<List<Condition>> alternatives = listAlternatives(condition);
    if (alternatives == null) {
      return null;
    }
    List<Selection> selections = new ArrayList<>(alternatives.size());
    for (List<Condition> conjuncts : alternatives) {
      Selection selection = createSelection(conjuncts);
      if (selection != null) {
        selections.add(selection);
      }
    }
    return selections;
  }

  /** Returns the selection of what a store can test among the conjuncts, or null if it is empty. */
  static @Nullable Selection createSelection(List<Condition> conjuncts) {
    List<Atom> atoms = new ArrayList<>(conjuncts.size());
    List<FieldFilter> headerFilters = new ArrayList<>();
    Fragment header = null;
    for (Condition conjunct : conjuncts) {
      if (conjunct instanceof Condition.Match(Atom atom)) {
        if (atom.fragment().isHeader()) {
          header = atom.fragment();
          headerFilters.addAll(atom.filters());
        } else {
          atoms.add(atom);
        }
      }
    }
    if (header != null) {
      List<FieldFilter> merged = FieldFilters.intersect(headerFilters);
      if (merged == null) {
        return null;
      }
      atoms.addFirst(new Atom(header, merged));
    }
    return new Selection(Conditions.getRange(conjuncts), Conditions.findIds(conjuncts), atoms);
  }

  /** Returns the part of the selection in the range, or null if it has no id there. */
  static @Nullable Selection restrict(Selection selection, IdRange limit) {
    IdRange range = selection.range().intersect(limit);
    IdList ids = selection.ids() == null ? null : selection.ids().within(range);
    return range.isEmpty() || (ids != null && ids.isEmpty())
        ? null
        : new Selection(range, ids, selection.atoms());
  }

  /** Also returns null if the summary shows that its slice has no document of the selection. */
  static @Nullable Selection restrict(Selection selection, IdRange limit, SliceSummary summary) {
    Selection restricted = restrict(selection, limit);
    return restricted == null ? null : summary.narrowSelection(restricted);
  }

  private static @Nullable List<List<Condition>> listAlternatives(Condition condition) {
    return switch (condition) {
      case Condition.NoMatch _, Condition.Residual _ -> null;
      case Condition.All(List<Condition> operands) -> multiply(operands);
      case Condition.Any(List<Condition> operands) -> {
        List<List<Condition>> union = new ArrayList<>();
        for (Condition operand : operands) {
          List<List<Condition>> own = listAlternatives(operand);
          if (own == null || union.size() + own.size() > MAX_SELECTION_COUNT) {
            yield null;
          }
          union.addAll(own);
        }
        yield union;
      }
      default -> List.of(List.of(condition));
    };
  }

  private static @Nullable List<List<Condition>> multiply(List<Condition> operands) {
    List<List<Condition>> product = List.of(List.of());
    for (Condition operand : operands) {
      List<List<Condition>> factor = listAlternatives(operand);
      if (factor == null || product.size() * factor.size() > MAX_SELECTION_COUNT) {
        return null;
      }
      List<List<Condition>> next = new ArrayList<>(product.size() * factor.size());
      for (List<Condition> left : product) {
        for (List<Condition> right : factor) {
          List<Condition> conjuncts = new ArrayList<>(left);
          conjuncts.addAll(right);
          next.add(conjuncts);
        }
      }
      product = next;
    }
    return product;
  }
}
