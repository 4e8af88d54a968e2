package io.docfed.mediator.fetch;

import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.List;
import java.util.stream.Collectors;

/** Text and sizes of subqueries, for EXPLAIN and for admission. */
public final class SubqueryDescriptions {
  private SubqueryDescriptions() {}

  public static String describe(List<Atom> atoms) {
    return atoms.stream().map(Atom::toString).collect(Collectors.joining(" AND "));
  }

  static String describe(Subquery<?> subquery) {
    return switch (subquery) {
      case Subquery.Find find ->
          "find "
              + describe(find.selection())
              + " order by "
              + find.order()
              + " limit "
              + find.limit()
              + find.outputs().stream()
                  .map(output -> ", " + describe(output))
                  .collect(Collectors.joining());
      case Subquery.Fetch fetch ->
          fetch.projections().stream()
              .map(projection -> projection.atom() + " " + projection.fields())
              .collect(Collectors.joining(", ", "fetch ", " for " + fetch.ids().size() + " ids"));
      case Subquery.FindAny any ->
          any.listFinds().stream()
              .map(SubqueryDescriptions::describe)
              .collect(Collectors.joining(" or "));
      case Subquery.FetchChunk chunk -> describe(chunk.fetch()) + " from byte " + chunk.offset();
      case Subquery.Aggregate aggregate ->
          "aggregate " + aggregate.grouping() + " of " + describe(aggregate.selection());
      case Subquery.Count count -> "count " + describe(count.selection());
      case Subquery.Bounds bounds -> "id bounds of " + describe(bounds.selection());
      case Subquery.Statistics _ -> "statistics";
    };
  }

  private static String describe(Selection selection) {
    return (selection.atoms().isEmpty() ? "documents" : describe(selection.atoms()))
        + (selection.ids() == null ? "" : " among " + selection.ids().size() + " ids")
        + (selection.range().isAll() ? "" : " within " + selection.range());
  }

  private static String describe(Output output) {
    return switch (output) {
      case Output.HeaderValue value -> "with " + value.field();
      case Output.ItemCount count -> "with count of " + count.atom();
      case Output.ItemSum sum -> "with sum(" + sum.field() + ") of " + sum.atom();
    };
  }

  static int countBoundIds(Subquery<?> subquery) {
    IdList ids =
        switch (subquery) {
          case Subquery.Find find -> find.selection().ids();
          case Subquery.Fetch fetch -> fetch.ids();
          default -> null;
        };
    return ids == null ? 0 : ids.size();
  }

  static int countDocuments(Object result) {
    return switch (result) {
      case FindResult find -> find.ids().size();
      case FetchResult fetch -> fetch.getIds().size();
      default -> 1;
    };
  }
}
