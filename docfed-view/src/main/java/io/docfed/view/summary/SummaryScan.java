package io.docfed.view.summary;

import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Computes a {@link SliceSummary} from the stored headers. */
public final class SummaryScan {
  private static final int WINDOW_SIZE = 8192;
  private static final int WINDOW_BYTES = 4 << 20;

  /** A field gets a filter if this share of its values in the first window is distinct. */
  private static final double MIN_DISTINCT_FRACTION = 0.9;

  /** Answers subqueries on a version of a slice that does not change meanwhile. */
  public interface Reader {
    <R> R execute(Subquery<R> subquery);
  }

  private final MaterializedView view;
  private final Reader reader;
  private IdRange unreadRange;

  private SummaryScan(MaterializedView view, Reader reader, IdRange range) {
    this.view = view;
    this.reader = reader;
    unreadRange = range;
  }

  public static SliceSummary createSummary(MaterializedView view, Reader reader, IdRange range) {
    List<Field> storedFields = view.source().views().getFirst().fields();
    List<KeyFilter> filters = new SummaryScan(view, reader, range).createFilters(storedFields);
    List<Field> fields =
        Stream.concat(
                storedFields.stream().filter(HeaderBounds::canBound),
                filters.stream().map(KeyFilter::getField))
            .distinct()
            .toList();
    HeaderBounds bounds = HeaderBounds.createEmpty(storedFields);
    SummaryScan scan = new SummaryScan(view, reader, range);
    for (List<Row> rows = scan.readWindow(fields);
        !rows.isEmpty();
        rows = scan.readWindow(fields)) {
      for (Row row : rows) {
        bounds = bounds.addHeader(row);
        for (KeyFilter filter : filters) {
          Object value = row.get(filter.getField());
          if (value != null) {
            filter.addHash(KeyFilter.computeHash(value));
          }
        }
      }
    }
    SliceSummary summary = new SliceSummary(bounds, filters);
    summary.markAllChanged();
    return summary;
  }

  private List<KeyFilter> createFilters(List<Field> storedFields) {
    List<Field> candidates = storedFields.stream().filter(this::isLookupField).toList();
    long documentCount = reader.execute(new Subquery.Count(Selection.of().withRange(unreadRange)));
    List<Row> sample = readWindow(candidates);
    List<KeyFilter> filters = new ArrayList<>();
    for (Field field : candidates) {
      List<Object> values =
          sample.stream().map(row -> row.get(field)).filter(Objects::nonNull).toList();
      if (!values.isEmpty() && Set.copyOf(values).size() >= MIN_DISTINCT_FRACTION * values.size()) {
        long valueCount = documentCount * values.size() / sample.size();
        filters.add(new KeyFilter(field, KeyFilter.countPages(valueCount)));
      }
    }
    return filters;
  }

  /** Amounts and times are nearly unique too, but are seldom compared for equality. */
  private boolean isLookupField(Field field) {
    return !view.isDerived(field)
        && !field.equals(Schema.VERSION_FIELD)
        && switch (field.type().kind()) {
          case VARCHAR, INTEGER, BIGINT ->
              view.source().capabilities().filters().getOrDefault(field, Set.of()).stream()
                  .anyMatch(
                      operator ->
                          operator == FieldFilter.Operator.EQUALITY
                              || operator == FieldFilter.Operator.PREFIX);

          default -> false;
        };
  }

  /** Returns the next headers, and none only at the end. */
  private List<Row> readWindow(List<Field> fields) {
    IdList ids =
        reader
            .execute(
                new Subquery.Find(
                    Selection.of().withRange(unreadRange),
                    Order.IDENTITY_ASCENDING,
                    WINDOW_SIZE,
                    List.of()))
            .ids();
    List<Row> headers = new ArrayList<>(ids.size());
    if (ids.isEmpty()) {
      return headers;
    }
    RowProjection projection = RowProjection.of(view.schema().getHeader(), fields);
    FetchResult result =
        reader.execute(new Subquery.Fetch(ids, List.of(projection), null, WINDOW_BYTES));
    while (headers.size() < ids.size() && result.getRowCount(headers.size(), 0) > 0) {
      headers.add(
          RowCodec.read(result.openBlock(headers.size(), 0), projection.getFragment(), fields));
    }
    unreadRange = unreadRange.intersect(IdRange.above(ids.get(headers.size() - 1)));
    return headers;
  }
}
