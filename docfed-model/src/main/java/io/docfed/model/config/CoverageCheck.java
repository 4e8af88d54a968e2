package io.docfed.model.config;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.ValueParser;
import io.docfed.model.value.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Proves that exactly one source holds each field of each possible row.
 *
 * <p>A field that some view selects by range can take any value of its type. A field that views
 * select only by equality or prefix can take the values that any view names, and input with another
 * value is rejected. The conditions partition those domains into finitely many cells, and the check
 * visits one value of each.
 */
final class CoverageCheck {
  private final Federation federation;
  private final ConfigNode sourcesNode;
  private final Map<Field, Set<Object>> cellValues = new HashMap<>();

  CoverageCheck(Federation federation, ConfigNode sourcesNode) {
    this.federation = federation;
    this.sourcesNode = sourcesNode;
    federation.getSources().stream()
        .flatMap(source -> source.views().stream())
        .flatMap(view -> view.selection().stream())
        .collect(Collectors.groupingBy(FieldFilter::field))
        .forEach((field, filters) -> cellValues.put(field, listCellValues(field, filters)));
  }

  void checkCoverage() {
    for (ViewGroup group : federation.getGroups()) {
      List<Field> selectionFields =
          group.sources().stream()
              .flatMap(source -> getConditions(source, group))
              .map(FieldFilter::field)
              .distinct()
              .toList();
      checkCells(group, group.sources(), selectionFields, List.of());
    }
  }

  private void checkCells(
      ViewGroup group, List<Source> holders, List<Field> remainingFields, List<FieldFilter> cell) {
    if (holders.isEmpty()) {
      throw sourcesNode.createError("gap: no source holds " + describe(group, cell));
    }
    if (remainingFields.isEmpty()) {
      if (holders.size() > 1) {
        String first = holders.getFirst().name();
        throw sourcesNode
            .get(holders.get(1).name())
            .createError(
                "overlap: "
                    + first
                    + " (line "
                    + sourcesNode.get(first).getLine()
                    + ") also holds "
                    + describe(group, cell));
      }
      return;
    }
    Field field = remainingFields.getFirst();
    for (Object value : cellValues.getOrDefault(field, Set.of())) {
      checkCells(
          group,
          holders.stream()
              .filter(
                  source ->
                      getConditions(source, group)
                          .allMatch(
                              filter -> !filter.field().equals(field) || filter.matches(value)))
              .toList(),
          remainingFields.subList(1, remainingFields.size()),
          Stream.concat(cell.stream(), Stream.of(FieldFilter.In.of(field, value))).toList());
    }
  }

  private static Stream<FieldFilter> getConditions(Source source, ViewGroup group) {
    return Stream.concat(
        source.getHeaderSelection().stream(),
        source.getView(group.fragment()).selection().stream());
  }

  private static Set<Object> listCellValues(Field field, List<FieldFilter> filters) {
    Set<Object> values = new TreeSet<>(Values::compare);
    for (FieldFilter filter : filters) {
      switch (filter) {
        case FieldFilter.In in -> values.addAll(in.values());
        case FieldFilter.Text _ ->
            throw new IllegalArgumentException("a view selects by " + filter);
        // The suffix represents the strings with this prefix that no other condition names.
        case FieldFilter.Prefix prefix ->
            values.addAll(List.of(prefix.prefix(), prefix.prefix() + "..."));
        case FieldFilter.Range range ->
            LongStream.of(range.min(), range.max())
                .filter(bound -> bound != Long.MIN_VALUE && bound != Long.MAX_VALUE)
                .forEach(values::add);
      }
    }
    if (filters.stream().anyMatch(FieldFilter.Range.class::isInstance)) {
      for (Object value : List.copyOf(values)) {
        LongStream.of((Long) value - 1, (Long) value + 1)
            .filter(neighbor -> ValueParser.isInRange(field.type(), neighbor))
            .forEach(values::add);
      }
    }
    return values;
  }

  private static String describe(ViewGroup group, List<FieldFilter> cell) {
    String subject =
        group.fragment().isHeader()
            ? group.fields().stream()
                .filter(field -> !field.equals(Schema.VERSION_FIELD))
                .map(Field::name)
                .collect(Collectors.joining(", "))
            : group.fragment().name();
    return cell.isEmpty()
        ? subject
        : cell.stream()
            .map(Object::toString)
            .collect(Collectors.joining(" AND ", subject + " where ", ""));
  }
}
