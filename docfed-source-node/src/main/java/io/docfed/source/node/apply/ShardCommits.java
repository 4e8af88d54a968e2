package io.docfed.source.node.apply;

import com.google.common.collect.AbstractIterator;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The shard's commits after a position, up to lastCommit. Iteration reads them from the log a page
 * at a time, and blocks.
 *
 * @param lastCommit a commit of the shard, or 0
 */
public record ShardCommits(
    CommitLog log, Shard shard, LogPosition after, long lastCommit, Deadline deadline)
    implements Iterable<Commit> {
  @Override
  public Iterator<Commit> iterator() {
    return new AbstractIterator<>() {
      private LogPosition position = after;
      private Iterator<Commit> commits = Collections.emptyIterator();

      @Override
      protected @Nullable Commit computeNext() {
        while (!commits.hasNext() && position.number() < lastCommit) {
          CommitPage page = log.readCommits(shard.getName(), position, deadline);
          commits =
              page.commits().stream().filter(commit -> commit.getNumber() <= lastCommit).iterator();
          position = page.position();
        }
        return commits.hasNext() ? commits.next() : endOfData();
      }
    };
  }
}
