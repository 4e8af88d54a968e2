package io.docfed.source.node.recovery;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.AmendmentRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The ids of the amendments that an external database holds, in its journal. A log that has lost
 * those amendments gets a commit without changes for each id, which then never commits again.
 */
public final class AmendmentIds {
  /** Precedes a commit number. */
  private static final String PREFIX = StoreProvider.RETAINED_JOURNAL_PREFIX + "id/";

  /** Holds the position at which the records began: that of a copy, a release or an upgrade. */
  static final String START_KEY = StoreProvider.RETAINED_JOURNAL_PREFIX + "ids-start";

  /** The documents of one batch commit concurrently. */
  private static final int BATCH_SIZE = 256;

  /** Has one record for each document, whose sourceNames are those of the commit's other shards. */
  private record Entry(LogPosition position, List<AmendmentRecord> records) {
    static Entry decode(byte[] encoded) {
      ByteReader input = new ByteReader(encoded);
      LogPosition position = LogPosition.read(input);
      List<DocumentId> ids = new ArrayList<>(List.of(DocumentId.read(input)));
      AmendmentInfo info = AmendmentInfo.read(input);
      Set<String> shardNames =
          input.getRemaining() == 0
              ? Set.of()
              : Set.copyOf(Codecs.readList(input, ByteReader::readString));
      // Format 3 has only a transaction's first document, and does not read the others.
      while (input.getRemaining() > 0) {
        ids.add(DocumentId.read(input));
      }
      return new Entry(
          position,
          Lists.transform(ids, id -> new AmendmentRecord(position.number(), id, info, shardNames)));
    }
  }

  private AmendmentIds() {}

  /** Adds the record of a commit, if it has an amendment id, without the user's reason. */
  static void addRecord(Map<String, byte[]> puts, Commit commit) {
    if (commit instanceof Commit.Transaction && !commit.amendments().isEmpty()) {
      Commit.Amendment amendment = commit.amendments().getFirst();
      AmendmentInfo info = amendment.info();
      ByteWriter output = new ByteWriter();
      commit.position().write(output);
      amendment.documentId().write(output);
      new AmendmentInfo(info.amendmentId(), info.bodyHash(), info.kind(), info.user(), null)
          .write(output);
      Codecs.writeList(output, commit.otherShardNames(), (name, _) -> output.writeString(name));
      commit.amendments().stream().skip(1).forEach(further -> further.documentId().write(output));
      String digits = Long.toString(commit.getNumber());
      puts.put(PREFIX + "0".repeat(16 - digits.length()) + digits, output.toByteArray());
    }
  }

  /** Returns the number above which the store has the id of every amendment that it holds. */
  static long readStartNumber(Store store) {
    AtomicLong number = new AtomicLong(store.getPosition());
    store.scanJournal(START_KEY, (_, value) -> number.set(Longs.fromByteArray(value)));
    return number.get();
  }

  /**
   * Commits each of the store's ids that the log lacks. Can be repeated.
   *
   * @param otherRecords other databases' records of the transactions that have changed several
   */
  public static void commitMissingIds(
      Store store, List<AmendmentRecord> otherRecords, CommitLog log, Deadline deadline) {
    ListMultimap<String, AmendmentRecord> otherRecordsById =
        Multimaps.index(otherRecords, AmendmentIds::getAmendmentId);
    List<Entry> batch = new ArrayList<>();
    store.scanJournal(
        PREFIX,
        (_, value) -> {
          Entry entry = Entry.decode(value);
          List<AmendmentRecord> others =
              otherRecordsById.get(getAmendmentId(entry.records().getFirst()));
          batch.add(
              new Entry(
                  entry.position(),
                  ImmutableList.copyOf(Iterables.concat(entry.records(), others))));
          if (batch.size() == BATCH_SIZE) {
            commitBatch(batch, log, deadline);
            batch.clear();
          }
        });
    commitBatch(batch, log, deadline);
  }

  private static String getAmendmentId(AmendmentRecord record) {
    return record.info().amendmentId();
  }

  private static void commitBatch(List<Entry> batch, CommitLog log, Deadline deadline) {
    if (!batch.isEmpty() && !log.containsPosition(batch.getLast().position(), deadline)) {
      commitIds(batch.stream().flatMap(entry -> entry.records().stream()).toList(), log, deadline);
    }
  }

  /** Passes on the store's records, whose sourceNames are those of the other shards. */
  static void scanRecords(Store store, Consumer<AmendmentRecord> consumer) {
    store.scanJournal(PREFIX, (_, value) -> Entry.decode(value).records().forEach(consumer));
  }

  /** Commits each id, unless the log has it, as one commit of the documents of all its records. */
  public static void commitIds(List<AmendmentRecord> records, CommitLog log, Deadline deadline) {
    List<AmendmentRecord> batch = new ArrayList<>();
    for (List<AmendmentRecord> transaction :
        Multimaps.asMap(Multimaps.index(records, AmendmentIds::getAmendmentId)).values()) {
      List<DocumentId> ids =
          transaction.stream().map(AmendmentRecord::documentId).distinct().sorted().toList();
      // A commit of several documents keeps its order with the commits of each.
      if (ids.size() > 1 || batch.size() == BATCH_SIZE) {
        commitConcurrently(batch, log, deadline);
        batch.clear();
      }
      if (ids.size() > 1) {
        commitId(transaction.getFirst(), ids, log, deadline);
      } else {
        batch.add(transaction.getFirst());
      }
    }
    commitConcurrently(batch, log, deadline);
  }

  private static void commitConcurrently(
      List<AmendmentRecord> batch, CommitLog log, Deadline deadline) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> results = new ArrayList<>();
      for (Collection<AmendmentRecord> entries :
          Multimaps.index(batch, AmendmentRecord::documentId).asMap().values()) {
        results.add(
            executor.submit(
                () ->
                    entries.forEach(
                        entry -> commitId(entry, List.of(entry.documentId()), log, deadline))));
      }
      results.forEach(Futures::getUnchecked);
    }
  }

  /** The commit is an update, because a create or a drop without rows would mislead its readers. */
  private static void commitId(
      AmendmentRecord entry, List<DocumentId> ids, CommitLog log, Deadline deadline) {
    AmendmentInfo lost = entry.info();
    if (log.findAmendment(lost.amendmentId(), deadline) != null) {
      return;
    }
    AmendmentInfo info =
        new AmendmentInfo(
            lost.amendmentId(),
            lost.bodyHash(),
            AmendmentInfo.Kind.UPDATE,
            lost.user(),
            "recovered from a database: the %s at about commit %d, whose changes and reason were lost with the commit log"
                .formatted(lost.kind().name().toLowerCase(Locale.ROOT), entry.number()));
    List<DocumentWrite> writes =
        ids.stream().map(id -> new DocumentWrite(id, info, List.of())).toList();
    Decision decision;
    do {
      LogHead head = log.readHead(deadline);
      decision =
          log.commitTransaction(
              new TransactionRequest(head.position().number(), head.epoch(), writes), deadline);
    } while (decision instanceof Decision.Conflict || decision instanceof Decision.Aborted);
  }
}
