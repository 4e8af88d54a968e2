package io.docfed.commitlog;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.time.Instant;
import java.util.List;

/** Finds commits by other keys than their numbers. Methods fail as those of {@link CommitLog}. */
public interface LogIndex {
  /** The most commits that one call returns. */
  int MAX_COMMIT_COUNT = 1000;

  /** The documents of a transaction, and the snapshot before it. */
  record ChangedDocuments(IdList ids, long previousSnapshot) {}

  /** The number must be that of a {@link Commit.Transaction}. */
  ChangedDocuments readTransaction(long number, Deadline deadline);

  /** Returns the last commit whose time is not after the given one, or 0. */
  long findSnapshotAt(Instant time, Deadline deadline);

  /** Returns the first imports above afterNumber whose bounds contain the id, without manifests. */
  List<Commit.Import> listImports(DocumentId id, long afterNumber, Deadline deadline);

  /** Returns the first baselines above afterNumber, without their manifests. */
  List<Commit.Baseline> listBaselines(long afterNumber, Deadline deadline);
}
