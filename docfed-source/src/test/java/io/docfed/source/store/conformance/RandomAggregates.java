package io.docfed.source.store.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares a store's answers to random aggregate subqueries with those of the reference. */
public final class RandomAggregates {
  private final RandomDocuments documents;
  private final ReferenceStore reference;
  private final RandomSubqueries subqueries;
  private final Random random;

  public RandomAggregates(RandomDocuments documents, ReferenceStore reference) {
    this.documents = documents;
    this.reference = reference;
    subqueries = new RandomSubqueries(documents, reference);
    random = documents.getRandom();
  }

  public void checkSubquery(Store store) {
    Selection selection = random.nextBoolean() ? Selection.of() : subqueries.nextFind().selection();
    ReadOptions options = subqueries.nextOptions();
    RowGrouping grouping = nextGrouping();
    List<List<Object>> expected = computeGroups(reference.select(selection, options), grouping);

    AggregateResult result =
        store.aggregate(new Subquery.Aggregate(selection, grouping, 1 << 30), () -> options);
    AggregateResult limited =
        store.aggregate(new Subquery.Aggregate(selection, grouping, 0), () -> options);

    assertThat(result.groups().stream().map(RandomAggregates::formatGroup).sorted())
        .as("%s %s of %s", grouping, grouping.measures(), selection)
        .isEqualTo(expected.stream().map(Object::toString).sorted().toList());
    assertThat(limited.hasOverflowed()).isEqualTo(expected.size() > 1);
    assertThat(limited.groups()).hasSize(expected.size() == 1 ? 1 : 0);
  }

  private RowGrouping nextGrouping() {
    Atom filtered = subqueries.nextFetch().projections().getFirst().atom();
    Atom rows = random.nextBoolean() ? filtered : Atom.of(filtered.fragment());
    List<Field> fields =
        documents.getSource().views().stream()
            .filter(view -> view.fragment().isHeader() || view.fragment().equals(rows.fragment()))
            .map(FragmentView::fields)
            .flatMap(List::stream)
            .toList();
    List<Field> keys =
        Stream.generate(() -> documents.pick(fields)).limit(random.nextInt(4)).distinct().toList();
    return new RowGrouping(
        rows,
        keys,
        Stream.generate(() -> nextMeasure(documents.pick(fields)))
            .limit(random.nextInt(4))
            .toList(),
        keys.stream()
            .filter(key -> key.type().equals(DataType.TIMESTAMP) && random.nextBoolean())
            .toList());
  }

  private RowGrouping.Measure nextMeasure(Field field) {
    return switch (random.nextInt(field.type().isExactNumeric() ? 7 : 4)) {
      case 0 -> new RowGrouping.Measure(AggregateFunction.COUNT, null);
      case 1 -> new RowGrouping.Measure(AggregateFunction.COUNT, field);
      case 2 -> new RowGrouping.Measure(AggregateFunction.MIN, field);
      case 3 -> new RowGrouping.Measure(AggregateFunction.MAX, field);
      default -> new RowGrouping.Measure(AggregateFunction.SUM, field);
    };
  }

  private static List<List<Object>> computeGroups(List<Document> selected, RowGrouping grouping) {
    Map<List<Object>, List<Function<Field, Object>>> rowsByKey = new HashMap<>();
    for (Document document : selected) {
      for (Row row : document.getRows(grouping.rows().fragment())) {
        Function<Field, Object> values =
            field -> (field.isHeaderField() ? document.getHeader() : row).get(field);
        if (grouping.rows().matches(row)) {
          List<Object> key =
              grouping.keyFields().stream()
                  .map(
                      field ->
                          grouping.dayFields().contains(field)
                                  && values.apply(field) instanceof Long time
                              ? Math.floorDiv(time, RowGrouping.MICROSECONDS_PER_DAY)
                                  * RowGrouping.MICROSECONDS_PER_DAY
                              : values.apply(field))
                  .toList();
          rowsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(values);
        }
      }
    }
    List<List<Object>> groups = new ArrayList<>();
    rowsByKey.forEach(
        (key, rows) ->
            groups.add(
                Stream.concat(
                        key.stream(),
                        grouping.measures().stream().map(measure -> computeMeasure(measure, rows)))
                    .toList()));
    return groups;
  }

  private static Object computeMeasure(
      RowGrouping.Measure measure, List<Function<Field, Object>> rows) {
    Stream<Object> values =
        rows.stream()
            .map(row -> measure.field() == null ? row : row.apply(measure.field()))
            .filter(Objects::nonNull);
    return switch (measure.function()) {
      case COUNT -> values.count();
      case MIN -> values.min(Values::compare).orElse(null);
      case MAX -> values.max(Values::compare).orElse(null);
      default ->
          values
              .map(value -> BigInteger.valueOf((Long) value))
              .reduce(BigInteger::add)
              .orElse(null);
    };
  }

  /** A sum may be a Long or a BigInteger, which have the same text. */
  private static String formatGroup(Row group) {
    return IntStream.range(0, group.size()).mapToObj(group::get).toList().toString();
  }
}
