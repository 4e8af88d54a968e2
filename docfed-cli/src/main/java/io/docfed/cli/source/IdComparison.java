package io.docfed.cli.source;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.store.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the ids that external shards share, or hold for another shard, by merging their sorted ids.
 * It opens each database read-only, and holds one page of ids for each fragment.
 */
final class IdComparison implements AutoCloseable {
  private static final int PAGE_SIZE = 16_384;

  /** An id of which a shard has a row. */
  private record IdLocation(DocumentId id, Shard shard, boolean isHeader) {}

  private static final class Conflict {
    final DocumentId firstId;
    long idCount;

    Conflict(DocumentId firstId) {
      this.firstId = firstId;
    }
  }

  private final Federation federation;
  private final List<StoreReader> stores = new ArrayList<>();
  private final List<Iterator<IdLocation>> holdings = new ArrayList<>();

  /** The key has the involved shards: one if the ids belong to another shard of its source. */
  private final Map<List<Shard>, Conflict> conflicts = new LinkedHashMap<>();

  IdComparison(Federation federation) {
    this.federation = federation;
  }

  /** Returns whether the shard's ids can conflict with another one's, and can be listed. */
  static boolean appliesTo(Federation federation, Shard shard) {
    Source source = shard.source();
    return source.store().getProperties().hasExternalDatabase()
        && source.capabilities().scan()
        && (source.getShardCount() > 1 || !federation.listOtherPartitions(source).isEmpty());
  }

  /** Throws DocfedException if the shard's database cannot be opened. */
  void addShard(Shard shard) {
    StoreProvider provider = StoreProvider.forSource(shard.source());
    if (!shard.source().readOnly() && provider.isDatabaseEmpty(federation.getSchema(), shard)) {
      return;
    }
    StoreReader store = provider.openReadOnly(federation.getSchema(), shard);
    stores.add(store);
    for (FragmentView view : shard.source().views()) {
      holdings.add(
          Iterators.transform(
              listIds(store, view.fragment()),
              id -> new IdLocation(id, shard, view.fragment().isHeader())));
    }
  }

  private static Iterator<DocumentId> listIds(StoreReader store, Fragment fragment) {
    Function<IdRange, IdList> readPage =
        range ->
            store
                .find(
                    new Subquery.Find(
                        Selection.of(Atom.of(fragment)).withRange(range),
                        Order.IDENTITY_ASCENDING,
                        PAGE_SIZE,
                        List.of()),
                    ReadOptions.createLatest(Deadline.createUnlimited()))
                .ids();
    Iterator<IdList> pages =
        Stream.iterate(
                readPage.apply(IdRange.ALL),
                page -> !page.isEmpty(),
                page -> readPage.apply(IdRange.above(page.getLast())))
            .iterator();
    return Iterators.concat(Iterators.transform(pages, IdList::iterator));
  }

  /** Reads all ids, and describes the conflicts that involve a shard for which isChecked holds. */
  List<String> listConflicts(Predicate<Shard> isChecked) {
    PeekingIterator<IdLocation> merged =
        Iterators.peekingIterator(
            Iterators.mergeSorted(holdings, Comparator.comparing(IdLocation::id)));
    while (merged.hasNext()) {
      List<IdLocation> group = new ArrayList<>(List.of(merged.next()));
      while (merged.hasNext() && merged.peek().id().equals(group.getFirst().id())) {
        group.add(merged.next());
      }
      recordConflicts(group);
    }
    return conflicts.entrySet().stream()
        .filter(entry -> entry.getKey().stream().anyMatch(isChecked))
        .map(entry -> describeConflict(entry.getKey(), entry.getValue()))
        .toList();
  }

  private void recordConflicts(List<IdLocation> group) {
    Set<List<Shard>> involved = new HashSet<>();
    for (IdLocation holding : group) {
      if (!holding.shard().covers(holding.id())) {
        involved.add(List.of(holding.shard()));
      }
      for (IdLocation other : group) {
        if (other.isHeader()
            && !other.shard().equals(holding.shard())
            && federation.listOtherPartitions(holding.shard().source()).contains(other.shard())) {
          involved.add(
              Stream.of(holding.shard(), other.shard())
                  .sorted(Comparator.comparing(Shard::getName))
                  .toList());
        }
      }
    }
    involved.forEach(
        shards ->
            conflicts.computeIfAbsent(shards, _ -> new Conflict(group.getFirst().id())).idCount++);
  }

  private String describeConflict(List<Shard> shards, Conflict conflict) {
    String example =
        "the first is " + federation.getSchema().identityName() + " " + conflict.firstId;
    return shards.size() == 1
        ? "%s holds %d ids of other shards; %s"
            .formatted(shards.getFirst(), conflict.idCount, example)
        : "%s and %s share %d ids; %s. If each numbers its own documents, map its identity with an offset or a prefix"
            .formatted(shards.getFirst(), shards.getLast(), conflict.idCount, example);
  }

  @Override
  public void close() {
    stores.forEach(StoreReader::close);
  }
}
