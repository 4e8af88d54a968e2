package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.client.SourceClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one document that an amendment needs, with fetches that any source accepts. */
final class SourceReader {
  /** For one call. An amendment that makes many calls takes as long as it needs. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private static final int PAGE_BYTES = 256 << 10;
  private static final int MAX_PAGE_ROWS = 8192;

  /** Rows read for each key sought: a short scan costs less than another call. */
  private static final int ROWS_PER_KEY = 16;

  private static final int MAX_REMEMBERED_HOLDERS = 100_000;

  private final Federation federation;
  private final SourceClient client;
  private final ChangeRouter router;
  private final LocationHint hint;

  /** Where a part of a header was last seen. An id does not reveal its source; this is a guess. */
  private final Cache<HeaderPart, Source> recentHolders =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_REMEMBERED_HOLDERS).build();

  /** The shards whose last fetch for an amendment failed. */
  private final Set<Shard> failingShards = ConcurrentHashMap.newKeySet();

  private record HeaderPart(DocumentId id, ViewGroup group) {}

  /**
   * Rows in key order. The caller decodes them, because a large page would delay the event loop.
   */
  private record Page(FetchResult result, RowProjection projection) {
    boolean isEmpty() {
      return result.ids().isEmpty() || result.getRowCount(0, 0) == 0;
    }

    boolean hasMore() {
      return !isEmpty() && result.getTotalCount(0, 0) > result.getRowCount(0, 0);
    }

    List<Row> decodeRows() {
      return isEmpty() ? List.of() : result.readRows(0, 0, projection);
    }
  }

  SourceReader(Federation federation, SourceClient client, ChangeRouter router, LocationHint hint) {
    this.hint = hint;
    this.federation = federation;
    this.client = client;
    this.router = router;
  }

  /** Returns the header, or null if it certainly is absent. */
  @Nullable StoredHeader readHeader(DocumentId id, Snapshot snapshot) {
    Row header = Row.of();
    Set<Source> sourcesWithoutRow = new HashSet<>();
    for (ViewGroup group : router.getHeaderGroups()) {
      Row part = findHeaderPart(new HeaderPart(id, group), snapshot);
      if (part != null) {
        header =
            group.isRoot()
                ? part
                : new AmendmentRequest.Patch(group.fields(), part).applyTo(header);
      } else if (group.isRoot()) {
        return null;
      } else {
        sourcesWithoutRow.addAll(group.sources());
      }
    }
    sourcesWithoutRow.removeAll(federation.rootGroup().sources());
    return new StoredHeader(header, sourcesWithoutRow);
  }

  /** Returns those of the header fields that {@link #readHeader} omits, with their values. */
  AmendmentRequest.Patch readOmittedFields(DocumentId id, List<Field> fields, Snapshot snapshot) {
    List<Field> omittedFields = new ArrayList<>();
    Row values = Row.of();
    for (Field field : fields) {
      ViewGroup group = federation.getGroup(field);
      if (!router.getHeaderGroups().contains(group) && !omittedFields.contains(field)) {
        omittedFields.addAll(group.fields());
        for (Page page : fetchFirstRows(List.of(group), _ -> true, id, snapshot).awaitAll()) {
          for (Row row : page.decodeRows()) {
            values = new AmendmentRequest.Patch(group.fields(), row).applyTo(values);
          }
        }
      }
    }
    return new AmendmentRequest.Patch(omittedFields, values);
  }

  /** Returns whether any read-only source holds a row with the id, with or without a header. */
  boolean hasReadOnlyRows(DocumentId id, Snapshot snapshot) {
    return fetchFirstRows(federation.getGroups(), Source::readOnly, id, snapshot)
        .awaitAll()
        .stream()
        .anyMatch(page -> !page.isEmpty());
  }

  /** Fails unless every source that {@link #readHeader} may call answers. */
  void checkHeaderSources(DocumentId id, Snapshot snapshot) {
    fetchFirstRows(router.getHeaderGroups(), _ -> true, id, snapshot).awaitAll();
  }

  private SourceCalls<Page> fetchFirstRows(
      List<ViewGroup> groups, Predicate<Source> isSelected, DocumentId id, Snapshot snapshot) {
    SourceCalls<Page> calls = new SourceCalls<>();
    for (ViewGroup group : groups) {
      RowProjection projection = new RowProjection(Atom.of(group.fragment()), group.fields(), 1);
      group.sources().stream()
          .filter(isSelected)
          .forEach(source -> calls.add(source, fetchPage(source, id, projection, null, snapshot)));
    }
    return calls;
  }

  /** Notes where a header is after a commit, so that its next amendment asks one source. */
  void rememberHolders(DocumentId id, Row header) {
    for (ViewGroup group : router.getHeaderGroups()) {
      for (Source source : group.sources()) {
        if (group.sources().size() > 1 && ChangeRouter.holdsDocument(source, header)) {
          recentHolders.put(new HeaderPart(id, group), source);
        }
      }
    }
  }

  private @Nullable Row findHeaderPart(HeaderPart part, Snapshot snapshot) {
    Source guess = guessHolder(part, snapshot);
    if (guess != null) {
      try {
        Row row = askSources(part, List.of(guess), snapshot);
        if (row != null) {
          return row;
        }
      } catch (DocfedException _) {
        // The document may have moved to a source that is reachable.
        recentHolders.invalidate(part);
      }
    }
    return askSources(part, part.group().sources(), snapshot);
  }

  private @Nullable Source guessHolder(HeaderPart part, Snapshot snapshot) {
    List<Source> sources = part.group().sources();
    if (sources.size() == 1) {
      return null;
    }
    Source recent = recentHolders.getIfPresent(part);
    Row location =
        recent == null && part.group().isRoot() ? hint.guessLocation(part.id(), snapshot) : null;
    return location == null
        ? recent
        : sources.stream()
            .filter(source -> ChangeRouter.holdsDocument(source, location))
            .findFirst()
            .orElse(null);
  }

  /** Returns as soon as one source has the row, whatever the state of the others. */
  private @Nullable Row askSources(HeaderPart part, List<Source> sources, Snapshot snapshot) {
    RowProjection projection = RowProjection.of(part.group().fragment(), part.group().fields());
    CompletableFuture<Optional<Row>> result = new CompletableFuture<>();
    SourceCalls<Page> calls = new SourceCalls<>();
    AtomicInteger pendingCount = new AtomicInteger(sources.size());
    for (Source source : sources) {
      CompletableFuture<Page> call = fetchPage(source, part.id(), projection, null, snapshot);
      calls.add(source, call);
      CompletableFuture<Page> _ =
          call.whenComplete(
              (page, failure) -> {
                if (failure == null && !page.isEmpty()) {
                  result.complete(Optional.of(page.decodeRows().getFirst()));
                } else if (pendingCount.decrementAndGet() == 0) {
                  result.complete(Optional.empty());
                }
              });
    }
    Optional<Row> row = result.join();
    if (row.isEmpty()) {
      calls.awaitAll();
    }
    return row.orElse(null);
  }

  /** Returns the items with the given keys that exist, from all their sources in parallel. */
  Map<Fragment, Map<Object, Row>> readItems(
      DocumentId id, Row header, Map<Fragment, NavigableSet<Object>> keys, Snapshot snapshot) {
    record Search(
        Source source, Fragment collection, NavigableSet<Object> keys, @Nullable Object after) {}
    Map<Fragment, Map<Object, Row>> found = new HashMap<>();
    List<Search> searches = new ArrayList<>();
    keys.forEach(
        (collection, ownKeys) -> {
          found.put(collection, new HashMap<>());
          for (Source source : router.listHolders(collection, header)) {
            searches.add(new Search(source, collection, ownKeys, findKeyBelow(ownKeys.first())));
          }
        });
    while (!searches.isEmpty()) {
      SourceCalls<Page> calls = new SourceCalls<>();
      for (Search search : searches) {
        Fragment collection = search.collection();
        RowProjection projection =
            new RowProjection(Atom.of(collection), collection.fields(), getPageSize(search.keys()));
        calls.add(
            search.source(), fetchPage(search.source(), id, projection, search.after(), snapshot));
      }
      List<Search> finished = List.copyOf(searches);
      Iterator<Page> pages = calls.awaitAll().iterator();
      searches.clear();
      for (Search search : finished) {
        Page page = pages.next();
        List<Row> rows = page.decodeRows();
        for (Row row : rows) {
          if (search.keys().contains(row.key())) {
            requireNonNull(found.get(search.collection())).put(row.key(), row);
          }
        }
        Object lastKey = page.hasMore() ? rows.getLast().key() : null;
        Object nextKey = lastKey == null ? null : search.keys().higher(lastKey);
        if (nextKey != null) {
          Object below = findKeyBelow(nextKey);
          searches.add(
              new Search(
                  search.source(),
                  search.collection(),
                  search.keys().tailSet(nextKey, true),
                  below != null && Values.compare(below, lastKey) > 0 ? below : lastKey));
        }
      }
    }
    return found;
  }

  /** Returns whether a shard that may hold the document's items has failed its last fetch. */
  boolean hasFailingShard(DocumentId id, Collection<Fragment> collections) {
    return !failingShards.isEmpty()
        && collections.stream()
            .flatMap(collection -> federation.getGroup(collection).sources().stream())
            .anyMatch(source -> failingShards.contains(federation.getShard(source, id)));
  }

  /** Passes all items of a collection at one source to the consumer, a page at a time. */
  void scanItems(
      Source source,
      DocumentId id,
      Fragment collection,
      Snapshot snapshot,
      Consumer<Row> consumer) {
    RowProjection projection =
        new RowProjection(Atom.of(collection), collection.fields(), MAX_PAGE_ROWS);
    Object afterKey = null;
    do {
      SourceCalls<Page> call = new SourceCalls<>();
      call.add(source, fetchPage(source, id, projection, afterKey, snapshot));
      Page page = call.awaitAll().getFirst();
      List<Row> rows = page.decodeRows();
      rows.forEach(consumer);
      afterKey = page.hasMore() ? rows.getLast().key() : null;
    } while (afterKey != null);
  }

  /**
   * Returns a key close below the given one, or null to start at the first item. Sources need not
   * filter on keys, but all can continue a fetch after one, whatever the collection's size.
   */
  private static @Nullable Object findKeyBelow(Object key) {
    if (key instanceof Long number) {
      return number == Long.MIN_VALUE ? null : number - 1;
    }
    String text = (String) key;
    return text.isEmpty() ? null : text.substring(0, text.offsetByCodePoints(text.length(), -1));
  }

  private static int getPageSize(NavigableSet<Object> keys) {
    long size = Math.min((long) keys.size() * ROWS_PER_KEY, MAX_PAGE_ROWS);
    if (keys.first() instanceof Long first && keys.last() instanceof Long last) {
      size = Long.compareUnsigned(last - first, size) < 0 ? last - first + 1 : size;
    }
    return (int) size;
  }

  private CompletableFuture<Page> fetchPage(
      Source source,
      DocumentId id,
      RowProjection projection,
      @Nullable Object afterKey,
      Snapshot snapshot) {
    Subquery.Fetch fetch =
        new Subquery.Fetch(IdList.of(id), List.of(projection), afterKey, PAGE_BYTES);
    boolean bulk = afterKey != null && projection.maxRows() == MAX_PAGE_ROWS;
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(snapshot, Deadline.after(CALL_TIMEOUT), bulk, 0);
    Shard shard = federation.getShard(source, id);
    return client
        .send(shard, fetch, options)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                failingShards.remove(shard);
              } else {
                failingShards.add(shard);
              }
            })
        .thenApply(response -> new Page(response.result(), projection));
  }
}
