package io.docfed.mediator.fetch;

import com.google.common.base.Suppliers;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Maps;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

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

  /** What one transaction of a read-only source may return for one document. */
  private static final int SINGLE_DOCUMENT_BYTES = 16 << 20;

  private final BindJoin bindJoin;
  private final FetchPlan plan;
  private final DocumentJsonWriter writer;
  private final RowCopies copies;
  private final Supplier<Fetches> fetches = Suppliers.memoize(this::planFetches);
  private final int initialBatchSize;
  private int maxBatchSize;
  private long reservedBytes;
  private long singleDocumentBytes;

  /** The plan's targets, divided between those that views hold and the others. */
  private record Fetches(
      List<TargetFetch> targets, List<CopyFetch> copyFetches, List<TargetFetch> uncopiedTargets) {}

  /** Creates an assembler that reads only sources. */
  public DocumentAssembler(
      BindJoin bindJoin,
      ViewSelector views,
      Projection projection,
      List<FieldFilter> headerFilters) {
    this(bindJoin, views, projection, headerFilters, RowCopies.NONE);
  }

  /**
   * Creates an assembler.
   *
   * @param headerFilters filters that every document satisfies, which exclude sources
   */
  public DocumentAssembler(
      BindJoin bindJoin,
      ViewSelector views,
      Projection projection,
      List<FieldFilter> headerFilters,
      RowCopies copies) {
    this.bindJoin = bindJoin;
    plan =
        FetchPlan.create(
            projection, views, headerFilters, bindJoin.getRunner().getOptions().parameters());
    this.copies = copies;
    initialBatchSize = projection.collections().isEmpty() ? NARROW_BATCH_SIZE : WIDE_BATCH_SIZE;
    maxBatchSize = initialBatchSize;
    writer = DocumentJsonWriter.getForSchema(views.getFederation().getSchema());
  }

  /** Runs on first use, because many searches have no match to fetch. */
  private Fetches planFetches() {
    List<TargetFetch> targets = new ArrayList<>(plan.targets().size());
    for (FetchPlan.Target target : plan.targets()) {
      targets.add(new TargetFetch(target, bindJoin, copies));
    }
    List<CopyFetch> copyFetches = CopyFetch.planFetches(targets, copies);
    List<TargetFetch> uncopiedTargets = new ArrayList<>(targets);
    copyFetches.forEach(fetch -> uncopiedTargets.removeAll(fetch.getTargets()));
    return new Fetches(targets, copyFetches, uncopiedTargets);
  }

  /** Returns whether the header's root is fetched, so that ids without a document are dropped. */
  public boolean provesExistence() {
    return plan.readsRoot();
  }

  /** Returns whether the materialized views hold all that a fetch reads. */
  public boolean readsOnlyViews() {
    return !fetches.get().copyFetches().isEmpty()
        && fetches.get().uncopiedTargets().stream()
            .allMatch(target -> target.getSources().isEmpty());
  }

  /** Returns the size of the next batch, which grows while the fetched documents are small. */
  public int getMaxBatchSize() {
    return maxBatchSize;
  }

  /** Returns the views and the sources that a fetch calls while the views cover its ids. */
  public List<Source> getSources() {
    return Stream.concat(
            fetches.get().copyFetches().stream().map(CopyFetch::getView),
            fetches.get().uncopiedTargets().stream()
                .flatMap(target -> target.getSources().stream()))
        .distinct()
        .toList();
  }

  /**
   * Returns the documents in the order of the positions, to be iterated once. The previous batch's
   * memory is released.
   */
  public Iterable<FetchedDocument> assemble(List<Scan.Position> positions) {
    release();
    IdList.Builder idBuilder = new IdList.Builder(positions.size());
    positions.forEach(position -> idBuilder.add(position.id()));
    IdList ids = idBuilder.build();
    List<FetchedParts> partsByDocument = fetchParts(ids);
    return FluentIterable.from(positions)
        .transform(
            position -> {
              FetchedParts parts = partsByDocument.get(ids.indexOf(position.id()));
              return new FetchedDocument(
                  position,
                  parts.lacksReadOnlyRows() ? fetchSingleDocument(position.id()) : parts,
                  writer);
            })
        .filter(FetchedDocument::mayExist);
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
  private FetchedParts fetchSingleDocument(DocumentId id) {
    FetchedParts parts = new FetchedParts(bindJoin.getRunner(), plan);
    IdList ids = IdList.of(id);
    TargetFetch.Batch batch =
        new TargetFetch.Batch(ids, List.of(parts), SINGLE_DOCUMENT_BYTES, Integer.MAX_VALUE);
    fetchFromSources(Maps.toMap(fetches.get().targets(), _ -> ids), batch);
    ResourceGovernor governor = bindJoin.getRunner().getContext().getGovernor();
    governor.releaseMemory(singleDocumentBytes);
    singleDocumentBytes = 0;
    governor.reserveMemory(batch.getByteCount());
    singleDocumentBytes = batch.getByteCount();
    return parts;
  }

  private List<FetchedParts> fetchParts(IdList ids) {
    List<FetchedParts> partsByDocument = new ArrayList<>(ids.size());
    for (int i = 0; i < ids.size(); i++) {
      partsByDocument.add(new FetchedParts(bindJoin.getRunner(), plan));
    }
    TargetFetch.Batch batch =
        new TargetFetch.Batch(
            ids,
            partsByDocument,
            TARGET_BYTES / Math.max(MIN_BUDGETED_BATCH_SIZE, ids.size()),
            RowBlock.MAX_BATCHED_ROWS);
    // Views answer in the same round as the sources. What they do not cover takes a second one.
    List<Supplier<Map<TargetFetch, IdList>>> copyFetches = new ArrayList<>(1);
    fetches.get().copyFetches().forEach(fetch -> copyFetches.add(fetch.startFetch(batch)));
    Map<TargetFetch, IdList> idsByTarget = new LinkedHashMap<>();
    for (TargetFetch target : fetches.get().uncopiedTargets()) {
      target.locateDocuments(ids);
      idsByTarget.put(target, ids);
    }
    fetchFromSources(idsByTarget, batch);
    idsByTarget.clear();
    copyFetches.forEach(fetch -> idsByTarget.putAll(fetch.get()));
    idsByTarget.values().removeIf(IdList::isEmpty);
    fetchFromSources(idsByTarget, batch);
    long byteCount = batch.getByteCount();
    long heapBytes = byteCount + (long) BYTES_PER_DOCUMENT * ids.size();
    bindJoin.getRunner().getContext().getGovernor().reserveMemory(heapBytes);
    reservedBytes = heapBytes;
    if (ids.size() >= WIDE_BATCH_SIZE) {
      long fittingCount = (long) TARGET_BYTES / GROWTH_MARGIN * ids.size() / Math.max(1, byteCount);
      maxBatchSize =
          Math.clamp(
              fittingCount,
              initialBatchSize,
              initialBatchSize == WIDE_BATCH_SIZE ? NARROW_BATCH_SIZE : MAX_HEADER_BATCH_SIZE);
    }
    return partsByDocument;
  }

  private void fetchFromSources(Map<TargetFetch, IdList> idsByTarget, TargetFetch.Batch batch) {
    if (idsByTarget.isEmpty()) {
      return;
    }
    List<BindJoin.Request<FetchResult>> requests = new ArrayList<>(idsByTarget.size());
    idsByTarget.forEach((target, ids) -> requests.add(target.createRequest(ids, batch)));
    Iterator<BindJoin.Answer<FetchResult>> answers = bindJoin.execute(requests).iterator();
    idsByTarget.keySet().forEach(target -> target.addAnswer(answers.next(), batch));
  }
}
