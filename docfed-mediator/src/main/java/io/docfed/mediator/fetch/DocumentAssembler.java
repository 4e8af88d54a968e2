package io.docfed.mediator.fetch;

import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.List;

/**
 * Fetches the fragments of a batch of documents in one round trip, and joins them on the identity.
 */
public final class DocumentAssembler {
  private static final int WIDE_BATCH_SIZE = 256;
  private static final int NARROW_BATCH_SIZE = 4096;

  /** What the sources of one target may return for a full batch. Rows beyond it are streamed. */
  private static final int TARGET_BYTES = 4 << 20;

  /** A grown batch still fits TARGET_BYTES if its documents are this much larger than the last. */
  private static final int GROWTH_MARGIN = 4;

  private static final int MIN_CALL_BYTES = 128 * 1024;

  private final BindJoin bindJoin;
  private final FetchPlan plan;
  private final DocumentJsonWriter writer;
  private int initialBatchSize;
  private int maxBatchSize;
  private long reservedBytes;

  /**
   * Creates an assembler.
   *
   * @param headerFilters filters that every document satisfies, which rule out sources
   */
  public DocumentAssembler(
      BindJoin bindJoin,
      ViewSelector views,
      Projection projection,
      List<FieldFilter> headerFilters) {
    this.bindJoin = bindJoin;
    plan =
        FetchPlan.create(
            projection, views, headerFilters, bindJoin.runner().options().parameters());
    initialBatchSize = projection.collections().isEmpty() ? NARROW_BATCH_SIZE : WIDE_BATCH_SIZE;
    maxBatchSize = initialBatchSize;
    writer = DocumentJsonWriter.forSchema(views.federation().schema());
  }

  /** Returns whether the header's root is fetched, so that ids without a document are dropped. */
  public boolean provesExistence() {
    return plan.readsRoot();
  }

  /** Returns the size of the next batch, which grows while the fetched documents are small. */
  public int getMaxBatchSize() {
    return maxBatchSize;
  }

  /** Declares that the projection is a few short columns, even of its collections. */
  public void useNarrowBatches() {
    initialBatchSize = NARROW_BATCH_SIZE;
    maxBatchSize = NARROW_BATCH_SIZE;
  }

  /** Returns the sources that a fetch may call. */
  public List<Source> getSources() {
    return plan.targets().stream().flatMap(target -> target.sources().stream()).distinct().toList();
  }

  /**
   * Returns the documents in the order of the positions. The previous batch's memory is released.
   */
  public List<FetchedDocument> assemble(List<Scan.Position> positions) {
    release();
    IdList.Builder idBuilder = new IdList.Builder(positions.size());
    positions.forEach(position -> idBuilder.add(position.id()));
    IdList ids = idBuilder.build();
    List<FetchedParts> partsByDocument = fetchParts(ids);
    List<FetchedDocument> documents = new ArrayList<>(positions.size());
    for (Scan.Position position : positions) {
      FetchedParts parts = partsByDocument.get(ids.indexOf(position.id()));
      if (!plan.readsRoot() || !parts.getBlocks(plan.parts().getFirst()).isEmpty()) {
        documents.add(new FetchedDocument(position, parts, writer));
      }
    }
    return documents;
  }

  /** Returns the last batch's memory to the query's budget. */
  public void release() {
    if (reservedBytes > 0) {
      bindJoin.runner().context().governor().releaseMemory(reservedBytes);
      reservedBytes = 0;
    }
  }

  private List<FetchedParts> fetchParts(IdList ids) {
    int bytesPerDocument = TARGET_BYTES / Math.max(initialBatchSize, ids.size());
    List<BindJoin.Request<FetchResult>> requests = new ArrayList<>();
    for (FetchPlan.Target target : plan.targets()) {
      requests.add(
          new BindJoin.Request<>(
              ids,
              target.sources(),
              target.exclusive(),
              (source, routedIds) ->
                  new Subquery.Fetch(
                      routedIds,
                      target.getProjections(source),
                      null,
                      Math.max(MIN_CALL_BYTES, routedIds.size() * bytesPerDocument))));
    }
    List<BindJoin.Answer<FetchResult>> answers = bindJoin.execute(requests);
    List<FetchedParts> partsByDocument = new ArrayList<>(ids.size());
    for (int i = 0; i < ids.size(); i++) {
      partsByDocument.add(new FetchedParts(bindJoin.runner(), plan));
    }
    long byteCount = 0;
    for (int i = 0; i < answers.size(); i++) {
      FetchPlan.Target target = plan.targets().get(i);
      for (SubqueryRunner.Reply<FetchResult> reply : answers.get(i).replies()) {
        byteCount += reply.result().getByteCount();
        distributeBlocks(target, reply, ids, partsByDocument);
      }
      answers
          .get(i)
          .unknownIdsBySource()
          .forEach(
              (source, unknownIds) ->
                  unknownIds.forEach(
                      id ->
                          target
                              .parts()
                              .forEach(
                                  part ->
                                      partsByDocument
                                          .get(ids.indexOf(id))
                                          .addMissingSource(part, source))));
    }
    bindJoin.runner().context().governor().reserveMemory(byteCount);
    reservedBytes = byteCount;
    if (ids.size() >= WIDE_BATCH_SIZE) {
      long fittingCount = (long) TARGET_BYTES / GROWTH_MARGIN * ids.size() / Math.max(1, byteCount);
      maxBatchSize = Math.clamp(fittingCount, initialBatchSize, NARROW_BATCH_SIZE);
    }
    return partsByDocument;
  }

  private static void distributeBlocks(
      FetchPlan.Target target,
      SubqueryRunner.Reply<FetchResult> reply,
      IdList ids,
      List<FetchedParts> partsByDocument) {
    FetchResult result = reply.result();
    if (result.ids().isEmpty()) {
      return;
    }
    List<RowProjection> projections = target.getProjections(reply.shard().source());
    int index = 0;
    for (int documentIndex = 0; documentIndex < result.ids().size(); documentIndex++) {
      index = ids.advance(index, result.ids(), documentIndex);
      for (int i = 0; i < projections.size(); i++) {
        if (result.getTotalCount(documentIndex, i) > 0) {
          partsByDocument
              .get(index)
              .addBlock(
                  target.parts().get(i),
                  new RowBlock(reply.shard(), projections.get(i), result, documentIndex, i));
        }
      }
    }
  }
}
