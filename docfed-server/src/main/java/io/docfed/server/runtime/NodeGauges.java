package io.docfed.server.runtime;

import com.google.common.base.Suppliers;
import io.docfed.rpc.DiskUsage;
import io.docfed.rpc.Peer;
import io.docfed.server.request.ServerMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Publishes whether each node answers, and its disk space. Only a scrape calls the nodes. */
public record NodeGauges(List<Peer> peers) {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  public void registerGauges(ServerMetrics metrics) {
    Supplier<Map<String, DiskUsage>> usages =
        Suppliers.memoizeWithExpiration(() -> DiskUsage.fetchAll(peers), MAX_AGE);
    Map<String, ToLongFunction<DiskUsage>> gauges =
        Map.of("disk.free.bytes", DiskUsage::freeBytes, "disk.size.bytes", DiskUsage::totalBytes);
    for (Peer peer : peers) {
      metrics.registerNodeGauge(
          "up", peer.getNode(), () -> usages.get().containsKey(peer.getNode().name()) ? 1 : 0);
      gauges.forEach(
          (name, getter) ->
              metrics.registerNodeGauge(
                  name,
                  peer.getNode(),
                  () -> {
                    DiskUsage usage = usages.get().get(peer.getNode().name());
                    return usage == null ? Double.NaN : (double) getter.applyAsLong(usage);
                  }));
    }
  }
}
