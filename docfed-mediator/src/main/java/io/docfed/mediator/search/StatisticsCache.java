package io.docfed.mediator.search;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.source.client.SourceClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the sources' statistics current in the background. Thread-safe. */
final class StatisticsCache {
  private static final Logger LOG = LoggerFactory.getLogger(StatisticsCache.class);
  private static final int SAMPLE_SIZE_PER_GROUP = 8192;
  private static final int MIN_SAMPLE_SIZE = 1024;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(30);

  /** How long queries wait for the first statistics of sources that hold data. */
  private static final Duration FIRST_LOAD_TIMEOUT = Duration.ofSeconds(2);

  /** Statistics are refreshed after one second for each this many documents, within the limits. */
  private static final double DOCUMENTS_PER_SECOND_OF_AGE = 200;

  private static final long MIN_AGE_SECONDS = 2;
  private static final long MAX_AGE_SECONDS = 300;

  private final Federation federation;
  private final SourceClient client;
  private final Map<Source, SourceStatistics> statisticsBySource = new HashMap<>();
  private final Map<Source, Request> lastRequests = new HashMap<>();
  private volatile FederationStatistics current;
  private volatile long nextCheckNanos = System.nanoTime();
  private volatile CompletableFuture<?> firstLoad = CompletableFuture.allOf();

  private record Request(long startNanos, long lastCommit, CompletableFuture<?> completion) {}

  StatisticsCache(Federation federation, SourceClient client) {
    this.federation = federation;
    this.client = client;
    current = new FederationStatistics(federation, Map.of());
  }

  /**
   * Call this before the first query. A source with other capabilities is sampled again at once.
   */
  synchronized void inherit(StatisticsCache previous) {
    synchronized (previous) {
      for (Source source : federation.getSources()) {
        SourceStatistics known = previous.statisticsBySource.get(source);
        Source earlier = previous.federation.findSource(source.name());
        if (known != null && earlier != null) {
          statisticsBySource.put(source, known);
          if (earlier.capabilities().equals(source.capabilities())) {
            lastRequests.compute(source, (_, _) -> previous.lastRequests.get(source));
          }
        }
      }
    }
    current = new FederationStatistics(federation, statisticsBySource);
  }

  FederationStatistics getCurrent() {
    return current;
  }

  FederationStatistics get(Snapshot snapshot, Deadline deadline) {
    if (System.nanoTime() - nextCheckNanos >= 0 || current.getDocumentCount() <= 1) {
      refreshStale(snapshot);
    }
    CompletableFuture<?> loading = firstLoad;
    if (!loading.isDone()) {
      deadline.await(loading.copy());
    }
    return current;
  }

  private synchronized void refreshStale(Snapshot snapshot) {
    long now = System.nanoTime();
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    for (Source source : federation.getSources()) {
      Request last = lastRequests.get(source);
      SourceStatistics known = statisticsBySource.get(source);
      List<Shard> shards =
          Lists.transform(
              source.ranges(),
              range -> federation.getShard(source.name(), range.getFirstLeafNumber()));
      long lastCommit = shards.stream().mapToLong(snapshot::getLastCommit).max().orElseThrow();
      boolean hasChanged = last == null || lastCommit > last.lastCommit();
      boolean isFirstData =
          last == null || (hasChanged && known != null && known.getDocumentCount() == 0);
      long maxAgeSeconds =
          known == null
              ? MIN_AGE_SECONDS
              : Math.clamp(
                  (long) (known.getDocumentCount() / DOCUMENTS_PER_SECOND_OF_AGE),
                  MIN_AGE_SECONDS,
                  MAX_AGE_SECONDS);
      boolean isOld =
          last != null
              && now - last.startNanos() > TimeUnit.SECONDS.toNanos(maxAgeSeconds)
              && (known == null || hasChanged || source.readOnly());
      if ((isFirstData || isOld) && (last == null || last.completion().isDone())) {
        CompletableFuture<?> completion = request(shards, snapshot);
        lastRequests.put(source, new Request(now, lastCommit, completion));
        if (isFirstData && (known == null || known.getDocumentCount() == 0)) {
          awaited.add(completion);
        }
      }
    }
    if (!awaited.isEmpty()) {
      firstLoad =
          CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new))
              .completeOnTimeout(null, FIRST_LOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    nextCheckNanos = now + CHECK_INTERVAL.toNanos();
  }

  private CompletableFuture<?> request(List<Shard> shards, Snapshot snapshot) {
    Source source = shards.getFirst().source();
    int sampleSize =
        Math.max(
            MIN_SAMPLE_SIZE,
            SAMPLE_SIZE_PER_GROUP
                / federation
                    .getGroup(source.views().getFirst().fields().getFirst())
                    .sources()
                    .size());
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(snapshot, Deadline.after(REFRESH_TIMEOUT), true, 0);
    List<CompletableFuture<SourceClient.Response<StatisticsResult>>> calls =
        shards.stream()
            .map(shard -> client.send(shard, new Subquery.Statistics(sampleSize), options))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(
            () ->
                publish(
                    source,
                    SourceStatistics.of(
                        source,
                        calls.stream()
                            .map(call -> call.join().result())
                            .toArray(StatisticsResult[]::new))),
            Thread::startVirtualThread)
        .exceptionally(
            failure -> {
              LOG.debug("No statistics from {}", source, failure);
              return null;
            });
  }

  private synchronized void publish(Source source, SourceStatistics statistics) {
    statisticsBySource.put(source, statistics);
    current = new FederationStatistics(federation, statisticsBySource);
  }
}
