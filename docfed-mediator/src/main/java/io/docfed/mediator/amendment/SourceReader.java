package io.docfed.mediator.amendment;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.mediator.amendment.PageFetcher.Page;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.value.Row;
import io.docfed.source.wire.IdConflict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the header that amendments need of one document, at one snapshot, and creates the readers
 * of its other data. Fetches of items that do not depend on the header are sent with the header's.
 */
final class SourceReader {
  private final CoordinatorContext context;
  private final Federation federation;
  private final ChangeRouter router;
  private final PageFetcher fetcher;
  private final HeaderLocator locator;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final List<AmendmentRequest> expectedRequests;
  private final ItemReader items;

  private final Map<Source, IdConflict> conflictsBySource = new ConcurrentHashMap<>();

  /** The sources of the groups whose part of the header was read from a read-only source. */
  private final Set<Source> usedSources = ConcurrentHashMap.newKeySet();

  /** Completes with the hint's whole header, or as empty once the header's read has ended. */
  private final CompletableFuture<Optional<Row>> prediction = new CompletableFuture<>();

  private volatile boolean isReading;
  private volatile long loggedVersion;
  private Supplier<@Nullable StoredHeader> headerSupplier = this::fetchHeader;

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
    items = new ItemReader(context, id, snapshot, expectedRequests);
  }

  ItemReader getItemReader() {
    return items;
  }

  DocumentId getId() {
    return id;
  }

  /**
   * Returns whether the document is at {@code laterSnapshot} as this reader sees it. So must be the
   * other documents, from which a database may compute its values.
   */
  boolean isValidAt(Snapshot laterSnapshot) {
    return laterSnapshot.isUnchangedSince(snapshot.number(), IdRange.closed(id, id))
        && federation.getSources().stream()
            .filter(Source::needsComputation)
            .allMatch(
                source ->
                    laterSnapshot.getLastCommit(federation.getShard(source, id))
                        <= snapshot.number());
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

  /**
   * After {@link #readHeader}, returns the document's last commit if that may not have changed the
   * root, and otherwise 0. The header keeps the root's own version, which a before-image needs.
   */
  long getLoggedVersion() {
    return loggedVersion;
  }

  /** Returns whether the result of {@link #awaitPredictedHeader} was right. */
  boolean confirmsPrediction(@Nullable StoredHeader predicted) {
    return predicted != null
        && predicted.equals(readHeader())
        && predicted.row().getLong(Schema.VERSION_FIELD) >= loggedVersion;
  }

  private @Nullable StoredHeader fetchHeader() {
    items.prefetchItems(source -> source.getHeaderSelection().isEmpty());
    List<Row> headers = findPartRows(federation.getRootGroup());
    if (headers.isEmpty()) {
      return null;
    }
    if (!federation.listLiveSources().isEmpty()) {
      Deadline deadline = Deadline.after(PageFetcher.CALL_TIMEOUT);
      loggedVersion = context.log().readVersions(IdList.of(id), snapshot.number(), deadline)[0];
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

  UnmappedDataCheck createUnmappedDataCheck(AmendmentRequest request) {
    return new UnmappedDataCheck(
        context, id, snapshot, request.info().bodyHash(), items.getLiveAttempt());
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
        items.prefetchItems(cached::equals);
        row = queryPredictedHolder(group, cached);
      }
      if (row == null) {
        locator.invalidateHolder(id, group);
        Row hint = locator.findHintedRow(id, group, snapshot);
        Source hinted = hint == null ? null : HeaderLocator.findHolder(group, hint);
        if (hint != null && hinted != null && !hinted.equals(cached)) {
          items.prefetchItems(hinted::equals);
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
}
