package io.docfed.view.build;

import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.view.storage.IdRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An estimate of where the documents lie among the ids. It sizes slices and shards, and never
 * excludes an id. Immutable.
 */
public final class IdDistribution {
  private static final int POINT_COUNT = 16_384;
  private static final int SAMPLE_SIZE = 2048;

  /** Ids that each represent the same number of documents, in ascending order. */
  private final IdList points;

  private final double documentCount;

  private final @Nullable DocfedException failure;

  private IdDistribution(IdList points, double documentCount, @Nullable DocfedException failure) {
    this.failure = failure;
    this.points = points;
    this.documentCount = documentCount;
  }

  /**
   * Estimates all documents that may be copied into one of the views. Unreachable sources are
   * omitted, because slices can be copied from a peer without them.
   */
  public static IdDistribution sampleDocuments(Federation federation, SourceCalls calls) {
    List<Shard> shards =
        federation.getRootGroup().sources().stream()
            .filter(
                source ->
                    federation.getMaterializedViews().stream()
                        .anyMatch(view -> !view.excludedPartitions().contains(source)))
            .flatMap(source -> federation.getShards(source).stream())
            .toList();
    int sampleSize = federation.getSchema().identityType().isText() ? SAMPLE_SIZE : 1;
    AtomicReference<@Nullable DocfedException> failure = new AtomicReference<>();
    List<Optional<StatisticsResult>> samples =
        calls.mapConcurrently(
            shards,
            shard -> {
              try {
                return Optional.of(calls.call(shard, new Subquery.Statistics(sampleSize)));
              } catch (DocfedException e) {
                failure.set(e);
                return Optional.empty();
              }
            });
    return of(samples.stream().flatMap(Optional::stream).toList(), failure.get());
  }

  /** Returns about how many documents the plan's drivers list. */
  static double estimateCandidates(ReadPlan plan, SourceCalls calls) {
    return calls
        .mapConcurrently(
            plan.drivers(),
            driver -> {
              StatisticsResult sample =
                  calls.call(driver.shard(), new Subquery.Statistics(SAMPLE_SIZE));
              SourceStatistics statistics = SourceStatistics.of(driver.shard().source(), sample);
              return sample.documentCount()
                  * statistics.estimateDocumentCount(driver.atoms())
                  / Math.max(1, statistics.getDocumentCount());
            })
        .stream()
        .mapToDouble(Double::doubleValue)
        .sum();
  }

  /** A shard's numeric ids are taken as uniform between its smallest and its largest. */
  static IdDistribution of(List<StatisticsResult> shards, @Nullable DocfedException failure) {
    double documentCount = shards.stream().mapToDouble(StatisticsResult::documentCount).sum();
    IdList.Builder points = new IdList.Builder(POINT_COUNT);
    double documentsPerPoint = Math.max(1, documentCount / POINT_COUNT);
    for (StatisticsResult shard : shards) {
      if (!shard.sampledIds().isEmpty()) {
        documentsPerPoint =
            Math.max(documentsPerPoint, (double) shard.documentCount() / shard.sampledIds().size());
      }
    }
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      StatisticsResult shard = shards.get(shardIndex);
      long count = Math.round(shard.documentCount() / documentsPerPoint);
      for (int i = 0; i < count; i++) {
        // Each shard has its own offset, so that equal shards give distinct points.
        double fraction = (i + (shardIndex + 0.5) / shards.size()) / count;
        if (!shard.sampledIds().isEmpty()) {
          points.add(shard.sampledIds(), (int) (fraction * shard.sampledIds().size()));
        } else if (shard.idRange().start() instanceof DocumentId.Numeric(long start)) {
          long end =
              shard.idRange().end() instanceof DocumentId.Numeric(long value)
                  ? value
                  : Long.MAX_VALUE;
          points.add(start + (long) (fraction * (end - start)));
        }
      }
    }
    return new IdDistribution(points.build(), documentCount, failure);
  }

  /** Returns why a source is missing from the estimate, or null if none is. */
  public @Nullable DocfedException findFailure() {
    return failure;
  }

  public double getDocumentCount() {
    return documentCount;
  }

  /** Returns the share of the documents that lie in the range. */
  public double estimateFraction(IdRange range) {
    return points.isEmpty() ? 0 : (double) points.within(range).size() / points.size();
  }

  /** Returns whether {@code range} has at least half of the documents of {@code other}. */
  public boolean hasMostOf(IdRange range, IdRange other) {
    return IdRanges.overlap(range, other)
        && 2 * estimateFraction(range.intersect(other)) >= estimateFraction(other);
  }

  /** Returns the id below which about {@code fraction} of the documents lie, or null if unknown. */
  public @Nullable DocumentId findQuantile(double fraction) {
    return points.isEmpty()
        ? null
        : points.get(Math.clamp((long) (fraction * points.size()), 0, points.size() - 1));
  }

  /** Returns at most {@code partCount} ascending parts of the range, of about equal size. */
  List<IdRange> splitRange(IdRange range, long partCount) {
    IdList inside = points.within(range);
    long count = Math.min(partCount, inside.size());
    List<IdRange> parts = new ArrayList<>();
    DocumentId start = range.start();
    for (long part = 1; part < count; part++) {
      DocumentId end = inside.get((int) (part * inside.size() / count));
      parts.add(new IdRange(start, end));
      start = end;
    }
    parts.add(new IdRange(start, range.end()));
    return parts;
  }
}
