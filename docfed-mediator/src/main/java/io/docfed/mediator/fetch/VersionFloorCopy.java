package io.docfed.mediator.fetch;

import io.docfed.model.catalog.Source;
import io.docfed.model.subquery.Subquery;
import java.util.function.Supplier;

/** A view whose headers are returned with no {@code _version} below {@code floor}. */
public record VersionFloorCopy(RowCopies.Copy copy, long floor) implements RowCopies.Copy {
  /** Returns {@code copies} itself if {@code floor} is 0. */
  public static RowCopies wrap(RowCopies copies, long floor) {
    if (floor == 0 || copies.equals(RowCopies.NONE)) {
      return copies;
    }
    return projections -> {
      RowCopies.Copy found = copies.findCopy(projections);
      return found == null ? null : new VersionFloorCopy(found, floor);
    };
  }

  @Override
  public Source getSource() {
    return copy.getSource();
  }

  @Override
  public Supplier<RowCopies.Rows> startFetch(Subquery.Fetch fetch) {
    Supplier<RowCopies.Rows> pending = copy.startFetch(fetch);
    return () -> {
      RowCopies.Rows rows = pending.get();
      return new RowCopies.Rows(
          rows.results().stream()
              .map(result -> ResultVersions.applyFloor(fetch, result, floor))
              .toList(),
          rows.uncoveredIds());
    };
  }
}
