package io.docfed.capture.mirror;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a source's mirror, and the ids of the other partitions, at one snapshot. Capture and
 * amendments never change the same rows at the same time, so a batch's rows are the same at every
 * snapshot after its last event.
 */
public final class MirrorReader {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int ID_PAGE_SIZE = 1 << 15;

  private final CaptureEnvironment environment;
  private final List<RowProjection> projections;
  private Snapshot snapshot;
  private Deadline snapshotExpiry = Deadline.after(CALL_TIMEOUT);

  public MirrorReader(CaptureEnvironment environment) {
    this.environment = environment;
    projections =
        environment.source().views().stream()
            .map(
                view ->
                    new RowProjection(
                        Atom.of(view.fragment()),
                        view.fields(),
                        environment.limits().pageRowCount()))
            .toList();
    snapshot = environment.log().readSnapshot(environment.lifetime());
  }

  /** Returns a number up to which every later read sees all commits. */
  long getSnapshotNumber() {
    return snapshot.number();
  }

  /**
   * Returns the first rows of the documents that the mirror has, for each of the source's views.
   */
  Map<DocumentId, List<RowCursor>> fetchDocuments(IdList ids) {
    Map<DocumentId, List<RowCursor>> documents = new HashMap<>();
    for (FetchResult result :
        callShards(
            listOwnShards(),
            ids,
            shardIds -> new Subquery.Fetch(shardIds, projections, null, MAX_RESPONSE_BYTES))) {
      for (int index = 0; index < result.getIds().size(); index++) {
        List<RowCursor> cursors = new ArrayList<>(projections.size());
        for (RowProjection projection : projections) {
          cursors.add(openCursor(result, index, cursors.size(), projection));
        }
        documents.put(result.getIds().get(index), cursors);
      }
    }
    return documents;
  }

  /** Returns the selected rows, but no more than one beyond {@link RowSelection#MAX_ROW_COUNT}. */
  public SortedMap<RowKey, Row> readRows(RowSelection selection) {
    DocumentId id = selection.id();
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    List<RowCursor> cursors = fetchDocuments(IdList.of(id)).getOrDefault(id, List.of());
    for (int index = 0; index < cursors.size(); index++) {
      Fragment fragment = projections.get(index).getFragment();
      RowCursor cursor = cursors.get(index);
      if (fragment.isHeader()
          ? selection.contains(RowKey.ofHeader(id))
          : selection.isWholeDocument()) {
        for (Row row = cursor.peekRow();
            row != null && rows.size() <= RowSelection.MAX_ROW_COUNT;
            row = cursor.peekRow()) {
          rows.put(RowKey.of(id, fragment.index(), fragment.isHeader() ? null : row.getKey()), row);
          cursor.advance();
        }
      }
      for (Object key : selection.listItemKeys(fragment.index())) {
        Row row = cursor.takeItem(key);
        if (row != null) {
          rows.put(RowKey.of(id, fragment.index(), key), row);
        }
      }
    }
    return rows;
  }

  private RowCursor openCursor(
      FetchResult result, int documentIndex, int projectionIndex, RowProjection projection) {
    DocumentId id = result.getIds().get(documentIndex);
    return new RowCursor(
        () -> result.readRows(documentIndex, projectionIndex, projection),
        result.getRowCount(documentIndex, projectionIndex)
            < result.getTotalCount(documentIndex, projectionIndex),
        afterKey -> fetchRows(id, projection, afterKey));
  }

  private List<Row> fetchRows(DocumentId id, RowProjection projection, @Nullable Object afterKey) {
    FetchResult result =
        callShards(
                listOwnShards(),
                IdList.of(id),
                ids -> new Subquery.Fetch(ids, List.of(projection), afterKey, MAX_RESPONSE_BYTES))
            .getFirst();
    return result.getIds().isEmpty() ? List.of() : result.readRows(0, 0, projection);
  }

  /** Returns the ids of all documents that have a row in the mirror, in ascending pages. */
  public Iterator<IdList> listIdPages() {
    return new AbstractIterator<>() {
      private IdRange range = IdRange.ALL;

      @Override
      protected @Nullable IdList computeNext() {
        IdList ids = readIdPage(range);
        if (ids.isEmpty()) {
          return endOfData();
        }
        range = IdRange.above(ids.getLast());
        return ids;
      }
    };
  }

  /** Returns the first ids of the range that have a row in the mirror. */
  public IdList readIdPage(IdRange range) {
    return findIds(listOwnShards(), null, Selection.of().withRange(range))
        .limit(ID_PAGE_SIZE, false);
  }

  /** Returns those of the ids that have no row in the mirror. */
  public IdList findAbsentIds(IdList ids) {
    return ids.subtract(IdList.copyOf(fetchDocuments(ids).keySet()));
  }

  /** Returns those of at most {@link #ID_PAGE_SIZE} ids whose header another partition holds. */
  public IdList findSharedIds(IdList ids) {
    Selection headers = Selection.of(Atom.of(environment.federation().getSchema().getHeader()));
    return IdList.unionAll(
        environment.listOtherPartitions().stream()
            .collect(Collectors.groupingBy(shard -> shard.source().capabilities().maxBoundIds()))
            .entrySet()
            .stream()
            .flatMap(
                group ->
                    ids.partition(group.getKey()).stream()
                        .map(part -> findIds(group.getValue(), part, headers)))
            .toList());
  }

  private IdList findIds(List<Shard> shards, @Nullable IdList ids, Selection selection) {
    return IdList.unionAll(
        Lists.transform(
            callShards(
                shards,
                ids,
                shardIds ->
                    new Subquery.Find(
                        ids == null ? selection : selection.withIds(shardIds),
                        Order.IDENTITY_ASCENDING,
                        ID_PAGE_SIZE,
                        List.of())),
            FindResult::ids));
  }

  private List<Shard> listOwnShards() {
    return environment.federation().getShards(environment.source());
  }

  /** Calls in parallel the shards that may hold one of the ids, or any id if they are null. */
  private <R> List<R> callShards(
      List<Shard> shards, @Nullable IdList ids, Function<IdList, Subquery<R>> subqueries) {
    // A long comparison would outlast its first snapshot.
    if (snapshotExpiry.isExpired()) {
      snapshot = environment.log().readSnapshot(environment.lifetime());
      snapshotExpiry = Deadline.after(CALL_TIMEOUT);
    }
    Deadline deadline = Deadline.after(CALL_TIMEOUT);
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(snapshot, deadline, false, 0).withHiddenRows();
    List<CompletableFuture<SourceClient.Response<R>>> calls = new ArrayList<>();
    for (Shard shard : shards) {
      IdList shardIds = ids == null ? IdList.EMPTY : shard.selectIds(ids);
      boolean isEmptyMirror = shard.source().isLive() && snapshot.getLastCommit(shard) == 0;
      if (!isEmptyMirror && (ids == null || !shardIds.isEmpty())) {
        calls.add(environment.sources().send(shard, subqueries.apply(shardIds), options));
      }
    }
    return calls.stream().map(call -> environment.lifetime().await(call).result()).toList();
  }
}
