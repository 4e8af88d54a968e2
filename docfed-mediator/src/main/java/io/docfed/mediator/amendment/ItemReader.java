package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.docfed.mediator.amendment.PageFetcher.Page;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the items of one document at one snapshot. A failed prefetch counts only if it is needed.
 */
final class ItemReader {
  /** Rows read for each key sought: a short scan costs less than another call. */
  private static final int ROWS_PER_KEY = 16;

  private final Federation federation;
  private final ChangeRouter router;
  private final PageFetcher fetcher;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final List<AmendmentRequest> expectedRequests;
  private final Map<PageFetcher.Request, CompletableFuture<Page>> prefetchedPages =
      new ConcurrentHashMap<>();

  private @Nullable LiveAttempt liveAttempt;

  /** The search for some items at one source, which continues after {@code afterKey}. */
  private record ItemSearch(
      Source source, Fragment collection, NavigableSet<Object> keys, @Nullable Object afterKey) {
    ItemSearch(Source source, Fragment collection, NavigableSet<Object> keys) {
      this(source, collection, keys, findKeyBelow(keys.first()));
    }

    PageFetcher.Request createRequest() {
      return createItemRequest(source, collection, getPageSize(keys), afterKey);
    }
  }

  ItemReader(
      CoordinatorContext context,
      DocumentId id,
      Snapshot snapshot,
      List<AmendmentRequest> expectedRequests) {
    federation = context.federation();
    router = context.router();
    fetcher = context.fetcher();
    this.id = id;
    this.snapshot = snapshot;
    this.expectedRequests = expectedRequests;
  }

  /** Takes the items that the attempt has locked from it, instead of their mirrors. */
  void useLockedRows(LiveAttempt attempt) {
    liveAttempt = attempt;
  }

  @Nullable LiveAttempt getLiveAttempt() {
    return liveAttempt;
  }

  private @Nullable Collection<Row> findLockedRows(Source source, Fragment collection) {
    return liveAttempt == null ? null : liveAttempt.findLockedRows(source, collection);
  }

  /** Sends the first fetch of the items that the expected requests edit or move. */
  void prefetchItems(Predicate<Source> isHolder) {
    collectKeys(expectedRequests)
        .forEach(
            (collection, keys) ->
                federation.getGroup(collection).sources().stream()
                    .filter(isHolder)
                    .forEach(
                        source ->
                            prefetchPage(
                                new ItemSearch(source, collection, keys).createRequest())));
    if (expectedRequests.stream().anyMatch(this::setsPartitioningField)) {
      for (Fragment collection : federation.getSchema().getCollections()) {
        federation.getGroup(collection).sources().stream()
            .filter(source -> !source.getHeaderSelection().isEmpty() && isHolder.test(source))
            .forEach(source -> prefetchPage(createScanRequest(source, collection, null)));
      }
    }
  }

  private boolean setsPartitioningField(AmendmentRequest request) {
    return request.operation() instanceof AmendmentRequest.Update update
        && update.header().fields().stream().anyMatch(federation.getPartitioningFields()::contains);
  }

  private void prefetchPage(PageFetcher.Request request) {
    if (!request.source().hasPreparedWrites()) {
      prefetchedPages.computeIfAbsent(request, _ -> fetcher.fetchPage(id, snapshot, request));
    }
  }

  private static Map<Fragment, NavigableSet<Object>> collectKeys(List<AmendmentRequest> requests) {
    Map<Fragment, NavigableSet<Object>> keys = new HashMap<>();
    for (AmendmentRequest request : requests) {
      if (request.operation() instanceof AmendmentRequest.Update update) {
        update
            .edits()
            .forEach(
                (collection, edits) ->
                    keys.computeIfAbsent(collection, _ -> new TreeSet<>(Values::compare))
                        .addAll(edits.keySet()));
      }
    }
    return keys;
  }

  /**
   * Returns the items that the requests edit and that exist, from all sources in parallel. A key
   * has several if owners gave it to several partitions.
   */
  Map<Fragment, ListMultimap<Object, Row>> readItems(Row header, List<AmendmentRequest> requests) {
    Map<Fragment, ListMultimap<Object, Row>> found = new HashMap<>();
    List<ItemSearch> searches = new ArrayList<>();
    collectKeys(requests)
        .forEach(
            (collection, keys) -> {
              found.put(collection, ArrayListMultimap.create());
              for (Source source : router.listHolders(collection, header)) {
                Collection<Row> lockedRows = findLockedRows(source, collection);
                if (lockedRows == null) {
                  searches.add(new ItemSearch(source, collection, keys));
                } else {
                  lockedRows.forEach(
                      row -> requireNonNull(found.get(collection)).put(row.getKey(), row));
                }
              }
            });
    long[] itemBytesByRequest = new long[requests.size()];
    while (!searches.isEmpty()) {
      SourceCalls<Page> calls = new SourceCalls<>();
      searches.forEach(search -> calls.add(search.source(), fetchPage(search.createRequest())));
      List<ItemSearch> finished = List.copyOf(searches);
      Iterator<Page> pages = calls.awaitAll().iterator();
      searches.clear();
      for (ItemSearch search : finished) {
        Page page = pages.next();
        List<Row> rows = page.decodeRows();
        for (Row row : rows) {
          if (search.keys().contains(row.getKey())) {
            requireNonNull(found.get(search.collection())).put(row.getKey(), row);
            for (int i = 0; i < itemBytesByRequest.length; i++) {
              if (requests.get(i).editsItem(search.collection(), row.getKey())) {
                itemBytesByRequest[i] += row.estimateBytes();
                requests.get(i).storedItemMemory().setByteCount(itemBytesByRequest[i]);
              }
            }
          }
        }
        Object lastKey = page.hasMore() ? rows.getLast().getKey() : null;
        Object nextKey = lastKey == null ? null : search.keys().higher(lastKey);
        if (nextKey != null) {
          Object below = findKeyBelow(nextKey);
          searches.add(
              new ItemSearch(
                  search.source(),
                  search.collection(),
                  search.keys().tailSet(nextKey, true),
                  below != null && Values.compare(below, lastKey) > 0 ? below : lastKey));
        }
      }
    }
    return found;
  }

  /** Passes all items of a collection at one source to the consumer, a page at a time. */
  void scanItems(Source source, Fragment collection, Consumer<Row> consumer) {
    Collection<Row> lockedRows = findLockedRows(source, collection);
    if (lockedRows != null) {
      lockedRows.forEach(consumer);
      return;
    }
    Object afterKey = null;
    do {
      SourceCalls<Page> call = new SourceCalls<>();
      call.add(source, fetchPage(createScanRequest(source, collection, afterKey)));
      Page page = call.awaitAll().getFirst();
      List<Row> rows = page.decodeRows();
      rows.forEach(consumer);
      afterKey = page.hasMore() ? rows.getLast().getKey() : null;
    } while (afterKey != null);
  }

  private static PageFetcher.Request createScanRequest(
      Source source, Fragment collection, @Nullable Object afterKey) {
    return createItemRequest(source, collection, PageFetcher.MAX_PAGE_ROWS, afterKey);
  }

  private static PageFetcher.Request createItemRequest(
      Source source, Fragment collection, int maxRowCount, @Nullable Object afterKey) {
    return new PageFetcher.Request(
        source, new RowProjection(Atom.of(collection), collection.fields(), maxRowCount), afterKey);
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
    long size = Math.min((long) keys.size() * ROWS_PER_KEY, PageFetcher.MAX_PAGE_ROWS);
    if (keys.first() instanceof Long first && keys.last() instanceof Long last) {
      size = Long.compareUnsigned(last - first, size) < 0 ? last - first + 1 : size;
    }
    return (int) size;
  }

  private CompletableFuture<Page> fetchPage(PageFetcher.Request request) {
    CompletableFuture<Page> prefetched = prefetchedPages.get(request);
    return prefetched == null ? fetcher.fetchPage(id, snapshot, request) : prefetched;
  }
}
