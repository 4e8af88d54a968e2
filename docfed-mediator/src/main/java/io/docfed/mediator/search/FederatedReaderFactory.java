package io.docfed.mediator.search;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.cache.CacheEnvironment;
import io.docfed.mediator.cache.CacheSettings;
import io.docfed.mediator.cache.ViewCache;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.warmup.WarmUp;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import io.docfed.source.client.SourceClient;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens readers over a federation's sources, and holds what queries share. Thread-safe. */
public final class FederatedReaderFactory implements DocumentReaderFactory, AutoCloseable {
  private final Federation federation;
  private final SourceClient client;
  private final StatisticsCache statistics;
  private final RangeNarrower narrower = new RangeNarrower();
  private final ViewCache cache;

  public FederatedReaderFactory(
      Federation federation, SourceClient client, CommitLog log, CacheSettings cacheSettings) {
    this.federation = federation;
    this.client = client;
    statistics = new StatisticsCache(federation, client);
    cache =
        new ViewCache(
            new CacheEnvironment(federation, client, log, this::load, statistics::getCurrent),
            cacheSettings);
  }

  @Override
  public DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options) {
    return createReader(context, snapshot, options);
  }

  /** Describes the cached views that are in use. */
  public List<ViewCache.ViewStatus> listCachedViews() {
    return cache.listViews();
  }

  public WarmUp.Views getViews() {
    return cache;
  }

  /** See {@link ViewCache#guessLocation}. */
  public @Nullable Row guessLocation(DocumentId id) {
    return cache.guessLocation(id);
  }

  private FederatedReader createReader(
      QueryContext context, Snapshot snapshot, ReaderOptions options) {
    return new FederatedReader(
        new SubqueryRunner(federation, client, context, snapshot, options),
        statistics.get(snapshot, context.deadline()),
        narrower,
        condition -> cache.createAccess(condition, snapshot));
  }

  private Iterator<AssembledDocument> load(
      Condition condition, Projection projection, Snapshot snapshot, QueryContext context) {
    return createReader(
            context, snapshot, new ReaderOptions(new Object[0], false, false, Expression.TRUE))
        .load(condition, projection);
  }

  @Override
  public void close() {
    cache.close();
  }
}
