package io.docfed.capture.amendment;

import com.google.common.collect.Maps;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.model.Deadline;
import io.docfed.source.capture.OwnerWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends prepared transactions as the log decides. Any node may do that at any time. Thread-safe. */
public final class AttemptResolver {
  /** An attempt that its mediator has not finished by then is aborted, unless it has committed. */
  static final Duration DECISION_TIMEOUT = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(AttemptResolver.class);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(3);

  private final CaptureEnvironment environment;
  private final Supplier<OwnerWriter> writer;

  /** Distinguishes the cluster's transactions from those of others that amend the same tables. */
  private final String namePrefix;

  private Map<String, Long> firstSeenNanosById = Map.of();

  AttemptResolver(CaptureEnvironment environment, Supplier<OwnerWriter> writer, long clusterId) {
    this.environment = environment;
    this.writer = writer;
    namePrefix = HexFormat.of().toHexDigits(clusterId) + "_";
  }

  String formatName(String attemptId) {
    return namePrefix + attemptId;
  }

  /** Returns the attempt of a transaction's name or a barrier's token, or null for any other. */
  public @Nullable String parseAttemptId(String name) {
    return name.startsWith(namePrefix) ? name.substring(namePrefix.length()) : null;
  }

  /** Returns whether the attempt has committed. If not, it never will. */
  public boolean decideOutcome(String attemptId) {
    return environment
            .log()
            .abortUnlessCommitted(
                AmendmentBatch.formatAttemptKey(attemptId), Deadline.after(LOG_TIMEOUT))
        != null;
  }

  /** Applies a final outcome. The registry is null on a node without a session. */
  void finishAttempt(String attemptId, boolean isCommitted, @Nullable AttemptRegistry registry) {
    if (registry != null) {
      registry.recordDecision(attemptId, isCommitted);
    }
    writer.get().finishPrepared(formatName(attemptId), isCommitted);
    if (registry != null) {
      registry.recordFinished(attemptId);
    }
  }

  /**
   * Ends the attempts of earlier sessions. None of them can commit afterwards: they are either in
   * the checkpoint, or were never released.
   *
   * @return those of listedIds that have committed
   */
  public List<String> resolveEarlierAttempts(List<String> listedIds) {
    Set<String> attemptIds = new LinkedHashSet<>(listedIds);
    if (environment.source().hasPreparedWrites() || !listedIds.isEmpty()) {
      writer.get().reset();
      attemptIds.addAll(listPreparedIds());
    }
    List<String> committedIds = new ArrayList<>();
    for (String attemptId : attemptIds) {
      boolean isCommitted = decideOutcome(attemptId);
      finishAttempt(attemptId, isCommitted, null);
      if (isCommitted && listedIds.contains(attemptId)) {
        committedIds.add(attemptId);
      }
    }
    return committedIds;
  }

  /**
   * Ends the transactions that earlier calls have seen for too long, whichever node prepared them.
   */
  synchronized void resolveAbandonedAttempts(@Nullable AttemptRegistry registry) {
    long nanos = environment.clock().getAsLong();
    Map<String, Long> earlier = firstSeenNanosById;
    firstSeenNanosById = Maps.toMap(listPreparedIds(), id -> earlier.getOrDefault(id, nanos));
    firstSeenNanosById.forEach(
        (attemptId, firstSeenNanos) -> {
          if (nanos - firstSeenNanos >= DECISION_TIMEOUT.toNanos()) {
            boolean isCommitted = decideOutcome(attemptId);
            LOG.info(
                "Source {} {} the abandoned prepared transaction {}",
                environment.source(),
                isCommitted ? "commits" : "rolls back",
                attemptId);
            finishAttempt(attemptId, isCommitted, registry);
          }
        });
  }

  private List<String> listPreparedIds() {
    return writer.get().listPreparedNames().stream()
        .map(this::parseAttemptId)
        .filter(Objects::nonNull)
        .toList();
  }
}
