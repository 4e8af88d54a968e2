package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.search.DocumentSearch;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.Condition;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.view.PinnedSlice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One condition, prepared for the slices of a view. Thread-safe. */
final class SliceSearch {
  private final SliceFederation federation;
  private final Condition condition;
  private final List<FieldFilter> headerFilters;
  private final ViewRowFilter rowFilter;
  private final Expression leadingFilter;
  private final QueryContext context;

  /** Null if only the mediator's operators can evaluate the condition. */
  private final @Nullable List<Selection> selections;

  /** What the matches of the selections must also satisfy. */
  private final @Nullable HeaderResidual residual;

  private final @Nullable HeaderPrefilter prefilter;

  SliceSearch(
      SliceFederation federation,
      Condition condition,
      ViewRowFilter rowFilter,
      QueryContext context) {
    // A user's expressions must not see the values of hidden documents.
    this(
        federation,
        condition,
        rowFilter,
        context,
        rowFilter.hidesDocuments()
            ? rowFilter.createPrefilter(federation.getHeader(), context.getDeadline())
            : TextResidual.createPrefilter(
                condition, federation.getHeader(), context.getDeadline()));
  }

  private SliceSearch(
      SliceFederation federation,
      Condition condition,
      ViewRowFilter rowFilter,
      QueryContext context,
      @Nullable HeaderPrefilter prefilter) {
    this.prefilter = prefilter;
    this.federation = federation;
    this.condition = condition;
    headerFilters = condition.getHeaderFilters();
    this.rowFilter = rowFilter;
    this.context = context;
    leadingFilter = rowFilter.findLeadingExpression(condition);
    // Only the operators keep a leading filter's order.
    residual =
        leadingFilter.equals(Expression.TRUE)
            ? HeaderResidual.extract(rowFilter.mergeIntoResidual(condition), federation.getHeader())
            : null;
    selections = Selections.expand(residual == null ? condition : residual.getOtherConjuncts());
  }

  /** Returns whether a store orders by the field, and a range filter can bound it. */
  static boolean isRangeOrder(Field field) {
    return !field.nullable() && !field.type().isStoredAsText();
  }

  SliceSearch restrict(Condition restriction) {
    return new SliceSearch(
        federation, Conditions.and(condition, restriction), rowFilter, context, prefilter);
  }

  Condition createRangeCondition(Field field, long min, long max) {
    return new Condition.Match(
        Atom.of(federation.getHeader(), new FieldFilter.Range(field, min, max)));
  }

  /** Returns the documents that follow a position in a {@linkplain #isRangeOrder range order}. */
  Condition createAfterCondition(Field field, boolean descending, Scan.Position after) {
    long value = (Long) Objects.requireNonNull(after.sortValue());
    Condition ties =
        Conditions.and(
            createRangeCondition(field, value, value),
            new Condition.IdWithin(IdRange.below(after.id())));
    if (value == (descending ? Long.MIN_VALUE : Long.MAX_VALUE)) {
      return ties;
    }
    return Condition.anyOf(
        List.of(
            ties,
            descending
                ? createRangeCondition(field, Long.MIN_VALUE, value - 1)
                : createRangeCondition(field, value + 1, Long.MAX_VALUE)));
  }

  /** Returns the condition as one selection, or null if it is not one. */
  @Nullable Selection asSelection() {
    return residual == null && selections != null && selections.size() == 1
        ? selections.getFirst()
        : null;
  }

  /**
   * Returns the first matches in a part of the slice's range.
   *
   * @param after only for an order by a field that is not a {@linkplain #isRangeOrder range order}
   */
  List<Scan.Position> findMatches(
      PinnedSlice slice, IdRange range, Order order, Scan.@Nullable Position after, int limit) {
    if (slice.getSummary().excludes(headerFilters)) {
      return List.of();
    }
    Field field = order.field();
    if (selections == null || (field != null && !isRangeOrder(field))) {
      return findByOperators(slice, range, order, after, limit);
    }
    List<Selection> union = selections;
    HeaderPrefilter unionPrefilter =
        rowFilter.hidesDocuments() && rowFilter.isUnionOfSelections() ? null : prefilter;
    List<Scan.Position> matches =
        residual == null
            ? findUnion(union, unionPrefilter, slice, range, order, limit)
            : residual.tryFindMatches(
                slice,
                limit,
                count -> findUnion(union, unionPrefilter, slice, range, order, count),
                context.getDeadline());
    return matches != null ? matches : findByOperators(slice, range, order, after, limit);
  }

  private List<Scan.Position> findUnion(
      List<Selection> union,
      @Nullable HeaderPrefilter unionPrefilter,
      PinnedSlice slice,
      IdRange range,
      Order order,
      int limit) {
    Field field = order.field();
    List<Output> outputs = field == null ? List.of() : List.of(new Output.HeaderValue(field));
    List<Scan.Position> matches = List.of();
    for (Selection whole : union) {
      // The matches of one alternative limit the range of the next.
      IdRange open =
          field == null && matches.size() == limit
              ? range.intersect(
                  Conditions.getRangeAfter(matches.getLast().id(), !order.descending()))
              : range;
      Selection selection = Selections.restrict(whole, open, slice.getSummary());
      if (selection != null) {
        FindResult result =
            slice.executeWithPrefilter(
                new Subquery.Find(selection, order, limit, outputs),
                unionPrefilter,
                context.getDeadline());
        matches = Positions.merge(matches, toPositions(result, order), order, limit);
      }
    }
    return matches;
  }

  private static List<Scan.Position> toPositions(FindResult result, Order order) {
    List<Scan.Position> positions = new ArrayList<>(result.ids().size());
    for (int i = 0; i < result.ids().size(); i++) {
      Object value = order.field() == null ? null : result.columns().getFirst().get(i);
      positions.add(new Scan.Position(value, result.ids().get(i)));
    }
    if (order.field() != null) {
      positions.sort(Positions.createComparator(order));
    } else if (order.descending()) {
      Collections.reverse(positions);
    }
    return positions;
  }

  private List<Scan.Position> findByOperators(
      PinnedSlice slice, IdRange range, Order order, Scan.@Nullable Position after, int limit) {
    // The store's bounds exclude most slices of a date window for less than a plan costs.
    Selection conjuncts = Selections.createSelection(condition.getConjuncts());
    Selection candidates = conjuncts == null ? null : Selections.restrict(conjuncts, range);
    if (candidates == null) {
      return List.of();
    }
    IdRange bounds = findBounds(slice, candidates).intersect(range);
    if (bounds.isEmpty()) {
      return List.of();
    }
    Condition bounded = Conditions.and(condition, new Condition.IdWithin(bounds));
    return SliceVisitor.getAdmission()
        .runSearch(
            context,
            admitted ->
                federation
                    .openSearch(slice, rowFilter, leadingFilter, prefilter, admitted)
                    .findMatches(new DocumentSearch.Request(bounded, order, after, limit, true))
                    .next(limit, limit));
  }

  /**
   * The operators' work grows with the bounds, so those must not depend on hidden documents, as the
   * bounds of zone maps and dictionaries do.
   */
  private IdRange findBounds(PinnedSlice slice, Selection candidates) {
    if (!rowFilter.hidesDocuments()) {
      return slice.execute(new Subquery.Bounds(candidates), context.getDeadline());
    }
    IdRange bounds = federation.createEmptyRange();
    for (Order order : List.of(Order.IDENTITY_ASCENDING, Order.IDENTITY_DESCENDING)) {
      List<Scan.Position> matches =
          findUnion(List.of(candidates), prefilter, slice, candidates.range(), order, 1);
      if (matches.isEmpty()) {
        break;
      }
      bounds = bounds.span(IdRange.closed(matches.getFirst().id(), matches.getFirst().id()));
    }
    return bounds;
  }
}
