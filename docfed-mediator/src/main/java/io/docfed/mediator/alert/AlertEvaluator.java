package io.docfed.mediator.alert;

import io.docfed.commitlog.RecordStore;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.memory.MemoryPool;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One mediator's part in finding alerts: it waits until no other mediator makes progress, and then
 * evaluates batch after batch. It does no I/O of its own. For one thread.
 */
public final class AlertEvaluator {
  private static final Logger LOG = LoggerFactory.getLogger(AlertEvaluator.class);
  private static final Duration TAKEOVER_TIMEOUT = EvaluatorLease.RENEWAL_INTERVAL.multipliedBy(3);
  private static final int MAX_TAKEOVER_DOUBLINGS = 8;

  /** A batch is skipped once it has failed this often for another cause than an outage. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** Each resynchronization of all owners is an alert for each of them. */
  private static final Duration RESYNCHRONIZATION_INTERVAL = Duration.ofSeconds(10);

  /**
   * All that an evaluator calls.
   *
   * @param directory returns the accounts with every acknowledged change, and an equal value while
   *     they are unchanged
   * @param clock need not agree with any other
   * @param searchMemory the searches beyond its limit are suspended
   */
  public record Environment(
      RecordStore records,
      Supplier<Owner.Directory> directory,
      InstantSource clock,
      RandomGenerator random,
      MemoryPool searchMemory) {}

  /** The outcome of a step. */
  public enum Status {
    STANDBY,
    CURRENT,
    /** More commits are known to follow. */
    BEHIND
  }

  private final Environment environment;
  private byte @Nullable [] observedCheckpoint;
  private long observationMillis;
  private @Nullable EvaluatorLease lease;
  private @Nullable Term term;

  /** The last known position of the checkpoint, and this mediator's setbacks at it. */
  private long knownPosition;

  private int lostLeaseCount;
  private int failureCount;

  public AlertEvaluator(Environment environment) {
    this.environment = environment;
  }

  /**
   * Evaluates one batch, or checks on the current evaluator. A failed batch is repeated by the next
   * call, or by another mediator.
   *
   * @param matcherFactory makes a matcher for the current definition. Another factory replaces it
   */
  public Status runStep(Supplier<SearchMatcher> matcherFactory, Deadline deadline) {
    EvaluatorLease ownLease = lease;
    Term current = term;
    lease = null;
    term = null;
    try {
      ownLease = ownLease == null ? tryTakeOver(deadline) : ownLease;
      if (ownLease == null) {
        return Status.STANDBY;
      }
      if (current == null || !current.matcherFactory.equals(matcherFactory)) {
        closeIfPresent(current);
        current = new Term(ownLease, matcherFactory, deadline);
      }
      Status status = current.evaluateBatch();
      lease = ownLease;
      term = current;
      return status;
    } catch (EvaluatorLease.LostException _) {
      if (ownLease != null) {
        lostLeaseCount++;
        LOG.info(
            "Another mediator has taken over the saved searches after commit {}", knownPosition);
      }
      return Status.STANDBY;
    } catch (DefinitionChangedException _) {
      // After any other failure, another mediator may fare better.
      lease = ownLease;
      return Status.CURRENT;
    } finally {
      if (term == null) {
        closeIfPresent(current);
      }
    }
  }

  private static void closeIfPresent(@Nullable Term ended) {
    if (ended != null) {
      ended.searches.close();
    }
  }

  private void recordPosition(long position) {
    if (position != knownPosition) {
      knownPosition = position;
      lostLeaseCount = 0;
      failureCount = 0;
    }
  }

  private @Nullable EvaluatorLease tryTakeOver(Deadline deadline) {
    RecordStore records = environment.records();
    byte[] checkpoint = records.readValue(AlertRecords.CHECKPOINT_KEY, deadline);
    long nowMillis = environment.clock().millis();
    if (checkpoint == null) {
      OptionalLong bound = findFirstSnapshot(0, deadline);
      // The second read has every search that was acknowledged before a commit up to the bound.
      return bound.isEmpty()
          ? null
          : new EvaluatorLease(
              environment,
              null,
              Math.min(
                  bound.getAsLong(),
                  findFirstSnapshot(bound.getAsLong(), deadline).orElse(Long.MAX_VALUE)),
              deadline);
    }
    if (!Arrays.equals(checkpoint, observedCheckpoint)) {
      observedCheckpoint = checkpoint;
      observationMillis = nowMillis;
    }
    recordPosition(AlertRecords.Checkpoint.decode(checkpoint).position());
    // Mediators would take a batch from each other forever if one of its calls outlasts the
    // timeout.
    long timeoutMillis =
        TAKEOVER_TIMEOUT.toMillis() << Math.min(lostLeaseCount, MAX_TAKEOVER_DOUBLINGS);
    return Math.abs(nowMillis - observationMillis) < timeoutMillis
        ? null
        : new EvaluatorLease(environment, checkpoint, 0, deadline);
  }

  private OptionalLong findFirstSnapshot(long minCommit, Deadline deadline) {
    LongStream.Builder snapshots = LongStream.builder();
    AlertRecords.readPages(
        environment.records(),
        AlertRecords.SEARCH_PREFIX,
        minCommit,
        deadline,
        page ->
            page.values().forEach(bytes -> snapshots.add(SavedSearch.decode(bytes).snapshot())));
    return snapshots.build().min();
  }

  /** The state of one lease under one definition. Any failure discards it. */
  private final class Term implements SearchMatcher.Sink {
    final EvaluatorLease lease;
    final Supplier<SearchMatcher> matcherFactory;
    private final Deadline deadline;
    private final SearchMatcher matcher;
    private final InboxWriter inboxes;
    private final ActiveSearches searches;

    /** Ahead of the checkpoint's while batches have no alert. */
    private long position;

    private String pendingReason;
    private long resynchronizationMillis;

    Term(EvaluatorLease lease, Supplier<SearchMatcher> matcherFactory, Deadline deadline) {
      this.lease = lease;
      this.matcherFactory = matcherFactory;
      this.deadline = deadline;
      position = lease.getCheckpoint().position();
      pendingReason = lease.getCheckpoint().pendingReason();
      matcher = matcherFactory.get();
      inboxes = new InboxWriter(lease, environment.records(), deadline);
      searches = new ActiveSearches(environment, matcher, inboxes, this::reportProgress);
    }

    Status evaluateBatch() {
      SearchMatcher.Batch batch = matcher.readBatch(position, deadline);
      // Reading the searches after the commits finds all that were saved before any of them.
      searches.refreshSearches(batch.getEndNumber(), deadline);
      findAlerts(batch);
      position = batch.getEndNumber();
      Instant now = environment.clock().instant();
      if (!pendingReason.isEmpty()
          && Math.abs(now.toEpochMilli() - resynchronizationMillis)
              >= RESYNCHRONIZATION_INTERVAL.toMillis()) {
        Alert alert = Alert.createResynchronization("", position, now, pendingReason);
        searches.getOwnerKeys().forEach(ownerKey -> inboxes.addAlert(ownerKey, alert));
        pendingReason = "";
        resynchronizationMillis = now.toEpochMilli();
      }
      if (inboxes.hasChanges() || lease.isRenewalDue()) {
        inboxes.commitBatch(position, pendingReason, now, deadline);
        recordPosition(position);
      }
      return batch.hasMore() ? Status.BEHIND : Status.CURRENT;
    }

    private void findAlerts(SearchMatcher.Batch batch) {
      try {
        batch.findAlerts(this);
      } catch (RuntimeException | StackOverflowError e) {
        if (isTemporary(e) || ++failureCount < MAX_FAILURE_COUNT) {
          throw e;
        }
        LOG.error(
            "The saved searches skip commits {} to {}", position + 1, batch.getEndNumber(), e);
        requireResynchronization("some changes could not be evaluated");
      }
    }

    private static boolean isTemporary(Throwable failure) {
      return failure instanceof DocfedException known
          ? switch (known.getCode()) {
            case SOURCE_UNREACHABLE, SOURCE_STALE, COMMIT_LOG_UNAVAILABLE, OVERLOADED, TIMEOUT ->
                true;
            default -> false;
          }
          : failure instanceof EvaluatorLease.LostException;
    }

    @Override
    public void addAlert(SavedSearch search, Alert alert) {
      if (alert.snapshot() > search.snapshot()) {
        inboxes.addAlert(search.owner().getKey(), alert);
      }
    }

    @Override
    public void requireResynchronization(String reason) {
      pendingReason = reason;
    }

    @Override
    public void reportProgress() {
      if (lease.isRenewalDue()) {
        lease.writeRecords(Map.of(), deadline);
      }
    }
  }
}
