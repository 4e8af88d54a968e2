package io.docfed.view.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.view.PinnedSlice;
import io.docfed.view.SliceUnavailableException;
import io.docfed.view.ViewRead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs one call's work on each slice, and collects the ranges of the slices that fail. */
final class SliceVisitor {
  private final Thread caller = Thread.currentThread();
  private final QueryContext context;
  private final Runnable checkpoint;
  private final List<IdRange> failedRanges = new ArrayList<>(0);

  /** The checkpoint runs on the calling thread before each slice, and may block or throw. */
  SliceVisitor(QueryContext context, Runnable checkpoint) {
    this.context = context;
    this.checkpoint = checkpoint;
  }

  QueryContext getContext() {
    return context;
  }

  /**
   * Runs work that has no effect unless it completes. An expression's error makes the slice
   * uncovered too: it may come from a document that the sources would never evaluate, and they
   * raise it again otherwise.
   */
  void visit(PinnedSlice slice, Runnable work) {
    context.deadline().check();
    if (Thread.currentThread().equals(caller)) {
      checkpoint.run();
    }
    try {
      work.run();
    } catch (SliceUnavailableException _) {
      addFailure(slice);
    } catch (DocfedException e) {
      if (e.code() != ErrorCode.INVALID_QUERY) {
        throw e;
      }
      addFailure(slice);
    }
  }

  private synchronized void addFailure(PinnedSlice slice) {
    failedRanges.add(slice.getRange());
  }

  synchronized <R> ViewResponse<R> createResponse(R result, ViewRead read) {
    if (failedRanges.isEmpty()) {
      return new ViewResponse<>(result, read.uncoveredRanges(), read.uncoveredIds());
    }
    IdList uncoveredIds = read.uncoveredIds();
    for (IdRange range : failedRanges) {
      uncoveredIds = uncoveredIds.subtract(uncoveredIds.within(range));
    }
    return new ViewResponse<>(
        result,
        Stream.concat(read.uncoveredRanges().stream(), failedRanges.stream()).toList(),
        uncoveredIds);
  }
}
