package io.docfed.server.postgres;

import com.google.common.base.Ascii;
import io.docfed.mediator.read.Freshness;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.expression.SqlValues;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's current transaction. Outside a block it is implicit, and ends with the Query message
 * or at Sync. A write commits by itself, so a transaction only decides how long portals and
 * settings last, and whether its statements share a snapshot.
 */
final class Transaction {
  private static final int MAX_SAVEPOINT_COUNT = 10_000;
  private static final int MAX_NAME_LENGTH = 63;

  private static final int SAVEPOINT_BYTES = 224;
  private static final int SETTINGS_BYTES = 1280;

  private static final Set<String> RETRYABLE_STATES =
      Set.of("28P01", "HV00N", "40001", "53000", "57014", "58000", "58030", "72000");

  /** The totalBytes are the heap size of this savepoint and all earlier ones. */
  private record Savepoint(
      String name, SettingValues settings, long portalCount, long totalBytes) {}

  private final SessionSettings settings;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final MemoryReservation savepointMemory;
  private SettingValues settingsAtStart;
  private boolean inBlock;
  private boolean failed;
  private boolean hasRunQuery;
  private int committedWriteCount;

  /** Includes the write statements that found no document. */
  private int finishedWriteCount;

  private @Nullable Long snapshot;

  /** The live sources at that snapshot. One that was stale stays so for later statements. */
  private Freshness.@Nullable Mirrors mirrors;

  private @Nullable Instant startTime;

  /** Whether the last statement changed a setting for this transaction only. */
  private boolean endsWithLocalAssignment;

  Transaction(SessionSettings settings, MemoryReservation savepointMemory) {
    this.savepointMemory = savepointMemory;
    this.settings = settings;
    settingsAtStart = settings.getValues();
  }

  boolean isInBlock() {
    return inBlock;
  }

  /** Returns whether ending the implicit transaction now would make its last SET pointless. */
  boolean hasUnusedLocalAssignment() {
    return endsWithLocalAssignment;
  }

  /** Returns the status byte of ReadyForQuery. */
  char getStatus() {
    if (!inBlock) {
      return 'I';
    }
    return failed ? 'E' : 'T';
  }

  /** Turns the implicit transaction into a block. A null level keeps the current one. */
  void beginBlock(@Nullable String isolationLevel) {
    assign(
        SessionSettings.TRANSACTION_ISOLATION,
        isolationLevel != null ? isolationLevel : settings.getValues().getIsolationLevel(),
        true);
    inBlock = true;
    startTime = getStartTime();
  }

  /** Returns the value of now(): the time of BEGIN, or of an implicit transaction's first query. */
  Instant getStartTime() {
    if (startTime == null) {
      startTime = Instant.now();
    }
    return startTime;
  }

  /** Ends the transaction, starts an implicit one, and returns whether the former committed. */
  boolean end(boolean commit) {
    boolean commits = commit && !failed;
    settings.restore((commits ? settings.getValues() : settingsAtStart).dropLocalValues());
    settingsAtStart = settings.getValues();
    removeSavepointsFrom(0);
    inBlock = false;
    failed = false;
    hasRunQuery = false;
    committedWriteCount = 0;
    finishedWriteCount = 0;
    endsWithLocalAssignment = false;
    snapshot = null;
    mirrors = null;
    startTime = null;
    return commits;
  }

  /** Sets a parameter, or resets it if the value is null. */
  void assign(String name, @Nullable String value, boolean local) {
    boolean setsIsolation = Ascii.equalsIgnoreCase(name, SessionSettings.TRANSACTION_ISOLATION);
    if (setsIsolation
        && hasRunQuery
        && !settings.getValues().getIsolationLevel().equalsIgnoreCase(value)) {
      throw createTooLateError("SET TRANSACTION ISOLATION LEVEL");
    }
    settings.setValue(name, value, local || setsIsolation);
    endsWithLocalAssignment = local || setsIsolation;
  }

  void importSnapshot(long number) {
    if (hasRunQuery) {
      throw createTooLateError("SET TRANSACTION SNAPSHOT");
    }
    if (!sharesSnapshot()) {
      throw PostgresException.createUnsupported(
          "SET TRANSACTION SNAPSHOT at an isolation level below REPEATABLE READ");
    }
    assign(SessionSettings.SNAPSHOT, Long.toString(number), true);
    snapshot = number;
    hasRunQuery = true;
  }

  /** The session has created {@code portalCount} portals so far. */
  void addSavepoint(String name, long portalCount) {
    requireBlock("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a transaction holds at most " + MAX_SAVEPOINT_COUNT + " savepoints");
    }
    Savepoint last = savepoints.isEmpty() ? null : savepoints.getLast();
    SettingValues values = settings.getValues();
    long totalBytes = (last == null ? 0 : last.totalBytes()) + SAVEPOINT_BYTES;
    if (last != null && last.settings().equals(values)) {
      values = last.settings();
    } else {
      totalBytes += SETTINGS_BYTES;
    }
    savepointMemory.setByteCount(totalBytes);
    savepoints.add(new Savepoint(truncateName(name), values, portalCount, totalBytes));
  }

  void removeSavepointsFrom(int index) {
    savepoints.subList(index, savepoints.size()).clear();
    savepointMemory.setByteCount(savepoints.isEmpty() ? 0 : savepoints.getLast().totalBytes());
  }

  void releaseSavepoint(String name) {
    requireBlock("RELEASE SAVEPOINT");
    removeSavepointsFrom(getSavepointIndex(name));
  }

  /** Returns the number of portals that the session had created at the savepoint. */
  long rollBackToSavepoint(String name) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    removeSavepointsFrom(getSavepointIndex(name) + 1);
    settings.restore(savepoints.getLast().settings());
    failed = false;
    return savepoints.getLast().portalCount();
  }

  void requireBlock(String command) {
    if (!inBlock) {
      throw new PostgresException(
          PostgresException.NO_ACTIVE_TRANSACTION,
          command + " can only be used in transaction blocks");
    }
  }

  /** Consumes the chosen amendment id, also if the transaction fails later. */
  void recordWrite(boolean hasCommitted) {
    committedWriteCount += hasCommitted ? 1 : 0;
    finishedWriteCount++;
    setAmendmentId("");
  }

  /** The value outlasts a failure of the transaction. */
  void setAmendmentId(String amendmentId) {
    settings.setValue(SessionSettings.AMENDMENT_ID, amendmentId, false);
    settingsAtStart = settingsAtStart.withValue(SessionSettings.AMENDMENT_ID, amendmentId, false);
  }

  /** Returns the number of writes that PostgreSQL would undo with this transaction. */
  int getCommittedWriteCount() {
    return committedWriteCount;
  }

  /**
   * A client may assume that an error has undone the earlier statements of its batch, so no
   * SQLSTATE may then tell it to repeat them. A driver may send a long batch as several requests,
   * which look like unrelated ones.
   */
  DocfedException mentionCommittedWrites(DocfedException failure) {
    if (committedWriteCount == 0) {
      return failure;
    }
    String sqlState = PostgresException.getSqlState(failure);
    return new PostgresException(
        RETRYABLE_STATES.contains(sqlState) ? PostgresException.COMPLETION_UNKNOWN : sqlState,
        "%s (%d write statements of this request have committed, and stay so; if the driver has divided a batch into several requests, all statements of its earlier requests have too)"
            .formatted(failure.getMessage(), finishedWriteCount));
  }

  void recordFailure() {
    failed = true;
  }

  void checkUsable(Command command) {
    if (failed
        && !(command instanceof Command.End
            || command instanceof Command.RollbackToSavepoint
            || command instanceof Command.Empty)) {
      throw new PostgresException(
          PostgresException.IN_FAILED_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Records that a statement could observe the local settings. */
  void recordSettingsUse() {
    endsWithLocalAssignment = false;
  }

  /** Returns the snapshot that a statement with these settings reads, or null for the latest. */
  @Nullable Long findSnapshot(SettingValues values) {
    Long chosen = values.findSnapshot();
    return chosen != null ? chosen : snapshot;
  }

  /** Keeps the first statement's snapshot at REPEATABLE READ and SERIALIZABLE. */
  void recordSnapshot(long number, Freshness freshness) {
    hasRunQuery = true;
    if (snapshot == null && sharesSnapshot()) {
      snapshot = number;
      mirrors = freshness.findMirrors();
    }
  }

  Freshness.@Nullable Mirrors findMirrors() {
    return mirrors;
  }

  private boolean sharesSnapshot() {
    return !settings.getValues().getIsolationLevel().startsWith("read");
  }

  private int getSavepointIndex(String name) {
    for (int i = savepoints.size() - 1; i >= 0; i--) {
      if (savepoints.get(i).name().equals(truncateName(name))) {
        return i;
      }
    }
    throw new PostgresException(
        PostgresException.UNKNOWN_SAVEPOINT,
        "savepoint " + SqlValues.quote(name) + " does not exist");
  }

  private static String truncateName(String name) {
    return Ascii.truncate(name, MAX_NAME_LENGTH, "");
  }

  private static PostgresException createTooLateError(String command) {
    return new PostgresException(
        PostgresException.ACTIVE_TRANSACTION, command + " must be called before any query");
  }
}
