package io.docfed.mediator.search;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Counts matching documents by header values, one window at a time. */
final class GroupCounter {
  private final Condition condition;
  private final List<Field> fields;
  private final RangeNarrower narrower;
  private final ObjLongConsumer<Row> consumer;

  GroupCounter(
      Condition condition,
      List<Field> fields,
      RangeNarrower narrower,
      ObjLongConsumer<Row> consumer) {
    this.condition = condition;
    this.fields = fields;
    this.narrower = narrower;
    this.consumer = consumer;
  }

  void count(SearchContext context) {
    boolean isRootOnly = context.views().federation().rootGroup().fields().containsAll(fields);
    Search search = narrower.narrow(Search.create(condition, !isRootOnly, context), Long.MAX_VALUE);
    search.forEachWindow(
        window -> {
          Multiset<Row> counts = HashMultiset.create();
          if (isRootOnly) {
            countRootValues(window.ids(), search, counts);
          } else {
            countAssembled(window.ids(), search, counts);
          }
          context.bindJoin().locator().retain(IdList.EMPTY);
          counts.forEachEntry(consumer::accept);
        });
  }

  private void countRootValues(IdList ids, Search search, Multiset<Row> counts) {
    ViewGroup root = search.context().views().federation().rootGroup();
    Atom atom = Atom.of(root.fragment());
    List<Output> outputs = fields.stream().<Output>map(Output.HeaderValue::new).toList();
    BindJoin.Request<FindResult> request =
        new BindJoin.Request<>(
            ids,
            search.context().views().select(root, atom, search.headerFilters()),
            true,
            (_, routedIds) ->
                new Subquery.Find(
                    Selection.of(atom).withIds(routedIds),
                    Order.IDENTITY_ASCENDING,
                    routedIds.size(),
                    outputs));
    for (SubqueryRunner.Reply<FindResult> reply :
        search.context().bindJoin().execute(request).replies()) {
      for (int i = 0; i < reply.result().ids().size(); i++) {
        counts.add(reply.result().getHeaderRow(i, fields, root.fragment()));
      }
    }
  }

  /** A document whose group an unreachable source leaves unknown is not counted. */
  private void countAssembled(IdList ids, Search search, Multiset<Row> counts) {
    Fragment header = search.context().views().federation().schema().header();
    DocumentAssembler assembler =
        new DocumentAssembler(
            search.context().bindJoin(),
            search.context().views(),
            new Projection(fields, List.of()),
            search.headerFilters());
    for (List<DocumentId> batch : Iterables.partition(ids, assembler.getMaxBatchSize())) {
      for (FetchedDocument document :
          assembler.assemble(batch.stream().map(id -> new Scan.Position(null, id)).toList())) {
        if (document.getMissingSources(header).isEmpty()) {
          counts.add(document.getHeaderRow(fields));
        }
      }
    }
    assembler.release();
  }
}
