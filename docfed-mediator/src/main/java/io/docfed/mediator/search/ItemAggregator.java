package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Has the sources count and sum each matching document's items, one window at a time. */
final class ItemAggregator {
  private final ItemAggregation request;
  private final Condition condition;

  private final ItemAggregation.Sink sink;

  ItemAggregator(ItemAggregation request, Condition condition, ItemAggregation.Sink sink) {

    this.request = request;
    this.condition = condition;

    this.sink = sink;
  }

  /** Returns null unless the sources compute all the aggregates. */
  static @Nullable List<PushedAggregate> pushAggregates(
      ItemAggregation request, Condition condition, SearchContext context) {
    List<PushedAggregate> pushed = new ArrayList<>();
    for (Expression.ItemAggregate aggregate : request.aggregates()) {
      PushedAggregate accepted =
          PushedAggregate.tryCreate(aggregate, condition.getHeaderFilters(), context);
      if (accepted == null) {
        return null;
      }
      pushed.add(accepted);
    }
    return pushed;
  }

  /** Returns whether an aggregate's subquery would not be the only one to a read-only source. */
  static boolean hasRepeatedRead(
      ItemAggregation request,
      List<PushedAggregate> aggregates,
      Condition condition,
      SearchContext context) {
    if (!context.getFederation().hasReadOnlySource()) {
      return false;
    }
    List<Expression> otherReads = new ArrayList<>(Expressions.getConjuncts(request.filter()));
    request.headerFields().forEach(field -> otherReads.add(new Expression.HeaderField(field)));
    if (request.headerFields().isEmpty()) {
      // Without groups, a document that has lost the aggregated items adds nothing.
      request
          .aggregates()
          .forEach(
              aggregate ->
                  otherReads.remove(
                      new Expression.Exists(aggregate.variable(), aggregate.condition())));
    }
    Set<Source> read =
        new HashSet<>(
            Projection.readBy(context.getFederation().getSchema(), otherReads)
                .findSources(context.views(), condition.getHeaderFilters()));
    return aggregates.stream()
        .distinct()
        .flatMap(aggregate -> aggregate.sources().stream())
        .anyMatch(source -> source.readOnly() && !read.add(source));
  }

  void aggregate(SearchContext context) {
    List<PushedAggregate> aggregates =
        Objects.requireNonNull(pushAggregates(request, condition, context));
    Search search = Search.create(condition, true, context);
    RecheckedFetch assembler =
        new RecheckedFetch(
            request.filter(), new Projection(request.headerFields(), List.of()), search);
    search.forEachWindow(
        window -> {
          for (IdList batch : window.ids().partition(PushedAggregate.BATCH_SIZE)) {
            report(batch, computeColumns(batch, aggregates, context), assembler);
          }
        });
    assembler.release();
  }

  static List<@Nullable Object[]> computeColumns(
      IdList ids, List<PushedAggregate> aggregates, SearchContext context) {
    List<BindJoin.Answer<FindResult>> answers =
        context
            .bindJoin()
            .execute(aggregates.stream().map(aggregate -> aggregate.createRequest(ids)).toList());
    if (context.getIdCheck().hasFailedPartition()) {
      // Fails for an uncertain id, because a partial answer has no pushed aggregates.
      var _ =
          context
              .getIdCheck()
              .verify(
                  ids,
                  () ->
                      aggregates.stream()
                          .flatMap(aggregate -> aggregate.sources().stream())
                          .toList());
    }
    List<@Nullable Object[]> columns = new ArrayList<>();
    for (int i = 0; i < aggregates.size(); i++) {
      columns.add(aggregates.get(i).collectValues(ids, answers.get(i), context));
    }
    return columns;
  }

  private void report(IdList ids, List<@Nullable Object[]> columns, RecheckedFetch assembler) {
    if (request.headerFields().isEmpty()) {
      Row header = Row.of();
      for (int index = 0; index < ids.size(); index++) {
        sink.accept(header, getValues(columns, index));
      }
      return;
    }
    for (List<DocumentId> batch : Iterables.partition(ids, assembler.getMaxBatchSize())) {
      for (FetchedDocument document :
          assembler.assemble(batch.stream().map(id -> new Scan.Position(null, id)).toList())) {
        sink.accept(
            document.getHeaderRow(request.headerFields()),
            getValues(columns, ids.indexOf(document.id())));
      }
    }
  }

  private static @Nullable Object[] getValues(List<@Nullable Object[]> columns, int index) {
    @Nullable Object[] values = new Object[columns.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = columns.get(i)[index];
    }
    return values;
  }
}
