package io.docfed.server.request;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.cache.RingStore;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.ErrorCode;
import io.docfed.model.memory.MemoryPool;
import io.docfed.rpc.Topology;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A mediator's Prometheus metrics. Thread-safe. */
public final class ServerMetrics {
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 5000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record TimerKey(String protocol, Operation operation, @Nullable ErrorCode code) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
  private final Counter subqueries = registry.counter("docfed.subqueries");
  private final Counter sourceBytes = registry.counter("docfed.source.bytes");

  public ServerMetrics(AdmissionController admission, Supplier<Number> connectionCount) {
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    Gauge.builder("docfed.connections", connectionCount).register(registry);
    Gauge.builder("docfed.reserved.memory.bytes", admission::getReservedBytes).register(registry);
    Gauge.builder("docfed.memory.pool.free.bytes", MemoryPool.PROCESS::getFreeBytes)
        .register(registry);
    for (String lane : admission.getLaneLoads().keySet()) {
      Supplier<AdmissionController.LaneLoad> load =
          () -> requireNonNull(admission.getLaneLoads().get(lane));
      registerLaneGauge("running", lane, () -> load.get().running());
      registerLaneGauge("slots", lane, () -> load.get().slots());
      registerLaneGauge("queued", lane, () -> load.get().queued());
      registerLaneGauge("overloaded", lane, () -> load.get().overloaded() ? 1 : 0);
    }
  }

  /** Does nothing if they are registered. */
  public void registerCacheCounters(RingStore store) {
    if (registry.find("docfed.document.cache.hits").meter() != null) {
      return;
    }
    FunctionCounter.builder("docfed.document.cache.hits", store, RingStore::getHitCount)
        .register(registry);
    FunctionCounter.builder("docfed.document.cache.misses", store, RingStore::getMissCount)
        .register(registry);
  }

  private void registerLaneGauge(String name, String lane, Supplier<Number> value) {
    Gauge.builder("docfed.lane." + name, value).tag("lane", lane).register(registry);
  }

  /** Registers a gauge for one source node. NaN represents an unknown value. */
  public void registerSourceGauge(String name, Topology.Node node, Supplier<Number> value) {
    Gauge.builder("docfed.source." + name, value)
        .tags(
            "node",
            node.name(),
            "source",
            requireNonNull(node.source()),
            "shard",
            Integer.toString(node.shardIndex()))
        .register(registry);
  }

  /** Registers a gauge for a node of any role. */
  public void registerNodeGauge(String name, Topology.Node node, Supplier<Number> value) {
    Gauge.builder("docfed.node." + name, value).tags("node", node.name()).register(registry);
  }

  public void registerAuditGauge(@Nullable AuditMover mover) {
    Gauge.builder(
            "docfed.audit.waiting.files", () -> mover == null ? 0 : mover.getWaitingFileCount())
        .register(registry);
  }

  public void registerBackupGauge(String name, Supplier<Number> value) {
    Gauge.builder("docfed.backup." + name, value).register(registry);
  }

  public void registerLiveSourceGauge(String name, String sourceName, Supplier<Number> value) {
    Gauge.builder("docfed.live." + name, value).tags("source", sourceName).register(registry);
  }

  /** Registers a gauge for one replica of a materialized view. */
  public void registerViewGauge(
      String name, Topology.Node node, String viewName, Supplier<Number> value) {
    Gauge.builder("docfed.view." + name, value)
        .tags("node", node.name(), "view", viewName)
        .register(registry);
  }

  /** Removes the gauges of all source nodes and views, which belong to an earlier definition. */
  public void removeNodeGauges() {
    registry.getMeters().stream()
        .filter(
            meter ->
                meter instanceof Gauge
                    && (meter.getId().getTag("node") != null
                        || meter.getId().getTag("source") != null))
        .forEach(registry::remove);
  }

  /** Returns all metrics in Prometheus's text format. */
  public String scrape() {
    return registry.scrape();
  }

  void recordRequest(ActiveRequest request, long elapsedNanos) {
    TimerKey key =
        new TimerKey(
            request.getClient().protocol(), request.getOperation(), request.getFailureCode());
    timers.computeIfAbsent(key, this::createTimer).record(elapsedNanos, TimeUnit.NANOSECONDS);
    QueryContext context = request.findContext();
    if (context != null) {
      subqueries.increment((double) context.getSubqueryCount());
      sourceBytes.increment((double) context.getBytesFromSources());
    }
  }

  private Timer createTimer(TimerKey key) {
    return Timer.builder("docfed.request")
        .tag("protocol", key.protocol())
        .tag("operation", key.operation().getLabel())
        .tag("outcome", key.code() == null ? "OK" : key.code().name())
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(registry);
  }
}
