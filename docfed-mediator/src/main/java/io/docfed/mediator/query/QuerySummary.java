package io.docfed.mediator.query;

import io.docfed.mediator.read.WaitTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one page.
 *
 * @param unreachableSources the sources that this page or an earlier page of its cursor lacks
 * @param plan only for EXPLAIN, whose rows hold the same plan as text
 */
public record QuerySummary(
    long snapshot,
    List<String> unreachableSources,
    List<String> unversionedSources,
    @Nullable String nextCursor,
    Stats stats,
    @Nullable QueryPlan plan) {
  public boolean isComplete() {
    return unreachableSources.isEmpty();
  }

  /**
   * The work at the sources. It is withheld (zero, empty and null) from a user with a row policy,
   * since it depends on documents that the user may not read.
   */
  public record Stats(
      long subqueryCount,
      long bytesFromSources,
      List<String> sourcesContacted,
      @Nullable WaitTimes waitTimes) {}
}
