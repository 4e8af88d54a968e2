package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.state.DocumentSource;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the documents of a selection in one source. Ranges of ordinals exclude their end. */
abstract sealed class SourceSearch permits SegmentSearch, DeltaSearch, BarrierSearch {
  final DocumentSource source;
  final ReadContext context;

  /** The bound ids within the source's range, or null. */
  final @Nullable IdList ids;

  /** No document before this ordinal matches. */
  int from;

  /** No document from this ordinal on matches. */
  int to;

  /** The ordinals that cover all bound ids. */
  private final int firstFrom;

  private final int firstTo;

  SourceSearch(DocumentSource source, IdRange range, @Nullable IdList ids, ReadContext context) {
    this.source = source;
    this.ids = ids;
    this.context = context;
    from = source.findStart(range);
    to = source.findEnd(range);
    firstFrom = from;
    firstTo = to;
  }

  /**
   * Passes on the visible, matching ordinals in start..end.
   *
   * @param expectedCount after how many matches the sink will probably stop, which affects only the
   *     plan
   */
  abstract void scan(int start, int end, boolean descending, int expectedCount, BatchSink sink);

  /** Narrows from..to further, at a small cost that does not grow with the data. */
  abstract void tightenBounds();

  /** Returns the bound ids that could lie in start..end, or null if none are bound. */
  final @Nullable IdList getIds(int start, int end) {
    return ids == null || (start <= firstFrom && end >= firstTo)
        ? ids
        : ids.within(IdRange.closed(source.getId(start), source.getId(end - 1)));
  }

  /**
   * Passes on the ordinals in start..end of the result of {@link #getIds}, live or not. It walks
   * the shorter of the two sequences.
   */
  final void scanIds(IdList boundIds, int start, int end, boolean descending, BatchSink sink) {
    if (end - start < boundIds.size()) {
      scanAll(
          start,
          end,
          descending,
          (ordinals, count) -> sink.accept(ordinals, filterByIds(boundIds, ordinals, count)));
      return;
    }
    int[] ordinals = new int[BatchSink.BATCH_SIZE];
    int count = 0;
    for (int done = 0; done < boundIds.size(); ) {
      int size = Math.min(boundIds.size() - done, ordinals.length - count);
      int first = descending ? boundIds.size() - done - size : done;
      int newCount = source.findOrdinals(boundIds, first, first + size, ordinals, count);
      if (descending) {
        IntArrays.reverse(ordinals, count, newCount);
      }
      count = newCount;
      done += size;
      if (count >= ordinals.length / 2 || done == boundIds.size()) {
        if (!sink.accept(ordinals, count)) {
          return;
        }
        count = 0;
      }
    }
  }

  /** Passes on the ordinals in start..end that are among the bound ids and pass the test. */
  final void scanEachDocument(
      int start, int end, boolean descending, IntPredicate test, BatchSink sink) {
    BatchSink tests =
        (ordinals, count) -> {
          context.recordWork(count);
          int matchCount = 0;
          for (int i = 0; i < count; i++) {
            if (test.test(ordinals[i])) {
              ordinals[matchCount++] = ordinals[i];
            }
          }
          return sink.accept(ordinals, matchCount);
        };
    IdList boundIds = getIds(start, end);
    if (boundIds == null) {
      scanAll(start, end, descending, tests);
    } else {
      scanIds(boundIds, start, end, descending, tests);
    }
  }

  /** Passes on every ordinal in start..end. */
  static void scanAll(int start, int end, boolean descending, BatchSink sink) {
    int[] ordinals = new int[BatchSink.BATCH_SIZE];
    for (int done = 0; done < end - start; done += ordinals.length) {
      int count = Math.min(ordinals.length, end - start - done);
      for (int i = 0; i < count; i++) {
        ordinals[i] = descending ? end - 1 - done - i : start + done + i;
      }
      if (!sink.accept(ordinals, count)) {
        return;
      }
    }
  }

  /** Moves the ordinals whose ids are among boundIds to the front, and returns their count. */
  final int filterByIds(IdList boundIds, int[] ordinals, int count) {
    if (count == 0) {
      return 0;
    }
    boolean descending = ordinals[0] > ordinals[count - 1];
    IntArrays.reverse(ordinals, 0, descending ? count : 0);
    IdList batchIds = source.getIds(ordinals, count);
    int matchCount = 0;
    int index = boundIds.findLowerBound(batchIds.getFirst());
    for (int i = 0; i < count; i++) {
      index = boundIds.advance(index, batchIds, i);
      if (index < boundIds.size() && boundIds.compare(index, batchIds, i) == 0) {
        ordinals[matchCount++] = ordinals[i];
      }
    }
    IntArrays.reverse(ordinals, 0, descending ? matchCount : 0);
    return matchCount;
  }
}
