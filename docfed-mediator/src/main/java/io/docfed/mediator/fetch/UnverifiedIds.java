package io.docfed.mediator.fetch;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.List;

/**
 * Documents of a read-only partition whose ids an unreachable partition may hold too. Other
 * sources' rows with these ids may belong to that partition's documents, so they are unknown.
 */
public record UnverifiedIds(Source origin, IdList ids, List<Source> unreachablePartitions) {
  /**
   * Selects among ids whose headers the query has read. Sends nothing if all probes were answered.
   */
  public static List<UnverifiedIds> findAll(BindJoin bindJoin, IdList ids) {
    SubqueryRunner runner = bindJoin.runner();
    if (!runner.options().allowPartial()) {
      return List.of();
    }
    runner.finishIdCheck();
    List<UnverifiedIds> found = new ArrayList<>(0);
    for (Source origin : runner.federation().rootGroup().sources()) {
      if (!runner.getUnreachablePartitions(origin).isEmpty()) {
        found.add(
            new UnverifiedIds(
                origin,
                selectHeldIds(bindJoin, origin, ids),
                List.copyOf(runner.getUnreachablePartitions(origin))));
      }
    }
    return found;
  }

  /** Returns the ids whose header the source holds, or may hold. */
  private static IdList selectHeldIds(BindJoin bindJoin, Source source, IdList ids) {
    Selection headers = Selection.of(Atom.of(bindJoin.runner().federation().schema().header()));
    BindJoin.Answer<FindResult> answer =
        bindJoin.execute(
            new BindJoin.Request<>(
                ids,
                List.of(source),
                false,
                (_, routedIds) ->
                    new Subquery.Find(
                        headers.withIds(routedIds),
                        Order.IDENTITY_ASCENDING,
                        routedIds.size(),
                        List.of())));
    return answer.replies().stream()
        .map(reply -> reply.result().ids())
        .reduce(answer.getUnknownIds(), IdList::union);
  }

  /** Returns whether a source other than origin may hold these documents' rows of the target. */
  boolean needsOtherSource(FetchPlan.Target target) {
    return !(target.exclusive() && target.sources().contains(origin))
        && !target.sources().stream().allMatch(origin::equals);
  }
}
