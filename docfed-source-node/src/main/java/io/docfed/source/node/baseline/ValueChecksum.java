package io.docfed.source.node.baseline;

import com.google.common.hash.Hashing;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sums the hashes of a store's non-NULL values in some fields, whatever the store's type and
 * mapping. No write may insert or delete their rows, or change them, meanwhile.
 */
final class ValueChecksum {
  private static final int PAGE_SIZE = 2048;
  private static final int FETCH_BYTES = 1 << 20;

  /**
   * Restricts a checksum to some of the store's rows.
   *
   * @param narrowerViews those whose selection excludes rows that the store's views select
   * @param requiresHeader whether to skip the ids without a selected header, if the source has one
   */
  record Scope(List<FragmentView> narrowerViews, boolean requiresHeader) {
    static final Scope ALL = new Scope(List.of(), false);

    List<FieldFilter> listFilters(Fragment fragment) {
      return narrowerViews.stream()
          .filter(view -> view.fragment().index() == fragment.index())
          .flatMap(view -> view.selection().stream())
          .toList();
    }
  }

  private final Store store;
  private final ReadOptions options;
  private final List<Field> fields;
  private final RowProjection projection;
  private final BiPredicate<Fragment, Row> isIncluded;
  private long sum;

  private ValueChecksum(
      Store store,
      Fragment fragment,
      List<Field> fields,
      List<FieldFilter> filters,
      BiPredicate<Fragment, Row> isIncluded,
      Deadline deadline) {
    this.isIncluded = isIncluded.and((_, row) -> FieldFilter.matchesAll(filters, row));
    this.store = store;
    this.fields = fields;
    options = ReadOptions.createLatest(deadline);
    projection =
        RowProjection.of(
            fragment,
            fragment.fields().stream()
                .filter(
                    field ->
                        fields.contains(field)
                            || filters.stream().anyMatch(filter -> filter.field().equals(field))
                            || (!fragment.isHeader() && field.equals(fragment.getKeyField())))
                .toList());
  }

  /** isIncluded receives each row with the values of the fields and its key. */
  static long compute(
      Store store,
      Source source,
      List<Field> fields,
      Scope scope,
      BiPredicate<Fragment, Row> isIncluded,
      Deadline deadline) {
    Fragment first = source.views().getFirst().fragment();
    Atom header =
        scope.requiresHeader() && first.isHeader()
            ? new Atom(first, scope.listFilters(first))
            : null;
    long sum = 0;
    for (FragmentView view : source.views()) {
      List<Field> own = view.fields().stream().filter(fields::contains).toList();
      if (!own.isEmpty()) {
        Fragment fragment = view.fragment();
        sum +=
            new ValueChecksum(
                    store, fragment, own, scope.listFilters(fragment), isIncluded, deadline)
                .sumDocuments(fragment.isHeader() ? null : header);
      }
    }
    return sum;
  }

  private long sumDocuments(@Nullable Atom header) {
    Selection selection = Selection.of(Atom.of(projection.getFragment()));
    while (true) {
      IdList ids = findIds(selection);
      if (ids.isEmpty()) {
        return sum;
      }
      IdList remaining =
          header == null ? ids : findIds(new Selection(IdRange.ALL, ids, List.of(header)));
      while (!remaining.isEmpty()) {
        FetchResult result = fetch(remaining, null);
        for (int i = 0; i < result.getIds().size(); i++) {
          addDocument(result, i);
        }
        remaining =
            result.getIds().isEmpty()
                ? IdList.EMPTY
                : remaining.within(IdRange.above(result.getIds().getLast()));
      }
      selection = selection.withRange(IdRange.above(ids.getLast()));
    }
  }

  private IdList findIds(Selection selection) {
    return store
        .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, PAGE_SIZE, List.of()), options)
        .ids();
  }

  private void addDocument(FetchResult first, int documentIndex) {
    DocumentId id = first.getIds().get(documentIndex);
    List<Row> rows = first.readRows(documentIndex, 0, projection);
    int totalCount = first.getTotalCount(documentIndex, 0);
    while (true) {
      rows.stream()
          .filter(row -> isIncluded.test(projection.getFragment(), row))
          .forEach(row -> addRow(id, row));
      if (rows.size() >= totalCount) {
        return;
      }
      FetchResult next = fetch(IdList.of(id), rows.isEmpty() ? null : rows.getLast().getKey());
      rows = next.readRows(0, 0, projection);
      totalCount = next.getTotalCount(0, 0);
    }
  }

  private FetchResult fetch(IdList ids, @Nullable Object afterKey) {
    return store.fetch(
        new Subquery.Fetch(ids, List.of(projection), afterKey, FETCH_BYTES), options);
  }

  private void addRow(DocumentId id, Row row) {
    for (Field field : fields) {
      Object value = row.get(field);
      if (value != null) {
        ByteWriter output = new ByteWriter(64);
        id.write(output);
        output.writeVarLong(field.fragmentIndex());
        output.writeVarLong(field.index());
        Values.write(output, projection.getFragment().isHeader() ? null : row.getKey());
        Values.write(output, value);
        sum += Hashing.farmHashFingerprint64().hashBytes(output.toByteArray()).asLong();
      }
    }
  }
}
