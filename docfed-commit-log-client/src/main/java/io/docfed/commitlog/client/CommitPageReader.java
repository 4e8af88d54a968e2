package io.docfed.commitlog.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.rpc.DefinitionBinding;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
    tracker.getBinding().reportCommit(page.headNumber());
    awaitBinding(page.definitionVersion(), deadline);
    return new CommitPage(
        Streams.zip(
                page.records().stream(),
                page.otherShardNames().stream(),
                (record, names) ->
                    selectOwnIds(decoder.decodeRecord(record), query.shardName())
                        .withOtherShardNames(Set.copyOf(names)))
            .toList(),
        page.end(),
        page.horizon(),
        page.headNumber());
  }

  /** An ancestor's commit stays in the page even without a change, because snapshots name it. */
  private Commit selectOwnIds(Commit commit, @Nullable String shardName) {
    if (shardName == null || ShardLineage.findParentName(shardName) == null) {
      return commit;
    }
    Shard shard = tracker.getShard(shardName);
    List<Commit.Amendment> amendments =
        commit.amendments().stream()
            .filter(amendment -> shard.inheritsId(amendment.documentId()))
            .toList();
    return switch (commit) {
      case Commit.Transaction _ ->
          new Commit.Transaction(commit.position(), commit.time(), amendments);
      case Commit.Capture capture ->
          new Commit.Capture(commit.position(), commit.time(), capture.sourceName(), amendments);
      case Commit.BulkCapture capture ->
          new Commit.BulkCapture(
              commit.position(),
              commit.time(),
              capture.sourceName(),
              capture.idBounds(),
              Iterables.filter(capture.changes(), part -> shard.inheritsId(part.change().id())));
      case Commit.Import _, Commit.Baseline _, Commit.Fence _, Commit.DefinitionChange _ -> commit;
    };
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
