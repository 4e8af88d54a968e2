package io.docfed.capture.amendment;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.source.capture.LedgerEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's entries of a database's ledger, compared with the log. It has an entry for each
 * attempt that the database holds, except for those that the watermark covers. See
 * journal/live-divergence.md.
 */
final class Ledger {
  /**
   * The database holds every attempt of the log up to one.
   *
   * @param number the first commit number of that attempt, or any number if attemptId is ""
   * @param historyId that of the log whose attempts have all had an entry since, or "" if the
   *     ledger was missing. For any other log, an attempt without an entry need not be lost
   */
  record Watermark(long number, String attemptId, String historyId) {
    private static final Watermark UNKNOWN = new Watermark(0, "", "");

    String format() {
      return number + ":" + attemptId + ":" + historyId;
    }

    static Watermark parse(String detail) {
      List<String> parts = Splitter.on(':').splitToList(detail);
      Long number = parts.size() == 3 ? Longs.tryParse(parts.getFirst()) : null;
      return number == null || number < 0
          ? UNKNOWN
          : new Watermark(number, parts.get(1), parts.get(2));
    }
  }

  /**
   * The log's attempts that the database has, by its records.
   *
   * @param prefixEnd the commit up to which it has all
   * @param laterAttempts follow one that it lacks, as a resend in another history does
   */
  record SharedAttempts(long prefixEnd, List<CommittedAttempt> laterAttempts) {}

  /** A compare-and-set of entries. */
  record Update(List<LedgerEntry> removed, List<LedgerEntry> added) {}

  private final AttemptResolver names;
  private final @Nullable LedgerEntry watermarkEntry;
  private final Watermark watermark;

  /** By attempt id. After the comparison, only those that the log lacks remain. */
  private final Map<String, LedgerEntry> unknownEntries = new LinkedHashMap<>();

  /** The entries of the attempts before the first lost one. */
  private final List<LedgerEntry> coveredEntries = new ArrayList<>();

  private final List<CommittedAttempt> lostAttempts = new ArrayList<>();
  private Watermark nextWatermark;
  private boolean hasUnknownWatermark;
  private boolean isTruncated;

  /**
   * Compares entries with the log, which must be read after them.
   *
   * @param attemptReader returns the next attempts from a commit number on
   * @param hasUnloggedRecords tests whether the ledger has records of amendments that the log lacks
   * @param maxLostCount where the comparison ends. Later attempts are found once those are settled
   */
  Ledger(
      AttemptResolver names,
      List<LedgerEntry> entries,
      LongFunction<List<CommittedAttempt>> attemptReader,
      BooleanSupplier hasUnloggedRecords,
      int maxLostCount) {
    this.names = names;
    for (LedgerEntry entry : entries) {
      String attemptId = names.parseAttemptId(entry.name());
      if (attemptId != null) {
        unknownEntries.put(attemptId, entry);
      }
    }
    watermarkEntry = unknownEntries.remove("");
    watermark =
        watermarkEntry == null ? Watermark.UNKNOWN : Watermark.parse(watermarkEntry.detail());
    nextWatermark = watermark;
    // Another history's watermark without an attempt may cover amendments that it has accepted.
    hasUnknownWatermark =
        !watermark.attemptId().isEmpty()
            || (hasWatermark() && !isProven() && hasUnloggedRecords.getAsBoolean());
    for (List<CommittedAttempt> page = attemptReader.apply(watermark.number());
        !page.isEmpty();
        page = attemptReader.apply(page.getLast().firstNumber() + 1)) {
      for (CommittedAttempt attempt : page) {
        compareAttempt(attempt);
        if (lostAttempts.size() == maxLostCount) {
          isTruncated = true;
          unknownEntries.clear();
          return;
        }
      }
    }
  }

  private void compareAttempt(CommittedAttempt attempt) {
    if (attempt.firstNumber() == watermark.number()
        && (watermark.attemptId().isEmpty() || watermark.attemptId().equals(attempt.attemptId()))) {
      hasUnknownWatermark &= watermark.attemptId().isEmpty();
      return;
    }
    LedgerEntry entry = unknownEntries.remove(attempt.attemptId());
    if (entry == null) {
      lostAttempts.add(attempt);
    } else if (lostAttempts.isEmpty()) {
      coveredEntries.add(entry);
      nextWatermark =
          new Watermark(attempt.firstNumber(), attempt.attemptId(), watermark.historyId());
    }
  }

  private boolean hasWatermark() {
    return watermarkEntry != null;
  }

  @Nullable LedgerEntry getWatermarkEntry() {
    return watermarkEntry;
  }

  boolean isProven() {
    return watermark.historyId().equals(names.getHistoryId());
  }

  /** Returns the log's attempts without an entry, in commit order. */
  List<CommittedAttempt> getLostAttempts() {
    return lostAttempts;
  }

  /** Returns whether further attempts may be lost, after {@link #getLostAttempts}. */
  boolean isTruncated() {
    return isTruncated;
  }

  /** Describes the database's attempts that the log lacks. */
  List<String> describeNewerAttempts() {
    List<String> lines = new ArrayList<>();
    if (hasUnknownWatermark) {
      lines.add(
          watermark.attemptId().isEmpty()
              ? "amendments that were accepted before a restore of the cluster"
              : "amendments up to version %d of the history before a restore of the cluster"
                  .formatted(watermark.number()));
    }
    unknownEntries
        .values()
        .forEach(entry -> lines.add("an amendment of document " + entry.detail()));
    return lines;
  }

  boolean agreesWithLog() {
    return lostAttempts.isEmpty() && unknownEntries.isEmpty() && !hasUnknownWatermark;
  }

  /** Returns the update that writes the watermark, and deletes the entries that it then covers. */
  @Nullable Update findCompaction() {
    Watermark next =
        new Watermark(
            nextWatermark.number(),
            nextWatermark.attemptId(),
            lostAttempts.isEmpty() ? names.getHistoryId() : watermark.historyId());
    return hasUnknownWatermark || (hasWatermark() && next.equals(watermark))
        ? null
        : createUpdate(coveredEntries, next, List.of());
  }

  /**
   * Returns the update that adds entries for lost attempts. It fails if the watermark has moved,
   * because it may cover them by now.
   */
  Update addAttempts(List<CommittedAttempt> attempts) {
    return createUpdate(List.of(), watermark, Lists.transform(attempts, this::createEntry));
  }

  private LedgerEntry createEntry(CommittedAttempt attempt) {
    return new LedgerEntry(
        names.formatName(attempt.attemptId()), "version " + attempt.firstNumber());
  }

  /**
   * Returns the update after which the ledger has no attempt that the log lacks.
   *
   * @param sharedAttempts is read if the watermark is that of another history, which does not tell
   */
  Update removeNewerAttempts(Supplier<SharedAttempts> sharedAttempts) {
    List<LedgerEntry> removed = List.copyOf(unknownEntries.values());
    if (!hasUnknownWatermark) {
      return createUpdate(removed, watermark, List.of());
    }
    SharedAttempts shared = sharedAttempts.get();
    return createUpdate(
        removed,
        new Watermark(Math.min(watermark.number(), shared.prefixEnd()), "", watermark.historyId()),
        shared.laterAttempts().stream()
            .filter(attempt -> attempt.firstNumber() < watermark.number())
            .map(this::createEntry)
            .toList());
  }

  private Update createUpdate(List<LedgerEntry> removed, Watermark next, List<LedgerEntry> added) {
    return new Update(
        Lists.newArrayList(
            Iterables.concat(
                watermarkEntry == null ? List.of() : List.of(watermarkEntry), removed)),
        Lists.newArrayList(
            Iterables.concat(
                List.of(new LedgerEntry(names.formatName(""), next.format())), added)));
  }
}
