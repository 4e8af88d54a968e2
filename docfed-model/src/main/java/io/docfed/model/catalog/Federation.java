package io.docfed.model.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The global schema and its sources. The loader has checked the views for gaps and overlaps. */
public final class Federation {
  private final Schema schema;
  private final List<Source> sources;
  private final List<Shard> shards;
  private final List<ViewGroup> groups;
  private final Map<String, List<Shard>> shardsBySource = new HashMap<>();
  private final Map<String, Map<Integer, Shard>> shardsByNumber = new HashMap<>();
  private final Map<Field, ViewGroup> groupsByField = new HashMap<>();
  private final Set<Field> partitioningFields = new LinkedHashSet<>();
  private final ViewCatalog viewCatalog;
  private final List<String> removedSourceNames;
  private final boolean hasReadOnlySource;

  /** Creates a federation without materialized views. */
  public Federation(Schema schema, List<Source> sources) {
    this(schema, sources, ViewCatalog.EMPTY, List.of());
  }

  public Federation(
      Schema schema,
      List<Source> sources,
      ViewCatalog viewCatalog,
      List<String> removedSourceNames) {
    this.removedSourceNames = List.copyOf(removedSourceNames);
    this.schema = schema;
    this.viewCatalog = viewCatalog;
    this.sources = List.copyOf(sources);
    hasReadOnlySource = sources.stream().anyMatch(Source::readOnly);
    List<Shard> allShards = new ArrayList<>();
    for (Source source : sources) {
      int firstIndex = allShards.size();
      List<Integer> numbers = ShardRange.listShardNumbers(source.ranges());
      List<Shard> own =
          IntStream.range(0, numbers.size())
              .mapToObj(position -> new Shard(firstIndex + position, source, numbers.get(position)))
              .toList();
      shardsByNumber.put(source.name(), Maps.uniqueIndex(own, Shard::number));
      shardsBySource.put(source.name(), own);
      allShards.addAll(own);
    }
    shards = List.copyOf(allShards);
    groups = schema.fragments().stream().flatMap(this::createGroups).toList();
    sources.forEach(
        source ->
            source
                .views()
                .forEach(
                    view ->
                        view.selection()
                            .forEach(filter -> partitioningFields.add(filter.field()))));
    groups.forEach(group -> group.fields().forEach(field -> groupsByField.put(field, group)));
  }

  private Stream<ViewGroup> createGroups(Fragment fragment) {
    Map<List<Source>, List<Field>> fieldsByHolders = new LinkedHashMap<>();
    for (Field field : fragment.fields()) {
      List<Source> holders =
          sources.stream()
              .filter(
                  source ->
                      source.findView(fragment) != null
                          && source.getView(fragment).fields().contains(field))
              .toList();
      fieldsByHolders.computeIfAbsent(holders, _ -> new ArrayList<>()).add(field);
    }
    return fieldsByHolders.entrySet().stream()
        .map(entry -> new ViewGroup(fragment, List.copyOf(entry.getValue()), entry.getKey()));
  }

  /**
   * Returns the former read-only sources. Other sources may still hold items of their documents.
   */
  public List<String> getRemovedSourceNames() {
    return removedSourceNames;
  }

  /**
   * Returns whether the source may hold rows of an id that has no header. An external system has
   * its owner's, and any other source keeps the rows of a header that disappeared without a commit.
   * A mirror that holds headers withholds the items without one.
   */
  public boolean mayHoldOrphanRows(Source source) {
    List<Source> roots = getRootGroup().sources();
    return roots.contains(source)
        ? source.hasOwnerRows() && !source.isLive()
        : source.hasOwnerRows()
            || !removedSourceNames.isEmpty()
            || roots.stream().anyMatch(Source::hasOwnerRows);
  }

  public List<Source> listLiveSources() {
    return getSources().stream().filter(Source::isLive).toList();
  }

  public boolean hasReadOnlySource() {
    return hasReadOnlySource;
  }

  public Schema getSchema() {
    return schema;
  }

  public List<Source> getSources() {
    return sources;
  }

  public ViewCatalog getViewCatalog() {
    return viewCatalog;
  }

  public List<MaterializedView> getMaterializedViews() {
    return viewCatalog.views();
  }

  public List<Shard> getShards() {
    return shards;
  }

  /** Returns the groups in fragment order. The first is the root. */
  public List<ViewGroup> getGroups() {
    return groups;
  }

  /** Returns the fields that some view's selection tests. */
  public Set<Field> getPartitioningFields() {
    return Collections.unmodifiableSet(partitioningFields);
  }

  public ViewGroup getRootGroup() {
    return groups.getFirst();
  }

  public ViewGroup getGroup(Field field) {
    return Objects.requireNonNull(groupsByField.get(field), field.name());
  }

  /** Returns a collection's group, or the root for the header. */
  public ViewGroup getGroup(Fragment fragment) {
    return getGroup(fragment.fields().getFirst());
  }

  /** Returns the shards of the other sources that partition a part of the header with this one. */
  public List<Shard> listOtherPartitions(Source source) {
    return groups.stream()
        .filter(group -> group.fragment().isHeader() && group.sources().contains(source))
        .flatMap(group -> group.sources().stream())
        .filter(other -> !other.equals(source))
        .distinct()
        .flatMap(other -> getShards(other).stream())
        .toList();
  }

  public @Nullable Source findSource(String name) {
    List<Shard> own = shardsBySource.get(name);
    return own == null ? null : own.getFirst().source();
  }

  public List<Shard> getShards(Source source) {
    return Objects.requireNonNull(shardsBySource.get(source.name()), source.name());
  }

  public Shard getShard(Source source, DocumentId id) {
    return getShard(source.name(), source.getShardNumber(id));
  }

  public Shard getShard(String sourceName, int number) {
    Shard shard = findShard(sourceName, number);
    checkArgument(shard != null, "source %s has no shard %s", sourceName, number);
    return Objects.requireNonNull(shard);
  }

  /** Returns null also for a shard that was split. */
  public @Nullable Shard findShard(String sourceName, int number) {
    return shardsByNumber.getOrDefault(sourceName, Map.of()).get(number);
  }

  /**
   * Returns the source of the shard that a commit names, also if that shard was split since, or
   * null.
   */
  public @Nullable Source findSourceOfShard(String shardName) {
    int end = shardName.indexOf('.');
    return findSource(end < 0 ? shardName : shardName.substring(0, end));
  }

  /** Returns whether a source or a materialized view indexes the field for text filters. */
  public boolean hasTextIndex(Field field) {
    return Stream.concat(
            getSources().stream(), getMaterializedViews().stream().map(MaterializedView::source))
        .map(source -> source.capabilities().filters().getOrDefault(field, Set.of()))
        .anyMatch(operators -> operators.contains(FieldFilter.Operator.TEXT));
  }
}
