package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.Snapshot;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.source.client.SourceClient;

/** Opens readers over a federation's sources, and holds what queries share. Thread-safe. */
public final class FederatedReaderFactory implements DocumentReaderFactory {
  private final Federation federation;
  private final SourceClient client;
  private final StatisticsCache statistics;
  private final RangeNarrower narrower = new RangeNarrower();

  public FederatedReaderFactory(Federation federation, SourceClient client) {
    this.federation = federation;
    this.client = client;
    statistics = new StatisticsCache(federation, client);
  }

  @Override
  public DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options) {
    BindJoin bindJoin =
        new BindJoin(new SubqueryRunner(federation, client, context, snapshot, options));
    return new FederatedReader(
        bindJoin,
        new FederatedSearch(bindJoin, statistics.get(snapshot, context.deadline()), narrower));
  }

  public FederationStatistics getStatistics() {
    return statistics.getCurrent();
  }
}
