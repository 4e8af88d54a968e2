package io.docfed.source.node.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.apply.ReplayBatch;
import io.docfed.source.node.apply.ShardCommits;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.rebaseline.ReplacedRows;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings a managed database up to the commit at which its mapping was replaced, if its node was
 * down before that. Two mappings were compared only at that commit, and may differ at an earlier
 * one.
 */
public record MissedMappings(
    Schema schema, Shard shard, Path directory, CommitLog log, SourceHistory history) {
  /**
   * Applies each missed amendment under the mapping of its own version. The node's store must be
   * closed.
   *
   * @return whether it has applied any
   */
  boolean tryReplay(Deadline deadline) {
    LogPosition start =
        ShardData.readLogPosition(StoreProvider.forSource(shard.source()), schema, shard);
    long lastCommit = log.readSnapshot(deadline).getLastCommit(shard);
    // At position 0, the log has not yet accepted the database's rows. No replay leads to a
    // rebaseline's rows.
    if (start.number() == 0
        || !log.containsPosition(start, deadline)
        || Iterables.any(
            new ShardCommits(log, shard, start, lastCommit, deadline),
            commit -> ReplacedRows.replacesRows(shard, commit))) {
      return false;
    }
    LogPosition position = start;
    for (Map.Entry<Long, SourceDefinition> version : history.earlierDefinitions().entrySet()) {
      long endNumber =
          requireNonNull(log.readDefinition(version.getKey() + 1, deadline)).getNumber();
      ShardCommits commits =
          new ShardCommits(log, shard, position, Math.min(lastCommit, endNumber), deadline);
      if (Iterables.any(
          commits,
          commit -> commit instanceof Commit.Import || commit instanceof Commit.Baseline)) {
        break;
      }
      if (Iterables.any(commits, Commit.DocumentChanges.class::isInstance)) {
        LogPosition end = tryReplayUnder(version.getValue(), commits, deadline);
        if (end == null) {
          break;
        }
        position = end;
      }
    }
    return !position.equals(start);
  }

  /** Returns the new position, or null if the database does not open under the definition. */
  private @Nullable LogPosition tryReplayUnder(
      SourceDefinition definition, ShardCommits commits, Deadline deadline) {
    Shard earlier = new MappingChange(definition, schema, shard, deadline).createRecordedShard();
    MappingCheck check =
        new MappingCheck(
            definition.schema(),
            earlier,
            directory,
            log,
            () -> history.earlierDefinitions().firstEntry().getValue());
    try (ShardStorage storage = new ShardStorage(definition.schema(), earlier, directory)) {
      storage.setOpenCheck(() -> check.checkMapping(deadline));
      storage.reopen();
      storage.recordMapping();
      for (Commit commit : Iterables.filter(commits, Commit.DocumentChanges.class)) {
        storage.run(ReplayBatch.collectPrefix(List.of(commit))::applyTo);
      }
      return storage.call(ShardData::readLogPosition);
    } catch (DocfedException e) {
      if (e instanceof ConfigException || e.getCode() == ErrorCode.SOURCE_ERROR) {
        return null;
      }
      throw e;
    }
  }
}
