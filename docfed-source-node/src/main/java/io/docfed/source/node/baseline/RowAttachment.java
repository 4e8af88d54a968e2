package io.docfed.source.node.baseline;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.source.client.StatusReason;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of an added external shard visible, by committing an import that stages nothing.
 * The log's state machine therefore rejects it after a create that its id check has not seen, and
 * rejects every amendment and import that read the sources before it. Used by one thread.
 */
public final class RowAttachment {
  private static final String IMPORT_ID_PREFIX = "attach-";

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final PartitionCheck check;

  /** The snapshot at which the current pass of the id check began. */
  private @Nullable Snapshot checkedSnapshot;

  private boolean hasPassed;

  public RowAttachment(Federation federation, Shard shard, CommitLog log, PartitionCheck check) {
    this.federation = federation;
    this.shard = shard;
    this.log = log;
    this.check = check;
  }

  /** Throws failure unless it is the log's rejection of an import. */
  static void throwUnlessRejection(DocfedException failure) {
    if (failure.getCode() != ErrorCode.ALREADY_EXISTS
        && failure.getCode() != ErrorCode.VERSION_CONFLICT) {
      throw failure;
    }
  }

  /** Returns whether the source may have rows from before its shards' first commits. */
  public static boolean isNeeded(Source source, List<String> initialSourceNames) {
    return source.store().getProperties().hasExternalDatabase()
        && !initialSourceNames.contains(source.name());
  }

  /** Returns why the shard's ids have not passed the check, or null if they have. */
  public @Nullable StatusReason checkIds(Snapshot snapshot, Deadline deadline) {
    checkedSnapshot = Objects.requireNonNullElse(checkedSnapshot, snapshot);
    try {
      StatusReason problem =
          hasPassed || !check.isNeeded() ? null : check.findMisplacedId(snapshot, deadline);
      hasPassed = problem == null;
      return problem;
    } catch (DocfedException e) {
      return PartitionValidator.describeFailure(e);
    }
  }

  /**
   * Returns a shard that must be attached before this one, or null. The shards that decide which
   * documents exist come last, so that no document appears without its other fragments.
   */
  public @Nullable Shard findPrerequisite(Snapshot snapshot, List<String> initialSourceNames) {
    List<Source> roots = federation.getRootGroup().sources();
    return federation.getShards().stream()
        .filter(other -> roots.contains(shard.source()) && !roots.contains(other.source()))
        .filter(
            other ->
                isNeeded(other.source(), initialSourceNames) && snapshot.getLastCommit(other) == 0)
        .findFirst()
        .orElse(null);
  }

  /** Returns false if a create or an import since {@link #checkIds} requires another check. */
  public boolean tryCommit(Snapshot snapshot, Deadline deadline) {
    try {
      var _ =
          log.commitBaseline(
              IMPORT_ID_PREFIX + shard.getName(),
              Objects.requireNonNull(checkedSnapshot).number(),
              shard.getName(),
              new byte[0],
              IdRange.ALL,
              id -> check.collidesWith(id, snapshot, deadline),
              deadline);
      return true;
    } catch (DocfedException e) {
      throwUnlessRejection(e);
      checkedSnapshot = null;
      hasPassed = false;
      check.restartPass();
      return false;
    }
  }
}
