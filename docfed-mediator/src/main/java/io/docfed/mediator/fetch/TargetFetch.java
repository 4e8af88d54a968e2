package io.docfed.mediator.fetch;

import com.google.common.primitives.Ints;
import io.docfed.mediator.read.HeapRegions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fetches one target of a plan from a view that holds its parts, or else from its sources. */
final class TargetFetch {
  private static final int MIN_CALL_BYTES = 128 * 1024;

  /** Asking fewer partitions than this is cheaper than a round that locates the documents. */
  private static final int MIN_LOCATED_PARTITION_COUNT = 3;

  private final FetchPlan.Target target;
  private final BindJoin bindJoin;
  private final RowCopies copies;
  private final List<RowProjection> copyProjections;

  /** The documents of one batch, to which the targets add their rows. */
  static final class Batch {
    private final IdList ids;
    private final List<FetchedParts> partsByDocument;
    private final int bytesPerDocument;
    private final int maxRows;
    private long byteCount;
    private long heapBytes;

    Batch(IdList ids, List<FetchedParts> partsByDocument, int bytesPerDocument, int maxRows) {
      this.maxRows = maxRows;
      this.ids = ids;
      this.partsByDocument = partsByDocument;
      this.bytesPerDocument = bytesPerDocument;
    }

    long getByteCount() {
      return byteCount;
    }

    long getHeapBytes() {
      return heapBytes;
    }

    IdList getIds() {
      return ids;
    }

    FetchedParts getParts(int documentIndex) {
      return partsByDocument.get(documentIndex);
    }

    void addByteCount(FetchResult result, int arrayLength) {
      heapBytes += HeapRegions.estimateArrayBytes(arrayLength);
      byteCount += result.getByteCount();
    }

    /** Returns a fetch with the byte limits of targetCount targets. */
    Subquery.Fetch createFetch(IdList routedIds, List<RowProjection> projections, int targetCount) {
      long maxBytes = Math.max(MIN_CALL_BYTES, (long) routedIds.size() * bytesPerDocument);
      return new Subquery.Fetch(
          routedIds, projections, null, Ints.saturatedCast(maxBytes * targetCount));
    }
  }

  TargetFetch(FetchPlan.Target target, BindJoin bindJoin, RowCopies copies) {
    this.target = target;
    this.bindJoin = bindJoin;
    this.copies = copies;
    copyProjections = new ArrayList<>(target.parts().size());
    for (FetchPlan.Part part : target.parts()) {
      copyProjections.add(new RowProjection(part.atom(), part.fields(), RowBlock.MAX_BATCHED_ROWS));
    }
  }

  List<RowProjection> getCopyProjections() {
    return copyProjections;
  }

  List<Source> getSources() {
    return target.sources();
  }

  boolean hasReadOnlySource() {
    return target.sources().stream().anyMatch(Source::readOnly);
  }

  /**
   * Adds a view's rows to the batch.
   *
   * @param firstProjectionIndex where the target's projections start in the result
   */
  void addCopiedRows(
      RowCopies.Copy copy, FetchResult result, int firstProjectionIndex, Batch batch) {
    addBlocks(
        new Shard(-1, copy.getSource(), 0),
        copyProjections,
        result,
        firstProjectionIndex,
        copy,
        batch);
  }

  /** Returns one document's rows of a part without the views. */
  private Iterator<Row> fetchSourceRows(FetchPlan plan, FetchPlan.Part part, DocumentId id) {
    FetchedParts parts = new FetchedParts(bindJoin.getRunner(), plan);
    Batch batch = new Batch(IdList.of(id), List.of(parts), 0, RowBlock.MAX_BATCHED_ROWS);
    addAnswer(bindJoin.execute(List.of(createRequest(batch.ids, batch))).getFirst(), batch);
    if (!parts.getMissingSources(part).isEmpty()) {
      throw SubqueryRunner.createUnreachableException(parts.getMissingSources(part));
    }
    return parts.iterateRows(part, part.maxItems());
  }

  /** Reads from a view which partition holds each document, so that only that one is asked. */
  void locateDocuments(IdList ids) {
    if (copies.equals(RowCopies.NONE)
        || !target.exclusive()
        || target.sources().size() < MIN_LOCATED_PARTITION_COUNT) {
      return;
    }
    RowProjection projection = createLocationProjection(bindJoin.getRunner().getFederation());
    RowCopies.Copy directory =
        projection.fields().isEmpty() ? null : copies.findCopy(List.of(projection));
    if (directory == null) {
      return;
    }
    Map<Row, IdList.Builder> idsByLocation = new HashMap<>();
    Subquery.Fetch fetch = new Subquery.Fetch(ids, List.of(projection), null, Integer.MAX_VALUE);
    for (FetchResult result : directory.startFetch(fetch).get().results()) {
      for (int i = 0; i < result.getIds().size(); i++) {
        for (Row location : result.readRows(i, 0, projection)) {
          idsByLocation
              .computeIfAbsent(location, _ -> new IdList.Builder(8))
              .add(result.getIds(), i);
        }
      }
    }
    bindJoin.getLocator().retain(ids);
    idsByLocation.forEach(
        (location, builder) -> {
          IdList locatedIds = builder.build();
          target.sources().stream()
              .filter(source -> FieldFilter.matchesAll(source.getHeaderSelection(), location))
              .forEach(source -> bindJoin.getLocator().record(source, locatedIds));
        });
  }

  private RowProjection createLocationProjection(Federation federation) {
    return RowProjection.of(
        federation.getSchema().getHeader(),
        target.sources().stream()
            .flatMap(source -> source.getHeaderSelection().stream())
            .map(FieldFilter::field)
            .distinct()
            .sorted(Comparator.comparingInt(Field::index))
            .toList());
  }

  BindJoin.Request<FetchResult> createRequest(IdList ids, Batch batch) {
    return new BindJoin.Request<>(
        ids,
        target.sources(),
        target.exclusive(),
        (source, routedIds) -> {
          List<RowProjection> projections = target.getProjections(source, batch.maxRows);
          return source.readOnly() && batch.maxRows == Integer.MAX_VALUE
              ? new Subquery.Fetch(routedIds, projections, null, ReadOnlyFetches.UNLIMITED_BYTES)
              : batch.createFetch(routedIds, projections, 1);
        });
  }

  void addAnswer(BindJoin.Answer<FetchResult> answer, Batch batch) {
    for (SubqueryRunner.Reply<FetchResult> reply : answer.replies()) {
      if (!reply.result().getIds().isEmpty()) {
        List<RowProjection> projections =
            target.getProjections(reply.shard().source(), batch.maxRows);
        batch.addByteCount(reply.result(), reply.result().getByteCount());
        if (reply.shard().source().readOnly()) {
          bindJoin.getLocator().record(reply.shard().source(), reply.getReturnedIds());
        }
        addBlocks(reply.shard(), projections, reply.result(), 0, null, batch);
      }
    }
    answer
        .unknownIdsBySource()
        .forEach(
            (source, unknownIds) -> {
              for (DocumentId id : unknownIds) {
                FetchedParts parts = batch.partsByDocument.get(batch.ids.indexOf(id));
                target.parts().forEach(part -> parts.addMissingSource(part, source));
              }
            });
  }

  private void addBlocks(
      Shard shard,
      List<RowProjection> projections,
      FetchResult result,
      int firstProjectionIndex,
      RowCopies.@Nullable Copy copy,
      Batch batch) {
    int index = 0;
    for (int documentIndex = 0; documentIndex < result.getIds().size(); documentIndex++) {

      index = batch.ids.advance(index, result.getIds(), documentIndex);
      for (int i = 0; i < projections.size(); i++) {
        int projectionIndex = firstProjectionIndex + i;
        int totalCount = result.getTotalCount(documentIndex, projectionIndex);
        if (totalCount > 0) {
          FetchedParts parts = batch.partsByDocument.get(index);
          FetchPlan.Part part = target.parts().get(i);
          CopyContinuation continuation = null;
          if (copy != null && result.getRowCount(documentIndex, projectionIndex) < totalCount) {
            DocumentId id = result.getIds().get(documentIndex);
            FetchPlan plan = parts.plan();
            continuation = new CopyContinuation(copy, () -> fetchSourceRows(plan, part, id));
          }
          parts.addBlock(
              part,
              new RowBlock(
                  shard, projections.get(i), result, documentIndex, projectionIndex, continuation));
        }
      }
    }
  }
}
