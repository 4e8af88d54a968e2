package io.docfed.capture.amendment;

import com.google.common.collect.Lists;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.LedgerEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the ledger on a stream's server has every attempt that the session no longer
 * awaits. A restore removes a suffix of the database's commits, so it suffices to read the
 * watermark, the entry of the last verified echo, and those of the echoes since. Any difference
 * causes a full comparison. For one thread.
 */
public final class LedgerWatch {
  private final AttemptResolver names;
  private final Function<List<LedgerEntry>, Ledger> comparison;

  /** The entries of the echoes since the last verification, in the stream's order. */
  private final List<String> echoedNames = new ArrayList<>();

  /** Entries of which an earlier state of the ledger lacks one, unless its watermark differs. */
  private List<String> verifiedNames = List.of();

  /** Null if the next verification must be a full comparison. */
  private @Nullable LedgerEntry verifiedWatermark;

  private boolean hasLedger;

  LedgerWatch(
      AttemptResolver names, Function<List<LedgerEntry>, Ledger> comparison, boolean hasLedger) {
    this.names = names;
    this.comparison = comparison;
    this.hasLedger = hasLedger;
  }

  /** Returns false if the source has had no amendments, and cannot read a ledger. */
  public boolean hasLedger() {
    return hasLedger;
  }

  public void recordEcho(String attemptId) {
    hasLedger = true;
    echoedNames.add(names.formatName(attemptId));
  }

  /**
   * Follows {@link ChangeStream#verifyContinuity}.
   *
   * @param isAwaited tests for the attempts without an echo, which may still be prepared
   * @throws ContinuityException if the ledger and the log disagree
   */
  public void verifyLedger(ChangeStream stream, Predicate<String> isAwaited) {
    if (!hasLedger) {
      return;
    }
    if (!hasExpectedEntries(stream)) {
      compareWithLog(stream.readLedger(), isAwaited);
    } else if (!echoedNames.isEmpty()) {
      verifiedNames = List.of(echoedNames.getLast());
    }
    echoedNames.clear();
  }

  private boolean hasExpectedEntries(ChangeStream stream) {
    if (verifiedWatermark == null) {
      return false;
    }
    Set<String> expectedNames = new HashSet<>(verifiedNames);
    expectedNames.addAll(echoedNames);
    expectedNames.add(verifiedWatermark.name());
    List<LedgerEntry> entries = stream.readLedgerEntries(List.copyOf(expectedNames));
    return entries.size() == expectedNames.size() && entries.contains(verifiedWatermark);
  }

  private void compareWithLog(List<LedgerEntry> entries, Predicate<String> isAwaited) {
    Ledger ledger = comparison.apply(entries);
    if (ledger.isTruncated()
        || !ledger.describeNewerAttempts().isEmpty()
        || !ledger.getLostAttempts().stream()
            .allMatch(attempt -> isAwaited.test(attempt.attemptId()))) {
      throw new ContinuityException("its database and the commit log have other amendments");
    }
    verifiedWatermark = ledger.getWatermarkEntry();
    verifiedNames =
        Lists.transform(entries, LedgerEntry::name).stream()
            .filter(name -> names.parseAttemptId(name) != null)
            .toList();
  }
}
