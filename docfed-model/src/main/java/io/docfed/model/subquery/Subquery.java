package io.docfed.model.subquery;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to one shard of a source, with a result of type R. */
public sealed interface Subquery<R> {
  /** The most ids that one subquery binds or returns. */
  int MAX_IDS = 1 << 17;

  /** Returns whether the subquery's result has {@code _version}. */
  static boolean readsVersion(Subquery<?> subquery) {
    return switch (subquery) {
      case Find find -> find.outputs().contains(new Output.HeaderValue(Schema.VERSION_FIELD));
      case Aggregate aggregate -> aggregate.grouping().listFields().contains(Schema.VERSION_FIELD);
      case Fetch fetch ->
          fetch.projections().stream()
              .anyMatch(projection -> projection.fields().contains(Schema.VERSION_FIELD));
      default -> false;
    };
  }

  /**
   * Returns the first documents of the selection in the given order. Fewer than limit means that
   * there are no more. An order by a field needs the top-k capability, and item outputs need the
   * aggregate capability.
   */
  record Find(Selection selection, Order order, int limit, List<Output> outputs)
      implements Subquery<FindResult> {}

  /**
   * Returns rows in key order for each document and projection.
   *
   * <p>Once the result holds maxBytes, later blocks carry their total count but no rows; the first
   * row is always returned. The caller reads the rest of a block with further fetches of one id and
   * one projection, after the last key that it has.
   *
   * @param afterKey if not null, only items with a larger key are returned
   */
  record Fetch(IdList ids, List<RowProjection> projections, @Nullable Object afterKey, int maxBytes)
      implements Subquery<FetchResult> {}

  /**
   * Returns the first documents of the range, in identity order, that match all atoms of any of the
   * alternatives. A read-only source evaluates them all on one state. If it has no snapshots, it
   * may return further documents.
   */
  record FindAny(IdRange range, List<List<Atom>> alternatives, boolean descending, int limit)
      implements Subquery<FindResult> {
    public List<Find> listFinds() {
      Order order = new Order(null, descending);
      return alternatives.stream()
          .map(atoms -> new Find(new Selection(range, null, atoms), order, limit, List.of()))
          .toList();
    }

    /** Combines the results of {@link #listFinds}. */
    public FindResult merge(List<FindResult> results) {
      IdList ids = IdList.unionAll(results.stream().map(FindResult::ids).toList());
      return new FindResult(ids.limit(limit, descending), List.of());
    }
  }

  /**
   * Runs the fetch at a read-only source without its limit on bytes, and returns maxBytes of the
   * encoded result from the offset on.
   */
  record FetchChunk(Fetch fetch, int offset) implements Subquery<FetchChunkResult> {}

  /** Returns the number of documents in the selection. Needs the count capability. */
  record Count(Selection selection) implements Subquery<Long> {}

  /**
   * Returns the partial groups of the selection's rows, unless several of them take more than
   * maxBytes. Needs the groups capability.
   */
  record Aggregate(Selection selection, RowGrouping grouping, int maxBytes)
      implements Subquery<AggregateResult> {}

  /**
   * Returns a range that contains every id of the selection. It may be wider, and must be cheap.
   */
  record Bounds(Selection selection) implements Subquery<IdRange> {}

  /** Returns approximate sizes, and about sampleSize uniformly drawn rows of each fragment. */
  record Statistics(int sampleSize) implements Subquery<StatisticsResult> {}
}
