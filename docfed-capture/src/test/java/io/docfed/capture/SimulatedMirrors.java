package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.SourceClient;
import io.docfed.source.store.BulkLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The nodes of all sources. They apply the log, and verify each before-image. */
final class SimulatedMirrors implements SourceClient, CaptureEnvironment.ImportTarget {
  private final Federation federation;
  private final CommitLog log;
  private final Runnable callHook;
  private final Map<String, SortedMap<RowKey, Row>> rowsByShard = new HashMap<>();
  private final ListMultimap<String, Document> documentsByLoad = ArrayListMultimap.create();
  private LogPosition position = LogPosition.START;
  private int bulkCaptureCount;

  SimulatedMirrors(Federation federation, CommitLog log, Runnable callHook) {
    this.federation = federation;
    this.log = log;
    this.callHook = callHook;
    federation.getShards().forEach(shard -> rowsByShard.put(shard.getName(), new TreeMap<>()));
  }

  int getBulkCaptureCount() {
    return bulkCaptureCount;
  }

  /** Returns the source's rows at the head of the log, without versions. */
  SortedMap<RowKey, Row> readRows(Source source) {
    applyLog();
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    federation.getShards(source).forEach(shard -> rows.putAll(rowsByShard.get(shard.getName())));
    rows.replaceAll((key, row) -> key.isHeader() ? row.with(Schema.VERSION_FIELD, null) : row);
    return rows;
  }

  private void applyLog() {
    while (position.number() < log.readSnapshot(Deadline.createUnlimited()).number()) {
      CommitPage page = log.readCommits(null, position, Deadline.createUnlimited());
      for (Commit commit : page.commits()) {
        commit.amendments().forEach(amendment -> amendment.changes().forEach(this::applyChange));
        if (commit instanceof Commit.BulkCapture capture) {
          capture.changes().forEach(this::applyChange);
          bulkCaptureCount++;
        } else if (commit instanceof Commit.Import load) {
          load.manifestsByShard().keySet().forEach(shardName -> attachLoad(load, shardName));
        }
      }
      position = page.position();
    }
  }

  private void attachLoad(Commit.Import load, String shardName) {
    if (CaptureState.isReset(load.importId())) {
      rowsByShard.get(shardName).clear();
    }
    for (Document document : documentsByLoad.get(load.importId() + shardName)) {
      List<RowChange> inserts = new ArrayList<>();
      for (Fragment fragment : federation.getSchema().fragments()) {
        for (Row row : document.getRows(fragment)) {
          inserts.add(
              new RowChange(
                  fragment.index(),
                  null,
                  fragment.isHeader() ? row.with(Schema.VERSION_FIELD, load.getNumber()) : row));
        }
      }
      applyChange(new ShardChange(shardName, new DocumentChange(document.id(), inserts)));
    }
  }

  private void applyChange(ShardChange change) {
    SortedMap<RowKey, Row> rows = rowsByShard.get(change.shardName());
    for (RowChange row : change.change().rows()) {
      RowKey key =
          RowKey.of(
              change.change().id(),
              row.fragmentIndex(),
              row.fragmentIndex() == 0 ? null : row.getKey());
      assertThat(row.after() == null ? rows.remove(key) : rows.put(key, row.after()))
          .as("the before-image of %s", key)
          .isEqualTo(row.before());
    }
  }

  @Override
  @SuppressWarnings("unchecked") // Each subquery type fixes its result type.
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    applyLog();
    SortedMap<RowKey, Row> rows = rowsByShard.get(shard.getName());
    Object result =
        subquery instanceof Subquery.Fetch fetch
            ? fetchRows(rows, fetch)
            : findIds(rows, ((Subquery.Find) subquery).selection());
    callHook.run();
    return CompletableFuture.completedFuture(new Response<>((R) result, 0));
  }

  private static FindResult findIds(SortedMap<RowKey, Row> rows, Selection selection) {
    return new FindResult(
        IdList.copyOf(
            rows.keySet().stream()
                .filter(key -> key.isHeader() || selection.atoms().isEmpty())
                .map(RowKey::id)
                .filter(
                    id ->
                        selection.range().contains(id)
                            && (selection.ids() == null || selection.ids().contains(id)))
                .toList()),
        List.of());
  }

  private static FetchResult fetchRows(SortedMap<RowKey, Row> rows, Subquery.Fetch fetch) {
    FetchResult.Builder result = new FetchResult.Builder(fetch);
    for (DocumentId id : fetch.ids().intersect(findIds(rows, Selection.of()).ids())) {
      result.addDocument(id);
      for (RowProjection projection : fetch.projections()) {
        result.addBlock(
            projection,
            Maps.filterKeys(
                    rows,
                    key ->
                        key.id().equals(id)
                            && key.fragmentIndex() == projection.getFragment().index()
                            && (fetch.afterKey() == null
                                || Values.compare(key.itemKey(), fetch.afterKey()) > 0))
                .values());
      }
    }
    return result.build();
  }

  @Override
  public ShardImport beginImport(Shard shard, String importId, Deadline deadline) {
    BulkLoad load =
        createProxy(
            BulkLoad.class,
            (method, arguments) ->
                method.equals("add")
                    && documentsByLoad.put(importId + shard.getName(), (Document) arguments[0]));
    Map<String, Object> resultsByMethod =
        Map.of("getReplicaCount", 2, "beginLoad", load, "finish", new byte[0]);
    return createProxy(ShardImport.class, (method, _) -> resultsByMethod.get(method));
  }

  private static <T> T createProxy(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return Reflection.newProxy(
        type, (_, method, arguments) -> handler.apply(method.getName(), arguments));
  }
}
