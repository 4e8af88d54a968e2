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
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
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
public final class ValueChecksum {
  private static final int PAGE_SIZE = 2048;

  /**
   * Restricts a checksum to some of the store's rows.
   *
   * @param narrowerViews those whose selection excludes rows that the store's views select
   * @param requiresHeader whether to skip the ids without a selected header, if the source has one
   */
  public record Scope(List<FragmentView> narrowerViews, boolean requiresHeader) {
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

  /** Whether a row counts even if all its fields are NULL. */
  private boolean hashesRows;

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
  public static long compute(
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

  /** Sums every row and value that the views select. They may be earlier ones than the store's. */
  public static long computeForRows(Store store, List<FragmentView> views, Deadline deadline) {
    long sum = 0;
    for (FragmentView view : views) {
      List<Field> fields =
          view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList();
      ValueChecksum checksum =
          new ValueChecksum(
              store, view.fragment(), fields, view.selection(), (_, _) -> true, deadline);
      checksum.hashesRows = true;
      sum += checksum.sumDocuments(null);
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
      new StoredRows(store, projection, options.deadline())
          .forEachRow(
              header == null ? ids : findIds(new Selection(IdRange.ALL, ids, List.of(header))),
              this::addRow);
      selection = selection.withRange(IdRange.above(ids.getLast()));
    }
  }

  private IdList findIds(Selection selection) {
    return store
        .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, PAGE_SIZE, List.of()), options)
        .ids();
  }

  private void addRow(DocumentId id, Row row) {
    Fragment fragment = projection.getFragment();
    if (!isIncluded.test(fragment, row)) {
      return;
    }
    if (hashesRows) {
      addValue(id, row, fragment.getKeyField(), null);
    }
    for (Field field : fields) {
      if (row.get(field) != null) {
        addValue(id, row, field, row.get(field));
      }
    }
  }

  private void addValue(DocumentId id, Row row, Field field, @Nullable Object value) {
    ByteWriter output = new ByteWriter(64);
    id.write(output);
    output.writeVarLong(field.fragmentIndex());
    output.writeVarLong(field.index());
    Values.write(output, projection.getFragment().isHeader() ? null : row.getKey());
    Values.write(output, value);
    sum += Hashing.farmHashFingerprint64().hashBytes(output.toByteArray()).asLong();
  }
}
