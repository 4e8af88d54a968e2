package io.docfed.cli.plan;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Shard counts and the machine of each replica.
 *
 * @param utilization of each machine, as a multiple of its fair share of its pool
 */
record Placement(
    Federation federation,
    List<Replica> replicas,
    Map<Inventory.Host, Inventory.ResourceDemand> utilization) {
  record Replica(Shard shard, int index, Inventory.Host host) {}

  static Placement compute(Federation declared, Inventory inventory) {
    Map<Source, List<List<Inventory.Host>>> shardHosts = new HashMap<>();
    Map<Source, List<ShardRange>> ranges = new HashMap<>();
    Map<Inventory.Host, Inventory.ResourceDemand> utilization = new HashMap<>();
    for (Inventory.Pool pool : inventory.listPools()) {
      PoolPlacement placement =
          PoolPlacement.compute(pool, inventory.demands(), inventory.rangePolicy());
      ranges.putAll(placement.ranges());
      shardHosts.putAll(placement.shardHosts());
      utilization.putAll(placement.utilization());
    }
    Federation federation =
        FederationLoader.applyPlacement(
            declared,
            source ->
                source.withPlacement(
                    Objects.requireNonNull(ranges.get(source)), source.replicaCount()));
    List<Replica> replicas = new ArrayList<>();
    for (Shard shard : federation.getShards()) {
      List<Inventory.Host> hosts =
          Objects.requireNonNull(shardHosts.get(shard.source())).get(shard.number());
      for (int index = 0; index < hosts.size(); index++) {
        replicas.add(new Replica(shard, index, hosts.get(index)));
      }
    }
    return new Placement(federation, replicas, utilization);
  }
}
