package io.docfed.mediator.live;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.mediator.query.SnapshotProvider;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.Freshness;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.source.client.SourceClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One mediator's knowledge of the mirrors of its live sources. Thread-safe. */
public final class LiveSources implements SnapshotProvider {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A barrier reaches the log well within this time after a leader change. */
  private static final Duration CLOCK_CHANGE_TIMEOUT = Duration.ofSeconds(2);

  /** A request for current data waits at most this long, and not for a source that lags more. */
  private static final Duration CURRENT_DATA_TIMEOUT = Duration.ofSeconds(5);

  private static final String UNKNOWN_LAG =
      "has not caught up with its database since the cluster's definition or the commit log's leader changed";

  private record ConditionKey(String sourceName, long commit) {}

  /** The leader's clock, and how long a source without a reading of it is awaited. */
  private record KnownClock(long clockId, Deadline transition) {}

  private final Federation federation;
  private final CommitLog log;
  private final List<Source> sources;
  private final Cache<ConditionKey, MirrorCondition> conditions;
  private final AtomicReference<KnownClock> knownClock =
      new AtomicReference<>(new KnownClock(0, Deadline.after(Duration.ZERO)));

  public LiveSources(Federation federation, CommitLog log) {
    this.federation = federation;
    this.log = log;
    sources = federation.listLiveSources();
    conditions =
        CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(4L * sources.size()).build();
  }

  /** Returns a factory whose readers check the mirrors that they need. */
  public DocumentReaderFactory guardReaders(DocumentReaderFactory readers) {
    return sources.isEmpty() ? readers : new GuardedReader.Factory(this, readers);
  }

  /** Returns a client for amendments, whose reads of a mirror pass the same checks. */
  public SourceClient guardClient(SourceClient client) {
    return sources.isEmpty() ? client : new GuardedClient(this, client, false);
  }

  /** Returns a client that also reads a document whose id a live partition has withheld. */
  public static SourceClient allowSharedIds(SourceClient client) {
    return client instanceof GuardedClient guarded
        ? new GuardedClient(guarded.live(), guarded.client(), true)
        : client;
  }

  Federation getFederation() {
    return federation;
  }

  List<Source> getSources() {
    return sources;
  }

  @Override
  public Snapshot readSnapshot(@Nullable Long number, Deadline deadline) {
    return number == null ? log.readSnapshot(deadline) : log.resolveSnapshot(number, deadline);
  }

  /** The request has chosen an older snapshot knowingly, so a known lag is no failure. */
  @Override
  public Snapshot readSnapshot(@Nullable Long number, QueryContext context) {
    Deadline deadline = context.getDeadline();
    Freshness freshness = context.getFreshness();
    if (sources.isEmpty()) {
      return readSnapshot(number, deadline);
    }
    if (number != null) {
      Snapshot snapshot = log.resolveSnapshot(number, deadline);
      Freshness.Mirrors known = freshness.findMirrors();
      if (known == null || known.snapshot() != number) {
        Map<String, MirrorHead> heads = log.getCaptureLog().readHeads(number, deadline);
        Map<String, String> problems = new HashMap<>();
        freshness
            .getEarlierStaleSources()
            .forEach(name -> problems.put(name, "was stale when the query began; run it again"));
        Maps.filterValues(heads, head -> head.freshAsOf().equals(LeaderTime.UNKNOWN))
            .keySet()
            .forEach(name -> problems.put(name, UNKNOWN_LAG));
        freshness.setMirrors(new Freshness.Mirrors(number, heads, problems));
      }
      return snapshot;
    }
    LogHead head = readComparableHead(deadline);
    return freshness.requiresCurrentData()
        ? awaitCurrentData(head, context)
        : recordHead(head, _ -> true, freshness);
  }

  /**
   * After a change of the leader or the definition, every lag is unknown until the source's next
   * barrier.
   */
  private LogHead readComparableHead(Deadline deadline) {
    while (true) {
      LogHead head = log.readHead(deadline);
      LeaderTime now = head.mirrors().time();
      KnownClock clock = knownClock.get();
      if (clock.clockId() != now.clockId()) {
        clock = new KnownClock(now.clockId(), Deadline.after(CLOCK_CHANGE_TIMEOUT));
        knownClock.set(clock);
      }
      if (clock.transition().isExpired()
          || deadline.getRemainingNanos() < CLOCK_CHANGE_TIMEOUT.toNanos()
          || sources.stream()
              .allMatch(
                  source ->
                      now.isComparableTo(head.mirrors().getHead(source.name()).freshAsOf()))) {
        return head;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Waits until each mirror has passed a barrier that was emitted after the first head's time. */
  private Snapshot awaitCurrentData(LogHead first, QueryContext context) {
    Deadline deadline = context.getDeadline();
    Deadline wait =
        Deadline.after(
            Duration.ofNanos(
                Math.min(CURRENT_DATA_TIMEOUT.toNanos(), deadline.getRemainingNanos() / 2)));
    LeaderTime start = first.mirrors().time();
    Predicate<MirrorHead> isCurrent =
        mirror ->
            start.isComparableTo(mirror.freshAsOf())
                && start.getMillisSince(mirror.freshAsOf()) < 0;
    for (LogHead head = first; ; head = readComparableHead(deadline)) {
      MirrorHeads mirrors = head.mirrors();
      if (!start.isComparableTo(mirrors.time())) {
        return awaitCurrentData(head, context);
      }
      if (wait.isExpired()
          || sources.stream()
              .allMatch(
                  source ->
                      isCurrent.test(mirrors.getHead(source.name()))
                          || mirrors.getLagMillis(source.name())
                              > CURRENT_DATA_TIMEOUT.toMillis())) {
        return recordHead(head, isCurrent, context.getFreshness());
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private Snapshot recordHead(LogHead head, Predicate<MirrorHead> isCurrent, Freshness freshness) {
    Map<String, String> problems = new HashMap<>(0);
    for (Source source : sources) {
      String problem = findStaleness(source, head.mirrors());
      if (problem == null && !isCurrent.test(head.mirrors().getHead(source.name()))) {
        problem = "has not caught up with its database in time";
      }
      if (problem != null) {
        problems.put(source.name(), problem);
      }
    }
    freshness.setMirrors(
        new Freshness.Mirrors(head.snapshot().number(), head.mirrors().headsBySource(), problems));
    return head.snapshot();
  }

  /** Returns why the source is beyond its {@code max_staleness}, or null. */
  public static @Nullable String findStaleness(Source source, MirrorHeads mirrors) {
    long lagMillis = mirrors.getLagMillis(source.name());
    Duration limit = requireNonNull(source.capture()).maxStaleness();
    if (lagMillis <= limit.toMillis()) {
      return null;
    }
    return lagMillis == Long.MAX_VALUE
        ? UNKNOWN_LAG
        : "may lag %d s behind its database, and max_staleness is %d s"
            .formatted(Math.ceilDiv(lagMillis, 1000), limit.toSeconds());
  }

  /**
   * Returns a test for the documents of which an invalid row leaves the header or one of the fields
   * unknown at the snapshot, whose captured changes must not have expired.
   */
  public Predicate<DocumentId> findUnknownDocuments(
      long snapshot, Set<Field> fields, Deadline deadline) {
    InvalidRowCheck invalidRows =
        new InvalidRowCheck(
            federation, new ReaderOptions(new Object[0], false, false, false, Expression.TRUE));
    Map<Source, MirrorCondition> conditionsBySource = readConditions(snapshot, deadline);
    if (conditionsBySource.values().stream().anyMatch(MirrorCondition::hasUnlistedRows)) {
      return _ -> true;
    }
    conditionsBySource.forEach(
        (source, condition) -> invalidRows.addSource(source, condition, true));
    return invalidRows.findUnknownDocuments(fields)::containsKey;
  }

  /** Returns the sources that had not finished their first load at the snapshot. */
  public Set<Source> findUnloadedSources(long snapshot, Deadline deadline) {
    return Maps.filterValues(readConditions(snapshot, deadline), mirror -> !mirror.isAvailable())
        .keySet();
  }

  private Map<Source, MirrorCondition> readConditions(long snapshot, Deadline deadline) {
    Map<String, MirrorHead> heads =
        sources.isEmpty() ? Map.of() : log.getCaptureLog().readHeads(snapshot, deadline);
    return Maps.toMap(sources, source -> getCondition(source, heads.get(source.name()), deadline));
  }

  MirrorHeads getKnownHeads() {
    return log.getKnownHead().mirrors();
  }

  MirrorCondition getCondition(Source source, @Nullable MirrorHead head, Deadline deadline) {
    if (head == null) {
      return MirrorCondition.NOT_LOADED;
    }
    ConditionKey key = new ConditionKey(source.name(), head.conditionCommit());
    MirrorCondition condition = conditions.getIfPresent(key);
    if (condition == null) {
      condition = log.getCaptureLog().readCondition(source.name(), head, deadline);
      conditions.put(key, condition);
    }
    return condition;
  }

  static DocfedException createStaleError(Map<String, String> problemsBySource) {
    return new DocfedException(
        ErrorCode.SOURCE_STALE,
        problemsBySource.entrySet().stream()
            .map(problem -> "source " + problem.getKey() + " " + problem.getValue())
            .collect(Collectors.joining("; ")),
        List.copyOf(problemsBySource.keySet()),
        null);
  }

  @Override
  public LogPosition getKnownPosition() {
    return log.getKnownPosition();
  }

  @Override
  public boolean containsPosition(LogPosition position, Deadline deadline) {
    return log.containsPosition(position, deadline);
  }
}
