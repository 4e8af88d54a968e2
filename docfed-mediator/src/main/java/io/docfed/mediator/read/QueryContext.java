package io.docfed.mediator.read;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.WorkMeter;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** One request's deadline, admission and running totals. Thread-safe. */
public final class QueryContext {
  private final long queryId;
  private final Deadline deadline;
  private final ResourceGovernor governor;
  private final ResponseMemory responseMemory;
  private final Set<String> sourcesContacted = new TreeSet<>();
  private final Set<String> unreachableSources = new TreeSet<>();
  private final Set<String> unversionedSources = new TreeSet<>();
  private final Set<Shard> failedShards = new HashSet<>();
  private final Set<String> excludedShardNames = ConcurrentHashMap.newKeySet();
  private final Freshness freshness = new Freshness();
  private final WaitTimes waitTimes = new WaitTimes();
  private final LongConsumer snapshotListener;
  private long subqueryCount;
  private long bytesFromSources;
  private long processedIdCount;
  private long computedSliceCount;

  public QueryContext(long queryId, Deadline deadline, ResourceGovernor governor) {
    this(queryId, deadline, governor, _ -> {});
  }

  /** The listener receives the query's snapshot number before any document is read. */
  public QueryContext(
      long queryId, Deadline deadline, ResourceGovernor governor, LongConsumer snapshotListener) {
    this.snapshotListener = snapshotListener;
    this.queryId = queryId;
    this.deadline = deadline;
    this.governor = governor;
    responseMemory = new ResponseMemory(governor);
  }

  /** Returns a context without admission control, for internal reads and tests. */
  public static QueryContext createUnlimited(Deadline deadline) {
    return new QueryContext(0, deadline, ResourceGovernor.UNLIMITED);
  }

  public long queryId() {
    return queryId;
  }

  /** Cancelling the deadline cancels the query and its subqueries. */
  public Deadline getDeadline() {
    return deadline;
  }

  public ResourceGovernor getGovernor() {
    return governor;
  }

  public Freshness getFreshness() {
    return freshness;
  }

  public WaitTimes getWaitTimes() {
    return waitTimes;
  }

  public ResponseMemory getResponseMemory() {
    return responseMemory;
  }

  /** Returns a meter that obeys the deadline and the lanes, and reserves from the governor. */
  public WorkMeter createMeter() {
    return createMeter(governor::changeMemory);
  }

  /** Like {@link #createMeter()}, but the listener makes the reservations. */
  public WorkMeter createMeter(LongConsumer memoryListener) {
    return new WorkMeter(
        deadline,
        () -> {
          recordComputedSlice();
          governor.admitWork(this);
        },
        memoryListener);
  }

  public void recordSnapshot(long number) {
    snapshotListener.accept(number);
  }

  public synchronized void recordSubquery(Source source, int byteCount) {
    subqueryCount++;
    bytesFromSources += byteCount;
    sourcesContacted.add(source.name());
    recordIfUnversioned(source);
  }

  /** Records a call to a view node, which is not a source. */
  public synchronized void recordViewCall(int byteCount) {
    subqueryCount++;
    bytesFromSources += byteCount;
  }

  public synchronized void recordIfUnversioned(Source source) {
    if (source.readOnly()) {
      unversionedSources.add(source.name());
    }
  }

  /** Records the read-only sources that an earlier request read for this one. */
  public synchronized void recordUnversioned(Collection<String> sourceNames) {
    unversionedSources.addAll(sourceNames);
  }

  /** Records ids that were sent to or received from a source or a materialized view. */
  public synchronized void recordProcessedIds(int idCount) {
    processedIdCount += idCount;
  }

  /** Records about a millisecond of evaluation, sorting or grouping in the mediator. */
  public synchronized void recordComputedSlice() {
    computedSliceCount++;
  }

  public synchronized long getComputedSliceCount() {
    return computedSliceCount;
  }

  /** Marks the answer as partial. */
  public synchronized void recordUnreachable(Collection<String> sourceNames) {
    unreachableSources.addAll(sourceNames);
  }

  /** Makes the shards unreachable for this request. */
  public void excludeShards(Collection<String> shardNames) {
    excludedShardNames.addAll(shardNames);
  }

  /** A cursor may name a shard that was split since. */
  public boolean isExcluded(Shard shard) {
    return !excludedShardNames.isEmpty()
        && shard.listLineage().stream().map(Shard::getName).anyMatch(excludedShardNames::contains);
  }

  /** Records that a call found the shard unreachable, which the answer may not depend on. */
  public synchronized void recordFailedCall(Shard shard) {
    failedShards.add(shard);
  }

  public synchronized boolean hasFailedCall(Source source) {
    return failedShards.stream().anyMatch(shard -> shard.source().equals(source));
  }

  /** Returns the shards with a failed call, of the sources that the answer lacks. */
  public synchronized List<Shard> listMissingShards() {
    return failedShards.stream()
        .filter(shard -> unreachableSources.contains(shard.source().name()))
        .toList();
  }

  public synchronized long getSubqueryCount() {
    return subqueryCount;
  }

  public synchronized long getBytesFromSources() {
    return bytesFromSources;
  }

  public synchronized long getProcessedIdCount() {
    return processedIdCount;
  }

  public synchronized List<String> getSourcesContacted() {
    return List.copyOf(sourcesContacted);
  }

  /**
   * Returns the sorted names of the sources that the answer lacks. It is complete if there are
   * none.
   */
  public synchronized List<String> getUnreachableSources() {
    return List.copyOf(unreachableSources);
  }

  public synchronized List<String> getUnversionedSources() {
    return List.copyOf(unversionedSources);
  }
}
