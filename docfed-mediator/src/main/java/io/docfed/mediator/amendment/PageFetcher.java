package io.docfed.mediator.amendment;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import io.docfed.source.wire.IdConflict;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Sends the amendments' fetches, in a form that any source accepts. Thread-safe. */
final class PageFetcher {
  /** For one call. An amendment that makes many calls takes as long as it needs. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  static final int MAX_PAGE_ROWS = 8192;
  private static final int PAGE_BYTES = 256 << 10;

  private final Federation federation;
  private final SourceClient client;

  /** The shards whose last fetch for an amendment failed. */
  private final Set<Shard> failingShards = ConcurrentHashMap.newKeySet();

  /** One document's rows at a source, from the first if {@code afterKey} is null. */
  record Request(Source source, RowProjection projection, @Nullable Object afterKey) {}

  /**
   * Rows in key order. The caller decodes them, because a large page would delay the event loop.
   */
  record Page(FetchResult result, RowProjection projection, List<IdConflict> idConflicts) {
    boolean isEmpty() {
      return result.getIds().isEmpty() || result.getRowCount(0, 0) == 0;
    }

    boolean hasMore() {
      return !isEmpty() && result.getTotalCount(0, 0) > result.getRowCount(0, 0);
    }

    List<Row> decodeRows() {
      return isEmpty() ? List.of() : result.readRows(0, 0, projection);
    }
  }

  PageFetcher(Federation federation, SourceClient client) {
    this.federation = federation;
    this.client = client;
  }

  /** Returns whether a shard that may hold the document's items has failed its last fetch. */
  boolean hasFailingShard(DocumentId id, Collection<Fragment> collections) {
    return !failingShards.isEmpty()
        && collections.stream()
            .flatMap(collection -> federation.getGroup(collection).sources().stream())
            .anyMatch(source -> failingShards.contains(federation.getShard(source, id)));
  }

  /** Fetches one document's rows, including those that a managed source's views hide. */
  CompletableFuture<FetchResult> fetchStoredRows(
      DocumentId id, Snapshot snapshot, Source source, List<RowProjection> projections) {
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(snapshot, Deadline.after(CALL_TIMEOUT), false, 0);
    return client
        .send(
            federation.getShard(source, id),
            new Subquery.Fetch(IdList.of(id), projections, null, PAGE_BYTES),
            options.withHiddenRows())
        .thenApply(SourceClient.Response::result);
  }

  CompletableFuture<Page> fetchPage(DocumentId id, Snapshot snapshot, Request request) {
    return fetchPage(id, snapshot, request, false);
  }

  /** With {@code allowsSharedId}, the caller must check {@link Page#idConflicts}. */
  CompletableFuture<Page> fetchPage(
      DocumentId id, Snapshot snapshot, Request request, boolean allowsSharedId) {
    RowProjection projection = request.projection();
    Subquery.Fetch fetch =
        new Subquery.Fetch(IdList.of(id), List.of(projection), request.afterKey(), PAGE_BYTES);
    boolean bulk = request.afterKey() != null && projection.maxRows() == MAX_PAGE_ROWS;
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(snapshot, Deadline.after(CALL_TIMEOUT), bulk, 0)
            .withIdConflicts(allowsSharedId)
            .withStoredVersion();
    Shard shard = federation.getShard(request.source(), id);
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
        .thenApply(response -> new Page(response.result(), projection, response.idConflicts()));
  }
}
