package io.docfed.view.query;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.cost.SourceStatistics;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.view.PinnedSlice;
import io.docfed.view.summary.SliceSummary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Part of a slice's range, so that several cores share one slice. The slice's read closes it. */
record SlicePart(PinnedSlice slice, IdRange range) implements PinnedSlice {
  private static final int DOCUMENTS_PER_PART = 1 << 19;

  static List<PinnedSlice> split(PinnedSlice slice) {
    return split(slice, DOCUMENTS_PER_PART);
  }

  /** Returns ascending parts that cover the slice's range. Text ids are not divided. */
  static List<PinnedSlice> split(PinnedSlice slice, long documentsPerPart) {
    SourceStatistics statistics = slice.getStatistics();
    int partCount = (int) (statistics.getDocumentCount() / documentsPerPart);
    if (partCount < 2
        || !(statistics.getIdRange()
            instanceof IdRange(DocumentId.Numeric(long first), DocumentId.Numeric(long end)))) {
      return List.of(slice);
    }
    List<PinnedSlice> parts = new ArrayList<>(partCount);
    DocumentId start = null;
    for (int number = 1; number <= partCount; number++) {
      DocumentId next =
          number == partCount ? null : DocumentId.of(first + (end - first) / partCount * number);
      IdRange range = slice.getRange().intersect(new IdRange(start, next));
      if (!range.isEmpty()) {
        parts.add(new SlicePart(slice, range));
      }
      start = next;
    }
    return parts;
  }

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
    return slice.execute(subquery, deadline);
  }

  @Override
  public <R> R executeWithPrefilter(
      Subquery<R> subquery, @Nullable HeaderPrefilter prefilter, Deadline deadline) {
    return slice.executeWithPrefilter(subquery, prefilter, deadline);
  }

  @Override
  public void close() {}
}
