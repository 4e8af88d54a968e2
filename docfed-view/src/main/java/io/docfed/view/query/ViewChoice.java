package io.docfed.view.query;

import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A view and the division of a condition between it and the sources.
 *
 * @param covered the conjuncts that the view evaluates
 * @param translated the same conjuncts over what the view stores
 * @param remaining the other conjuncts
 * @param holdsOutput whether the view holds the fields that order or group the matches
 */
record ViewChoice(
    MaterializedView view,
    List<Condition> covered,
    List<Condition> translated,
    List<Condition> remaining,
    boolean holdsOutput) {
  private static final int TEXT_GAP_WEIGHT = 4;

  /**
   * Returns null unless the conjuncts that the view evaluates imply its filter, and rowFilter. If
   * the view passed hidden documents, they would decide which sources are called, and so whether
   * the search fails while one is down.
   */
  static @Nullable ViewChoice divide(
      Condition condition,
      Condition rowFilter,
      List<Field> outputFields,
      MaterializedView view,
      ConditionTranslator translator) {
    if (!ConditionTranslator.holdsAllMatches(view, condition)) {
      return null;
    }
    List<Condition> covered = new ArrayList<>();
    List<Condition> translated = new ArrayList<>();
    List<Condition> remaining = new ArrayList<>(0);
    for (Condition conjunct : condition.getConjuncts()) {
      Condition result = translator.translate(conjunct);
      if (result == null) {
        remaining.add(conjunct);
      } else {
        covered.add(conjunct);
        translated.add(result);
      }
    }
    for (Condition conjunct :
        remaining.isEmpty() ? List.<Condition>of() : rowFilter.getConjuncts()) {
      if (!covered.contains(conjunct)) {
        Condition result = translator.translate(conjunct);
        if (result == null) {
          return null;
        }
        covered.add(conjunct);
        translated.add(result);
      }
    }
    if (!remaining.isEmpty()
        && !ConditionTranslator.holdsAllMatches(view, new Condition.All(covered))) {
      return null;
    }
    return new ViewChoice(
        view, covered, translated, remaining, outputFields.stream().allMatch(view::holds));
  }

  /**
   * Ranks the choices for one search, the best lowest. A text filter that is left to the sources
   * usually has its values fetched, so it weighs more than any other gap.
   */
  int getRank() {
    int leftTextCount = countTextFilters(remaining, _ -> true);
    boolean scansText =
        view.filter() == null
            && countTextFilters(covered, filter -> !view.source().capabilities().accepts(filter))
                > 0;
    return 2 * (countGaps() + TEXT_GAP_WEIGHT * leftTextCount) + (scansText ? 1 : 0);
  }

  private static int countTextFilters(
      List<Condition> conditions, Predicate<FieldFilter> isCounted) {
    int count = 0;
    for (Condition condition : conditions) {
      count +=
          switch (condition) {
            case Condition.Match(Atom atom) -> countTextFilters(atom, isCounted);
            case Condition.NoMatch(Atom atom) -> countTextFilters(atom, isCounted);
            case Condition.All(List<Condition> operands) -> countTextFilters(operands, isCounted);
            case Condition.Any(List<Condition> operands) -> countTextFilters(operands, isCounted);
            default -> 0;
          };
    }
    return count;
  }

  private static int countTextFilters(Atom atom, Predicate<FieldFilter> isCounted) {
    int count = 0;
    for (FieldFilter filter : atom.filters()) {
      count += filter instanceof FieldFilter.Text && isCounted.test(filter) ? 1 : 0;
    }
    return count;
  }

  /** Returns the number of query parts that the view leaves to the sources. */
  int countGaps() {
    return remaining.size() + (holdsOutput ? 0 : 1);
  }
}
