package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  void aggregate(SearchContext context) {
    List<PushedAggregate> aggregates =
        Objects.requireNonNull(pushAggregates(request, condition, context));
    Search search = Search.create(condition, true, context);
    DocumentAssembler assembler =
        new DocumentAssembler(
            context.bindJoin(),
            context.views(),
            new Projection(request.headerFields(), List.of()),
            search.headerFilters());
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
    List<@Nullable Object[]> columns = new ArrayList<>();
    for (int i = 0; i < aggregates.size(); i++) {
      columns.add(aggregates.get(i).collectValues(ids, answers.get(i), context));
    }
    return columns;
  }

  private void report(IdList ids, List<@Nullable Object[]> columns, DocumentAssembler assembler) {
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
