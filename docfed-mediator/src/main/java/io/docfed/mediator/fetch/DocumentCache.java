package io.docfed.mediator.fetch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.mediator.cache.ChangeIndex;
import io.docfed.mediator.cache.RingStore;
import io.docfed.mediator.read.Projection;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The fetched rows of recently shown documents, for one version of the definition. An entry answers
 * only for its own projection, and only if the commit log shows no change of its document between
 * its snapshot and the query's. See journal/document-cache.md. Thread-safe.
 */
public final class DocumentCache {
  private static final int MAX_LAYOUT_COUNT = 1024;
  private static final int STORE_BYTES_PER_CHANGE_SLOT = 2048;

  /** A projection that fewer pages have shown would only evict the documents of the common ones. */
  private static final int MIN_PAGE_COUNT = 200;

  /** A source that stops answering fails the queries that need it after this time at most. */
  private static final long MAX_FETCH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Unique in the process, because the caches of successive definitions share a store. */
  private static final AtomicLong LAST_LAYOUT_ID = new AtomicLong();

  private final Federation federation;
  private final RingStore store;
  private final ChangeIndex changes;
  private final Cache<LayoutKey, Optional<Layout>> layouts =
      Caffeine.newBuilder().maximumSize(MAX_LAYOUT_COUNT).executor(Runnable::run).build();

  /** All that decides a document's rows, apart from the snapshot. */
  private record LayoutKey(Projection projection, long versionFloor) {}

  private record CachingCopies(RowCopies copies, DocumentCache cache) implements RowCopies {
    @Override
    public @Nullable Copy findCopy(List<RowProjection> projections) {
      return copies.findCopy(projections);
    }

    @Override
    public DocumentCache findCache() {
      return cache;
    }
  }

  private DocumentCache(Federation federation, RingStore store) {
    this.federation = federation;
    this.store = store;
    changes = new ChangeIndex((int) (store.getCapacityBytes() / STORE_BYTES_PER_CHANGE_SLOT) + 1);
  }

  /** Returns null if the store is empty, or the federation keeps no copies. */
  public static @Nullable DocumentCache tryCreate(Federation federation, RingStore store) {
    return store.getCapacityBytes() == 0 || federation.getMaterializedViews().isEmpty()
        ? null
        : new DocumentCache(federation, store);
  }

  /** Returns the copies together with this cache. */
  public RowCopies addTo(RowCopies copies) {
    return new CachingCopies(copies, this);
  }

  /**
   * Returns null if the query cannot use the cache for the plan, which is that of the projection.
   */
  @Nullable Layout findLayout(SubqueryRunner runner, Projection projection, FetchPlan plan) {
    if (runner.getOptions().trace()
        || projection.collections().isEmpty()
        || !plan.readsRoot()
        || !changes.tryAdvance(runner.getSnapshot())) {
      return null;
    }
    for (Projection.Items items : projection.collections()) {
      if (!items.filterHint().equals(Expression.TRUE)) {
        return null;
      }
    }
    return layouts
        .get(
            new LayoutKey(projection, runner.getVersionFloor()),
            _ -> allowsCopies(plan) ? Optional.of(new Layout(plan)) : Optional.empty())
        .filter(Layout::recordPage)
        .orElse(null);
  }

  private boolean allowsCopies(FetchPlan plan) {
    List<Source> uncopiedSources = federation.getViewCatalog().uncopiedSources();
    return plan.parts().stream()
        .flatMap(part -> part.group().sources().stream())
        .noneMatch(source -> source.readOnly() || uncopiedSources.contains(source));
  }

  void recordLookups(int hitCount, int missCount) {
    store.recordLookups(hitCount, missCount);
  }

  /** The entries of one projection. */
  final class Layout {
    private final long layoutId = LAST_LAYOUT_ID.incrementAndGet();
    private final List<RowProjection> projections;

    /** A cached block is complete, so its shard is never called. */
    private final List<Shard> shards;

    private final AtomicInteger pageCount = new AtomicInteger();
    private volatile long lastFetchNanos = System.nanoTime();

    private Layout(FetchPlan plan) {
      projections =
          plan.parts().stream()
              .map(part -> new RowProjection(part.atom(), part.fields(), part.maxItems()))
              .toList();
      shards =
          plan.parts().stream()
              .map(part -> new Shard(-1, part.group().sources().getFirst(), 0))
              .toList();
    }

    /** Returns whether the projection is common enough to be cached. */
    private boolean recordPage() {
      return pageCount.get() >= MIN_PAGE_COUNT || pageCount.incrementAndGet() >= MIN_PAGE_COUNT;
    }

    boolean hasRecentFetch() {
      return System.nanoTime() - lastFetchNanos < MAX_FETCH_AGE_NANOS;
    }

    void recordFetch() {
      lastFetchNanos = System.nanoTime();
    }

    /** Makes the lookups of the ids that follow faster. */
    void prefetchEntries(IdList ids) {
      long[] hashes = new long[ids.size()];
      Arrays.setAll(hashes, index -> hashKey(ids.get(index)));
      store.prefetchValues(hashes);
    }

    /** Returns an entry with the document's rows at the snapshot, or null. */
    @Nullable CacheEntry findEntry(DocumentId id, long snapshot) {
      CacheEntry entry = CacheEntry.find(store, hashKey(id));
      return entry != null
              && entry.getLayoutId() == layoutId
              && entry.getRows().getIds().getFirst().equals(id)
              && changes.isUnchanged(id, entry.getSnapshot(), snapshot)
          ? entry
          : null;
    }

    FetchedParts createParts(SubqueryRunner runner, FetchPlan plan, CacheEntry entry) {
      FetchResult rows = entry.getRows();
      FetchedParts parts = new FetchedParts(runner, plan);
      parts.setCacheEntry(entry);
      for (FetchPlan.Part part : plan.parts()) {
        int index = part.index();
        if (rows.getTotalCount(0, index) > 0) {
          parts.addBlock(
              part, new RowBlock(shards.get(index), projections.get(index), rows, 0, index));
        }
      }
      return parts;
    }

    /** Does nothing unless the document exists, and all its projected rows have been fetched. */
    void putRows(DocumentId id, long snapshot, FetchedParts parts) {
      int byteCount = countCompleteBytes(parts);
      if (byteCount < 0 || byteCount >= store.getMaxValueBytes() / 2) {
        return;
      }
      FetchResult.Builder rows =
          new FetchResult.Builder(
              new Subquery.Fetch(IdList.of(id), projections, null, Integer.MAX_VALUE), byteCount);
      rows.addDocument(id);
      for (FetchPlan.Part part : parts.plan().parts()) {
        if (parts.getBlocks(part).isEmpty()) {
          rows.endBlock(0, 0);
        } else {
          RowBlock block = parts.getBlocks(part).getFirst();
          ByteReader input = block.openRows();
          rows.getData().writeBytes(input.getArray(), input.getPosition(), input.getRemaining());
          rows.endBlock(block.getRowCount(), block.getTotalCount());
        }
      }
      CacheEntry.put(store, hashKey(id), layoutId, snapshot, rows.build());
    }

    /** Returns -1 if a part is missing, is continued in a further call, or needs a merge. */
    private static int countCompleteBytes(FetchedParts parts) {
      if (!parts.isComplete() || parts.getBlocks(parts.plan().parts().getFirst()).isEmpty()) {
        return -1;
      }
      int byteCount = 0;
      for (FetchPlan.Part part : parts.plan().parts()) {
        List<RowBlock> blocks = parts.getBlocks(part);
        for (RowBlock block : blocks) {
          if (blocks.size() > 1
              || block.getRowCount() < Math.min(part.maxItems(), block.getTotalCount())) {
            return -1;
          }
          byteCount += block.openRows().getRemaining();
        }
      }
      return byteCount;
    }

    private long hashKey(DocumentId id) {
      long hash = (layoutId << Integer.SIZE ^ id.hashCode()) * 0x9E3779B97F4A7C15L;
      return hash ^ hash >>> Integer.SIZE;
    }
  }
}
