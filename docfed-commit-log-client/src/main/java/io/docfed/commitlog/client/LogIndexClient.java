package io.docfed.commitlog.client;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.LogIndex;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the queries of {@link LogIndex} to a leader that has every commit this client has seen. */
record LogIndexClient(LogConnection connection, CommitDecoder decoder, HeadTracker tracker)
    implements LogIndex {
  @Override
  public ChangedDocuments readTransaction(long number, Deadline deadline) {
    return connection.query(new Query.TransactionDocuments(number), number, deadline);
  }

  @Override
  public long findSnapshotAt(Instant time, Deadline deadline) {
    return connection.query(
        new Query.SnapshotAt(Math.max(0, time.toEpochMilli())),
        connection.readHead(deadline).position().number(),
        deadline);
  }

  @Override
  public List<Commit.Import> listImports(DocumentId id, long afterNumber, Deadline deadline) {
    return listCommits(id, afterNumber, Commit.Import.class, deadline);
  }

  @Override
  public List<Commit.Baseline> listBaselines(long afterNumber, Deadline deadline) {
    return listCommits(null, afterNumber, Commit.Baseline.class, deadline);
  }

  private <C> List<C> listCommits(
      @Nullable DocumentId id, long afterNumber, Class<C> type, Deadline deadline) {
    return connection
        .query(
            new Query.BulkChanges(id, afterNumber),
            tracker.getCoveredHead().position().number(),
            deadline)
        .stream()
        .map(record -> type.cast(decoder.decodeRecord(record)))
        .toList();
  }
}
