package io.docfed.source.node.apply;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;

/**
 * The commits that wait behind one that the store refuses. For all other documents, the store is as
 * it would be after them.
 *
 * @param appliedCommit the store's position
 * @param end the log's position up to which ids is complete
 * @param ids the documents that those commits change
 */
public record Backlog(long appliedCommit, LogPosition end, IdList ids) {
  private static final int MAX_ID_COUNT = 100_000;

  static Backlog startAt(long appliedCommit, LogPosition position) {
    return new Backlog(appliedCommit, position, IdList.EMPTY);
  }

  /** Adds the page that follows {@link #end}, up to its first import, whose ids are unknown. */
  Backlog addPage(CommitPage page) {
    IdList.Builder added = new IdList.Builder(0);
    LogPosition next = end;
    for (Commit commit : page.commits()) {
      if (ids.size() >= MAX_ID_COUNT
          || !(commit instanceof Commit.DocumentChanges)
          || commit.changesUnlistedIds(_ -> true)) {
        return new Backlog(appliedCommit, next, ids.union(added.build()));
      }
      commit.amendments().forEach(amendment -> added.add(amendment.documentId()));
      next = commit.position();
    }
    return new Backlog(appliedCommit, page.position(), ids.union(added.build()));
  }

  /** Returns whether the store's position gives the answer of a snapshot with that last commit. */
  public boolean canAnswer(Subquery<?> subquery, long lastCommit) {
    return lastCommit <= end.number()
        && switch (subquery) {
          case Subquery.Find find -> excludesIds(find.selection());
          case Subquery.Count(Selection selection) -> excludesIds(selection);
          case Subquery.Bounds(Selection selection) -> excludesIds(selection);
          case Subquery.Fetch fetch -> excludesIds(Selection.of().withIds(fetch.ids()));
          case Subquery.Statistics _ -> true;
          default -> false;
        };
  }

  private boolean excludesIds(Selection selection) {
    IdList inRange = ids.within(selection.range());
    IdList selected = selection.ids();
    return inRange.isEmpty()
        || (selected != null && selected.subtract(inRange).size() == selected.size());
  }
}
