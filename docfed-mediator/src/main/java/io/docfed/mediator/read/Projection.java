package io.docfed.mediator.read;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parts of a document that the caller will read. Sources that hold none of them are not asked.
 *
 * @param headerFields in schema order
 * @param collections at most one entry for each collection, in schema order
 */
public record Projection(List<Field> headerFields, List<Items> collections) {

  public static final Projection EMPTY = new Projection(List.of(), List.of());

  /** Reads only whether a document exists. */
  public static final Projection EXISTENCE =
      new Projection(List.of(Schema.VERSION_FIELD), List.of());

  /** Returns what the expressions read from a document. */
  public static Projection readBy(Schema schema, List<Expression> expressions) {
    Set<Field> fields = new HashSet<>();
    expressions.forEach(expression -> collectFields(expression, fields));
    return of(schema, fields);
  }

  /** Returns the projection of the fields, with all items of their collections. */
  public static Projection of(Schema schema, Set<Field> fields) {
    return new Projection(
        schema.getHeader().fields().stream().filter(fields::contains).toList(),
        schema.getCollections().stream()
            .map(
                collection ->
                    new Items(
                        collection,
                        collection.fields().stream().filter(fields::contains).toList(),
                        Expression.TRUE,
                        Integer.MAX_VALUE))
            .filter(items -> !items.fields().isEmpty())
            .toList());
  }

  /** Returns the sources that may hold these parts of documents that satisfy headerFilters. */
  public Set<Source> findSources(ViewSelector views, List<FieldFilter> headerFilters) {
    Federation federation = views.getFederation();
    return Stream.concat(
            headerFields.stream().map(federation::getGroup),
            collections.stream().map(items -> federation.getGroup(items.collection())))
        .distinct()
        .flatMap(group -> views.select(group, Atom.of(group.fragment()), headerFilters).stream())
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether the projections read a read-only source of the root, but no field of the root.
   * A document that the owner has deleted would then read as one with empty collections.
   */
  public static boolean needsExistenceCheck(
      List<Projection> projections, ViewSelector views, List<FieldFilter> headerFilters) {
    Federation federation = views.getFederation();
    if (!federation.hasReadOnlySource()
        || projections.stream()
            .flatMap(projection -> projection.headerFields().stream())
            .anyMatch(federation.getRootGroup().fields()::contains)) {
      return false;
    }
    Set<Source> rootSources = EXISTENCE.findSources(views, headerFilters);
    return projections.stream()
        .flatMap(projection -> projection.findSources(views, headerFilters).stream())
        .anyMatch(source -> source.readOnly() && rootSources.contains(source));
  }

  /** Returns this projection together with {@link #EXISTENCE}. */
  public Projection withExistence(Schema schema) {
    Set<Field> fields = new HashSet<>(headerFields);
    fields.addAll(EXISTENCE.headerFields());
    return new Projection(of(schema, fields).headerFields(), collections);
  }

  /** Adds the fields that the expression reads. */
  public static void collectFields(Expression expression, Set<Field> fields) {
    switch (expression) {
      case Expression.HeaderField reference -> fields.add(reference.field());
      case Expression.ItemField reference -> fields.add(reference.field());
      case Expression.Exists exists -> fields.add(exists.variable().collection().getKeyField());
      case Expression.ItemAggregate aggregate ->
          fields.add(aggregate.variable().collection().getKeyField());
      default -> {}
    }
    expression.children().forEach(child -> collectFields(child, fields));
  }

  /**
   * The items of one collection.
   *
   * @param fields in schema order. The key is always read as well
   * @param filterHint a condition on one variable over the collection. Items for which it is not
   *     true may be omitted, so the caller still evaluates it
   * @param maxItems only this many items, the first by key, are read. Integer.MAX_VALUE for all
   */
  public record Items(
      Fragment collection, List<Field> fields, Expression filterHint, int maxItems) {}
}
