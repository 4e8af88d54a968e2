package io.docfed.view;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.List;

/**
 * The rows and the coverage of one view in one id range at one snapshot. The slices stay readable
 * until it is closed.
 *
 * @param slices in ascending id order. With uncoveredRanges they partition the requested range
 * @param uncoveredRanges ascending and not adjacent
 * @param uncoveredIds documents inside the slices' ranges that the view cannot answer for. No slice
 *     returns or counts one of them
 */
public record ViewRead(List<PinnedSlice> slices, List<IdRange> uncoveredRanges, IdList uncoveredIds)
    implements AutoCloseable {
  public static ViewRead createUncovered(IdRange range) {
    return new ViewRead(List.of(), range.isEmpty() ? List.of() : List.of(range), IdList.EMPTY);
  }

  @Override
  public void close() {
    slices.forEach(PinnedSlice::close);
  }
}
