package io.docfed.mediator.search;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.SearchPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A filter's operators, and the id range that they search.
 *
 * @param headerFilters filters that every matching document satisfies
 */
record Search(
    IntersectOperator root,
    IdRange range,
    Condition condition,
    List<FieldFilter> headerFilters,
    SearchContext context) {
  /**
   * Rewrites the condition and creates its operators.
   *
   * @param checksExistence false if a later step drops the ids that have no header
   */
  static Search create(Condition condition, boolean checksExistence, SearchContext context) {
    return new SearchBuilder(condition, context).build(checksExistence);
  }

  Search within(IdRange limit) {
    return new Search(root, range.intersect(limit), condition, headerFilters, context);
  }

  /** Returns the operands that are lookups, and may run without bound ids. */
  List<LookupOperator> getLookups() {
    List<LookupOperator> lookups = new ArrayList<>();
    for (SearchOperator operand : root.getOperands()) {
      if (operand instanceof LookupOperator lookup && lookup.estimate().canList()) {
        lookups.add(lookup);
      }
    }
    return lookups;
  }

  /** Returns the operands that can drop an id, without the given one. */
  List<SearchOperator> listFilters(@Nullable SearchOperator excluded) {
    return root.getOperands().stream()
        .filter(operand -> operand != excluded && !(operand instanceof FullScanOperator))
        .toList();
  }

  /** Passes every matching id to the consumer, one window at a time. */
  void forEachWindow(Consumer<Window> consumer) {
    WindowIterator windows = new WindowIterator(this, true, null);
    while (windows.hasNext()) {
      Window window = windows.next(Long.MAX_VALUE, IdList.EMPTY);
      IdList uncertainIds = findUncertainIds(window.ids());
      consumer.accept(
          uncertainIds.isEmpty()
              ? window
              : new Window(window.ids().subtract(uncertainIds), window.remainder()));
    }
  }

  /**
   * Verifies matches against other partitions, and returns those that match only by rows that may
   * belong to another document with the same id.
   */
  IdList findUncertainIds(IdList matchingIds) {
    IdList ids =
        context
            .getIdCheck()
            .verify(
                matchingIds,
                () ->
                    RecheckOperator.createProjection(condition, context.getFederation().getSchema())
                        .findSources(context.views(), headerFilters));
    return ids.isEmpty()
        ? ids
        : ids.subtract(new RecheckOperator(condition, headerFilters, context).filter(ids));
  }

  /** Counts at the sources if one exact subquery is the whole filter, and otherwise counts ids. */
  long count() {
    List<SearchOperator> filters = listFilters(null);
    SearchOperator only =
        filters.size() > 1 || range.isEmpty()
            ? null
            : filters.isEmpty() ? root.getOperands().getFirst() : filters.getFirst();
    return ((only instanceof FullScanOperator(LookupOperator documents) ? documents : only)
                instanceof LookupOperator operator
            && canCount(operator))
        ? countAtSources(operator)
        : countIds();
  }

  /** A source whose ids must be verified lists them instead. */
  private long countAtSources(LookupOperator operator) {
    Predicate<Source> isVerified = context.getIdCheck()::isNeeded;
    if (operator.getLookup().getSources().stream().noneMatch(isVerified)) {
      return operator.scatter(Subquery.Count::new, range).stream().mapToLong(Long::longValue).sum();
    }
    IntersectOperator listed =
        new IntersectOperator(List.of(operator.selectSources(isVerified)), context);
    return countAtSources(operator.selectSources(isVerified.negate()))
        + new Search(listed, range, condition, headerFilters, context).countIds();
  }

  private long countIds() {
    LongAdder count = new LongAdder();
    forEachWindow(window -> count.add(window.ids().size()));
    return count.sum();
  }

  private static boolean canCount(LookupOperator operator) {
    SearchPlan.Lookup lookup = operator.getLookup();
    return lookup.exclusive()
        && lookup.isExact()
        && operator.estimate().canList()
        && lookup.getSources().stream().allMatch(source -> source.capabilities().count());
  }
}
