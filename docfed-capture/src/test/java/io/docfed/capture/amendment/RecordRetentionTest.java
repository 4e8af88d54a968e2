package io.docfed.capture.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.reflect.Reflection;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogExpiry;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.node.recovery.AmendmentIds;
import io.docfed.source.retention.LastBackup;
import io.docfed.source.wire.AmendmentRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecordRetentionTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();

  private final CommitLog log =
      InMemoryCommitLogs.create(
          FederationLoader.parse(
              "{document: orders, identity: {id: BIGINT}, fields: {total: BIGINT}, sources: {shop: {view: SELECT * FROM orders}}}"));
  private final NavigableMap<String, LedgerEntry> ledger = new TreeMap<>();
  private final OwnerWriter writer =
      Reflection.newProxy(
          OwnerWriter.class,
          (_, method, arguments) ->
              method.getName().equals("tryUpdateLedger")
                  ? tryUpdateLedger((List<?>) arguments[0], (List<?>) arguments[1])
                  : readLedger(
                      arguments == null
                          ? LedgerEntry.Range.WITHOUT_RECORDS
                          : (LedgerEntry.Range) arguments[0]));
  private long agedNumber;

  private List<LedgerEntry> readLedger(LedgerEntry.Range range) {
    return ledger.subMap(range.afterName(), false, range.beforeName(), false).values().stream()
        .limit(Math.min(range.maxCount(), 2))
        .toList();
  }

  private boolean tryUpdateLedger(List<?> removed, List<?> added) {
    assertThat(ledger.values().containsAll(removed)).isTrue();
    ledger.values().removeAll(removed);
    added.stream().map(LedgerEntry.class::cast).forEach(entry -> ledger.put(entry.name(), entry));
    return true;
  }

  private RecordRetention createRetention() {
    LogExpiry expiry =
        Reflection.newProxy(LogExpiry.class, (_, _, _) -> new LogExpiry.Progress(0, agedNumber));
    return new RecordRetention(
        Reflection.newProxy(
            CommitLog.class,
            (_, method, arguments) ->
                method.getName().equals("getExpiry") ? expiry : method.invoke(log, arguments)),
        Duration.ofDays(1),
        NO_DEADLINE);
  }

  private AmendmentRecord addRecord(String amendmentId, long readSnapshot) {
    AmendmentRecord record =
        new AmendmentRecord(
            readSnapshot,
            DocumentId.of(1),
            new AmendmentInfo(
                amendmentId, HashCode.fromInt(0), AmendmentInfo.Kind.UPDATE, "ann", null),
            Set.of("shop"));
    tryUpdateLedger(List.of(), List.of(record.createLedgerEntry()));
    return record;
  }

  private List<String> listAmendmentIds() {
    List<String> ids = new ArrayList<>();
    AmendmentRecord.scanLedger(writer, 0, record -> ids.add(record.info().amendmentId()));
    return ids;
  }

  @Test
  void deletesOnlyTheOldRecordsThatTheBackupHolds() {
    // These are the commits 1 to 5. The fourth has read an early snapshot.
    AmendmentIds.commitIds(
        List.of(
            addRecord("a", 0),
            addRecord("b", 1),
            addRecord("c", 2),
            addRecord("slow", 1),
            addRecord("e", 4)),
        log,
        NO_DEADLINE);
    var _ = addRecord("unlogged", 0);
    RecordRetention retention = createRetention();

    agedNumber = 5;
    retention.deleteExpiredRecords(writer);
    assertThat(listAmendmentIds()).as("without a backup").hasSize(6);

    new LastBackup(3, Set.of()).writeTo(log, NO_DEADLINE);
    retention.deleteExpiredRecords(writer);
    assertThat(listAmendmentIds()).containsExactly("unlogged", "slow", "e");
    assertThat(RecordRetention.readExpiredNumber(writer)).isEqualTo(3);

    new LastBackup(5, Set.of()).writeTo(log, NO_DEADLINE);
    agedNumber = 4;
    retention.deleteExpiredRecords(writer);
    assertThat(listAmendmentIds()).containsExactly("unlogged", "e");
    assertThat(RecordRetention.readExpiredNumber(writer)).isEqualTo(4);
  }

  @Test
  void forgetsTheExpiredNumberOfAnEarlierLog() {
    tryUpdateLedger(List.of(), List.of(new LedgerEntry("0_expired", "7")));
    assertThat(RecordRetention.readExpiredNumber(writer)).isEqualTo(7);
    createRetention().deleteExpiredRecords(writer);
    assertThat(RecordRetention.readExpiredNumber(writer)).isZero();
  }
}
