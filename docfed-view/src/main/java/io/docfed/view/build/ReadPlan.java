package io.docfed.view.build;

import com.google.common.collect.Lists;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoredAggregate;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.planner.rewrite.ViewSelector;
import io.docfed.view.storage.ViewFingerprints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which subqueries read a view's documents, within the sources' capabilities.
 *
 * @param drivers the shards that list the candidate ids
 * @param listsAllDocuments whether the drivers list every document, so that the ids are dense
 * @param rowAggregates the indexes of the aggregates that are computed from fetched rows
 */
public record ReadPlan(
    MaterializedView view,
    List<Driver> drivers,
    boolean listsAllDocuments,
    List<ShardRead> reads,
    List<Integer> rowAggregates) {

  /** Larger collections are streamed, one document at a time. */
  private static final int MAX_ROWS_PER_BLOCK = 4096;

  /** A shard, and the part of the view's filter that it evaluates. */
  record Driver(Shard shard, List<Atom> atoms) {}

  /**
   * What one shard contributes.
   *
   * @param aggregates the indexes of the aggregates that the shard computes
   */
  record ShardRead(Shard shard, List<RowProjection> projections, List<Integer> aggregates) {}

  /** Throws SOURCE_ERROR if no source can list the view's documents. */
  public static ReadPlan create(Federation federation, MaterializedView view) {
    Map<Boolean, List<Integer>> aggregatesByPushdown =
        IntStream.range(0, view.aggregates().size())
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    index -> isPushed(federation, view, view.aggregates().get(index))));
    List<Integer> pushedAggregates = aggregatesByPushdown.getOrDefault(true, List.of());
    List<Integer> rowAggregates = aggregatesByPushdown.getOrDefault(false, List.of());
    Set<Field> summedFields = new HashSet<>();
    rowAggregates.forEach(index -> summedFields.addAll(listFields(view.aggregates().get(index))));
    List<ShardRead> reads = new ArrayList<>();
    for (Source source : ViewFingerprints.listInputSources(federation, view)) {
      List<RowProjection> projections = new ArrayList<>();
      for (FragmentView held : source.views()) {
        List<Field> fields =
            held.fields().stream()
                .filter(field -> view.holds(field) || summedFields.contains(field))
                .toList();
        if (!fields.isEmpty()) {
          projections.add(new RowProjection(Atom.of(held.fragment()), fields, MAX_ROWS_PER_BLOCK));
        }
      }
      List<Integer> aggregates =
          pushedAggregates.stream()
              .filter(
                  index -> source.findView(view.aggregates().get(index).items().fragment()) != null)
              .toList();
      federation
          .getShards(source)
          .forEach(shard -> reads.add(new ShardRead(shard, projections, aggregates)));
    }
    List<Driver> drivers = listFilterDrivers(federation, view);
    return new ReadPlan(
        view,
        drivers != null ? drivers : listRootDrivers(federation, view),
        drivers == null,
        reads,
        rowAggregates);
  }

  /**
   * A source counts items, not values, so it cannot give the count of a nullable field's sum. Only
   * the rows show whether two partitions share a key.
   */
  private static boolean isPushed(
      Federation federation, MaterializedView view, StoredAggregate aggregate) {
    Field summedField = aggregate.summedField();
    Fragment collection = aggregate.items().fragment();
    return !listFields(aggregate).stream().allMatch(view::holds)
        && !ViewSelector.mayShareKeys(federation.getGroup(collection).sources(), collection)
        && (summedField == null || !summedField.nullable())
        && federation.getGroup(collection).sources().stream()
            .map(Source::capabilities)
            .allMatch(
                capabilities ->
                    capabilities.aggregates()
                        && aggregate.items().filters().stream().allMatch(capabilities::accepts));
  }

  private static List<Field> listFields(StoredAggregate aggregate) {
    List<Field> fields =
        new ArrayList<>(Lists.transform(aggregate.items().filters(), FieldFilter::field));
    fields.add(aggregate.items().fragment().getKeyField());
    if (aggregate.summedField() != null) {
      fields.add(aggregate.summedField());
    }
    return fields;
  }

  /** Returns null if the view has no filter, or its sources cannot be searched by it. */
  private static @Nullable List<Driver> listFilterDrivers(
      Federation federation, MaterializedView view) {
    Atom filter = view.filter();
    if (filter == null) {
      return null;
    }
    ViewGroup group = federation.getGroup(filter.fragment());
    return listDrivers(
        federation,
        view,
        group,
        source ->
            List.of(
                new Atom(
                    group.fragment(),
                    filter.filters().stream().filter(source.capabilities()::accepts).toList())));
  }

  private static List<Driver> listRootDrivers(Federation federation, MaterializedView view) {
    List<Driver> drivers = listDrivers(federation, view, federation.getRootGroup(), _ -> List.of());
    if (drivers == null) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "the documents of view %s cannot be listed, because a source of the header requires a binding"
              .formatted(view.name()));
    }
    return drivers;
  }

  private static @Nullable List<Driver> listDrivers(
      Federation federation,
      MaterializedView view,
      ViewGroup group,
      Function<Source, List<Atom>> atomsOf) {
    List<Driver> drivers = new ArrayList<>();
    for (Source source : group.sources()) {
      if (!view.excludedPartitions().contains(source)) {
        List<Atom> atoms = atomsOf.apply(source);
        if (!source.capabilities().isBoundBy(atoms)) {
          return null;
        }
        federation.getShards(source).forEach(shard -> drivers.add(new Driver(shard, atoms)));
      }
    }
    return drivers;
  }
}
