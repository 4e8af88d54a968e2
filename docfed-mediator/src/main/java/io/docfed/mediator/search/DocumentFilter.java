package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.cost.Costs;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Filters ids by a predicate on some fields of their documents, which it fetches in batches. */
final class DocumentFilter {
  private final Projection projection;
  private final List<FieldFilter> headerFilters;
  private final SearchContext context;
  private final DocumentAssembler assembler;

  DocumentFilter(Projection projection, List<FieldFilter> headerFilters, SearchContext context) {
    this.projection =
        Projection.needsExistenceCheck(List.of(projection), context.views(), headerFilters)
            ? projection.withExistence(context.getFederation().getSchema())
            : projection;
    this.headerFilters = headerFilters;
    this.context = context;
    assembler =
        new DocumentAssembler(context.bindJoin(), context.views(), this.projection, headerFilters);
  }

  IdList filter(IdList ids, Predicate<FetchedDocument> predicate) {
    // A batch from few partitions needs few calls.
    Iterator<DocumentId> pending =
        Iterables.concat(context.bindJoin().getLocator().groupBySource(ids)).iterator();
    IdList.Builder matches = new IdList.Builder(64);
    while (pending.hasNext()) {
      List<Scan.Position> batch = new ArrayList<>();
      Iterators.limit(pending, assembler.getMaxBatchSize())
          .forEachRemaining(id -> batch.add(new Scan.Position(null, id)));
      // A shared id is reported later, and only if the row filter shows one of its documents.
      for (FetchedDocument document :
          context.evaluatesRowFilter()
              ? assembler.assembleEachHeader(batch)
              : assembler.assemble(batch)) {
        if (predicate.test(document)) {
          matches.add(document.id());
        }
      }
    }
    assembler.release();
    return matches.build();
  }

  double estimateDocumentCost() {
    double rowCount = projection.headerFields().isEmpty() ? 1 : 2;
    for (Projection.Items items : projection.collections()) {
      for (Source source : context.getFederation().getGroup(items.collection()).sources()) {
        rowCount +=
            context.statistics().get(source).getRowCount(items.collection())
                / context.statistics().getDocumentCount();
      }
    }
    return Costs.ROW * rowCount;
  }

  List<Estimate.Shards> describeInputs() {
    Federation federation = context.getFederation();
    return Stream.concat(
            projection.headerFields().stream().map(federation::getGroup),
            projection.collections().stream().map(items -> federation.getGroup(items.collection())))
        .distinct()
        .map(
            group -> {
              List<Source> sources =
                  context.views().select(group, Atom.of(group.fragment()), headerFilters);
              return context.describeShards(
                  sources, ViewSelector.isExclusive(sources, group.fragment()));
            })
        .toList();
  }

  List<String> listSourceNames() {
    return assembler.getSources().stream().map(Source::name).toList();
  }
}
