package io.docfed.mediator.fetch;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.docfed.mediator.read.SubqueryTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One query's subqueries, for EXPLAIN ANALYZE. After many, those of each source form one entry. */
public final class TraceRecorder {
  private static final int MAX_LISTED_COUNT = 10_000;

  private final List<SubqueryTrace> listed = new ArrayList<>(0);
  private final Map<String, SubqueryTrace> totalsBySource = new TreeMap<>();
  private int round;

  /** Returns the number of the new round, from 1. */
  public int startRound() {
    return ++round;
  }

  /** Returns the number of the next round, for a call that runs beside it. */
  public int getNextRound() {
    return round + 1;
  }

  public void add(SubqueryTrace entry) {
    if (listed.size() < MAX_LISTED_COUNT) {
      listed.add(entry);
      return;
    }
    totalsBySource.merge(
        entry.source(),
        entry,
        (total, next) ->
            new SubqueryTrace(
                next.round(),
                next.source(),
                (total.callCount() + 1) + " further subqueries up to this round",
                total.callCount() + 1,
                total.boundIdCount() + next.boundIdCount(),
                total.rowCount() + next.rowCount(),
                total.byteCount() + next.byteCount(),
                total.elapsedMillis() + next.elapsedMillis()));
  }

  List<SubqueryTrace> listEntries() {
    return ImmutableList.copyOf(Iterables.concat(listed, totalsBySource.values()));
  }
}
