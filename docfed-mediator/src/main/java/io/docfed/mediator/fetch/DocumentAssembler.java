package io.docfed.mediator.fetch;

import com.google.common.base.Suppliers;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the fragments of a batch of documents in one round trip, and joins them on the identity.
 */
public final class DocumentAssembler {
  private static final int WIDE_BATCH_SIZE = 256;
  private static final int NARROW_BATCH_SIZE = 4096;

  /** A batch of a few header fields grows further, because it may call every partition. */
  private static final int MAX_HEADER_BATCH_SIZE = 32_768;

  /** The heap size of the objects that refer to one document's rows. */
  private static final int BYTES_PER_DOCUMENT = 200;

  /** What the sources of one target may return for a full batch. Rows beyond it are streamed. */
  private static final int TARGET_BYTES = 4 << 20;

  /** The documents of a smaller batch get no more bytes each than those of this size. */
  private static final int MIN_BUDGETED_BATCH_SIZE = 32;

  /** A grown batch still fits TARGET_BYTES if its documents are this much larger than the last. */
  private static final int GROWTH_MARGIN = 4;

  private final BindJoin bindJoin;
  private final List<Projection> projections;
  private final Supplier<List<FetchPlan>> plans;
  private final ViewSelector views;
  private final RowCopies copies;
  private final Supplier<List<Fetches>> fetches = Suppliers.memoize(this::planFetches);
  private final int initialBatchSize;
  private int maxBatchSize;
  private boolean isFirstBatch = true;
  private long reservedBytes;
  private long singleDocumentBytes;

  /** The plan's targets, divided between those that views hold and the others. */
  private record Fetches(
      List<TargetFetch> targets, List<CopyFetch> copyFetches, List<TargetFetch> uncopiedTargets) {}

  private record Request(TargetFetch target, IdList ids, TargetFetch.Batch batch) {}

  /** Creates an assembler that reads only sources. */
  public DocumentAssembler(
      BindJoin bindJoin,
      ViewSelector views,
      Projection projection,
      List<FieldFilter> headerFilters) {
    this(bindJoin, views, List.of(projection), headerFilters, RowCopies.NONE);
  }

  /**
   * Creates an assembler.
   *
   * @param projections that of the documents, and then those of their {@link
   *     FetchedDocument#getCompanion companions}, for which a read-only source is in the same state
   * @param headerFilters filters that every document satisfies, which exclude sources
   */
  public DocumentAssembler(
      BindJoin bindJoin,
      ViewSelector views,
      List<Projection> projections,
      List<FieldFilter> headerFilters,
      RowCopies copies) {
    this.bindJoin = bindJoin;
    this.projections = projections;
    this.views = views;
    plans = Suppliers.memoize(() -> createPlans(headerFilters));
    boolean hasCollections = false;
    for (Projection projection : projections) {
      hasCollections |= !projection.collections().isEmpty();
    }
    this.copies = copies;
    initialBatchSize = hasCollections ? WIDE_BATCH_SIZE : NARROW_BATCH_SIZE;
    maxBatchSize = initialBatchSize;
  }

  /** Runs on first use, because many searches have no match to fetch. */
  private List<FetchPlan> createPlans(List<FieldFilter> headerFilters) {
    List<FetchPlan> created = new ArrayList<>(projections.size());
    for (Projection projection : projections) {
      created.add(
          FetchPlan.create(
              projection, views, headerFilters, bindJoin.getRunner().getOptions().parameters()));
    }
    return created;
  }

  private List<Fetches> planFetches() {
    List<Fetches> planned = new ArrayList<>(projections.size());
    for (FetchPlan plan : plans.get()) {
      List<TargetFetch> targets = new ArrayList<>(plan.targets().size());
      for (FetchPlan.Target target : plan.targets()) {
        targets.add(new TargetFetch(target, bindJoin, copies));
      }
      List<CopyFetch> copyFetches = CopyFetch.planFetches(targets, copies);
      List<TargetFetch> uncopiedTargets = new ArrayList<>(targets);
      copyFetches.forEach(fetch -> uncopiedTargets.removeAll(fetch.getTargets()));
      planned.add(new Fetches(targets, copyFetches, uncopiedTargets));
    }
    return planned;
  }

  /** Returns whether the header's root is fetched, so that ids without a document are dropped. */
  public boolean provesExistence() {
    return !Collections.disjoint(
        views.getFederation().getRootGroup().fields(), projections.getFirst().headerFields());
  }

  /** Returns whether the materialized views hold all that a fetch reads. */
  public boolean readsOnlyViews() {
    Fetches planned = fetches.get().getFirst();
    return !planned.copyFetches().isEmpty()
        && planned.uncopiedTargets().stream().allMatch(target -> target.getSources().isEmpty());
  }

  /** Returns the size of the next batch, which grows while the fetched documents are small. */
  public int getMaxBatchSize() {
    return maxBatchSize;
  }

  /** Returns the views and the sources that a fetch calls while the views cover its ids. */
  public List<Source> getSources() {
    return fetches.get().stream()
        .flatMap(
            planned ->
                Stream.concat(
                    planned.copyFetches().stream().map(CopyFetch::getView),
                    planned.uncopiedTargets().stream()
                        .flatMap(target -> target.getSources().stream())))
        .distinct()
        .toList();
  }

  /**
   * Returns the documents in the order of the positions, to be iterated once. The previous batch's
   * memory is released.
   */
  public Iterable<FetchedDocument> assemble(List<Scan.Position> positions) {
    return Iterables.filter(
        assembleAll(positions),
        document -> {
          document.checkSingleHeader();
          return document.mayExist();
        });
  }

  /** Like {@link #assemble}, but returns a document for each header that has one of the ids. */
  public Iterable<FetchedDocument> assembleEachHeader(List<Scan.Position> positions) {
    return FluentIterable.from(assembleAll(positions))
        .transformAndConcat(FetchedDocument::splitByHeader)
        .filter(FetchedDocument::mayExist);
  }

  private Iterable<FetchedDocument> assembleAll(List<Scan.Position> positions) {
    release();
    IdList.Builder idBuilder = new IdList.Builder(positions.size());
    positions.forEach(position -> idBuilder.add(position.id()));
    IdList allIds = idBuilder.build();
    CachedBatch cached = findCachedBatch(allIds);
    IdList ids = cached == null ? allIds : readCachedDocuments(cached, allIds.size());
    List<TargetFetch.Batch> batches = cached != null && ids.isEmpty() ? List.of() : fetchParts(ids);
    if (cached != null && !ids.isEmpty()) {
      cached.storeDocuments(batches.getFirst());
    }
    return Iterables.transform(
        positions,
        position -> {
          FetchedParts cachedParts = cached == null ? null : cached.findParts(position.id());
          if (cachedParts != null) {
            return new FetchedDocument(position, List.of(cachedParts));
          }
          int index = ids.indexOf(position.id());
          List<FetchedParts> parts = selectParts(batches, index);
          boolean lacksRows = false;
          for (FetchedParts own : parts) {
            lacksRows |= own.lacksReadOnlyRows();
          }
          return new FetchedDocument(
              position, lacksRows ? fetchSingleDocument(position.id()) : parts);
        });
  }

  /** Only a page uses the cache: a long scan would evict the documents that many users read. */
  private @Nullable CachedBatch findCachedBatch(IdList ids) {
    boolean isPage = isFirstBatch && ids.size() < WIDE_BATCH_SIZE && projections.size() == 1;
    isFirstBatch = false;
    return isPage
        ? CachedBatch.tryCreate(
            bindJoin.getRunner(), copies, projections.getFirst(), plans.get().getFirst(), ids)
        : null;
  }

  /** Returns the ids that the cache lacks. */
  private IdList readCachedDocuments(CachedBatch cached, int documentCount) {
    IdList missingIds =
        cached.readDocuments(fetches.get().getFirst().uncopiedTargets(), TARGET_BYTES);
    reserveMemory(
        cached.getByteCount() + (long) BYTES_PER_DOCUMENT * (documentCount - missingIds.size()));
    return missingIds;
  }

  private void reserveMemory(long byteCount) {
    bindJoin.getRunner().getContext().getGovernor().reserveMemory(byteCount);
    reservedBytes += byteCount;
  }

  private static List<FetchedParts> selectParts(List<TargetFetch.Batch> batches, int index) {
    return batches.size() == 1
        ? List.of(batches.getFirst().getParts(index))
        : batches.stream().map(batch -> batch.getParts(index)).toList();
  }

  /** Returns a codec for the documents or companions of the projection with the index. */
  public DocumentCodec createCodec(int projectionIndex) {
    return new DocumentCodec(bindJoin.getRunner(), plans.get().get(projectionIndex));
  }

  /** Returns the last batch's memory to the query's budget. */
  public void release() {
    if (reservedBytes + singleDocumentBytes > 0) {
      bindJoin
          .getRunner()
          .getContext()
          .getGovernor()
          .releaseMemory(reservedBytes + singleDocumentBytes);
      reservedBytes = 0;
      singleDocumentBytes = 0;
    }
  }

  /** Streaming the rest of a document from a read-only source would read a later transaction. */
  private List<FetchedParts> fetchSingleDocument(DocumentId id) {
    IdList ids = IdList.of(id);
    List<TargetFetch.Batch> batches = createBatches(ids, TARGET_BYTES, Integer.MAX_VALUE);
    List<Request> requests = new ArrayList<>();
    for (int i = 0; i < batches.size(); i++) {
      for (TargetFetch target : fetches.get().get(i).targets()) {
        requests.add(new Request(target, ids, batches.get(i)));
      }
    }
    try (var _ = bindJoin.getRunner().getContext().getResponseMemory().openScope()) {
      fetchFromSources(requests);
      checkSharedIds(ids, batches);
    }
    ResourceGovernor governor = bindJoin.getRunner().getContext().getGovernor();
    governor.releaseMemory(singleDocumentBytes);
    singleDocumentBytes = 0;
    long heapBytes = countBytes(batches, TargetFetch.Batch::getHeapBytes);
    governor.reserveMemory(heapBytes);
    singleDocumentBytes = heapBytes;
    return selectParts(batches, 0);
  }

  private List<TargetFetch.Batch> createBatches(IdList ids, int bytesPerDocument, int maxRows) {
    List<TargetFetch.Batch> batches = new ArrayList<>(projections.size());
    for (FetchPlan plan : plans.get()) {
      List<FetchedParts> partsByDocument = new ArrayList<>(ids.size());
      for (int i = 0; i < ids.size(); i++) {
        partsByDocument.add(new FetchedParts(bindJoin.getRunner(), plan));
      }
      batches.add(new TargetFetch.Batch(ids, partsByDocument, bytesPerDocument, maxRows));
    }
    return batches;
  }

  private static long countBytes(
      List<TargetFetch.Batch> batches, ToLongFunction<TargetFetch.Batch> counter) {
    long byteCount = 0;
    for (TargetFetch.Batch batch : batches) {
      byteCount += counter.applyAsLong(batch);
    }
    return byteCount;
  }

  private List<TargetFetch.Batch> fetchParts(IdList ids) {
    List<TargetFetch.Batch> batches =
        createBatches(
            ids,
            TARGET_BYTES / Math.max(MIN_BUDGETED_BATCH_SIZE, ids.size()),
            RowBlock.MAX_BATCHED_ROWS);
    try (var _ = bindJoin.getRunner().getContext().getResponseMemory().openScope()) {
      fetchTargets(ids, batches);
      checkSharedIds(ids, batches);
    }
    long byteCount = countBytes(batches, TargetFetch.Batch::getByteCount);
    long heapBytes =
        countBytes(batches, TargetFetch.Batch::getHeapBytes)
            + (long) BYTES_PER_DOCUMENT * ids.size() * projections.size();
    reserveMemory(heapBytes);
    if (ids.size() >= WIDE_BATCH_SIZE) {
      long fittingCount = (long) TARGET_BYTES / GROWTH_MARGIN * ids.size() / Math.max(1, byteCount);
      maxBatchSize =
          Math.clamp(
              fittingCount,
              initialBatchSize,
              initialBatchSize == WIDE_BATCH_SIZE ? NARROW_BATCH_SIZE : MAX_HEADER_BATCH_SIZE);
    }
    return batches;
  }

  /**
   * Views answer in the same round as the sources. What they do not cover takes a second one, which
   * then has all calls to read-only sources, so that each is read once.
   */
  private void fetchTargets(IdList ids, List<TargetFetch.Batch> batches) {
    List<Supplier<List<Request>>> uncoveredRequests = new ArrayList<>(1);
    List<Request> requests = new ArrayList<>();
    boolean defersReadOnlySources = false;
    for (int i = 0; i < batches.size(); i++) {
      TargetFetch.Batch batch = batches.get(i);
      for (CopyFetch fetch : fetches.get().get(i).copyFetches()) {
        Supplier<Map<TargetFetch, IdList>> pending = fetch.startFetch(batch);
        uncoveredRequests.add(() -> createRequests(pending.get(), batch));
        defersReadOnlySources |=
            fetch.getTargets().stream().anyMatch(TargetFetch::hasReadOnlySource);
      }
      for (TargetFetch target : fetches.get().get(i).uncopiedTargets()) {
        target.locateDocuments(ids);
        requests.add(new Request(target, ids, batch));
      }
    }
    List<Request> laterRequests = new ArrayList<>();
    if (defersReadOnlySources) {
      requests.stream()
          .filter(request -> request.target().hasReadOnlySource())
          .forEach(laterRequests::add);
      requests.removeIf(request -> request.target().hasReadOnlySource());
    }
    fetchFromSources(requests);
    uncoveredRequests.forEach(pending -> laterRequests.addAll(pending.get()));
    fetchFromSources(laterRequests);
  }

  private static List<Request> createRequests(
      Map<TargetFetch, IdList> idsByTarget, TargetFetch.Batch batch) {
    List<Request> requests = new ArrayList<>(0);
    idsByTarget.forEach(
        (target, ids) -> {
          if (!ids.isEmpty()) {
            requests.add(new Request(target, ids, batch));
          }
        });
    return requests;
  }

  private void fetchFromSources(List<Request> requests) {
    if (requests.isEmpty()) {
      return;
    }
    List<BindJoin.Request<FetchResult>> joins = new ArrayList<>(requests.size());
    requests.forEach(
        request -> joins.add(request.target().createRequest(request.ids(), request.batch())));
    Iterator<BindJoin.Answer<FetchResult>> answers = bindJoin.execute(joins).iterator();
    requests.forEach(request -> request.target().addAnswer(answers.next(), request.batch()));
  }

  /**
   * Makes the rows unknown that may belong to an unreachable partition's document with the same id.
   * A row filter's own fetch reads hidden ids, which must cause no further call or error.
   */
  private void checkSharedIds(IdList ids, List<TargetFetch.Batch> batches) {
    SharedIdCheck check = new SharedIdCheck(bindJoin.getRunner(), bindJoin.getLocator());
    if (bindJoin.getKnownLocations() != BindJoin.KnownLocations.ALL
        || !check.hasFailedPartition()) {
      return;
    }
    for (SharedIdCheck.UncomparedIds uncompared : check.verify(ids)) {
      for (int i = 0; i < batches.size(); i++) {
        for (FetchPlan.Target target : plans.get().get(i).targets()) {
          if (uncompared.affects(target.sources())) {
            bindJoin.getRunner().reportUnreachable(List.of(uncompared.unreachableSource()));
            for (DocumentId id : uncompared.ids()) {
              batches
                  .get(i)
                  .getParts(ids.indexOf(id))
                  .discardParts(target.parts(), uncompared.unreachableSource());
            }
          }
        }
      }
    }
  }
}
