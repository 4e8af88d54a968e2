package io.docfed.view.query;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.view.summary.HeaderBounds;
import java.util.List;

/** The result for the covered ids of a call's range, and the rest, from one read. */
record ViewResponse<R>(R result, List<IdRange> uncoveredRanges, IdList uncoveredIds) {
  @SuppressWarnings("unchecked") // Each operation fixes its result type.
  static <R> ViewResponse<R> createUncovered(ViewOperation<R> operation, IdRange range) {
    Object result =
        switch (operation) {
          case ViewOperation.Aggregate _ -> new ViewOperation.Groups(List.of(), List.of());
          case ViewOperation.ReadBounds _ -> HeaderBounds.UNBOUNDED;
          case ViewOperation.Find _, ViewOperation.Fetch _ -> List.of();
        };

    return new ViewResponse<>((R) result, List.of(range), IdList.EMPTY);
  }
}
