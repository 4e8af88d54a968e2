package io.docfed.source.node.recovery;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.DocumentId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves that each commit is at all of its shards or at none, once the databases that are newer
 * than the surviving log are kept, and all other shards have applied that log.
 *
 * <p>Each shard applies its commits in order. So two shards agree if their last shared commit is
 * the same. See journal/recovery-from-databases.md.
 */
public final class AgreementCheck {
  /** No log has this many commits between two restores, and a restore skips far more numbers. */
  static final long MAX_COMMITS_WITHOUT_RESTORE = 1L << 36;

  private final SurvivingLog log;
  private final Map<String, DatabaseState> newerDatabases = new HashMap<>();
  private final List<Doubt> doubts = new ArrayList<>();

  private AgreementCheck(SurvivingLog log) {
    this.log = log;
  }

  /**
   * Returns no doubt only if the shards agree.
   *
   * @param shardNames the shards to compare. One without an element in databases has just the log
   */
  public static List<Doubt> listDoubts(
      SurvivingLog log, List<String> shardNames, Collection<DatabaseState> databases) {
    AgreementCheck check = new AgreementCheck(log);
    for (DatabaseState database : databases) {
      if (database.isNewerThan(log)) {
        check.newerDatabases.put(database.shardName(), database);
      }
    }
    for (DatabaseState database : databases) {
      check.checkPreparedAmendments(database);
      if (check.newerDatabases.containsKey(database.shardName())) {
        check.checkNewerDatabase(database, shardNames);
      }
    }
    return check.doubts;
  }

  /** An amendment of the document after the prepare's snapshot is that one, or has aborted it. */
  private void checkPreparedAmendments(DatabaseState database) {
    List<DocumentId> ids =
        database.preparedSnapshots().entrySet().stream()
            .filter(prepared -> log.findLastAmendment(prepared.getKey()) <= prepared.getValue())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (!ids.isEmpty()) {
      doubts.add(new Doubt.PreparedAmendments(database.shardName(), ids));
    }
  }

  private void checkNewerDatabase(DatabaseState database, List<String> shardNames) {
    String name = database.shardName();
    if (database.partialCommit() != 0) {
      doubts.add(
          new Doubt.PartialCommit(name, database.partialCommit(), database.position().number()));
    }
    long lastNumber = Math.max(database.position().number(), database.partialCommit());
    long lead = lastNumber - log.getHeadNumber();
    if (log.getHeadNumber() != 0 && (lead <= 0 || lead > MAX_COMMITS_WITHOUT_RESTORE)) {
      doubts.add(new Doubt.OtherHistory(name, lastNumber));
    }
    for (String otherName : shardNames) {
      Doubt doubt = otherName.equals(name) ? null : findDoubt(database, otherName);
      if (doubt != null) {
        doubts.add(doubt);
      }
    }
  }

  /** Returns null if the other shard has its part of every commit that the database holds. */
  private @Nullable Doubt findDoubt(DatabaseState database, String otherName) {
    String name = database.shardName();
    DatabaseState other = newerDatabases.get(otherName);
    LogPosition shared = database.sharedCommits().get(otherName);
    if (shared == null) {
      long otherNumber = other == null ? log.getHeadNumber() : other.position().number();
      return database.startNumber() <= otherNumber
          ? null
          : new Doubt.UnrecordedCommits(name, otherName, database.startNumber(), otherNumber);
    }
    if (other == null) {
      return log.containsPosition(shared)
          ? null
          : new Doubt.MissingPart(name, otherName, shared.number(), log.getHeadNumber());
    }
    LogPosition counterpart = other.sharedCommits().get(name);
    // A later counterpart is a doubt about the other database.
    boolean hasPart =
        counterpart == null
            ? shared.number() <= other.startNumber()
            : shared.equals(counterpart) || shared.number() < counterpart.number();
    return hasPart
        ? null
        : new Doubt.MissingPart(name, otherName, shared.number(), other.position().number());
  }
}
