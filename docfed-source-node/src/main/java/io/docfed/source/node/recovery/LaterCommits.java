package io.docfed.source.node.recovery;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import io.docfed.source.wire.AmendmentRecord;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** What the managed databases together record of the commits that follow a surviving log. */
public final class LaterCommits {
  private final long headNumber;
  private final RangeSet<Long> recordedNumbers = TreeRangeSet.create();

  /** Only of the commits that have changed several shards. */
  private final SetMultimap<String, AmendmentRecord> recordsById = LinkedHashMultimap.create();

  private long lastNumber;

  public LaterCommits(SurvivingLog log) {
    headNumber = log.getHeadNumber();
    lastNumber = headNumber;
  }

  public void addDatabase(SurvivingDatabase database) {
    lastNumber = Math.max(lastNumber, database.readState().position().number());
    database.scanStoredRecords(this::addRecord);
  }

  private void addRecord(AmendmentRecord stored) {
    if (stored.number() > headNumber && stored.number() <= lastNumber) {
      recordedNumbers.add(Range.closedOpen(stored.number(), stored.number() + 1));
      if (!stored.sourceNames().isEmpty()) {
        recordsById.put(
            stored.info().amendmentId(),
            new AmendmentRecord(stored.number(), stored.documentId(), stored.info(), Set.of()));
      }
    }
  }

  /** Counts the numbers up to the databases' last commit for which none has an amendment. */
  public long countUnrecordedCommits() {
    return lastNumber
        - headNumber
        - recordedNumbers.asRanges().stream()
            .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
            .sum();
  }

  /** Returns the records of the transactions of which one database may know only some documents. */
  public List<AmendmentRecord> listSharedTransactions() {
    return recordsById.asMap().values().stream()
        .filter(records -> records.size() > 1)
        .flatMap(Collection::stream)
        .toList();
  }
}
