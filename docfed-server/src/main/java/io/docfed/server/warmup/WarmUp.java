package io.docfed.server.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.schema.Schema;
import io.docfed.server.http.HttpProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample searches and dry-run amendments for a few seconds, so that the mediator and the nodes
 * behind it have loaded and compiled their code before clients arrive. See
 * journal/cold-restarts.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** A smaller federation starts immediately. No costly search reads more documents than this. */
  static final int MIN_DOCUMENT_COUNT = 20_000;

  /** While other nodes start, the warm-up lasts up to this many times its duration. */
  private static final int MAX_DURATION_FACTOR = 12;

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final int SAMPLE_SIZE = 200;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the load on nodes that are serving other mediators. */
  private static final int CONCURRENCY = 4;

  /** Enough for the first compiler tier. */
  private static final int AMENDMENT_COUNT = 400;

  /**
   * Half of the searches read a snapshot up to this many commits old, so that the nodes compile the
   * code for documents that have changed since a snapshot. Otherwise the first amendments would
   * invalidate the compiled code of every search.
   */
  private static final int MAX_SNAPSHOT_LAG = 16;

  private final Federation federation;
  private final Duration duration;
  private final BooleanSupplier isClusterStarting;
  private final Function<String, HttpProtocol> protocolFactory;

  /**
   * The newest documents at a snapshot, and the id that bounds costly searches.
   *
   * @param isDelayed whether an earlier attempt to read it failed
   */
  private record Sample(
      List<JsonNode> documents, JsonNode firstId, long snapshot, boolean isDelayed) {}

  /**
   * Creates a warm-up that can run any number of times.
   *
   * @param duration counts from the last time that {@code isClusterStarting} was true
   * @param protocolFactory takes the hash of an administrator's token, and must not write
   */
  public WarmUp(
      Federation federation,
      Duration duration,
      BooleanSupplier isClusterStarting,
      Function<String, HttpProtocol> protocolFactory) {
    this.isClusterStarting = isClusterStarting;
    this.federation = federation;
    this.duration = duration;
    this.protocolFactory = protocolFactory;
  }

  /** Returns how many searches succeeded. A failure only ends the warm-up. */
  public long runSamples() {
    if (duration.isZero()) {
      return 0;
    }
    Deadline deadline = Deadline.after(duration.multipliedBy(MAX_DURATION_FACTOR));
    Deadline earliestEnd = Deadline.after(duration);
    AtomicLong successCount = new AtomicLong();
    try (LoopbackClient client = new LoopbackClient(protocolFactory);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sample sample = awaitSample(client, deadline);
      if (sample != null) {
        SampleQueries queries = new SampleQueries(federation, sample.documents(), sample.firstId());
        for (int i = 0; i < CONCURRENCY; i++) {
          executor.execute(
              () ->
                  successCount.addAndGet(
                      sendQueries(client, queries, sample.snapshot(), deadline)));
        }
        SampleAmendments amendments = new SampleAmendments(federation, sample.documents());
        executor.execute(
            () ->
                LOG.info(
                    "Warmed up with {} dry-run amendments",
                    sendAmendments(client, amendments, deadline)));
        awaitEnd(sample.isDelayed() ? Deadline.after(duration) : earliestEnd, deadline);
        deadline.cancel();
      }
    } catch (IOException e) {
      LOG.info("No warm-up, because its first queries failed: {}", e.toString());
    }
    LOG.info("Warmed up with {} searches", successCount);
    return successCount.get();
  }

  private void awaitEnd(Deadline earliestEnd, Deadline latestEnd) {
    for (Deadline end = earliestEnd; !end.isExpired() && !latestEnd.isExpired(); ) {
      if (isClusterStarting.getAsBoolean()) {
        end = Deadline.after(duration);
      }
      LockSupport.parkNanos(Math.min(PROBE_INTERVAL.toNanos(), end.getRemainingNanos()));
    }
  }

  /** Like {@link #fetchSample}, but retries while other nodes are starting. */
  private @Nullable Sample awaitSample(LoopbackClient client, Deadline deadline)
      throws IOException {
    // The cluster may have become ready between a failure and the probe, so one more attempt
    // follows.
    boolean mayRetry = true;
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        return fetchSample(client, isRetry);
      } catch (IOException e) {
        if (!mayRetry || deadline.isExpired()) {
          throw e;
        }
        mayRetry = isClusterStarting.getAsBoolean();
        LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
      }
    }
  }

  /** Returns null if the federation is small. */
  private @Nullable Sample fetchSample(LoopbackClient client, boolean isRetry) throws IOException {
    Schema schema = federation.getSchema();
    ObjectNode boundQuery =
        SampleQueries.createNewestQuery(
            schema, SampleQueries.quote(schema.identityName()), 1, MIN_DOCUMENT_COUNT - 1);
    JsonNode bound = client.fetchAnswer(boundQuery, duration);
    JsonNode firstId = bound.path("rows").path(0).path(schema.identityName());
    if (firstId.isMissingNode() && bound.path("complete").asBoolean()) {
      return null;
    }
    JsonNode answer =
        firstId.isMissingNode()
            ? bound
            : client.fetchAnswer(
                SampleQueries.createNewestQuery(schema, "*", SAMPLE_SIZE, 0), duration);
    List<JsonNode> documents = answer.path("rows").valueStream().toList();
    if (documents.isEmpty()) {
      throw new IOException("the sample needs the sources " + answer.path("unreachable_sources"));
    }
    return new Sample(documents, firstId, answer.path("snapshot").asLong(), isRetry);
  }

  private static long sendQueries(
      LoopbackClient client, SampleQueries queries, long snapshot, Deadline deadline) {
    long successCount = 0;
    int olderFailureCount = 0;
    for (int index = 0; !deadline.isExpired(); index++) {
      ObjectNode query = queries.drawQuery();
      if (snapshot > MAX_SNAPSHOT_LAG && index % (2L << olderFailureCount) == 1) {
        query.put("snapshot", snapshot - index % MAX_SNAPSHOT_LAG);
      }
      try {
        client.sendQuery(query, QUERY_TIMEOUT, index % 3 == 0 ? "identity" : "zstd");
        successCount++;
      } catch (IOException e) {
        // An older snapshot may have expired, or may precede the views. Each failure halves
        // their share.
        olderFailureCount += query.has("snapshot") ? 1 : 0;
        LOG.debug("A search of the warm-up failed", e);
      }
    }
    return successCount;
  }

  private static int sendAmendments(
      LoopbackClient client, SampleAmendments amendments, Deadline deadline) {
    int successCount = 0;
    for (int index = 0;
        successCount < AMENDMENT_COUNT && !amendments.isEmpty() && !deadline.isExpired();
        index++) {
      try {
        client.sendAmendment(amendments.createAmendment(index), QUERY_TIMEOUT);
        successCount++;
      } catch (IOException e) {
        LOG.debug("An amendment of the warm-up failed", e);
      }
    }
    return successCount;
  }
}
