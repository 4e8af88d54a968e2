package io.docfed.mediator.search;

import com.google.common.math.LongMath;
import io.docfed.mediator.fetch.SubqueryRunner;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.planner.rewrite.SearchPlan.Branch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One shard's matches of a lookup, read in identity order. What a window does not use stays
 * buffered, so no id is sent twice, and a shard without further matches is not asked again.
 */
final class ShardListing {
  /** A part's range is sized for half of its limit, so that few parts end early. */
  private static final int EXPECTED_IDS_PER_PART = Subquery.MAX_IDS / 2;

  private static final int MIN_SPACING_SAMPLE_SIZE = 1024;

  private final Shard shard;
  private final Branch branch;

  /** The range in which ids has every match, or null before the first reply. */
  private @Nullable IdRange covered;

  private IdList ids = IdList.EMPTY;

  /** Whether a reply or a failure has arrived that no window has used yet. */
  private boolean isUnused;

  private boolean isUnreachable;

  /** The mean difference between the numeric ids of the last large reply, or 0. */
  private double idSpacing;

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
    int partLimit = Math.min(requestedCount, Subquery.MAX_IDS);
    Order order = descending ? Order.IDENTITY_DESCENDING : Order.IDENTITY_ASCENDING;
    List<IdRange> parts = splitRange(remainder, descending, requestedCount);
    List<@Nullable FindResult> results = new ArrayList<>(parts.size());
    for (IdRange part : parts) {
      batch.add(
          new SubqueryRunner.Call<>(
              shard,
              new Subquery.Find(
                  new Selection(part, null, branch.pushedAtoms()), order, partLimit, List.of())),
          result -> {
            results.add(result);
            if (results.size() == parts.size()) {
              addResults(results, partLimit, range, descending, retainedIds);
            }
          });
    }
  }

  /**
   * Returns consecutive parts of the range, which the shard lists concurrently because one subquery
   * cannot return idCount ids. The last one has the rest of the range.
   */
  private List<IdRange> splitRange(IdRange range, boolean descending, int idCount) {
    List<IdRange> parts = new ArrayList<>();
    IdRange rest = range;
    int partCount =
        idCount > Subquery.MAX_IDS && idSpacing > 0 ? idCount / EXPECTED_IDS_PER_PART - 1 : 1;
    long width = (long) (idSpacing * EXPECTED_IDS_PER_PART);
    while (parts.size() < partCount - 1
        && (descending ? rest.end() : rest.start()) instanceof DocumentId.Numeric(long edge)) {
      DocumentId boundary =
          DocumentId.of(
              descending
                  ? Math.max(0, LongMath.saturatedSubtract(edge, width))
                  : LongMath.saturatedAdd(edge, width));
      IdRange lower = rest.intersect(IdRange.below(boundary));
      IdRange upper = rest.intersect(IdRange.atLeast(boundary));
      if (lower.isEmpty() || upper.isEmpty()) {
        break;
      }
      parts.add(descending ? upper : lower);
      rest = descending ? lower : upper;
    }
    parts.add(rest);
    return parts;
  }

  /** Uses the parts up to the first that has reached its limit. */
  private void addResults(
      List<@Nullable FindResult> results,
      int partLimit,
      IdRange range,
      boolean descending,
      IdList retainedIds) {
    isUnused = true;
    isUnreachable = results.contains(null);
    if (isUnreachable) {
      return;
    }
    List<IdList> lists = new ArrayList<>(List.of(retainedIds));
    covered = range;
    for (FindResult result : results) {
      IdList received = Objects.requireNonNull(result).ids();
      lists.add(received);
      if (received.size() >= MIN_SPACING_SAMPLE_SIZE && !received.isText()) {
        idSpacing =
            ((double) received.getLong(received.size() - 1) - (double) received.getLong(0))
                / received.size();
      }
      if (received.size() >= partLimit) {
        covered =
            descending
                ? range.intersect(IdRange.atLeast(received.getFirst()))
                : new IdRange(range.start(), received.getRange().end());
        break;
      }
    }
    ids = IdList.unionAll(lists);
  }
}
