package io.docfed.commitlog.client;

import com.google.common.collect.Streams;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.rpc.DefinitionBinding;
import java.util.Set;

/** Reads a follower's pages, and checks them against its position and its definition. */
record CommitPageReader(
    CommitLog log, LogConnection connection, CommitDecoder decoder, HeadTracker tracker) {
  CommitPage readPage(Query.Commits query, Deadline deadline) {
    LogPosition after = query.after();
    Query.Commits.Page page = connection.query(query, 0, deadline);
    if (page.headNumber() < after.number()) {
      // A deposed leader is behind too: only a quorum read can show that the log itself is.
      long headNumber = log.readHead(deadline).snapshot().number();
      if (headNumber < after.number()) {
        throw new LogDivergedException(after, headNumber);
      }
      page = connection.query(query, after.number(), deadline);
    }
    if (after.number() < page.oldestPosition()) {
      throw new CommitsExpiredException(after.number(), page.oldestPosition());
    }
    if (page.end() == null) {
      throw new LogDivergedException(after, page.headNumber());
    }
    awaitBinding(page.definitionVersion(), deadline);
    return new CommitPage(
        Streams.zip(
                page.records().stream(),
                page.otherShardNames().stream(),
                (record, names) ->
                    decoder.decodeRecord(record).withOtherShardNames(Set.copyOf(names)))
            .toList(),
        page.end(),
        page.horizon(),
        page.headNumber());
  }

  /** A follower whose node is unaffected by a new definition goes on within milliseconds. */
  private void awaitBinding(long activeVersion, Deadline deadline) {
    DefinitionBinding binding = tracker.getBinding();
    if (binding.covers(activeVersion) || tracker.awaitAdvance(activeVersion, deadline)) {
      return;
    }
    binding.reportChange(activeVersion);
    Deadline.afterMillis(Query.POLL_MILLIS)
        .pollUntil(() -> binding.covers(activeVersion) || deadline.isExpired());
    binding.checkCovers(activeVersion);
  }
}
