package io.docfed.source.node.read;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.List;

/** The ids of the documents on which a subquery's answer can depend. */
public record SubqueryIds(List<Selection> selections) {
  public static SubqueryIds of(Subquery<?> subquery) {
    return new SubqueryIds(
        switch (subquery) {
          case Subquery.Find find -> List.of(find.selection());
          case Subquery.Aggregate aggregate -> List.of(aggregate.selection());
          case Subquery.Count(Selection selection) -> List.of(selection);
          case Subquery.Bounds(Selection selection) -> List.of(selection);
          case Subquery.Fetch fetch -> List.of(Selection.of().withIds(fetch.ids()));
          case Subquery.FetchChunk chunk -> List.of(Selection.of().withIds(chunk.fetch().ids()));
          case Subquery.FindAny any ->
              any.listFinds().stream().map(Subquery.Find::selection).toList();
          case Subquery.Statistics _ -> List.of();
        });
  }

  public boolean containsId(DocumentId id) {
    for (Selection selection : selections) {
      IdList ids = selection.ids();
      if (selection.range().contains(id) && (ids == null || ids.contains(id))) {
        return true;
      }
    }
    return false;
  }

  public boolean containsAnyId(IdList candidates) {
    for (Selection selection : selections) {
      IdList overlap = candidates.within(selection.range());
      IdList ids = selection.ids();
      if (!(ids == null ? overlap : ids.intersect(overlap)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  public boolean overlapsRange(IdRange range) {
    for (Selection selection : selections) {
      IdRange overlap = selection.range().intersect(range);
      IdList ids = selection.ids();
      if (!overlap.isEmpty() && (ids == null || !ids.within(overlap).isEmpty())) {
        return true;
      }
    }
    return false;
  }
}
