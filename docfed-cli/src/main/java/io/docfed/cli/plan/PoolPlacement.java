package io.docfed.cli.plan;

import com.google.common.collect.Maps;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.plan.Inventory.Host;
import io.docfed.cli.plan.Inventory.Pool;
import io.docfed.cli.plan.Inventory.ResourceDemand;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The shards of one pool's sources on its machines.
 *
 * <p>Every shard adds a call to the searches that use its source, so the plan has the fewest shards
 * that leave no machine much above the mean in size or load. Replicas are placed largest first,
 * each on the machine that is then least used and has no other replica of that shard, in the site
 * that has the fewest.
 *
 * @param shardHosts for each source, the machines of each of its shards
 * @param utilization of each machine, as a multiple of its fair share
 */
record PoolPlacement(
    Map<Source, List<ShardRange>> ranges,
    Map<Source, List<List<Host>>> shardHosts,
    Map<Host, ResourceDemand> utilization) {
  private static final double ACCEPTED_UTILIZATION = 1.12;
  private static final int MIN_SHARD_PERCENT = 30;
  private static final int MAX_SHARD_PERCENT = 110;

  /** One of the equal shards of a source, with the demand of each of its replicas. */
  private record Part(Source source, int replicaCount, ResourceDemand demand) {}

  static PoolPlacement compute(
      Pool pool, Map<Source, ResourceDemand> weights, RangePolicy rangePolicy) {
    Function<Source, ResourceDemand> weightOf =
        source -> Objects.requireNonNull(weights.get(source));
    double totalSize =
        pool.sources().stream()
            .mapToDouble(source -> weightOf.apply(source).size() * source.replicaCount())
            .sum();
    double totalLoad =
        pool.sources().stream().mapToDouble(source -> weightOf.apply(source).load()).sum();
    // Each replica stores all of its source, and serves a part of its load.
    Map<Source, ResourceDemand> demands =
        Maps.toMap(
            pool.sources(),
            source ->
                new ResourceDemand(
                    weightOf.apply(source).size() / totalSize,
                    totalLoad == 0
                        ? 0
                        : weightOf.apply(source).load() / totalLoad / source.replicaCount()));
    Source largest =
        Collections.max(
                demands.entrySet(), Comparator.comparingDouble(entry -> entry.getValue().getMax()))
            .getKey();
    // The largest source has its own shard limit, so that small shards of the others can fill the
    // gaps.
    return listPercents(2)
        .boxed()
        .parallel()
        .flatMap(
            largestPercent ->
                listPercents(10)
                    .mapToObj(
                        otherPercent ->
                            placeShards(
                                pool.hosts(),
                                demands,
                                rangePolicy,
                                source ->
                                    (source.equals(largest) ? largestPercent : otherPercent)
                                        / 100.0)))
        .min(
            Comparator.<PoolPlacement>comparingDouble(
                    placement -> Math.max(ACCEPTED_UTILIZATION, placement.getPeakUtilization()))
                .thenComparingInt(placement -> pool.hosts().size() - placement.utilization().size())
                .thenComparingInt(PoolPlacement::countShards)
                .thenComparingDouble(PoolPlacement::getPeakUtilization))
        .orElseThrow();
  }

  private static IntStream listPercents(int step) {
    return IntStream.iterate(
        MAX_SHARD_PERCENT, percent -> percent >= MIN_SHARD_PERCENT, percent -> percent - step);
  }

  private double getPeakUtilization() {
    return utilization.values().stream().mapToDouble(ResourceDemand::getMax).max().orElse(0);
  }

  private int countShards() {
    return shardHosts.values().stream().mapToInt(List::size).sum();
  }

  /** Places shards that each take at most {@code shardLimit} of an average machine's fair share. */
  private static PoolPlacement placeShards(
      List<Host> hosts,
      Map<Source, ResourceDemand> demands,
      RangePolicy rangePolicy,
      ToDoubleFunction<Source> shardLimit) {
    Map<Source, List<ShardRange>> rangesBySource = new HashMap<>();
    List<Part> parts = new ArrayList<>();
    demands.forEach(
        (source, demand) -> {
          int shardCount =
              source.getShardCount() > 1 || source.store().getProperties().hasExternalDatabase()
                  ? source.getShardCount()
                  : Math.clamp(
                      (long)
                          Math.ceil(
                              demand.getMax() * hosts.size() / shardLimit.applyAsDouble(source)),
                      1,
                      FederationLoader.MAX_SHARDS);
          List<ShardRange> ranges =
              source.getShardCount() > 1
                  ? source.ranges()
                  : rangePolicy.chooseRanges(source, shardCount);
          rangesBySource.put(source, ranges);
          for (ShardRange range : ranges) {
            int replicaCount =
                Objects.requireNonNullElse(range.replicaCount(), source.replicaCount());
            parts.addAll(
                Collections.nCopies(
                    range.shardCount(),
                    new Part(source, replicaCount, demand.times(1.0 / shardCount))));
          }
        });
    // The replicas of a range can make the total differ from 1.
    double totalSize =
        parts.stream().mapToDouble(part -> part.demand().size() * part.replicaCount()).sum();
    parts.replaceAll(
        part -> new Part(part.source(), part.replicaCount(), part.demand().times(1 / totalSize)));
    parts.sort(Comparator.comparingDouble(part -> -part.demand().getMax()));
    double totalCapacity = hosts.stream().mapToDouble(Host::capacity).sum();
    Map<Source, List<List<Host>>> shardHosts = new HashMap<>();
    Map<Host, ResourceDemand> utilization = new HashMap<>();
    for (Part part : parts) {
      Source source = part.source();
      if (part.replicaCount() > hosts.size()) {
        throw new CommandException(
            "%s has %d replicas, but only %d hosts may run it; add hosts, or lower its replicas"
                .formatted(source, part.replicaCount(), hosts.size()));
      }
      Function<Host, ResourceDemand> utilizationAfter =
          host ->
              utilization
                  .getOrDefault(host, ResourceDemand.NONE)
                  .plus(part.demand().times(totalCapacity / host.capacity()));
      List<Host> candidates = new ArrayList<>(hosts);
      List<Host> chosen = new ArrayList<>();
      while (chosen.size() < part.replicaCount()) {
        Host host =
            Collections.min(
                candidates,
                Comparator.<Host>comparingLong(
                        candidate ->
                            chosen.stream()
                                .filter(other -> other.site().equals(candidate.site()))
                                .count())
                    .thenComparingDouble(candidate -> utilizationAfter.apply(candidate).getMax()));
        candidates.remove(host);
        utilization.put(host, utilizationAfter.apply(host));
        chosen.add(host);
      }
      shardHosts.computeIfAbsent(source, _ -> new ArrayList<>()).add(chosen);
    }
    return new PoolPlacement(rangesBySource, shardHosts, utilization);
  }
}
