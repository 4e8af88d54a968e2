package io.docfed.source.node.recovery;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps in an external database's journal, for each other shard, the last applied commit that has
 * changed both. {@link AgreementCheck} compares these records if the commit log is lost. Also adds
 * the {@link AmendmentIds}. For the thread that applies commits.
 */
public final class SharedCommits {
  private static final String PREFIX = "shared-commit/";

  /** Holds the position at which the records began: that of a copy, a baseline or an upgrade. */
  private static final String START_KEY = "shared-commits-start";

  private final Store store;
  private final boolean isEnabled;
  private boolean hasStartRecord;

  /** An embedded store is lost with the log, so it needs no records. */
  public SharedCommits(Shard shard, Store store) {
    this.store = store;
    isEnabled =
        !shard.source().readOnly() && shard.source().store().getProperties().hasExternalDatabase();
    if (isEnabled) {
      store.scanJournal(START_KEY, (_, _) -> hasStartRecord = true);
    }
  }

  /** Returns the update with the records of the commits, which it must apply, oldest first. */
  public JournalUpdate addRecords(JournalUpdate update, List<? extends Commit> commits) {
    if (!isEnabled) {
      return update;
    }
    Map<String, byte[]> puts = new HashMap<>(update.puts());
    if (!hasStartRecord) {
      puts.put(START_KEY, Longs.toByteArray(store.getPosition()));
      puts.put(AmendmentIds.START_KEY, Longs.toByteArray(AmendmentIds.readStartNumber(store)));
      hasStartRecord = true;
    }
    for (Commit commit : commits) {
      AmendmentIds.addRecord(puts, commit);
      ByteWriter position = new ByteWriter(2 * ByteWriter.MAX_VARINT_BYTES);
      commit.position().write(position);
      for (String shardName : commit.otherShardNames()) {
        puts.put(PREFIX + shardName, position.toByteArray());
      }
    }
    return new JournalUpdate(puts, update.deletes());
  }

  /** Returns the number above which every applied commit is covered by {@link #readRecords}. */
  long readStartNumber() {
    AtomicLong number = new AtomicLong(store.getPosition());
    store.scanJournal(START_KEY, (_, value) -> number.set(Longs.fromByteArray(value)));
    return number.get();
  }

  /** Returns the last shared commit by the other shard's name. */
  Map<String, LogPosition> readRecords() {
    Map<String, LogPosition> positions = new HashMap<>();
    store.scanJournal(
        PREFIX,
        (key, value) ->
            positions.put(key.substring(PREFIX.length()), LogPosition.read(new ByteReader(value))));
    return positions;
  }
}
