package io.docfed.view.storage;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.view.PinnedSlice;
import io.docfed.view.SliceUnavailableException;
import io.docfed.view.summary.SliceSummary;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A slice at one version, with a reference to it. */
record SliceReader(Slice slice, IdRange range, long version) implements PinnedSlice {
  @Override
  public IdRange getRange() {
    return range;
  }

  @Override
  public SourceStatistics getStatistics() {
    return slice.getStatistics();
  }

  @Override
  public SliceSummary getSummary() {
    return slice.getSummary();
  }

  @Override
  public <R> R execute(Subquery<R> subquery, Deadline deadline) {
    return executeWithPrefilter(subquery, null, deadline);
  }

  @Override
  public <R> R executeWithPrefilter(
      Subquery<R> subquery, @Nullable HeaderPrefilter prefilter, Deadline deadline) {
    try {
      return slice.execute(subquery, version, prefilter, deadline);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
        throw e;
      }
      throw new SliceUnavailableException("the snapshot has expired in " + slice, e);
    } catch (UncheckedIOException e) {
      slice.discard(e.toString());
      throw new SliceUnavailableException(slice + " is damaged", e);
    }
  }

  @Override
  public void close() {
    slice.release();
  }
}
