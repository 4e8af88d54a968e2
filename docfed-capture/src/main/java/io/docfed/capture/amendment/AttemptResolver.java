package io.docfed.capture.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import java.util.Set;
import java.util.function.Predicate;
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

  private volatile @Nullable String historyId;
  private Map<String, Long> firstSeenNanosById = Map.of();

  AttemptResolver(CaptureEnvironment environment, Supplier<OwnerWriter> writer, long clusterId) {
    this.environment = environment;
    this.writer = writer;
    namePrefix = HexFormat.of().toHexDigits(clusterId) + "_";
  }

  /** Returns the name of an attempt's ledger entry. */
  String formatName(String attemptId) {
    return namePrefix + attemptId;
  }

  /** Only the history that has prepared a transaction knows that it has not committed. */
  String formatTransactionName(String attemptId) {
    return formatName(attemptId) + "_" + getHistoryId();
  }

  String getHistoryId() {
    String known = historyId;
    return known == null ? refreshHistoryId() : known;
  }

  @CanIgnoreReturnValue
  private String refreshHistoryId() {
    String current =
        HexFormat.of()
            .toHexDigits(
                Long.hashCode(
                    environment.log().getCaptureLog().readHistoryId(Deadline.after(LOG_TIMEOUT))));
    historyId = current;
    return current;
  }

  /**
   * Returns the attempt of a transaction's name, an entry's name or a barrier's token, or null for
   * any other.
   */
  public @Nullable String parseAttemptId(String name) {
    if (!name.startsWith(namePrefix)) {
      return null;
    }
    int end = name.indexOf('_', namePrefix.length());
    return name.substring(namePrefix.length(), end < 0 ? name.length() : end);
  }

  /** Returns the attempt of a {@link #formatTransactionName} of any cluster, or "". */
  public static String parseForeignAttemptId(String name) {
    return Iterables.get(Splitter.on('_').split(name), 1, "");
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
    writer.get().finishPrepared(formatTransactionName(attemptId), isCommitted);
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
      refreshHistoryId();
      commitInheritedAttempts();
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

  /** Returns the attempts whose transactions this history has prepared. */
  List<String> listPreparedIds() {
    return listClusterNames().stream()
        .filter(Predicate.not(this::isInherited))
        .map(name -> requireNonNull(parseAttemptId(name)))
        .toList();
  }

  private List<String> listClusterNames() {
    return writer.get().listPreparedNames().stream()
        .filter(name -> name.startsWith(namePrefix))
        .toList();
  }

  private boolean isInherited(String name) {
    return !name.endsWith("_" + getHistoryId());
  }

  /**
   * Returns the transactions that were prepared before a restore of the log, or by another restore
   * of its backup. They may have been acknowledged although this log lacks them.
   */
  List<String> listInheritedNames() {
    return listClusterNames().stream().filter(this::isInherited).toList();
  }

  private void commitInheritedAttempts() {
    for (String name : listInheritedNames()) {
      if (decideOutcome(requireNonNull(parseAttemptId(name)))) {
        writer.get().finishPrepared(name, true);
      }
    }
  }
}
