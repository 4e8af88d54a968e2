package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.ViewSelector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Drops the candidates that cannot satisfy a {@link DifferenceBound}, without computing their
 * subtrahends: those whose minuend is below the minimum, and that have no negative summand.
 */
final class DifferencePrefilter {
  /** With fewer candidates than this, the additional round trip costs more than it saves. */
  private static final int MIN_CANDIDATE_COUNT = 2048;

  private static final double MAX_PASS_RATE = 0.5;

  /** More documents with a negative summand than this, in one call, are not listed. */
  private static final int MAX_NEGATIVE_COUNT = 256;

  private final PushedAggregate minuend;
  private final long minStoredValue;
  private final List<NegativeItems> negativeItems;
  private final BindJoin bindJoin;
  private final PassRate passRate = new PassRate(MAX_PASS_RATE);

  /** Selects the items of the sources whose summed field is negative. */
  private record NegativeItems(Atom atom, List<Source> sources) {
    /** Searches the range of the ids, so that the ids need not be sent. */
    BindJoin.Request<FindResult> createRequest(IdList ids) {
      return new BindJoin.Request<>(
          ids,
          sources,
          false,
          (_, routedIds) ->
              new Subquery.Find(
                  new Selection(routedIds.getRange(), null, List.of(atom)),
                  Order.IDENTITY_ASCENDING,
                  MAX_NEGATIVE_COUNT,
                  List.of()));
    }

    boolean isAccepted() {
      return sources.stream()
          .map(Source::capabilities)
          .allMatch(
              capabilities ->
                  capabilities.accepts(atom.filters().getFirst())
                      && capabilities.isBoundBy(List.of(atom)));
    }
  }

  private DifferencePrefilter(
      PushedAggregate minuend,
      long minStoredValue,
      List<NegativeItems> negativeItems,
      BindJoin bindJoin) {
    this.minuend = minuend;
    this.minStoredValue = minStoredValue;
    this.negativeItems = negativeItems;
    this.bindJoin = bindJoin;
  }

  /**
   * Returns null unless sources compute every term and can search for negative summands. A partial
   * answer has no prefilter, because an unreachable source would leave every candidate undecided.
   */
  static @Nullable DifferencePrefilter tryCreate(
      DifferenceBound bound, Map<Expression, PushedAggregate> aggregates, SearchContext context) {
    PushedAggregate minuend = aggregates.get(bound.minuend());
    if (minuend == null
        || !ViewSelector.isExclusive(minuend.sources(), minuend.atom().fragment())
        || context.getRunner().getOptions().allowPartial()) {
      return null;
    }
    List<NegativeItems> negativeItems = new ArrayList<>();
    for (Expression term : bound.subtrahends()) {
      PushedAggregate subtrahend = aggregates.get(term);
      if (subtrahend == null) {
        return null;
      }
      Field field = subtrahend.summedField();
      if (field != null) {
        negativeItems.add(
            new NegativeItems(
                Atom.of(
                    subtrahend.atom().fragment(), new FieldFilter.Range(field, Long.MIN_VALUE, -1)),
                subtrahend.sources()));
      }
    }
    long minStoredValue =
        bound
            .minimum()
            .movePointRight(minuend.getScale())
            .min(BigDecimal.valueOf(Long.MAX_VALUE))
            .setScale(0, RoundingMode.CEILING)
            .longValueExact();
    return negativeItems.stream().allMatch(NegativeItems::isAccepted)
        ? new DifferencePrefilter(minuend, minStoredValue, negativeItems, context.bindJoin())
        : null;
  }

  /** Returns a subset of the ids that contains all that satisfy the bound. */
  IdList filter(IdList ids) {
    if (ids.size() < MIN_CANDIDATE_COUNT || passRate.get() > MAX_PASS_RATE) {
      return ids;
    }
    List<BindJoin.Request<FindResult>> requests = new ArrayList<>();
    requests.add(minuend.createRequest(ids));
    negativeItems.forEach(items -> requests.add(items.createRequest(ids)));
    IdList retainedIds = collectRetainedIds(ids, bindJoin.execute(requests));
    passRate.record(ids.size(), retainedIds.size());
    return retainedIds;
  }

  private IdList collectRetainedIds(IdList ids, List<BindJoin.Answer<FindResult>> answers) {
    List<IdList> retainedIds = new ArrayList<>();
    for (BindJoin.Answer<FindResult> answer : answers.subList(1, answers.size())) {
      for (SubqueryRunner.Reply<FindResult> reply : answer.replies()) {
        IdList negativeIds = reply.result().ids();
        if (negativeIds.size() >= MAX_NEGATIVE_COUNT) {
          return ids;
        }
        retainedIds.add(negativeIds.intersect(ids));
      }
    }
    for (SubqueryRunner.Reply<FindResult> reply : answers.getFirst().replies()) {
      retainedIds.add(selectLargeMinuends(reply.result()));
    }
    return IdList.unionAll(retainedIds);
  }

  private IdList selectLargeMinuends(FindResult result) {
    Column values = result.columns().getFirst();
    IdList.Builder ids = new IdList.Builder(64);
    for (int i = 0; i < values.size(); i++) {
      // A value that is not a long is NULL, or has overflowed.
      if (values.isLong(i) ? values.getLong(i) >= minStoredValue : values.get(i) != null) {
        ids.add(result.ids(), i);
      }
    }
    return ids.build();
  }
}
