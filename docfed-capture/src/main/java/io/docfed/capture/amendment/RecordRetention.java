package io.docfed.capture.amendment;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.retention.LastBackup;
import io.docfed.source.wire.AmendmentRecord;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Deletes a ledger's records of the amendments that the newest backup holds, once they are old
 * enough. See journal/recovery-from-databases.md. For one thread.
 */
public final class RecordRetention {
  /** The entry with the last commit whose record was deleted. It is the name of no attempt. */
  private static final String EXPIRED_NAME = "0_expired";

  private static final int RECORDS_PER_TRANSACTION = 1000;

  private final CommitLog log;
  private final Duration minAge;
  private final Deadline lifetime;

  /** The records with lower numbers are deleted, or are of amendments that the log lacks. */
  private long firstNumber;

  public RecordRetention(CommitLog log, Duration minAge, Deadline lifetime) {
    this.log = log;
    this.minAge = minAge;
    this.lifetime = lifetime;
  }

  /** Returns the commit above which the ledger has the record of each of its amendments. */
  public static long readExpiredNumber(OwnerWriter writer) {
    return parseExpiredNumber(readExpiredEntry(writer));
  }

  /** Returns at most one entry. */
  private static List<LedgerEntry> readExpiredEntry(OwnerWriter writer) {
    return writer.readLedger().stream().filter(entry -> entry.name().equals(EXPIRED_NAME)).toList();
  }

  private static long parseExpiredNumber(List<LedgerEntry> entries) {
    return entries.isEmpty()
        ? 0
        : requireNonNullElse(Longs.tryParse(entries.getFirst().detail()), 0L);
  }

  public void deleteExpiredRecords(OwnerWriter writer) {
    List<LedgerEntry> expired = readExpiredEntry(writer);
    // A new log would otherwise inherit the doubt about an earlier one's numbers.
    if (parseExpiredNumber(expired) > log.readSnapshot(lifetime).number()) {
      var _ = writer.tryUpdateLedger(expired, List.of());
    }
    long lastNumber =
        Math.min(
            LastBackup.read(log.readMetadata(lifetime)).snapshot(),
            log.getExpiry().readProgress(minAge, lifetime).agedNumber());
    if (lastNumber <= firstNumber) {
      return;
    }
    Deletion deletion = new Deletion(writer, lastNumber);
    AmendmentRecord.scanLedgerEntries(writer, firstNumber, deletion::addRecord);
    if (deletion.tryCommit()) {
      firstNumber = deletion.firstKeptNumber;
    }
  }

  /** A record's own number is that of an earlier snapshot, so the log is asked for its commit. */
  private final class Deletion {
    private final OwnerWriter writer;
    private final long lastNumber;
    private final Map<LedgerEntry, Long> commitNumbersByEntry = new HashMap<>();
    private long firstKeptNumber;

    Deletion(OwnerWriter writer, long lastNumber) {
      this.writer = writer;
      this.lastNumber = lastNumber;
      firstKeptNumber = lastNumber;
    }

    /** Returns whether to continue with the next record. */
    boolean addRecord(LedgerEntry entry, AmendmentRecord record) {
      if (record.number() > lastNumber) {
        return false;
      }
      Commit.Amendment amendment = log.findAmendment(record.info().amendmentId(), lifetime);
      if (amendment != null && amendment.getNumber() <= lastNumber) {
        commitNumbersByEntry.put(entry, amendment.getNumber());
      } else if (amendment != null) {
        firstKeptNumber = Math.min(firstKeptNumber, record.number());
      }
      return commitNumbersByEntry.size() < RECORDS_PER_TRANSACTION || tryCommit();
    }

    /** Returns false, and keeps the entries, if another node has changed the ledger. */
    boolean tryCommit() {
      if (commitNumbersByEntry.isEmpty()) {
        return true;
      }
      List<LedgerEntry> expired = readExpiredEntry(writer);
      long expiredNumber =
          Math.max(parseExpiredNumber(expired), Collections.max(commitNumbersByEntry.values()));
      if (!writer.tryUpdateLedger(
          Stream.concat(expired.stream(), commitNumbersByEntry.keySet().stream()).toList(),
          List.of(new LedgerEntry(EXPIRED_NAME, Long.toString(expiredNumber))))) {
        firstKeptNumber = firstNumber;
        return false;
      }
      commitNumbersByEntry.clear();
      return true;
    }
  }
}
