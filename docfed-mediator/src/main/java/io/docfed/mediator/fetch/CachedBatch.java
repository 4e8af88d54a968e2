package io.docfed.mediator.fetch;

import io.docfed.mediator.read.Projection;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The documents of one batch that the {@link DocumentCache} holds. */
final class CachedBatch {
  private final SubqueryRunner runner;
  private final FetchPlan plan;
  private final DocumentCache cache;
  private final DocumentCache.Layout layout;
  private final IdList ids;
  private final @Nullable FetchedParts[] partsByIndex;
  private long byteCount;

  private CachedBatch(
      SubqueryRunner runner,
      FetchPlan plan,
      DocumentCache cache,
      DocumentCache.Layout layout,
      IdList ids) {
    this.runner = runner;
    this.plan = plan;
    this.cache = cache;
    this.layout = layout;
    this.ids = ids;
    partsByIndex = new FetchedParts[ids.size()];
  }

  /** Returns null if the query cannot use a cache. The plan is that of the projection. */
  static @Nullable CachedBatch tryCreate(
      SubqueryRunner runner, RowCopies copies, Projection projection, FetchPlan plan, IdList ids) {
    DocumentCache cache = copies.findCache();
    DocumentCache.Layout layout = cache == null ? null : cache.findLayout(runner, projection, plan);
    return cache == null || layout == null
        ? null
        : new CachedBatch(runner, plan, cache, layout, ids);
  }

  /**
   * Reads about maxBytes at most, and returns the ids that remain to be fetched. Those include the
   * documents of unreachable shards, so that an outage shows whatever the cache holds.
   *
   * @param calledTargets those that no materialized view holds
   */
  IdList readDocuments(List<TargetFetch> calledTargets, long maxBytes) {
    int hitCount = 0;
    boolean isUsable = layout.hasRecentFetch();
    if (isUsable) {
      layout.prefetchEntries(ids);
    }
    for (int index = 0; isUsable && index < ids.size() && byteCount < maxBytes; index++) {
      DocumentId id = ids.get(index);
      CacheEntry entry = layout.findEntry(id, runner.getSnapshot().number());
      if (entry != null && areShardsReachable(calledTargets, id)) {
        partsByIndex[index] = layout.createParts(runner, plan, entry);
        byteCount += entry.getByteCount();
        hitCount++;
      }
    }
    cache.recordLookups(hitCount, ids.size() - hitCount);
    return ids.select(index -> partsByIndex[index] == null);
  }

  private boolean areShardsReachable(List<TargetFetch> targets, DocumentId id) {
    Federation federation = runner.getFederation();
    for (TargetFetch target : targets) {
      for (Source source : target.getSources()) {
        if (!runner.isAvailable(federation.getShard(source, id))) {
          return false;
        }
      }
    }
    return true;
  }

  long getByteCount() {
    return byteCount;
  }

  @Nullable FetchedParts findParts(DocumentId id) {
    return partsByIndex[ids.indexOf(id)];
  }

  void storeDocuments(TargetFetch.Batch fetched) {
    layout.recordFetch();
    for (int index = 0; index < fetched.getIds().size(); index++) {
      layout.putRows(
          fetched.getIds().get(index), runner.getSnapshot().number(), fetched.getParts(index));
    }
  }
}
