package io.docfed.commitlog.state;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.KeyValueStore;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The state machine's counters after one entry. The state machine fills a copy and then publishes
 * it, after which it never changes.
 */
public final class LogState {
  long appliedIndex;
  long logMillis;
  LogPosition position = LogPosition.START;
  long epoch;
  long metadataVersion;
  long definitionVersion = CommitLog.INITIAL_DEFINITION_VERSION;

  /** The last commit that lists no documents. */
  long lastBulkChange;

  long lastCreate;
  ConflictBounds conflictBounds = ConflictBounds.invalidateAll(0);
  Retention retention = Retention.INITIAL;
  CommitGaps gaps = CommitGaps.NONE;
  Expiry expiry = Expiry.NONE;
  LogIdentity identity = new LogIdentity(0, 0);
  Map<String, Long> lastCommitByShard = Map.of();
  Map<String, CaptureState> captures = Map.of();

  /** Whether {@link Table#BULK_CHANGES} may have an entry. */
  boolean hasBulkChanges;

  /** Returns the Raft index of the last entry applied. */
  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getLogMillis() {
    return logMillis;
  }

  public LogPosition getPosition() {
    return position;
  }

  public LogIdentity getIdentity() {
    return identity;
  }

  public long getEpoch() {
    return epoch;
  }

  public long getMetadataVersion() {
    return metadataVersion;
  }

  public long getDefinitionVersion() {
    return definitionVersion;
  }

  public long getHorizon() {
    return retention.expired().number();
  }

  /** Returns the commit up to which captured changes have expired. */
  public long getExpiredNumber() {
    return expiry.number();
  }

  public Map<String, Long> getLastCommitByShard() {
    return Collections.unmodifiableMap(lastCommitByShard);
  }

  /** Returns whether a restore has excluded the commit number from the log. */
  public boolean isSkipped(long number) {
    return gaps.contains(number);
  }

  /** Returns whether the number is in a gap, or can only be from a history that a restore lost. */
  public boolean isLost(long number) {
    return isSkipped(number) || gaps.isUnreachable(number, position.number());
  }

  LogState copy() {
    LogState copy = new LogState();
    copy.appliedIndex = appliedIndex;
    copy.logMillis = logMillis;
    copy.position = position;
    copy.epoch = epoch;
    copy.metadataVersion = metadataVersion;
    copy.lastBulkChange = lastBulkChange;
    copy.lastCreate = lastCreate;
    copy.definitionVersion = definitionVersion;
    copy.conflictBounds = conflictBounds;
    copy.retention = retention;
    copy.gaps = gaps;
    copy.expiry = expiry;
    copy.identity = identity;
    copy.lastCommitByShard = lastCommitByShard;
    copy.captures = captures;
    copy.hasBulkChanges = hasBulkChanges;
    return copy;
  }

  /** Writes the fields that have no {@link Table} of their own. */
  void write(ByteWriter output) {
    output.writeVarLong(appliedIndex);
    output.writeVarLong(logMillis);
    position.write(output);
    output.writeVarLong(epoch);
    output.writeVarLong(metadataVersion);
    output.writeVarLong(lastBulkChange);
    output.writeVarLong(lastCreate);
    retention.write(output);
    gaps.write(output);
  }

  static LogState load(KeyValueStore store) {
    LogState state = new LogState();
    byte[] bytes = store.get(Table.STATE.getStartKey());
    if (bytes != null) {
      ByteReader input = new ByteReader(bytes);
      state.appliedIndex = input.readVarLong();
      state.logMillis = input.readVarLong();
      state.position = LogPosition.read(input);
      state.epoch = input.readVarLong();
      state.metadataVersion = input.readVarLong();
      state.lastBulkChange = input.readVarLong();
      state.lastCreate = input.readVarLong();
      state.retention = Retention.read(input);
      state.gaps = CommitGaps.read(input);
    }
    byte[] identity = store.get(Table.IDENTITY.getStartKey());
    // The restores of earlier releases left only their gaps.
    state.identity =
        identity == null
            ? new LogIdentity(0, state.gaps.getLastStart())
            : LogIdentity.read(new ByteReader(identity));
    byte[] bounds = store.get(Table.CONFLICT_BOUNDS.getStartKey());
    // Before format 3, each bulk change invalidated every write.
    state.conflictBounds =
        bounds == null
            ? ConflictBounds.invalidateAll(state.lastBulkChange)
            : ConflictBounds.read(new ByteReader(bounds));
    List<byte[]> lastDefinition =
        store.scanKeys(Table.DEFINITIONS.getStartKey(), Table.DEFINITIONS.getEndKey(), true, 1);
    state.definitionVersion =
        lastDefinition.isEmpty()
            ? CommitLog.INITIAL_DEFINITION_VERSION
            : Table.getFirstNumber(lastDefinition.getFirst());
    byte[] expiry = store.get(Table.EXPIRY.getStartKey());
    state.expiry = expiry == null ? Expiry.NONE : Expiry.read(new ByteReader(expiry));
    Archive archive = new Archive(store, state);
    state.lastCommitByShard = archive.readTable(Table.SHARD_HEADS, Longs::fromByteArray);
    state.captures =
        archive.readTable(Table.CAPTURES, value -> CaptureState.read(new ByteReader(value)));
    state.hasBulkChanges =
        !store
            .scanKeys(Table.BULK_CHANGES.getStartKey(), Table.BULK_CHANGES.getEndKey(), false, 1)
            .isEmpty();
    return state;
  }
}
