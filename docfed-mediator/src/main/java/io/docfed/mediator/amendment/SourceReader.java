package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.docfed.mediator.amendment.PageFetcher.Page;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.wire.IdConflict;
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
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that amendments need of one document, at one snapshot. Fetches that do not depend
 * on the header are sent with the header's. A failure is reported only when its rows are needed.
 */
final class SourceReader {
  /** Rows read for each key sought: a short scan costs less than another call. */
  private static final int ROWS_PER_KEY = 16;

  private final CoordinatorContext context;
  private final Federation federation;
  private final ChangeRouter router;
  private final PageFetcher fetcher;
  private final HeaderLocator locator;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final List<AmendmentRequest> expectedRequests;

  private final Map<PageFetcher.Request, CompletableFuture<Page>> prefetchedPages =
      new ConcurrentHashMap<>();

  private final Map<Source, IdConflict> conflictsBySource = new ConcurrentHashMap<>();

  /** The sources of the groups whose part of the header was read from a read-only source. */
  private final Set<Source> usedSources = ConcurrentHashMap.newKeySet();

  /** Completes with the hint's whole header, or as empty once the header's read has ended. */
  private final CompletableFuture<Optional<Row>> prediction = new CompletableFuture<>();

  private volatile boolean isReading;
  private @Nullable LiveAttempt liveAttempt;
  private Supplier<@Nullable StoredHeader> headerSupplier = this::fetchHeader;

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

  /** {@code expectedRequests} only decide what is prefetched. */
  SourceReader(
      CoordinatorContext context,
      DocumentId id,
      Snapshot snapshot,
      List<AmendmentRequest> expectedRequests) {
    this.context = context;
    federation = context.federation();
    router = context.router();
    fetcher = context.fetcher();
    locator = context.locator();
    this.id = id;
    this.snapshot = snapshot;
    this.expectedRequests = expectedRequests;
  }

  DocumentId getId() {
    return id;
  }

  /** Returns whether the document is at {@code laterSnapshot} as this reader sees it. */
  boolean isValidAt(Snapshot laterSnapshot) {
    return laterSnapshot.isUnchangedSince(snapshot.number(), IdRange.closed(id, id));
  }

  /** Takes the items that the attempt has locked from it, instead of their mirrors. */
  void useLockedRows(LiveAttempt attempt) {
    liveAttempt = attempt;
  }

  private @Nullable Collection<Row> findLockedRows(Source source, Fragment collection) {
    return liveAttempt == null ? null : liveAttempt.findLockedRows(source, collection);
  }

  /** Begins {@link #readHeader} on another thread. */
  void startReading() {
    isReading = true;
    headerSupplier =
        BackgroundCall.start(
            () -> {
              try {
                return fetchHeader();
              } finally {
                isReading = false;
                prediction.complete(Optional.empty());
              }
            });
  }

  /**
   * Returns the header that {@link #readHeader} will probably return, or null if no prediction is
   * available earlier than that.
   */
  @Nullable StoredHeader awaitPredictedHeader() {
    Row header = isReading ? prediction.join().orElse(null) : null;
    return header != null && isReading ? new StoredHeader(header, Set.of(), List.of()) : null;
  }

  /** Returns the header, or null if it certainly is absent. */
  @Nullable StoredHeader readHeader() {
    StoredHeader header = headerSupplier.get();
    headerSupplier = () -> header;
    return header;
  }

  private @Nullable StoredHeader fetchHeader() {
    prefetchItems(source -> source.getHeaderSelection().isEmpty());
    List<Row> headers = findPartRows(federation.getRootGroup());
    if (headers.isEmpty()) {
      return null;
    }
    Set<Source> sourcesWithoutRow = new HashSet<>();
    for (ViewGroup group : Iterables.skip(router.getHeaderGroups(), 1)) {
      List<Row> parts = findPartRows(group);
      if (parts.isEmpty()) {
        sourcesWithoutRow.addAll(group.sources());
      } else {
        headers = combineParts(headers, group, parts);
      }
    }
    sourcesWithoutRow.removeAll(federation.getRootGroup().sources());
    return new StoredHeader(
        headers.getFirst(), sourcesWithoutRow, headers.subList(1, headers.size()));
  }

  /**
   * Returns the group's part of the header, or several if read-only partitions share the id. An
   * owner can reuse the id of any other partition's document, so a read-only row counts only once
   * all partitions have answered. The id's other rows belong to a managed partition's document.
   */
  private List<Row> findPartRows(ViewGroup group) {
    Row row = findHeaderPart(group);
    if (row == null) {
      return List.of();
    }
    Source holder = HeaderLocator.findHolder(group, row);
    if (holder == null || !holder.readOnly()) {
      return List.of(row);
    }
    SourceCalls<Page> readOnlyCalls =
        fetchFirstRows(List.of(group), source -> source.readOnly() && !source.equals(holder));
    List<Source> managedSources =
        group.sources().stream().filter(source -> !source.readOnly()).toList();
    Row managedRow = managedSources.isEmpty() ? null : querySources(group, managedSources);
    if (managedRow != null) {
      return List.of(managedRow);
    }
    usedSources.addAll(group.sources());
    List<Row> rows = new ArrayList<>(List.of(row));
    readOnlyCalls.awaitAll().forEach(page -> rows.addAll(page.decodeRows()));
    return rows;
  }

  /** Sends the first fetch of the items that the expected requests edit or move. */
  private void prefetchItems(Predicate<Source> isHolder) {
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

  UnmappedDataCheck createUnmappedDataCheck(AmendmentRequest request) {
    return new UnmappedDataCheck(context, id, snapshot, request.info().bodyHash(), liveAttempt);
  }

  WriteRuleCheck createWriteRuleCheck(PolicyGuard guard) {
    return new WriteRuleCheck(context, id, snapshot, guard);
  }

  ComputedValues createComputedValues(AmendmentRequest request, ChangeRouter.Sink output) {
    return new ComputedValues(context, id, snapshot, request, output);
  }

  PreviewDryRun createPreviewDryRun(PolicyGuard guard, ChangeRouter.Sink output) {
    return new PreviewDryRun(context, id, snapshot, guard, output);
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

  /**
   * Returns those of the header fields that {@link #readHeader} omits, with their values. If
   * partitions share the id, it returns every combination of their rows.
   */
  List<AmendmentRequest.Patch> readOmittedFields(List<Field> fields) {
    List<Field> omittedFields = new ArrayList<>();
    List<Row> combinations = List.of(Row.of());
    for (Field field : fields) {
      ViewGroup group = federation.getGroup(field);
      if (!router.getHeaderGroups().contains(group) && !omittedFields.contains(field)) {
        omittedFields.addAll(group.fields());
        List<Row> rows =
            fetchFirstRows(List.of(group), _ -> true).awaitAll().stream()
                .flatMap(page -> page.decodeRows().stream())
                .toList();
        if (!rows.isEmpty()) {
          usedSources.addAll(group.sources());
          combinations = combineParts(combinations, group, rows);
        }
      }
    }
    return combinations.stream()
        .map(values -> new AmendmentRequest.Patch(omittedFields, values))
        .toList();
  }

  private static List<Row> combineParts(List<Row> headers, ViewGroup group, List<Row> parts) {
    return Lists.cartesianProduct(headers, parts).stream()
        .map(
            pair ->
                new AmendmentRequest.Patch(group.fields(), pair.getLast()).applyTo(pair.getFirst()))
        .toList();
  }

  OrphanRowCheck createOrphanRowCheck() {
    return new OrphanRowCheck(federation, router, fetcher, id, snapshot);
  }

  /** Fails unless every source that {@link #readHeader} may call answers. */
  void checkHeaderSources() {
    fetchFirstRows(router.getHeaderGroups(), _ -> true).awaitAll();
  }

  private SourceCalls<Page> fetchFirstRows(List<ViewGroup> groups, Predicate<Source> isSelected) {
    SourceCalls<Page> calls = new SourceCalls<>();
    for (ViewGroup group : groups) {
      RowProjection projection = new RowProjection(Atom.of(group.fragment()), group.fields(), 1);
      group.sources().stream()
          .filter(isSelected)
          .forEach(source -> calls.add(source, fetchHeaderPage(source, projection)));
    }
    return calls;
  }

  /**
   * A source node's error about a shared id would precede the row filter, and disclose a hidden id.
   */
  private CompletableFuture<Page> fetchHeaderPage(Source source, RowProjection projection) {
    return fetcher
        .fetchPage(id, snapshot, new PageFetcher.Request(source, projection, null), true)
        .thenApply(
            page -> {
              page.idConflicts().forEach(conflict -> conflictsBySource.put(source, conflict));
              return page;
            });
  }

  /**
   * Throws SOURCE_ERROR if a read-only row of the header that was read may belong to another
   * document.
   */
  void checkIdConflicts() {
    conflictsBySource.forEach(
        (source, conflict) -> {
          if (usedSources.contains(source)) {
            throw new DocfedException(ErrorCode.SOURCE_ERROR, conflict.message());
          }
        });
  }

  /** Asks the cached holder, then the hinted one, then all. A create expects that none has it. */
  private @Nullable Row findHeaderPart(ViewGroup group) {
    boolean expectsAbsence =
        !expectedRequests.isEmpty()
            && expectedRequests.getFirst().operation() instanceof AmendmentRequest.Create;
    Row row = null;
    if (group.sources().size() > 1 && !expectsAbsence) {
      Source cached = locator.findCachedHolder(id, group);
      if (cached != null) {
        prefetchItems(cached::equals);
        row = queryPredictedHolder(group, cached);
      }
      if (row == null) {
        locator.invalidateHolder(id, group);
        Row hint = locator.findHintedRow(id, group, snapshot);
        Source hinted = hint == null ? null : HeaderLocator.findHolder(group, hint);
        if (hint != null && hinted != null && !hinted.equals(cached)) {
          prefetchItems(hinted::equals);
          if (hint.get(Schema.VERSION_FIELD) != null && router.getHeaderGroups().size() == 1) {
            prediction.complete(Optional.of(hint));
          }
          row = queryPredictedHolder(group, hinted);
        }
      }
    }
    return row == null ? querySources(group, group.sources()) : row;
  }

  private @Nullable Row queryPredictedHolder(ViewGroup group, Source holder) {
    try {
      return querySources(group, List.of(holder));
    } catch (DocfedException _) {
      // The document may have moved to a source that is reachable.
      return null;
    }
  }

  /** Returns as soon as one source has the row, whatever the state of the others. */
  private @Nullable Row querySources(ViewGroup group, List<Source> sources) {
    RowProjection projection = RowProjection.of(group.fragment(), group.fields());
    CompletableFuture<Optional<Row>> result = new CompletableFuture<>();
    SourceCalls<Page> calls = new SourceCalls<>();
    AtomicInteger pendingCount = new AtomicInteger(sources.size());
    for (Source source : sources) {
      CompletableFuture<Page> call = fetchHeaderPage(source, projection);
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
