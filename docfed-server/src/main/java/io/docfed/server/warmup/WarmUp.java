package io.docfed.server.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.schema.Schema;
import io.docfed.server.http.HttpProtocol;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample searches for a few seconds, so that the mediator and the nodes behind it have loaded
 * and compiled their query code before clients arrive. See journal/materialized-views.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** A smaller federation starts at once. No costly search reads more documents than this. */
  static final int MIN_DOCUMENT_COUNT = 20_000;

  private static final int SAMPLE_SIZE = 200;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the load on nodes that are serving other mediators. */
  private static final int CONCURRENCY = 4;

  private final Federation federation;
  private final Duration duration;
  private final Function<String, HttpProtocol> protocolFactory;

  /** {@code protocolFactory} takes the hash of an administrator's token, and serves queries. */
  public WarmUp(
      Federation federation, Duration duration, Function<String, HttpProtocol> protocolFactory) {
    this.federation = federation;
    this.duration = duration;
    this.protocolFactory = protocolFactory;
  }

  /** Returns how many searches succeeded. A failure only ends the warm-up. */
  public long runSearches() {
    if (duration.isZero()) {
      return 0;
    }
    Deadline deadline = Deadline.after(duration);
    AtomicLong successCount = new AtomicLong();
    try (LoopbackClient client = new LoopbackClient(protocolFactory);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      SampleQueries queries = fetchSample(client);
      for (int i = 0; queries != null && i < CONCURRENCY; i++) {
        executor.execute(() -> successCount.addAndGet(sendQueries(client, queries, deadline)));
      }
    } catch (IOException e) {
      LOG.info("No warm-up, because its first queries failed: {}", e.toString());
    }
    LOG.info("Warmed up with {} searches", successCount);
    return successCount.get();
  }

  /** Returns null if the federation is small. */
  private @Nullable SampleQueries fetchSample(LoopbackClient client) throws IOException {
    Schema schema = federation.schema();
    ObjectNode boundQuery =
        SampleQueries.createNewestQuery(
            schema, SampleQueries.quote(schema.identityName()), 1, MIN_DOCUMENT_COUNT - 1);
    JsonNode firstId =
        Json.parse(client.sendQuery(boundQuery, duration))
            .path("rows")
            .path(0)
            .path(schema.identityName());
    if (firstId.isMissingNode()) {
      return null;
    }
    List<JsonNode> documents =
        Json.parse(
                client.sendQuery(
                    SampleQueries.createNewestQuery(schema, "*", SAMPLE_SIZE, 0), duration))
            .path("rows")
            .valueStream()
            .toList();
    return documents.isEmpty() ? null : new SampleQueries(federation, documents, firstId);
  }

  private static long sendQueries(LoopbackClient client, SampleQueries queries, Deadline deadline) {
    long successCount = 0;
    while (!deadline.isExpired()) {
      try {
        client.sendQuery(queries.drawQuery(), QUERY_TIMEOUT);
        successCount++;
      } catch (IOException e) {
        LOG.debug("A search of the warm-up failed", e);
      }
    }
    return successCount;
  }
}
