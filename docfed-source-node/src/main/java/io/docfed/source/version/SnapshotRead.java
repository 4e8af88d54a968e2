package io.docfed.source.version;

import com.google.common.collect.Iterators;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.GroupTotals;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreReader;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One subquery at one snapshot. The store answers for the documents that did not change after the
 * snapshot, and this class evaluates the others from their {@link PatchedRows}.
 */
final class SnapshotRead {
  private record Match(DocumentId id, @Nullable Object orderValue) {}

  private static final int NOT_STORED = -1;
  private static final int COUNT_PAGE_SIZE = 1 << 16;

  private final Source source;
  private final StoreReader store;
  private final ChangedDocuments changed;
  private final ReadOptions options;

  SnapshotRead(Source source, StoreReader store, ChangedDocuments changed, ReadOptions options) {
    this.source = source;
    this.store = store;
    this.changed = changed;
    this.options = options;
  }

  FindResult find(Subquery.Find find) {
    if (changed.refresh().isEmpty()) {
      FindResult stored = store.find(find, options);
      IdList concurrentlyChangedIds = changed.refresh();
      if (concurrentlyChangedIds.isEmpty()) {
        return stored;
      }
      if (!isTruncated(find, stored, find.limit(), concurrentlyChangedIds)
          && endsWithOrderValue(find)) {
        return patchFind(find, stored, concurrentlyChangedIds);
      }
    }
    return findWithChanges(find);
  }

  /** Returns whether {@link #patchFind} can order the store's own result. */
  private static boolean endsWithOrderValue(Subquery.Find find) {
    Field field = find.order().field();
    return field == null
        || (!find.outputs().isEmpty()
            && find.outputs().getLast().equals(new Output.HeaderValue(field)));
  }

  private FindResult findWithChanges(Subquery.Find find) {
    Field orderField = find.order().field();
    List<Output> outputs = new ArrayList<>(find.outputs());
    if (orderField != null) {
      outputs.add(new Output.HeaderValue(orderField));
    }
    for (long extraCount = 2; ; extraCount *= 8) {
      int limit = (int) Math.min(find.limit() + extraCount, Integer.MAX_VALUE);
      IdList affectedIds =
          changed.findAffected(find.selection().atoms(), orderField, options.prefilter());
      FindResult stored =
          store.find(
              new Subquery.Find(find.selection(), find.order(), limit, outputs),
              exclude(affectedIds));
      IdList concurrentlyChangedIds = changed.refresh();
      if (!isTruncated(find, stored, limit, concurrentlyChangedIds)) {
        return patchFind(find, stored, affectedIds.union(concurrentlyChangedIds));
      }
      options.deadline().check();
    }
  }

  /**
   * Returns whether documents that changed during the store's read took rows that the limit needs.
   */
  private static boolean isTruncated(
      Subquery.Find find, FindResult stored, int storeLimit, IdList concurrentlyChangedIds) {
    return stored.ids().size() >= storeLimit
        && stored.ids().subtract(concurrentlyChangedIds).size() < find.limit();
  }

  /** With an order by a field, the last column of {@code stored} holds that field. */
  private FindResult patchFind(Subquery.Find find, FindResult stored, IdList unreliableIds) {
    Order order = find.order();
    Field orderField = order.field();
    IdList storedIds = stored.ids();
    IdList candidateIds = unreliableIds;
    if (orderField == null) {
      IdList reliableIds =
          storedIds.subtract(unreliableIds).limit(find.limit(), order.descending());
      if (reliableIds.size() == find.limit() && !reliableIds.isEmpty()) {
        candidateIds =
            candidateIds.within(
                order.descending()
                    ? IdRange.atLeast(reliableIds.getFirst())
                    : IdRange.below(reliableIds.getLast()));
      }
      IdList ids = reliableIds.union(selectMatches(find.selection(), candidateIds));
      return buildResult(find, ids.limit(find.limit(), order.descending()), stored);
    }
    List<Match> matches = new ArrayList<>();
    for (int i = 0; i < storedIds.size(); i++) {
      if (!unreliableIds.contains(storedIds.get(i))) {
        matches.add(new Match(storedIds.get(i), stored.columns().getLast().get(i)));
      }
    }
    for (DocumentId id : selectMatches(find.selection(), candidateIds)) {
      matches.add(new Match(id, computeOutput(id, new Output.HeaderValue(orderField))));
    }
    matches.sort(
        (left, right) ->
            order.compare(left.orderValue(), left.id(), right.orderValue(), right.id()));
    return buildResult(
        find, IdList.copyOf(matches.stream().limit(find.limit()).map(Match::id).toList()), stored);
  }

  private FindResult buildResult(Subquery.Find find, IdList ids, FindResult stored) {
    List<Column> columns = new ArrayList<>();
    for (Output output : find.outputs()) {
      Column column = new Column(ids.size());
      int storedIndex = 0;
      for (int i = 0; i < ids.size(); i++) {
        DocumentId id = ids.get(i);
        if (!changed.containsId(id)) {
          storedIndex = stored.ids().advance(storedIndex, ids, i);
          column.set(i, stored.columns().get(columns.size()).get(storedIndex));
        } else {
          column.set(i, computeOutput(id, output));
        }
      }
      columns.add(column);
    }
    return new FindResult(ids, columns);
  }

  long count(Selection selection) {
    changed.refresh();
    IdList affectedIds = changed.findAffected(selection.atoms(), null, options.prefilter());
    long storedCount = store.count(selection, exclude(affectedIds));
    if (changed.refresh().subtract(affectedIds).isEmpty()) {
      return storedCount + selectMatches(selection, affectedIds).size();
    }
    // Whether the store counted a document that changed meanwhile is unknown, and a retry could
    // fail for the same reason indefinitely. Ids can be patched.
    long count = 0;
    for (IdRange range = selection.range(); ; ) {
      IdList page =
          findWithChanges(
                  new Subquery.Find(
                      selection.withRange(range),
                      Order.IDENTITY_ASCENDING,
                      COUNT_PAGE_SIZE,
                      List.of()))
              .ids();
      count += page.size();
      if (page.size() < COUNT_PAGE_SIZE) {
        return count;
      }
      range = range.intersect(IdRange.above(page.getLast()));
    }
  }

  /**
   * A group cannot be corrected for a document afterwards. So the changed ones are listed once the
   * store has chosen the state that it reads, which then holds no later change.
   */
  AggregateResult aggregate(Subquery.Aggregate aggregate) {
    List<IdList> changedIds = new ArrayList<>(1);
    AggregateResult stored =
        store.aggregate(
            aggregate,
            () -> {
              changedIds.add(changed.refresh());
              return exclude(changedIds.getFirst());
            });
    if (stored.hasOverflowed() || changedIds.getFirst().isEmpty()) {
      return stored;
    }
    RowGrouping grouping = aggregate.grouping();
    boolean readsHeader = grouping.listFields().stream().anyMatch(Field::isHeaderField);
    GroupTotals totals = new GroupTotals(grouping, aggregate.maxBytes());
    stored.groups().forEach(totals::add);
    for (DocumentId id : selectMatches(aggregate.selection(), changedIds.getFirst())) {
      Row header =
          readsHeader
              ? Iterators.getNext(
                  readRows(id, Atom.of(source.views().getFirst().fragment()), null), null)
              : Row.of();
      Iterator<Row> rows = readRows(id, grouping.rows(), null);
      while (header != null && !totals.hasOverflowed() && rows.hasNext()) {
        totals.add(grouping.createPartialGroup(header, rows.next()));
      }
    }
    return totals.getResult();
  }

  IdRange getBounds(Selection selection) {
    changed.refresh();
    IdList affectedIds = changed.findAffected(selection.atoms(), null, options.prefilter());
    IdRange stored = store.getBounds(selection, exclude(affectedIds));
    IdList unreliableIds = affectedIds.union(changed.refresh());
    IdList outliers =
        selectMatches(selection, unreliableIds.subtract(unreliableIds.within(stored)));
    return outliers.isEmpty() ? stored : stored.span(outliers.getRange());
  }

  FetchResult fetch(Subquery.Fetch fetch) {
    IdList earlyIds = changed.refresh();
    FetchResult stored = store.fetch(fetch, exclude(earlyIds));
    IdList changedIds = earlyIds.union(changed.refresh());
    if (changedIds.isEmpty()) {
      return stored;
    }
    FetchResult.Builder result = new FetchResult.Builder(fetch, stored.getByteCount() + 1024);
    for (DocumentId id : stored.getIds().union(changedIds)) {
      result.addDocument(id);
      int storedIndex = changedIds.contains(id) ? NOT_STORED : stored.getIds().indexOf(id);
      for (int i = 0; i < fetch.projections().size(); i++) {
        RowProjection projection = fetch.projections().get(i);
        if (storedIndex == NOT_STORED) {
          result.addBlock(projection, () -> readRows(id, projection.atom(), fetch.afterKey()));
        } else if (result.isFull()) {
          result.endBlock(0, stored.getTotalCount(storedIndex, i));
        } else {
          ByteReader block = stored.openBlock(storedIndex, i);
          result.getData().writeBytes(block.getArray(), block.getPosition(), block.getRemaining());
          result.endBlock(stored.getRowCount(storedIndex, i), stored.getTotalCount(storedIndex, i));
        }
      }
    }
    return result.build();
  }

  private ReadOptions exclude(IdList ids) {
    return ids.isEmpty()
        ? options
        : new ReadOptions(
            options.deadline(),
            options.maxImportPosition(),
            ids,
            options.includesHiddenRows(),
            options.prefilter());
  }

  private IdList selectMatches(Selection selection, IdList ids) {
    IdList inRange = ids.within(selection.range());
    return selectVisible(inRange, id -> matches(id, selection.atoms()));
  }

  /** Applies {@code test} only to the documents that pass the row filter, if there is one. */
  private IdList selectVisible(IdList ids, Predicate<DocumentId> test) {
    HeaderPrefilter prefilter = options.prefilter();
    if (prefilter == null || prefilter.barrier() == null || ids.isEmpty()) {
      return ids.select(index -> test.test(ids.get(index)));
    }
    HeaderPrefilter.HeaderTest rowFilter = prefilter.barrier().testFactory().get();
    return ids.select(
        index -> {
          DocumentId id = ids.get(index);
          Iterator<Row> header = readRows(id, Atom.of(prefilter.header()), null);
          return header.hasNext() && rowFilter.test(id, header.next()::get) && test.test(id);
        });
  }

  private boolean matches(DocumentId id, List<Atom> atoms) {
    return atoms.isEmpty()
        ? source.views().stream()
            .anyMatch(view -> readRows(id, Atom.of(view.fragment()), null).hasNext())
        : atoms.stream().allMatch(atom -> readRows(id, atom, null).hasNext());
  }

  private @Nullable Object computeOutput(DocumentId id, Output output) {
    return switch (output) {
      case Output.HeaderValue(Field field) -> {
        Iterator<Row> header = readRows(id, Atom.of(source.views().getFirst().fragment()), null);
        yield header.hasNext() ? header.next().get(field) : null;
      }
      case Output.ItemCount(Atom atom) -> (long) Iterators.size(readRows(id, atom, null));
      case Output.ItemSum(Atom atom, Field field) -> sumValues(readRows(id, atom, null), field);
    };
  }

  private static @Nullable Object sumValues(Iterator<Row> rows, Field field) {
    BigInteger sum = null;
    while (rows.hasNext()) {
      if (rows.next().get(field) instanceof Long value) {
        sum = BigInteger.valueOf(value).add(sum == null ? BigInteger.ZERO : sum);
      }
    }
    return sum != null && sum.bitLength() < Long.SIZE ? (Object) sum.longValue() : sum;
  }

  /** A partition hides the remaining items as soon as a large commit has deleted their header. */
  private Iterator<Row> readRows(DocumentId id, Atom atom, @Nullable Object afterKey) {
    FragmentView view = source.getView(atom.fragment());
    // A view's header has more fields than the global one, on which the atom may be.
    RowProjection projection =
        new RowProjection(
            new Atom(view.fragment(), atom.filters()), view.fields(), Integer.MAX_VALUE);
    Iterator<Row> rows =
        new PatchedRows(store, changed, options.withHiddenRows(), id, projection, afterKey);
    return options.includesHiddenRows() ? rows : Iterators.filter(rows, view::selects);
  }
}
