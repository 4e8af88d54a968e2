package io.docfed.mediator.search;

import io.docfed.mediator.cache.RingStore;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentCache;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.Field;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.VersionFloor;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Opens readers over a federation's sources, and holds what queries share. Thread-safe. */
public final class FederatedReaderFactory implements DocumentReaderFactory {
  private final Federation federation;
  private final SourceClient client;
  private final StatisticsCache statistics;
  private final RangeNarrower narrower = new RangeNarrower();
  private final ViewAccess views;
  private final @Nullable DocumentCache cache;
  private final LongUnaryOperator versionFloors;

  /** Creates a factory whose readers use no materialized view. */
  public FederatedReaderFactory(Federation federation, SourceClient client) {
    this(federation, client, ViewAccess.NONE);
  }

  public FederatedReaderFactory(Federation federation, SourceClient client, ViewAccess views) {
    this(federation, client, views, _ -> 0, RingStore.NONE);
  }

  /** {@code versionFloors} maps a snapshot's number to its {@link VersionFloor}. */
  public FederatedReaderFactory(
      Federation federation,
      SourceClient client,
      ViewAccess views,
      LongUnaryOperator versionFloors,
      RingStore cacheStore) {
    cache = DocumentCache.tryCreate(federation, cacheStore);
    this.versionFloors = versionFloors;
    this.views = views;
    this.federation = federation;
    this.client = client;
    statistics = new StatisticsCache(federation, client);
  }

  @Override
  public DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options) {
    BindJoin bindJoin =
        new BindJoin(
            new SubqueryRunner(
                federation,
                client,
                context,
                snapshot,
                options,
                versionFloors.applyAsLong(snapshot.number())));
    FederatedSearch sources =
        new FederatedSearch(bindJoin, statistics.get(snapshot, context.getDeadline()), narrower);
    return new FederatedReader(
        bindJoin,
        sources,
        options.useViews() ? views.open(bindJoin, sources, snapshot) : null,
        cache);
  }

  public void inheritStatistics(FederatedReaderFactory previous) {
    statistics.inherit(previous.statistics);
  }

  public FederationStatistics getStatistics() {
    return statistics.getCurrent();
  }

  @Override
  public Set<Field> getPartitioningFields() {
    return federation.getPartitioningFields();
  }
}
