package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups the rows of the matching documents, one window of ids at a time: at the sources if they
 * have that capability, and else from fetched rows.
 */
final class RowAggregator {
  /** The most bytes of groups in the replies of one round, which are shared among its calls. */
  private static final int ROUND_BYTES = 8 << 20;

  private static final int MAX_ROUND_IDS = 8 * BindJoin.MAX_IDS_PER_CALL;

  private final RowAggregation request;
  private final RowGrouping grouping;
  private final Consumer<Row> sink;
  private final SearchContext context;

  RowAggregator(RowAggregation request, Consumer<Row> sink, SearchContext context) {
    this.request = request;
    this.sink = sink;
    this.context = context;
    grouping = request.grouping();
  }

  /** Returns null unless the sources of the rows hold all fields, and accept the grouping. */
  static @Nullable List<Source> findGroupingSources(
      RowGrouping grouping, Condition condition, SearchContext context) {
    Fragment fragment = grouping.rows().fragment();
    ViewGroup group = context.getFederation().getGroup(fragment);
    List<Source> sources =
        context.views().select(group, grouping.rows(), condition.getHeaderFilters());
    boolean isAccepted =
        group.sources().stream().allMatch(source -> source.capabilities().groups())
            && grouping.listFields().stream()
                .allMatch(
                    field ->
                        !field.equals(Schema.VERSION_FIELD)
                            && context
                                .getFederation()
                                .getGroup(field)
                                .sources()
                                .equals(group.sources()))
            && sources.stream()
                .flatMap(
                    source ->
                        grouping.rows().filters().stream().map(source.capabilities()::accepts))
                .allMatch(Boolean::booleanValue);
    // Only a fetch detects that an owner has given two partitions the same document or item.
    boolean mayRepeatRows =
        group.sources().size() > 1 && group.sources().stream().anyMatch(Source::hasOwnerRows);
    return isAccepted && !mayRepeatRows && !context.getFederation().hasReadOnlySource()
        ? sources
        : null;
  }

  void aggregate(Condition condition) {
    List<Source> sources = findGroupingSources(grouping, condition, context);
    Search search = Search.create(condition, true, context);
    RecheckedFetch assembler =
        new RecheckedFetch(
            request.filter(),
            Projection.of(context.getFederation().getSchema(), Set.copyOf(grouping.listFields())),
            search);
    search.forEachWindow(
        window -> {
          for (IdList ids : window.ids().partition(MAX_ROUND_IDS)) {
            if (!ids.isEmpty() && (sources == null || !tryAddGroups(ids, sources))) {
              addFetchedRows(ids, assembler);
            }
          }
        });
    assembler.release();
  }

  /** Returns false, and adds nothing, if a source has too many groups. */
  private boolean tryAddGroups(IdList ids, List<Source> sources) {
    if (context.getIdCheck().hasFailedPartition()) {
      return false;
    }
    long routedIdCount = (long) ids.size() * Math.max(1, sources.size());
    BindJoin.Request<AggregateResult> calls =
        new BindJoin.Request<>(
            ids,
            sources,
            false,
            (_, routedIds) ->
                new Subquery.Aggregate(
                    Selection.of().withIds(routedIds),
                    grouping,
                    (int) ((long) ROUND_BYTES * routedIds.size() / routedIdCount)));
    List<AggregateResult> results =
        context.bindJoin().execute(calls).replies().stream()
            .map(SubqueryRunner.Reply::result)
            .toList();
    if (results.stream().anyMatch(AggregateResult::hasOverflowed)) {
      return false;
    }
    results.forEach(result -> result.groups().forEach(sink));
    return true;
  }

  private void addFetchedRows(IdList ids, RecheckedFetch assembler) {
    Fragment fragment = grouping.rows().fragment();
    List<Field> headerFields = grouping.listFields().stream().filter(Field::isHeaderField).toList();
    for (List<DocumentId> batch : Iterables.partition(ids, assembler.getMaxBatchSize())) {
      for (FetchedDocument document :
          assembler.assemble(batch.stream().map(id -> new Scan.Position(null, id)).toList())) {
        Row header = document.getHeaderRow(headerFields);
        for (Row row : fragment.isHeader() ? List.of(header) : document.getItems(fragment)) {
          if (grouping.rows().matches(row)) {
            sink.accept(grouping.createPartialGroup(header, row));
          }
        }
      }
    }
  }
}
