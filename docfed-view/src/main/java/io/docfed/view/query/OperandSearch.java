package io.docfed.view.query;

import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.search.FederatedSearch;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A search of which a view evaluates some conjuncts, and the sources the others. The federated
 * search decides which side lists the candidates. The view orders and aggregates the matches if it
 * holds those fields, so that no partition of the header is asked.
 */
final class OperandSearch implements PagedSearch {
  private static final int ID_BATCH_SIZE = 32_768;

  private final PagedSearch viewSearch;
  private final ViewChoice choice;
  private final FederatedSearch sources;
  private final Federation federation;
  private final Condition remaining;
  private final double documentCount;
  private final FederatedSearch combined;
  private @Nullable Condition bounds;

  OperandSearch(
      PagedSearch viewSearch, ViewChoice choice, FederatedSearch sources, Federation federation) {
    this.viewSearch = viewSearch;
    this.choice = choice;
    this.sources = sources;
    this.federation = federation;
    remaining = createRemainingCondition(choice, federation);
    documentCount = estimateMatchCount(Condition.All.TRUE);
    double coveredCount = estimateMatchCount(Condition.allOf(choice.covered()));
    combined =
        sources.withOperand(new ViewOperand(viewSearch, Math.min(1, coveredCount / documentCount)));
  }

  /** Covered conjuncts stay if they narrow the ids, or exclude partitions that are asked. */
  private static Condition createRemainingCondition(ViewChoice choice, Federation federation) {
    boolean asksPartitions =
        !choice.holdsOutput()
            || choice.remaining().stream()
                .flatMap(
                    conjunct -> Conditions.listFields(conjunct, federation.getSchema()).stream())
                .flatMap(field -> federation.getGroup(field).sources().stream())
                .anyMatch(source -> !source.getHeaderSelection().isEmpty());
    List<Condition> conjuncts = new ArrayList<>(choice.remaining());
    for (Condition conjunct : choice.covered()) {
      if (Conditions.testsOnlyId(conjunct)
          || (asksPartitions
              && conjunct.getHeaderFilters().stream()
                  .anyMatch(
                      filter -> federation.getPartitioningFields().contains(filter.field())))) {
        conjuncts.add(conjunct);
      }
    }
    return Condition.allOf(conjuncts);
  }

  private double estimateMatchCount(Condition condition) {
    return Math.max(
        1,
        new SourceSearch(sources, condition, false)
            .explain(Condition.All.TRUE, Order.IDENTITY_DESCENDING)
            .estimatedRowCount());
  }

  /** Returns the search for the whole condition. The view proves that its matches exist. */
  private SourceSearch createCombinedSearch() {
    return new SourceSearch(combined, Conditions.and(remaining, getBounds()), false);
  }

  /**
   * A range of a header field may hold only a narrow range of ids, which a source that lists the
   * candidates cannot know. The view's first and last match bound them exactly.
   */
  private Condition getBounds() {
    if (bounds == null) {
      Condition covered = Condition.allOf(choice.covered());
      bounds = Condition.All.TRUE;
      if (covered.getHeaderFilters().stream().anyMatch(FieldFilter.Range.class::isInstance)
          && Conditions.findIds(covered.getConjuncts()) == null) {
        List<Scan.Position> last = findFirstCovered(Order.IDENTITY_DESCENDING);
        List<Scan.Position> first =
            last.isEmpty() ? last : findFirstCovered(Order.IDENTITY_ASCENDING);
        bounds =
            first.isEmpty()
                ? new Condition.IdIn(IdList.EMPTY)
                : new Condition.IdWithin(
                    IdRange.closed(first.getFirst().id(), last.getFirst().id()));
      }
    }
    return bounds;
  }

  private List<Scan.Position> findFirstCovered(Order order) {
    return viewSearch.findPage(Condition.All.TRUE, order, null, 1);
  }

  @Override
  public List<Scan.Position> findPage(
      Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
    return order.field() == null || !choice.holdsOutput()
        ? createCombinedSearch().findPage(restriction, order, after, limit)
        : findPageByField(restriction, order, after, limit);
  }

  private List<Scan.Position> findPageByField(
      Condition restriction, Order order, Scan.@Nullable Position after, int limit) {
    SourceSearch filter = new SourceSearch(sources, remaining, false);
    return new FieldOrderRace(viewSearch, filter, restriction, order, after, limit)
        .findPage(
            Math.min(1, estimateMatchCount(remaining) / documentCount),
            () -> createListing(filter, restriction));
  }

  private FieldOrderRace.Listing createListing(SourceSearch filter, Condition restriction) {
    boolean isListable =
        remaining.getConjuncts().stream().anyMatch(conjunct -> canList(conjunct, federation));
    Condition bounded = isListable ? Conditions.and(restriction, getBounds()) : restriction;
    return new FieldOrderRace.Listing(
        isListable
            ? estimateMatchCount(Conditions.and(remaining, bounded))
            : Double.POSITIVE_INFINITY,
        () -> filter.openStream(bounded));
  }

  /** Returns whether the sources find the conjunct's matches without being given candidates. */
  private static boolean canList(Condition conjunct, Federation federation) {
    return switch (conjunct) {
      case Condition.IdIn _ -> true;
      case Condition.Match(Atom atom) ->
          federation.getGroup(atom.fragment()).sources().stream()
              .allMatch(source -> source.capabilities().isBoundBy(List.of(atom)));
      case Condition.Any(List<Condition> operands) ->
          operands.stream().allMatch(operand -> canList(operand, federation));
      default -> false;
    };
  }

  @Override
  public void aggregate(Condition restriction, AggregateRequest request) {
    if (choice.holdsOutput()) {
      forEachIdBatch(restriction, ids -> viewSearch.aggregate(ids, request));
    } else {
      createCombinedSearch().aggregate(restriction, request);
    }
  }

  private void forEachIdBatch(Condition restriction, Consumer<Condition> consumer) {
    createCombinedSearch()
        .forEachBatch(
            restriction,
            ID_BATCH_SIZE,
            batch -> consumer.accept(new Condition.IdIn(Positions.collectIds(batch))));
  }

  @Override
  public PlanStep explain(Condition restriction, Order order) {
    return new SourceSearch(combined, remaining, false)
        .explain(restriction, choice.holdsOutput() ? Order.IDENTITY_DESCENDING : order);
  }
}
