package io.docfed.view.follow;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.summary.HeaderBounds;
import io.docfed.view.summary.HeaderWrites;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the {@link HeaderWrites} of the id ranges that were requested, from the follower's
 * pages. With them a mediator keeps the bounds of a view shard valid through its amendments. Pages
 * come from one thread, and any thread may read.
 */
public final class HeaderWriteTracker {
  /** Each change of the layout leaves ranges behind. Forgetting one in use only costs a call. */
  private static final int MAX_RANGE_COUNT = 512;

  private final HeaderBounds emptyBounds;
  private final Map<IdRange, HeaderWrites> writesByRange = new ConcurrentHashMap<>();

  public HeaderWriteTracker(Federation federation) {
    emptyBounds = HeaderBounds.createEmpty(federation.getSchema().getHeader().getDeclaredFields());
  }

  /** The first call for a range starts to track it. */
  public HeaderWrites getWrites(IdRange range) {
    return writesByRange.computeIfAbsent(range, _ -> HeaderWrites.UNKNOWN);
  }

  boolean hasRanges() {
    return !writesByRange.isEmpty();
  }

  /** The page has the commits of all ids above {@code afterNumber}. It may repeat earlier ones. */
  public void addPage(long afterNumber, CommitPage page) {
    if (writesByRange.size() > MAX_RANGE_COUNT) {
      writesByRange.clear();
    }
    writesByRange.replaceAll((range, writes) -> addCommits(range, writes, afterNumber, page));
  }

  private HeaderWrites addCommits(
      IdRange range, HeaderWrites known, long pageStart, CommitPage page) {
    boolean isContiguous =
        known.afterNumber() <= known.throughNumber() && pageStart <= known.throughNumber();
    long afterNumber = isContiguous ? known.afterNumber() : pageStart;
    long throughNumber = isContiguous ? known.throughNumber() : pageStart;
    HeaderBounds bounds = isContiguous ? known.bounds() : emptyBounds;
    for (Commit commit : page.commits()) {
      if (commit.getNumber() > throughNumber) {
        HeaderBounds widened = tryAddCommit(bounds, commit, range);
        afterNumber = widened == null ? commit.getNumber() : afterNumber;
        bounds = widened == null ? emptyBounds : widened;
      }
    }
    return new HeaderWrites(afterNumber, Math.max(throughNumber, page.position().number()), bounds);
  }

  /** Returns null if the commit may give the range header values that it does not list. */
  private @Nullable HeaderBounds tryAddCommit(HeaderBounds known, Commit commit, IdRange range) {
    if (commit.changesUnlistedIds(ids -> IdRanges.overlap(ids, range))
        || commit instanceof Commit.Baseline
        || commit instanceof Commit.DefinitionChange) {
      return null;
    }
    HeaderBounds bounds = known;
    for (Commit.Amendment amendment : commit.amendments()) {
      if (bounds != null && range.contains(amendment.documentId())) {
        bounds =
            amendment.isChunked()
                ? null
                : tryAddChanges(bounds, amendment.changes(), commit instanceof Commit.Capture);
      }
    }
    return bounds;
  }

  private @Nullable HeaderBounds tryAddChanges(
      HeaderBounds known, Iterable<ShardChange> changes, boolean isCaptured) {
    HeaderBounds bounds = known;
    for (ShardChange change : changes) {
      for (RowChange row : change.change().rows()) {
        Row after = row.after();
        if (row.fragmentIndex() != Schema.HEADER_INDEX) {
          continue;
        }
        if (after != null) {
          bounds = bounds.addHeader(after);
        } else if (isCaptured) {
          // Another owner may hold a header with the same id, which becomes the visible one.
          return null;
        }
      }
    }
    return bounds;
  }
}
