package io.docfed.capture.amendment;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.model.catalog.Source;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.node.recovery.AmendmentIds;
import io.docfed.source.wire.AmendmentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** The entries of a ledger that matter only after the loss of the commit log or its restore. */
public final class RecoveryRecords {
  /** Sorts among the ledger's entries, and is the name of no attempt. */
  private static final String SOURCES_PREFIX = "0_sources_";

  private static final int MAX_LISTED_COUNT = 1000;

  private final CaptureEnvironment environment;
  private final OwnerWriter writer;
  private final AttemptResolver names;

  RecoveryRecords(CaptureEnvironment environment, OwnerWriter writer, AttemptResolver names) {
    this.environment = environment;
    this.writer = writer;
    this.names = names;
  }

  /** Returns the sources of the federations whose clusters have used the ledger. */
  public static List<String> readKnownSources(OwnerWriter writer) {
    return writer.readLedger().stream()
        .filter(entry -> entry.name().startsWith(SOURCES_PREFIX))
        .flatMap(entry -> Splitter.on(' ').splitToStream(entry.detail()))
        .distinct()
        .toList();
  }

  /** They reveal a source that was added after a backup. Each definition begins a new session. */
  void writeKnownSources() {
    LedgerEntry current =
        new LedgerEntry(
            SOURCES_PREFIX + names.formatName(""),
            String.join(" ", Lists.transform(environment.federation().getSources(), Source::name)));
    List<LedgerEntry> stored =
        writer.readLedger().stream().filter(entry -> entry.name().equals(current.name())).toList();
    if (!stored.contains(current)) {
      var _ = writer.tryUpdateLedger(stored, List.of(current));
    }
  }

  /** Returns the records of lost amendments that are written again. */
  List<LedgerEntry> createEntries(List<Commit.Amendment> amendments) {
    return amendments.stream()
        .map(
            amendment ->
                new AmendmentRecord(
                    amendment.getNumber(),
                    amendment.documentId(),
                    amendment.info(),
                    AmendmentRecord.listSourceNames(
                        environment.federation(),
                        Iterables.transform(amendment.changes(), ShardChange::shardName))))
        .filter(amendment -> amendment.sourceNames().contains(environment.source().name()))
        .map(AmendmentRecord::createLedgerEntry)
        .toList();
  }

  /**
   * Commits the id of each recorded amendment that the log lacks, so that a resend has no effect.
   * Reads all records, because their numbers are those of the amendments' read snapshots.
   */
  void commitMissingIds() {
    List<AmendmentRecord> batch = new ArrayList<>();
    AmendmentRecord.scanLedger(
        writer,
        0,
        amendment -> {
          batch.add(amendment);
          if (batch.size() == MAX_LISTED_COUNT) {
            AmendmentIds.commitIds(batch, environment.log(), environment.lifetime());
            batch.clear();
          }
          return true;
        });
    AmendmentIds.commitIds(batch, environment.log(), environment.lifetime());
  }

  /**
   * Returns the log's attempts of which the ledger has a record, or has had one.
   *
   * @param attemptReader returns the next attempts from a commit number on
   */
  Ledger.SharedAttempts findSharedAttempts(LongFunction<List<CommittedAttempt>> attemptReader) {
    NavigableMap<Long, Long> snapshotsByCommit = readRecordedSnapshots();
    // The database had the history up to a record's snapshot, but not up to the record's commit.
    long prefixEnd =
        snapshotsByCommit.values().stream()
            .reduce(
                Math.min(
                    RecordRetention.readExpiredNumber(writer),
                    environment.log().readSnapshot(environment.lifetime()).number()),
                Math::max);
    List<CommittedAttempt> laterAttempts = new ArrayList<>();
    boolean hasGap = false;
    for (List<CommittedAttempt> page = attemptReader.apply(prefixEnd + 1);
        !page.isEmpty();
        page = attemptReader.apply(page.getLast().firstNumber() + 1)) {
      for (CommittedAttempt attempt : page) {
        long endNumber = attempt.firstNumber() + attempt.amendmentCount();
        if (snapshotsByCommit.subMap(attempt.firstNumber(), endNumber).isEmpty()) {
          hasGap = true;
        } else if (hasGap) {
          laterAttempts.add(attempt);
        } else {
          prefixEnd = endNumber - 1;
        }
      }
    }
    return new Ledger.SharedAttempts(prefixEnd, laterAttempts);
  }

  /** Returns the snapshot in the record of each commit with changes that the ledger has. */
  private NavigableMap<Long, Long> readRecordedSnapshots() {
    NavigableMap<Long, Long> snapshotsByCommit = new TreeMap<>();
    AmendmentRecord.scanLedger(
        writer,
        0,
        amendment -> {
          Commit.Amendment commit =
              environment
                  .log()
                  .findAmendment(amendment.info().amendmentId(), environment.lifetime());
          // A record with a later snapshot is that of a resend in another history.
          if (commit != null
              && commit.changes().iterator().hasNext()
              && amendment.number() <= commit.getNumber()) {
            snapshotsByCommit.put(commit.getNumber(), amendment.number());
          }
          return true;
        });
    return snapshotsByCommit;
  }

  /** Describes the first of the amendments whose ids {@link #commitMissingIds} would commit. */
  List<String> describeUnloggedAmendments() {
    List<String> lines = new ArrayList<>();
    for (AmendmentRecord amendment : listUnloggedAmendments(MAX_LISTED_COUNT + 1)) {
      lines.add(
          lines.size() == MAX_LISTED_COUNT
              ? "further amendments, which are not listed"
              : "document %s (amendment \"%s\" by %s), which changed %s"
                  .formatted(
                      amendment.documentId(),
                      amendment.info().amendmentId(),
                      amendment.info().user(),
                      String.join(", ", amendment.sourceNames())));
    }
    return lines;
  }

  boolean hasUnloggedAmendment() {
    return !listUnloggedAmendments(1).isEmpty();
  }

  private List<AmendmentRecord> listUnloggedAmendments(int maxCount) {
    List<AmendmentRecord> unlogged = new ArrayList<>();
    AmendmentRecord.scanLedger(
        writer,
        0,
        amendment -> {
          String amendmentId = amendment.info().amendmentId();
          if (environment.log().findAmendment(amendmentId, environment.lifetime()) == null) {
            unlogged.add(amendment);
          }
          return unlogged.size() < maxCount;
        });
    return unlogged;
  }
}
