package io.docfed.source.node.apply;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;

/**
 * The commits that wait behind one that the store refuses. Reads combine them with the store, as
 * they do during a large commit.
 *
 * @param end the log's position up to which commits is complete
 */
public record Backlog(PendingCommits commits, LogPosition end) {
  /** Adds the page that follows {@link #end}, up to the first commit that does not fit. */
  Backlog addPage(CommitPage page) {
    LogPosition next = end;
    for (Commit commit : page.commits()) {
      if (!commits.tryAdd(commit)) {
        return new Backlog(commits, next);
      }
      next = commit.position();
    }
    return new Backlog(commits, page.position());
  }
}
