package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.ItemTotal;
import io.docfed.planner.rewrite.ViewSelector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A count or sum over a document's items that the collection's sources compute themselves. */
record PushedAggregate(
    Expression.ItemAggregate aggregate,
    Atom atom,
    @Nullable Field summedField,
    List<Source> sources,
    ViewGroup root) {
  /** The most ids in one request. */
  static final int BATCH_SIZE = 32_768;

  /**
   * Returns null unless every relevant source has the capability and accepts the whole condition,
   * and no owner can give two of them the same item at any time, which only a fetch of the keys
   * detects.
   */
  static @Nullable PushedAggregate tryCreate(
      Expression.ItemAggregate aggregate, List<FieldFilter> headerFilters, SearchContext context) {
    ItemTotal total =
        ItemTotal.analyze(
            aggregate,
            context.getRunner().getOptions().parameters(),
            filtered -> FilterNormalizer.mayHoldInvalidValues(context.getFederation(), filtered));
    if (total == null) {
      return null;
    }
    Atom atom = total.items();
    List<Source> sources =
        context
            .views()
            .select(context.views().getFederation().getGroup(atom.fragment()), atom, headerFilters);
    boolean isAccepted =
        sources.stream()
            .allMatch(
                source ->
                    source.capabilities().aggregates()
                        && ViewSelector.split(atom, source).filters().isEmpty());
    boolean needsKeys =
        sources.stream().anyMatch(Source::readOnly)
            && ViewSelector.mayShareKeys(sources, atom.fragment());
    return (isAccepted && !needsKeys)
        ? new PushedAggregate(
            aggregate, atom, total.summedField(), sources, context.getFederation().getRootGroup())
        : null;
  }

  BindJoin.Request<FindResult> createRequest(IdList ids) {
    return new BindJoin.Request<>(
        ids,
        sources,
        ViewSelector.isExclusive(sources, atom.fragment()),
        (source, routedIds) -> {
          Atom pushedAtom = ViewSelector.split(atom, source).pushedAtom();
          Output output =
              summedField == null
                  ? new Output.ItemCount(pushedAtom)
                  : new Output.ItemSum(pushedAtom, summedField);
          // The owner may have deleted a header since it was read, and left some of its items.
          boolean testsHeader = source.readOnly() && root.sources().contains(source);
          Selection selection =
              testsHeader ? Selection.of(Atom.of(root.fragment())) : Selection.of();
          return new Subquery.Find(
              selection.withIds(routedIds),
              Order.IDENTITY_ASCENDING,
              routedIds.size(),
              List.of(output));
        });
  }

  /** Returns the decimal scale of the values that the sources return. */
  int getScale() {
    return summedField == null ? 0 : summedField.type().scale();
  }

  /**
   * Reads the keys of each document that has items in several partitions, which fails if they share
   * one.
   */
  private void checkKeys(BindJoin.Answer<FindResult> answer, SearchContext context) {
    IdList seenIds = IdList.EMPTY;
    IdList splitIds = IdList.EMPTY;
    for (SubqueryRunner.Reply<FindResult> reply : answer.replies()) {
      splitIds = splitIds.union(seenIds.intersect(reply.result().ids()));
      seenIds = seenIds.union(reply.result().ids());
    }
    Fragment collection = atom.fragment();
    DocumentAssembler assembler =
        new DocumentAssembler(
            context.bindJoin(),
            context.views(),
            new Projection(
                List.of(),
                List.of(
                    new Projection.Items(
                        collection,
                        List.of(collection.getKeyField()),
                        Expression.TRUE,
                        Integer.MAX_VALUE))),
            List.of());
    for (List<DocumentId> batch :
        Iterables.partition(
            splitIds.subtract(answer.getUnknownIds()), assembler.getMaxBatchSize())) {
      for (FetchedDocument document :
          assembler.assemble(batch.stream().map(id -> new Scan.Position(null, id)).toList())) {
        if (document.getMissingSources(collection).isEmpty()) {
          var _ = Iterables.size(document.getItems(collection));
        }
      }
    }
    assembler.release();
  }

  /** Returns the SQL value for each id, adding up the partitions of the collection. */
  @Nullable Object[] collectValues(
      IdList ids, BindJoin.Answer<FindResult> answer, SearchContext context) {
    if (ViewSelector.mayShareKeys(sources, atom.fragment())) {
      checkKeys(answer, context);
    }
    int scale = getScale();
    @Nullable BigDecimal[] totals = new BigDecimal[ids.size()];
    for (SubqueryRunner.Reply<FindResult> reply : answer.replies()) {
      IdList returnedIds = reply.result().ids();
      int index = 0;
      for (int i = 0; i < returnedIds.size(); i++) {
        index = ids.advance(index, returnedIds, i);
        Column column = reply.result().columns().getFirst();
        BigDecimal value =
            column.isLong(i)
                ? BigDecimal.valueOf(column.getLong(i), scale)
                : column.get(i) instanceof BigInteger large ? new BigDecimal(large, scale) : null;
        BigDecimal total = totals[index];
        if (value != null) {
          totals[index] = total == null ? value : total.add(value);
        }
      }
    }
    if (aggregate.type().kind() == DataType.Kind.DECIMAL) {
      return totals;
    }
    @Nullable Object[] values = new Object[totals.length];
    for (int i = 0; i < totals.length; i++) {
      BigDecimal total = totals[i];
      values[i] =
          total != null
              ? (Object) total.longValueExact()
              : summedField == null ? (Object) 0L : null;
    }
    return values;
  }
}
