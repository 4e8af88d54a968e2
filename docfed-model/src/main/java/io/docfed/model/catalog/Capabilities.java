package io.docfed.model.catalog;

import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Subquery;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a source accepts beyond id sets, id ranges, projection and a limit in identity order.
 *
 * @param topKFields required, non-text header fields with a range filter, which a find may order by
 * @param count whether it counts documents
 * @param aggregates whether it counts and sums items for each document
 * @param groups whether it answers {@link Subquery.Aggregate}
 * @param maxBoundIds the most ids in one subquery, at most {@link Subquery#MAX_IDS}
 * @param scan whether it answers without a binding. If false, a subquery needs an id set or a
 *     filter on one of bindingFields
 */
public record Capabilities(
    Map<Field, Set<FieldFilter.Operator>> filters,
    Set<Field> topKFields,
    boolean count,
    boolean aggregates,
    boolean groups,
    int maxBoundIds,
    boolean scan,
    Set<Field> bindingFields) {
  /** Returns the capabilities of a source that declares none: all but text filters and groups. */
  public static Capabilities createDefault(Collection<Field> fields) {
    return create(
        fields,
        Set.of(
            FieldFilter.Operator.EQUALITY, FieldFilter.Operator.RANGE, FieldFilter.Operator.PREFIX),
        false);
  }

  /** Returns the capabilities that accept every subquery on the fields. */
  public static Capabilities createUnrestricted(Collection<Field> fields) {
    return create(fields, Set.of(FieldFilter.Operator.values()), true);
  }

  private static Capabilities create(
      Collection<Field> fields, Set<FieldFilter.Operator> operators, boolean groups) {
    return new Capabilities(
        fields.stream()
            .filter(field -> !field.type().isStructured())
            .collect(Collectors.toUnmodifiableMap(field -> field, _ -> operators)),
        fields.stream()
            .filter(
                field ->
                    field.isHeaderField() && !field.nullable() && !field.type().isStoredAsText())
            .collect(Collectors.toUnmodifiableSet()),
        true,
        true,
        groups,
        Subquery.MAX_IDS,
        true,
        Set.of());
  }

  public boolean accepts(FieldFilter filter) {
    return filters.getOrDefault(filter.field(), Set.of()).contains(filter.getOperator());
  }

  /** Returns whether the source answers for these atoms without an id set. */
  public boolean isBoundBy(List<Atom> atoms) {
    return scan
        || atoms.stream()
            .flatMap(atom -> atom.filters().stream())
            .anyMatch(filter -> bindingFields.contains(filter.field()));
  }

  /** Returns whether these capabilities accept every subquery that {@code other} does. */
  public boolean covers(Capabilities other) {
    return other.filters.entrySet().stream()
            .allMatch(
                entry ->
                    filters.getOrDefault(entry.getKey(), Set.of()).containsAll(entry.getValue()))
        && topKFields.containsAll(other.topKFields)
        && (count || !other.count)
        && (aggregates || !other.aggregates)
        && (groups || !other.groups)
        && maxBoundIds >= other.maxBoundIds
        && (scan || (!other.scan && bindingFields.containsAll(other.bindingFields)));
  }
}
