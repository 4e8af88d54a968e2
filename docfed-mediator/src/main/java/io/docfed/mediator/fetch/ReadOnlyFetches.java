package io.docfed.mediator.fetch;

import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    List<Call<R>> sentCalls = new ArrayList<>(groups.size());
    for (List<Integer> group : groups.values()) {
      sentCalls.add(
          group.size() == 1 ? calls.get(group.getFirst()) : (Call<R>) merge(calls, group));
    }
    List<@Nullable R> sentResults = runner.attempt(sentCalls);
    List<@Nullable R> results = new ArrayList<@Nullable R>(calls.size());
    calls.forEach(_ -> results.add(null));
    int sentIndex = 0;
    for (List<Integer> group : groups.values()) {
      R result = sentResults.get(sentIndex);
      Subquery<R> sent = sentCalls.get(sentIndex++).subquery();
      for (int index : group) {
        results.set(
            index,
            group.size() > 1 && result instanceof FetchResult rows
                ? (R)
                    rows.selectProjections(
                        (Subquery.Fetch) sent, (Subquery.Fetch) calls.get(index).subquery())
                : result);
      }
    }
    return results;
  }

  /** The header is read once, so that it has one state even in a source without transactions. */
  private static Call<FetchResult> merge(List<? extends Call<?>> calls, List<Integer> group) {
    List<Subquery.Fetch> fetches =
        group.stream().map(index -> (Subquery.Fetch) calls.get(index).subquery()).toList();
    List<RowProjection> headers = new ArrayList<>();
    Set<RowProjection> projections = new LinkedHashSet<>();
    for (Subquery.Fetch fetch : fetches) {
      for (RowProjection projection : fetch.projections()) {
        (projection.getFragment().isHeader() ? headers : projections).add(projection);
      }
    }
    List<RowProjection> merged = new ArrayList<>(projections);
    if (!headers.isEmpty()) {
      List<Field> fields =
          headers.stream()
              .flatMap(header -> header.fields().stream())
              .distinct()
              .sorted(Comparator.comparingInt(Field::index))
              .toList();
      merged.addFirst(new RowProjection(headers.getFirst().atom(), fields, 1));
    }
    return new Call<>(
        calls.get(group.getFirst()).shard(),
        new Subquery.Fetch(
            fetches.getFirst().ids(),
            merged,
            null,
            (int)
                Math.min(
                    MAX_MERGED_BYTES, fetches.stream().mapToLong(Subquery.Fetch::maxBytes).sum())));
  }
}
