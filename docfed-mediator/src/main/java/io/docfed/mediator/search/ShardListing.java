package io.docfed.mediator.search;

import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.SearchPlan.Branch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One shard's matches of a lookup, read in identity order. What a window does not use stays
 * buffered, so no id is sent twice, and a shard without further matches is not asked again.
 */
final class ShardListing {
  private final Shard shard;
  private final Branch branch;

  /** The range in which ids has every match, or null before the first reply. */
  private @Nullable IdRange covered;

  private IdList ids = IdList.EMPTY;

  /** Whether a reply or a failure has arrived that no window has used yet. */
  private boolean isUnused;

  private boolean isUnreachable;

  ShardListing(Shard shard, Branch branch) {
    this.shard = shard;
    this.branch = branch;
  }

  Shard getShard() {
    return shard;
  }

  Branch getBranch() {
    return branch;
  }

  boolean isUnreachable() {
    return isUnreachable;
  }

  @Nullable IdRange getCoveredRange() {
    return covered;
  }

  /** Returns the buffered matches in the range. */
  IdList readIds(IdRange range) {
    isUnused = false;
    return ids.within(range);
  }

  /** Returns what follows the buffered leading part of the range, or null if that is all of it. */
  @Nullable IdRange findRemainder(IdRange range, boolean descending) {
    IdRange leading = covered == null ? null : covered.intersect(range);
    if (leading == null
        || leading.isEmpty()
        || !(descending
            ? Objects.equals(leading.end(), range.end())
            : Objects.equals(leading.start(), range.start()))) {
      return range;
    }
    if (leading.equals(range)) {
      return null;
    }
    return descending
        ? new IdRange(range.start(), leading.start())
        : new IdRange(leading.end(), range.end());
  }

  /** Asks for the range's first limit matches, unless half of them are buffered. */
  void request(IdRange range, boolean descending, int limit, CallBatch batch) {
    IdRange remainder = findRemainder(range, descending);
    boolean isContinued = !range.equals(remainder);
    IdList retainedIds = isContinued ? ids.within(range) : IdList.EMPTY;
    if (remainder == null
        || (isUnused && (isContinued || isUnreachable))
        || 2 * retainedIds.size() > limit) {
      isUnreachable &= !isContinued;
      return;
    }
    int requestedCount = limit - retainedIds.size();
    Order order = descending ? Order.IDENTITY_DESCENDING : Order.IDENTITY_ASCENDING;
    batch.add(
        new SubqueryRunner.Call<>(
            shard,
            new Subquery.Find(
                new Selection(remainder, null, branch.pushedAtoms()),
                order,
                requestedCount,
                List.of())),
        result -> {
          isUnused = true;
          isUnreachable = result == null;
          if (result != null) {
            IdList received = result.ids();
            ids = retainedIds.union(received);
            covered =
                received.size() < requestedCount
                    ? range
                    : descending
                        ? range.intersect(IdRange.atLeast(received.getFirst()))
                        : new IdRange(range.start(), received.getRange().end());
          }
        });
  }
}
