package io.docfed.server.request;

import io.docfed.model.ErrorCode;
import io.docfed.rpc.CallObservers;
import io.docfed.rpc.QueryId;
import io.docfed.rpc.Topology;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends an OpenTelemetry trace of some requests, with a span for each call to another node. Spans
 * hold no query text and no value, because the collector is outside the access policies. A
 * collector that is slow or down loses spans, and delays no request. Thread-safe.
 */
public final class QueryTracer implements AutoCloseable {
  /** A scan makes millions of calls. */
  private static final int MAX_CALL_SPANS = 500;

  private static final int MAX_QUEUED_SPANS = 16_384;
  private static final Duration EXPORT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The {@code tracing} section.
   *
   * @param endpoint takes OTLP over HTTP
   * @param sampleInterval one request in so many is traced, unless its client has decided
   */
  public record Settings(URI endpoint, int sampleInterval) {}

  private static final class TraceParentGetter implements TextMapGetter<String> {
    @Override
    public Iterable<String> keys(String header) {
      return List.of("traceparent");
    }

    @Override
    public @Nullable String get(@Nullable String header, String key) {
      return key.equals("traceparent") ? header : null;
    }
  }

  private final SdkTracerProvider provider;
  private final Tracer tracer;
  private final Map<Long, Span> spansByQueryId = new ConcurrentHashMap<>();

  public QueryTracer(Settings settings, String instanceName) {
    provider =
        SdkTracerProvider.builder()
            .setResource(
                Resource.create(
                    Attributes.of(
                        AttributeKey.stringKey("service.name"),
                        "docfed",
                        AttributeKey.stringKey("service.instance.id"),
                        instanceName)))
            .setSampler(
                Sampler.parentBased(Sampler.traceIdRatioBased(1.0 / settings.sampleInterval())))
            .addSpanProcessor(
                BatchSpanProcessor.builder(
                        OtlpHttpSpanExporter.builder()
                            .setEndpoint(settings.endpoint().toString())
                            .build())
                    .setMaxQueueSize(MAX_QUEUED_SPANS)
                    .setScheduleDelay(EXPORT_INTERVAL)
                    .build())
            .build();
    tracer = provider.get("io.docfed");
  }

  /** {@code traceParent} is the client's W3C header, or null. */
  void beginTrace(ActiveRequest request, @Nullable String traceParent) {
    Context parent =
        W3CTraceContextPropagator.getInstance()
            .extract(Context.root(), traceParent, new TraceParentGetter());
    Span span =
        tracer
            .spanBuilder(request.getOperation().getLabel())
            .setSpanKind(SpanKind.SERVER)
            .setParent(parent)
            .startSpan();
    if (span.isRecording()) {
      span.setAttribute("docfed.query_id", QueryId.format(request.getId()))
          .setAttribute("docfed.protocol", request.getClient().protocol());
      spansByQueryId.put(request.getId(), span);
      AtomicInteger callCount = new AtomicInteger();
      CallObservers.register(
          request.getId(),
          call -> {
            if (callCount.incrementAndGet() <= MAX_CALL_SPANS) {
              recordCall(parent.with(span), call);
            }
          });
    }
  }

  private void recordCall(Context parent, CallObservers.Call call) {
    Topology.Node node = call.node();
    Instant end = Instant.now();
    Span span =
        tracer
            .spanBuilder(
                Objects.requireNonNullElse(
                    node.source(), node.role().name().toLowerCase(Locale.ROOT)))
            .setSpanKind(SpanKind.CLIENT)
            .setParent(parent)
            .setStartTimestamp(end.minusNanos(call.elapsedNanos()))
            .setAttribute("server.address", node.host())
            .setAttribute("docfed.node", node.name())
            .setAttribute("docfed.shard", node.shardIndex())
            .setAttribute("docfed.method", call.method())
            .setAttribute("docfed.request_bytes", call.requestBytes())
            .setAttribute("docfed.response_bytes", call.responseBytes())
            .startSpan();
    setOutcome(span, call.failureCode());
    span.end(end);
  }

  void endTrace(ActiveRequest request) {
    Span span = spansByQueryId.remove(request.getId());
    if (span != null) {
      CallObservers.unregister(request.getId());
      setOutcome(span, request.getFailureCode());
      span.end();
    }
  }

  private static void setOutcome(Span span, @Nullable ErrorCode failureCode) {
    if (failureCode != null) {
      span.setStatus(StatusCode.ERROR, failureCode.name());
    }
  }

  @Override
  public void close() {
    provider.shutdown().join(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
