package io.docfed.mediator.read;

import io.docfed.commitlog.capture.MirrorHead;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one request requires of the live sources, and what its answer says of them. Thread-safe. */
public final class Freshness {
  /**
   * The mirrors at one snapshot.
   *
   * @param problemsBySource why each stale source is stale
   */
  public record Mirrors(
      long snapshot, Map<String, MirrorHead> headsBySource, Map<String, String> problemsBySource) {}

  private final SortedMap<String, Instant> timesBySource = new TreeMap<>();
  private volatile boolean requiresCurrentData;
  private volatile @Nullable Mirrors mirrors;
  private volatile List<String> earlierStaleSources = List.of();

  /** Makes the snapshot include every transaction that an owner has committed by now. */
  public void requireCurrentData() {
    requiresCurrentData = true;
  }

  public boolean requiresCurrentData() {
    return requiresCurrentData;
  }

  /** Returns null without live sources, and before the request has read its snapshot. */
  public @Nullable Mirrors findMirrors() {
    return mirrors;
  }

  /** A request that names the same snapshot then finds the same sources stale. */
  public void setMirrors(@Nullable Mirrors newMirrors) {
    mirrors = newMirrors;
  }

  /** Returns the sources that are stale at the request's snapshot. */
  public List<String> listStaleSources() {
    Mirrors known = mirrors;
    return known == null ? List.of() : List.copyOf(known.problemsBySource().keySet());
  }

  /** Sets the sources that were stale when the first page of the request's cursor was read. */
  public void setEarlierStaleSources(List<String> sourceNames) {
    earlierStaleSources = sourceNames;
  }

  public List<String> getEarlierStaleSources() {
    return earlierStaleSources;
  }

  public synchronized void recordSource(String sourceName, Instant freshAsOf) {
    timesBySource.put(sourceName, freshAsOf);
  }

  /** Returns, for each live source of the answer, a time up to which it has all of its commits. */
  public synchronized SortedMap<String, Instant> getTimesBySource() {
    return new TreeMap<>(timesBySource);
  }
}
