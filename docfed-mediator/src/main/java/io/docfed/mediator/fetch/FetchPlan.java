package io.docfed.mediator.fetch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.docfed.mediator.read.Projection;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.expression.Expression;
import io.docfed.model.json.RowTranscoder;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.ItemCondition;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A projection rewritten over the views.
 *
 * @param parts in fragment order
 * @param targets parts that the same sources hold, and that are therefore fetched in one call
 */
record FetchPlan(List<Part> parts, List<Target> targets, DocumentJsonWriter writer) {
  private static final int MAX_CACHED_PLANS = 1024;

  /** The plans that depend on no filter, which is true of most. */
  private static final LoadingCache<Federation, Cache<Projection, FetchPlan>> UNFILTERED_PLANS =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(
              _ ->
                  Caffeine.newBuilder()
                      .maximumSize(MAX_CACHED_PLANS)
                      .executor(Runnable::run)
                      .build());

  /** The projected fields of one view group. */
  record Part(
      int index,
      ViewGroup group,
      Atom atom,
      List<Field> fields,
      int maxItems,
      RowTranscoder transcoder) {
    Fragment getFragment() {
      return group.fragment();
    }
  }

  /** Parts and the sources that hold them. */
  record Target(List<Source> sources, boolean exclusive, List<Part> parts) {
    List<RowProjection> getProjections(Source source, int maxRows) {
      List<RowProjection> projections = new ArrayList<>(parts.size());
      for (Part part : parts) {
        Atom atom =
            part.atom().filters().isEmpty()
                ? part.atom()
                : ViewSelector.split(part.atom(), source).pushedAtom();
        projections.add(
            new RowProjection(
                atom,
                part.fields(),
                Math.min(
                    part.maxItems(), source.readOnly() ? maxRows : RowBlock.MAX_BATCHED_ROWS)));
      }
      return projections;
    }
  }

  static FetchPlan create(
      Projection projection,
      ViewSelector views,
      List<FieldFilter> headerFilters,
      @Nullable Object[] parameters) {
    boolean dependsOnFilters = views.testsPartitioningField(headerFilters);
    for (Projection.Items items : projection.collections()) {
      dependsOnFilters |= !items.filterHint().equals(Expression.TRUE);
    }
    return dependsOnFilters
        ? rewriteProjection(projection, views, headerFilters, parameters)
        : UNFILTERED_PLANS
            .get(views.getFederation())
            .get(projection, _ -> rewriteProjection(projection, views, headerFilters, parameters));
  }

  private static FetchPlan rewriteProjection(
      Projection projection,
      ViewSelector views,
      List<FieldFilter> headerFilters,
      @Nullable Object[] parameters) {
    DocumentJsonWriter writer = DocumentJsonWriter.getForSchema(views.getFederation().getSchema());
    List<Part> parts = new ArrayList<>();
    for (ViewGroup group : views.getFederation().getGroups()) {
      List<Field> fields =
          group.fragment().isHeader()
              ? group.fields().stream().filter(projection.headerFields()::contains).toList()
              : List.of();
      if (!fields.isEmpty()) {
        parts.add(
            new Part(
                parts.size(),
                group,
                Atom.of(group.fragment()),
                fields,
                1,
                writer.getTranscoder(fields)));
      }
    }
    for (Projection.Items items : projection.collections()) {
      Fragment collection = items.collection();
      Atom atom =
          items.filterHint().equals(Expression.TRUE)
              ? Atom.of(collection)
              : ItemCondition.analyze(
                      items.filterHint(),
                      variable -> variable.collection().equals(collection),
                      collection,
                      parameters,
                      field -> FilterNormalizer.mayHoldInvalidValues(views.getFederation(), field))
                  .getCoveringAtom(collection);
      List<Field> fields =
          items.fields().contains(collection.getKeyField())
              ? items.fields()
              : Stream.concat(Stream.of(collection.getKeyField()), items.fields().stream())
                  .toList();
      parts.add(
          new Part(
              parts.size(),
              views.getFederation().getGroup(collection),
              atom,
              fields,
              items.maxItems(),
              writer.getTranscoder(fields)));
    }
    List<Target> targets = new ArrayList<>();
    for (Part part : parts) {
      List<Source> sources = views.select(part.group(), part.atom(), headerFilters);
      boolean exclusive = ViewSelector.isExclusive(sources, part.getFragment());
      Target target = null;
      for (Target existing : targets) {
        target =
            existing.exclusive() == exclusive && existing.sources().equals(sources)
                ? existing
                : target;
      }
      if (target == null) {
        target = new Target(sources, exclusive, new ArrayList<>());
        targets.add(target);
      }
      target.parts().add(part);
    }
    return new FetchPlan(parts, targets, writer);
  }

  boolean readsRoot() {
    return !parts.isEmpty() && parts.getFirst().group().isRoot();
  }

  Part getPart(ViewGroup group) {
    for (Part part : parts) {
      if (part.group().equals(group)) {
        return part;
      }
    }
    throw new IllegalArgumentException(
        "the projection lacks " + group.fields() + " of " + group.fragment());
  }
}
