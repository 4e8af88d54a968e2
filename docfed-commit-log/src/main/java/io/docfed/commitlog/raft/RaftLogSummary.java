package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.raft.RecoveryGate.LogEnd;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.MemoryKeyValueStore;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What identifies the history of a member that has no id, such as one of format 1. Its archive is
 * empty if the node was killed before the first flush, so only its Raft log can tell.
 *
 * @param firstCommandHash covers the first command and its time, or is 0 if the Raft log lacks it
 * @param appliedIndex the last entry in the archive, read before logEnd
 */
record RaftLogSummary(long firstCommandHash, long appliedIndex, LogEnd logEnd) {

  /** Successive leaders of one new log may each propose an id, so all of these count as equal. */
  private static final long ID_COMMAND_HASH = 2;

  static long hashFirstCommand(RaftStorage storage) {
    return streamCommandEntries(storage)
        .findFirst()
        .map(
            entry ->
                CommandEntry.decode(entry.getData()).command() instanceof Command.AssignLogId
                    ? ID_COMMAND_HASH
                    : EntryDigest.of(entry).commandHash())
        .orElse(0L);
  }

  /** Replays the Raft log in memory. Returns its first commit, if no id precedes it, else START. */
  static LogPosition findFirstCommit(RaftStorage storage) {
    LogStateMachine machine = new LogStateMachine(new MemoryKeyValueStore());
    return streamCommandEntries(storage)
        .map(
            entry -> {
              CommandEntry decoded = CommandEntry.decode(entry.getData());
              var _ = machine.apply(entry.getId().getIndex(), decoded.time(), decoded.command());
              return machine.getArchive().getState();
            })
        .takeWhile(state -> state.getIdentity().id() == 0)
        .map(state -> state.getPosition())
        .filter(position -> position.number() > 0)
        .findFirst()
        .orElse(LogPosition.START);
  }

  /** Is empty if the Raft log no longer starts at index 1. */
  private static Stream<LogEntry> streamCommandEntries(RaftStorage storage) {
    return LongStream.iterate(1, index -> index + 1)
        .mapToObj(storage::findEntry)
        .takeWhile(Objects::nonNull)
        .filter(entry -> entry.getType() == EntryType.ENTRY_TYPE_DATA);
  }

  /** Returns whether the first command is known and assigns no id, as in format 1. */
  boolean startsWithoutId() {
    return firstCommandHash != 0 && firstCommandHash != ID_COMMAND_HASH;
  }

  /** Returns whether this log, whose member has no id, cannot be of the other's history. */
  boolean contradicts(RaftLogSummary other, boolean otherHasId) {
    boolean startsDifferently =
        firstCommandHash != 0
            && other.firstCommandHash != 0
            && firstCommandHash != other.firstCommandHash;
    boolean hasSkippedId =
        otherHasId && other.appliedIndex > 0 && appliedIndex >= other.appliedIndex;
    // This log would win an election, although it lacks committed entries.
    boolean lacksCommittedEntries =
        logEnd.compareTo(other.logEnd) > 0
            && logEnd.index() < other.appliedIndex
            && other.appliedIndex <= other.logEnd.index();
    return startsDifferently || hasSkippedId || lacksCommittedEntries;
  }

  /** Returns whether a snapshot has replaced the first command. */
  boolean isCompacted() {
    return firstCommandHash == 0 && appliedIndex > 0;
  }

  /**
   * Returns whether the entries that both Raft logs hold prove that their histories differ. It
   * reads them from the last one backwards. In one history, only an uncommitted suffix can differ.
   */
  boolean hasConflictingEntry(
      RaftLogSummary other,
      LongFunction<EntryDigest> reader,
      LongFunction<EntryDigest> otherReader) {
    // Up to this index, both entries are committed, or one is and the other would win an election.
    long maxCommittedIndex = logEnd.compareTo(other.logEnd) > 0 ? other.appliedIndex : appliedIndex;
    for (long index = Math.min(logEnd.index(), other.logEnd.index()); index > 0; index--) {
      EntryDigest entry = reader.apply(index);
      EntryDigest otherEntry = otherReader.apply(index);
      if (entry.term() == 0 || otherEntry.term() == 0) {
        return false;
      }
      if (!entry.equals(otherEntry)) {
        if (entry.term() == otherEntry.term() || index <= maxCommittedIndex) {
          return true;
        }
      } else if (entry.commandHash() != 0) {
        return false;
      }
    }
    return false;
  }

  void write(ByteWriter output) {
    LongStream.of(firstCommandHash, appliedIndex, logEnd.term(), logEnd.index())
        .forEach(output::writeVarLong);
  }

  static RaftLogSummary read(ByteReader input) {
    return new RaftLogSummary(
        input.readVarLong(),
        input.readVarLong(),
        new LogEnd(input.readVarLong(), input.readVarLong()));
  }
}
