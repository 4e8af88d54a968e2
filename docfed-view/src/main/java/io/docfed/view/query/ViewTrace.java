package io.docfed.view.query;

import com.google.common.collect.Lists;
import io.docfed.mediator.read.SubqueryTrace;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import java.util.List;

/** Describes the calls to views for EXPLAIN ANALYZE. */
final class ViewTrace {
  private ViewTrace() {}

  static SubqueryTrace createEntry(
      int round,
      MaterializedView view,
      ViewOperation<?> operation,
      ViewResponse<?> response,
      int byteCount,
      long elapsedNanos) {
    String uncovered =
        response.uncoveredRanges().isEmpty() ? "" : ", uncovered " + response.uncoveredRanges();
    return new SubqueryTrace(
        round,
        view.name(),
        describe(operation, view.schema()) + uncovered,
        1,
        operation instanceof ViewOperation.Fetch(Subquery.Fetch fetch) ? fetch.ids().size() : 0,
        countRows(response.result()),
        byteCount,
        elapsedNanos / 1e6);
  }

  private static String describe(ViewOperation<?> operation, Schema schema) {
    Object[] noParameters = {};
    return switch (operation) {
      case ViewOperation.Find find ->
          "find %s order by %s limit %d"
              .formatted(
                  Conditions.format(find.condition(), schema, noParameters),
                  find.order(),
                  find.limit());
      case ViewOperation.Aggregate aggregate ->
          "aggregate %s by %s"
              .formatted(
                  Conditions.format(aggregate.condition(), schema, noParameters),
                  aggregate.grouping().keyFields());
      case ViewOperation.Fetch(Subquery.Fetch fetch) ->
          "fetch " + Lists.transform(fetch.projections(), RowProjection::getFragment);
      case ViewOperation.ReadBounds _ -> "read bounds";
    };
  }

  private static long countRows(Object result) {
    return result instanceof ViewOperation.Groups groups
        ? groups.rows().size()
        : ((List<?>) result)
            .stream()
                .mapToLong(
                    element -> element instanceof FetchResult rows ? rows.getIds().size() : 1)
                .sum();
  }
}
