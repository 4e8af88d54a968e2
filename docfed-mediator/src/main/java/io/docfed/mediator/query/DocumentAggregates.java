package io.docfed.mediator.query;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.id.IdList;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counts and sums over a document's items that its rows read and that the sources compute, so
 * that the items are not fetched. Each is replaced by a slot after the statement's own.
 */
final class DocumentAggregates {
  private static final int NARROW_BATCH_SIZE = 4096;
  private static final int WIDE_BATCH_SIZE = 256;
  private static final int MAX_BATCH_VALUES = 32_768;

  private final Map<Expression, Expression> slotsByAggregate = new LinkedHashMap<>();
  private final List<ItemAggregate> aggregates = new ArrayList<>();
  private final Expression filter;
  private final DocumentReader reader;
  private final int firstSlot;

  /** The projection is what the rows show of their documents. */
  DocumentAggregates(PreparedQuery query, DocumentReader reader, int firstSlot, Projection shown) {
    this.reader = reader;
    this.firstSlot = firstSlot;
    Expression planFilter = query.plan().filter();
    filter = planFilter == null ? Expression.TRUE : planFilter;
    for (ItemAggregate aggregate : query.getRowAggregates()) {
      // The filter's own use of the aggregate is a separate read of its items.
      Expression filterReads =
          Expressions.replace(
              filter, Map.of(aggregate, new Exists(aggregate.variable(), Expression.TRUE)));
      Expression allReads =
          Predicates.createRow(
              0, List.of(filterReads, Predicates.createRow(0, query.listRowExpressions())));
      if (reader.canAggregateDocuments(filter, aggregate, allReads)
          && !sharesReadOnlySource(query, aggregate, shown)) {
        slotsByAggregate.put(
            aggregate, new Parameter(firstSlot + aggregates.size(), aggregate.type()));
        aggregates.add(aggregate);
      }
    }
  }

  /** Returns whether the document's existence or a shown part needs a second read. */
  private boolean sharesReadOnlySource(
      PreparedQuery query, ItemAggregate aggregate, Projection shown) {
    Set<Source> sources =
        reader.findReadOnlySources(
            filter, Projection.readBy(query.getAccess().getSchema(), List.of(aggregate)));
    return !sources.isEmpty()
        && Stream.of(Projection.EXISTENCE, shown)
            .anyMatch(
                other -> !Collections.disjoint(sources, reader.findReadOnlySources(filter, other)));
  }

  List<ItemAggregate> getAggregates() {
    return aggregates;
  }

  /** Returns the query whose rows read the slots. */
  PreparedQuery rewrite(PreparedQuery query) {
    return aggregates.isEmpty()
        ? query
        : query.withPlan(
            query
                .plan()
                .mapExpressions(
                    expression -> Expressions.replace(expression, slotsByAggregate),
                    UnaryOperator.identity()),
            firstSlot);
  }

  /** Returns the documents of a scan, and sets the slots to each one's values as it is taken. */
  Iterator<AssembledDocument> attach(
      Iterator<AssembledDocument> documents, Scan scan, @Nullable Object[] slots) {
    if (aggregates.isEmpty()) {
      return documents;
    }
    int maxBatchSize =
        scan.projection().collections().isEmpty() ? NARROW_BATCH_SIZE : WIDE_BATCH_SIZE;
    Iterator<List<AssembledDocument>> batches =
        Iterators.partition(
            documents,
            Math.clamp(
                Math.min(scan.expectedCount(), MAX_BATCH_VALUES / aggregates.size()),
                1,
                maxBatchSize));

    return new AbstractIterator<>() {
      /** A document keeps the long values that are read from it, so it leaves once it is taken. */
      private final Queue<AssembledDocument> batch = new ArrayDeque<>();

      private IdList ids = IdList.EMPTY;
      private List<@Nullable Object[]> columns = List.of();

      @Override
      protected @Nullable AssembledDocument computeNext() {
        if (batch.isEmpty()) {
          if (!batches.hasNext()) {
            return endOfData();
          }
          List<AssembledDocument> next = batches.next();
          ids = IdList.copyOf(Lists.transform(next, AssembledDocument::id));
          columns = reader.aggregateDocuments(filter, aggregates, ids);
          batch.addAll(next);
        }
        AssembledDocument document = batch.remove();
        int index = ids.indexOf(document.id());
        for (int i = 0; i < columns.size(); i++) {
          slots[firstSlot + i] = columns.get(i)[index];
        }
        return document;
      }
    };
  }
}
