package io.docfed.mediator.fetch;

import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the fetches of one round for the same documents at a read-only shard as one subquery, so
 * that they read one transaction.
 */
final class ReadOnlyFetches {
  private static final int MAX_MERGED_BYTES = 16 << 20;

  private record Key(Shard shard, IdList ids) {}

  private ReadOnlyFetches() {}

  /** Like {@link SubqueryRunner#attempt}. */
  @SuppressWarnings("unchecked") // A merged call replaces only calls whose result is a FetchResult.
  static <R> List<@Nullable R> attempt(SubqueryRunner runner, List<Call<R>> calls) {
    Map<Object, List<Integer>> groups = new LinkedHashMap<>();
    for (int index = 0; index < calls.size(); index++) {
      Call<R> call = calls.get(index);
      Object key =
          call.shard().source().readOnly() && call.subquery() instanceof Subquery.Fetch fetch
              ? new Key(call.shard(), fetch.ids())
              : index;
      groups.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(index);
    }
    Iterator<@Nullable R> merged =
        runner
            .attempt(
                groups.values().stream()
                    .map(
                        group ->
                            group.size() == 1
                                ? calls.get(group.getFirst())
                                : (Call<R>) merge(calls, group))
                    .toList())
            .iterator();
    List<@Nullable R> results = new ArrayList<@Nullable R>(calls.size());
    calls.forEach(_ -> results.add(null));
    for (List<Integer> group : groups.values()) {
      R result = merged.next();
      int firstIndex = 0;
      for (int index : group) {
        if (group.size() > 1
            && result instanceof FetchResult rows
            && calls.get(index).subquery() instanceof Subquery.Fetch fetch) {
          results.set(index, (R) rows.selectProjections(fetch, firstIndex));
          firstIndex += fetch.projections().size();
        } else {
          results.set(index, result);
        }
      }
    }
    return results;
  }

  private static Call<FetchResult> merge(List<? extends Call<?>> calls, List<Integer> group) {
    List<Subquery.Fetch> fetches =
        group.stream().map(index -> (Subquery.Fetch) calls.get(index).subquery()).toList();
    return new Call<>(
        calls.get(group.getFirst()).shard(),
        new Subquery.Fetch(
            fetches.getFirst().ids(),
            fetches.stream().flatMap(fetch -> fetch.projections().stream()).toList(),
            null,
            (int)
                Math.min(
                    MAX_MERGED_BYTES, fetches.stream().mapToLong(Subquery.Fetch::maxBytes).sum())));
  }
}
