package io.docfed.source.node.read;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.wire.IdConflict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Ids of a read-only shard that belong to another partition or shard. It is unknown which rows are
 * the document, so a subquery whose result has such an id fails. Immutable.
 *
 * @param idsByHolder the key is a phrase, such as "is a document of source north"
 */
public record IdConflicts(Map<String, IdList> idsByHolder) {
  public static final IdConflicts NONE = new IdConflicts(Map.of());

  /** Further ids of one holder are left to the mediators' own comparison. */
  private static final int MAX_ID_COUNT = 1 << 20;

  public boolean isEmpty() {
    return idsByHolder.isEmpty();
  }

  public IdConflicts add(String holder, IdList ids) {
    if (ids.isEmpty()) {
      return this;
    }
    Map<String, IdList> all = new LinkedHashMap<>(idsByHolder);
    all.merge(holder, ids, (known, added) -> known.union(added).limit(MAX_ID_COUNT, true));
    return new IdConflicts(all);
  }

  public IdConflicts union(IdConflicts other) {
    IdConflicts all = this;
    for (Map.Entry<String, IdList> entry : other.idsByHolder.entrySet()) {
      all = all.add(entry.getKey(), entry.getValue());
    }
    return all;
  }

  public IdList listIds() {
    return isEmpty() ? IdList.EMPTY : IdList.unionAll(List.copyOf(idsByHolder.values()));
  }

  /** Returns the reason that a node reports, which names the first id. There must be one. */
  public String describe(String identityName) {
    Map.Entry<String, IdList> first = idsByHolder.entrySet().iterator().next();
    int otherCount = listIds().size() - 1;
    return "%s%s %s, which %s%s"
        .formatted(
            "it has rows with ",
            identityName,
            first.getValue().getFirst(),
            first.getKey(),
            otherCount == 0 ? "" : ", and " + otherCount + " more such ids");
  }

  /** Returns the ids that the subquery's result has, or some of those that it counts. */
  List<IdConflict> findInResult(
      Source source,
      Subquery<?> subquery,
      Object result,
      Function<Subquery.Find, FindResult> store) {
    List<IdConflict> found = new ArrayList<>();
    idsByHolder.forEach(
        (holder, ids) -> {
          IdList usedIds =
              switch (subquery) {
                case Subquery.Find _, Subquery.FindAny _ ->
                    ((FindResult) result).ids().intersect(ids);
                case Subquery.Fetch _ -> ((FetchResult) result).getIdsWithRows().intersect(ids);
                case Subquery.Aggregate aggregate ->
                    findSelectedId(aggregate.selection(), ids, store);
                case Subquery.Count(Selection selection) -> findSelectedId(selection, ids, store);
                default -> IdList.EMPTY;
              };
          if (!usedIds.isEmpty()) {
            found.add(
                new IdConflict(
                    "source %s has rows with an id that %s".formatted(source, holder), usedIds));
          }
        });
    return found;
  }

  private static IdList findSelectedId(
      Selection selection, IdList ids, Function<Subquery.Find, FindResult> store) {
    IdList candidates = selection.ids() == null ? ids : selection.ids().intersect(ids);
    return candidates.within(selection.range()).partition(Subquery.MAX_IDS).stream()
        .map(
            batch ->
                store
                    .apply(
                        new Subquery.Find(
                            selection.withIds(batch), Order.IDENTITY_ASCENDING, 1, List.of()))
                    .ids())
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElse(IdList.EMPTY);
  }
}
