package io.docfed.mediator.search;

import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.SearchPlan.Branch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ids that a lookup's pushed filters match, read from all its shards in identity order. */
final class LookupListing {
  /** A shard is asked for at least this many ids, since matches often cluster at one source. */
  private static final int MIN_SHARD_LIMIT = 64;

  private static final int MAX_EXTRA_LIMIT = 16_384;

  private final SearchContext context;
  private final List<ShardListing> shards = new ArrayList<>();

  /** In proportion to each shard's matches: first as estimated, then as received. */
  private final double[] weights;

  private final double estimatedCount;
  private final PassRate density;
  private boolean hasListed;

  LookupListing(SearchPlan.Lookup lookup, SearchContext context) {
    this.context = context;
    weights =
        new double
            [lookup.branches().stream().mapToInt(branch -> branch.source().getShardCount()).sum()];
    double totalCount = 0;
    for (Branch branch : lookup.branches()) {
      double count =
          context.statistics().get(branch.source()).estimateDocumentCount(branch.pushedAtoms());
      totalCount += count;
      for (Shard shard : context.getFederation().getShards(branch.source())) {
        weights[shards.size()] = (count + 1) / branch.source().getShardCount();
        shards.add(new ShardListing(shard, branch));
      }
    }
    estimatedCount = totalCount;
    density = new PassRate(totalCount / context.statistics().getDocumentCount());
  }

  List<ShardListing> getShards() {
    return shards;
  }

  double getEstimatedCount() {
    return estimatedCount;
  }

  PassRate getDensity() {
    return density;
  }

  boolean hasListed() {
    return hasListed;
  }

  /** Divides a limit for the range among the shards. Those of a short range get the unused part. */
  int[] divideLimit(int limit, IdRange range) {
    double totalWeight = Arrays.stream(weights).sum();
    double extraCount =
        Math.clamp(
            (limit - density.get() * context.estimateDocumentCount(range)) / 8, 0, MAX_EXTRA_LIMIT);
    int[] limits = new int[weights.length];
    for (int i = 0; i < limits.length; i++) {
      limits[i] =
          (int)
              Math.min(
                  limit, 1.25 * limit * weights[i] / totalWeight + extraCount + MIN_SHARD_LIMIT);
    }
    return limits;
  }

  /** Adds the calls after which about limit ids from one end of the range are buffered. */
  void request(IdRange range, boolean descending, int limit, CallBatch batch) {
    int[] limits = divideLimit(limit, range);
    for (int i = 0; i < limits.length; i++) {
      shards.get(i).request(range, descending, limits[i], batch);
    }
  }

  /** Sends those calls, and returns the part of the range that no reachable shard has reached. */
  @Nullable IdRange read(IdRange range, boolean descending, int limit) {
    CallBatch batch = new CallBatch();
    request(range, descending, limit, batch);
    batch.run(context.getRunner());
    IdRange remainder = null;
    for (ShardListing shard : shards) {
      IdRange shardRemainder =
          shard.isUnreachable() ? null : shard.findRemainder(range, descending);
      if (shardRemainder != null) {
        remainder = remainder == null ? shardRemainder : remainder.span(shardRemainder);
      }
    }
    recordCounts(new Window(IdList.EMPTY, remainder).getCoveredRange(range, descending));
    return remainder;
  }

  /** Returns the range in which every shard's matches are buffered, or null if there is none. */
  @Nullable IdRange findCoveredRange() {
    IdRange common = IdRange.ALL;
    for (ShardListing shard : shards) {
      IdRange covered = shard.getCoveredRange();
      if (covered == null) {
        return null;
      }
      common = common.intersect(covered);
    }
    return common;
  }

  List<Source> listUnreachableSources() {
    return shards.stream()
        .filter(ShardListing::isUnreachable)
        .map(shard -> shard.getShard().source())
        .toList();
  }

  private void recordCounts(IdRange covered) {
    double totalWeight = Arrays.stream(weights).sum();
    int totalCount = 0;
    for (int i = 0; i < weights.length; i++) {
      int count = shards.get(i).readIds(covered).size();
      weights[i] = MIN_SHARD_LIMIT * weights[i] / totalWeight + count;
      totalCount += count;
    }
    density.record(context.estimateDocumentCount(covered), totalCount);
    hasListed = true;
  }
}
