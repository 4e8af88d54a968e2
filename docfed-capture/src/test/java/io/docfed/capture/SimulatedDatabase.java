package io.docfed.capture;

import static io.docfed.capture.SimulatedRows.TOAST_INDEX;
import static io.docfed.capture.SimulatedRows.captureRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.source.capture.TableReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** An owner's database on the heap, with a change log and slots. */
final class SimulatedDatabase implements OwnerDatabase {
  /**
   * A committed transaction, all rows after it, and the amendments up to it: those that were
   * prepared, written again or discarded.
   */
  record Transaction(
      int index,
      List<ChangeEvent> events,
      SortedMap<RowKey, Row> rows,
      Set<String> preparedNames,
      Map<String, String> ledger) {}

  private final Source source;
  private final Random random;
  private final SimulatedRows generator;
  private final Runnable callHook;
  private final CaptureSimulation.Defect defect;

  /** Every transaction ever, by its id. A restore removes some from the change log only. */
  private final List<Transaction> transactionsById = new ArrayList<>();

  private final List<Integer> changeLog = new ArrayList<>();
  private final Map<Integer, Integer> acknowledgedIndexesBySlot = new HashMap<>();
  private SortedMap<RowKey, Row> rows = new TreeMap<>();
  private final SimulatedWriter writer;
  private Set<String> preparedNames = Set.of();
  private final Set<String> lostAttemptIds = new HashSet<>();
  private Map<String, String> ledger = Map.of();
  private boolean isLedgerIntact = true;
  private int catalogVersion;
  private int restartCount;
  private int slotCount;
  private int settledAttemptCount;

  /** The hook runs in each call of a stream, and may commit transactions or throw. */
  SimulatedDatabase(
      Source source, Random random, Runnable callHook, CaptureSimulation.Defect defect) {
    this.source = source;
    this.random = random;
    generator = new SimulatedRows(source, random);
    this.callHook = callHook;
    this.defect = defect;
    writer = new SimulatedWriter(this, callHook);
  }

  static int getSlot(byte[] position) {
    return ByteBuffer.wrap(position).getInt(0);
  }

  boolean isInView(RowKey key, Row row) {
    return !key.isHeader() || row.get(1).equals(source.name());
  }

  boolean hasCommitted(String attemptId) {
    return preparedNames.stream().anyMatch(name -> parseAttemptId(name).equals(attemptId));
  }

  /** Records that an injected fault has removed the prepared or committed transaction. */
  void recordLoss(String name) {
    lostAttemptIds.add(parseAttemptId(name));
  }

  boolean hasLost(String attemptId) {
    return lostAttemptIds.contains(attemptId);
  }

  static String parseAttemptId(String name) {
    return Splitter.on('_').splitToList(name).get(1);
  }

  List<LedgerEntry> listLedgerEntries() {
    return ledger.entrySet().stream()
        .map(entry -> new LedgerEntry(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Acts as an owner who drops the table. */
  void dropLedger() {
    if (!writer.hasTransactions()) {
      ledger = Map.of();
      isLedgerIntact = false;
      append(List.of());
    }
  }

  /** Replaces only the ledger by an earlier one, as the restore of a dump does at some point. */
  void restoreLedger() {
    ledger = transactionsById.get(changeLog.get(changeLog.size() / 2)).ledger();
    isLedgerIntact = false;
    append(List.of());
  }

  /**
   * Commits a transaction of docfed. The name is null unless it was prepared, and a null value is a
   * delete.
   */
  void commitWrites(
      String name,
      SortedMap<RowKey, Row> writes,
      List<LedgerEntry> removed,
      List<LedgerEntry> added) {
    ledger = new TreeMap<>(ledger);
    removed.forEach(entry -> ledger.remove(entry.name()));
    // Only a recovery reads the permanent records.
    for (LedgerEntry entry :
        Iterables.filter(added, entry -> !entry.name().startsWith(LedgerEntry.RECORD_PREFIX))) {
      ledger.put(entry.name(), entry.detail());
      if (!entry.name().endsWith("_")) {
        settledAttemptCount++;
        assertThat(preparedNames.contains(entry.name()) && !writes.isEmpty() && isLedgerIntact)
            .as("%s is written twice", entry)
            .isFalse();
        preparedNames = Sets.union(preparedNames, Set.of(entry.name())).immutableCopy();
      }
    }
    List<ChangeEvent> events = new ArrayList<>();
    rows = new TreeMap<>(rows);
    writes.forEach(
        (key, row) -> {
          if (row == null) {
            deleteRow(key, events);
          } else {
            upsertRow(key, row, Set.of(), events);
          }
        });
    if (name != null) {
      events.add(new ChangeEvent.Barrier(name));
      preparedNames = Sets.union(preparedNames, Set.of(name)).immutableCopy();
    }
    append(events);
  }

  SortedMap<RowKey, Row> getRows() {
    return rows;
  }

  Transaction findTransaction(byte[] position) {
    return transactionsById.get(ByteBuffer.wrap(position).getInt(8));
  }

  /** Returns how often the entry of an attempt has been added to the ledger. */
  int countSettledAttempts() {
    return settledAttemptCount;
  }

  int countTransactions() {
    return transactionsById.size();
  }

  /**
   * Returns whether one of the first transactionCount transactions follows the position, and
   * changes the document.
   */
  boolean lacksChange(byte[] position, DocumentId id, int transactionCount) {
    int lastId = ByteBuffer.wrap(position).getInt(8);
    return changeLog.stream()
        .filter(transactionId -> transactionId > lastId && transactionId < transactionCount)
        .flatMap(transactionId -> transactionsById.get(transactionId).events().stream())
        .anyMatch(
            event ->
                (event instanceof ChangeEvent.Upsert upsert && id.equals(upsert.key().id()))
                    || (event instanceof ChangeEvent.Delete delete
                        && id.equals(delete.key().id())));
  }

  /** Returns whether the position's slot, if it exists, can still deliver what follows it. */
  boolean retainsChangesAfter(byte[] position) {
    return acknowledgedIndexesBySlot.getOrDefault(ByteBuffer.wrap(position).getInt(0), 0)
        <= findTransaction(position).index();
  }

  void commitRandomTransaction() {
    List<ChangeEvent> events = new ArrayList<>();
    SortedMap<RowKey, Row> previousRows = rows;
    rows = new TreeMap<>(rows);
    for (int remaining = random.nextInt(20) == 0 ? 40 : random.nextInt(1, 5);
        remaining > 0;
        remaining--) {
      changeRandomRow(events);
    }
    if (defect != CaptureSimulation.Defect.IGNORES_ROW_LOCKS
        && events.stream().anyMatch(writer::blocksEvent)) {
      rows = previousRows;
    } else {
      append(events);
    }
  }

  /** Inserts or updates a valid row, of an id that random transactions never draw. */
  void writeRow(RowKey key) {
    List<ChangeEvent> events = new ArrayList<>();
    rows = new TreeMap<>(rows);
    upsertRow(key, generator.createValidRow(key, transactionsById.size()), Set.of(), events);
    append(events);
  }

  private void changeRandomRow(List<ChangeEvent> events) {
    int fragmentIndex =
        source.views().get(random.nextInt(source.views().size())).fragment().index();
    RowKey key = generator.drawKey(fragmentIndex);
    Row before = rows.get(key);
    int choice = random.nextInt(400);
    if (choice == 0) {
      rows.keySet().removeIf(other -> other.fragmentIndex() == fragmentIndex);
      events.add(new ChangeEvent.Truncate(fragmentIndex));
    } else if (before == null) {
      // Most items get a header, so that some runs have no hidden item for long.
      if (key.isHeader()
          || choice < 10
          || source.views().size() == 1
          || rows.containsKey(RowKey.ofHeader(key.id()))) {
        upsertRow(key, generator.drawRow(key), Set.of(), events);
      }
    } else if (choice < 20 && !key.isHeader()) {
      rows.keySet()
          .removeIf(other -> other.fragmentIndex() == fragmentIndex && other.id().equals(key.id()));
      events.add(new ChangeEvent.DeleteItems(key.id(), fragmentIndex));
    } else if (choice < 80) {
      List<RowKey> deletedKeys =
          choice < 70 && key.isHeader()
              ? rows.keySet().stream().filter(other -> other.id().equals(key.id())).toList()
              : List.of(key);
      deletedKeys.forEach(deleted -> deleteRow(deleted, events));
    } else {
      RowKey newKey = choice < 130 ? generator.drawKey(fragmentIndex) : key;
      if (!newKey.equals(key) && !rows.containsKey(newKey)) {
        deleteRow(key, events);
        deleteRow(newKey, events);
      } else {
        newKey = key;
      }
      boolean keepsToast = random.nextBoolean();
      Row after =
          keepsToast
              ? generator.drawRow(newKey).with(TOAST_INDEX, before.get(TOAST_INDEX))
              : generator.drawRow(newKey);
      upsertRow(newKey, after, keepsToast ? Set.of(TOAST_INDEX) : Set.of(), events);
    }
  }

  private void deleteRow(RowKey key, List<ChangeEvent> events) {
    rows.remove(key);
    events.add(new ChangeEvent.Delete(key));
  }

  private void upsertRow(
      RowKey key, Row row, Set<Integer> omittedFields, List<ChangeEvent> events) {
    boolean isInsert =
        rows.put(key, row) == null || defect == CaptureSimulation.Defect.REPORTS_UPDATES_AS_INSERTS;
    events.add(new ChangeEvent.Upsert(key, captureRow(key, row, omittedFields), isInsert));
  }

  private void append(List<ChangeEvent> events) {
    changeLog.add(transactionsById.size());
    transactionsById.add(
        new Transaction(changeLog.size() - 1, events, rows, preparedNames, ledger));
  }

  /** Changes rows without events, as DDL can. */
  void rewriteRows() {
    if (writer.hasTransactions()) {
      return;
    }
    rows = new TreeMap<>(rows);
    rows.replaceAll((_, row) -> row.with(TOAST_INDEX, "rewritten " + catalogVersion));
    catalogVersion++;
  }

  /** Commits a transaction that the change log lacks. */
  void commitUnloggedTransaction() {
    rows = new TreeMap<>(rows);
    IntStream.range(0, 3).forEach(_ -> changeRandomRow(new ArrayList<>()));
  }

  void dropSlots() {
    acknowledgedIndexesBySlot.clear();
    restartCount++;
  }

  /** Loses the last transactions, and keeps the slots. */
  void restoreBackup() {
    if (changeLog.size() > 1) {
      int size = Math.max(1, changeLog.size() - random.nextInt(random.nextBoolean() ? 10 : 150));
      changeLog.subList(size, changeLog.size()).clear();
      rows = transactionsById.get(changeLog.getLast()).rows();
      Set<String> keptNames = transactionsById.get(changeLog.getLast()).preparedNames();
      Sets.difference(preparedNames, keptNames).forEach(this::recordLoss);
      writer.listPreparedNames().forEach(this::recordLoss);
      preparedNames = keptNames;
      ledger =
          defect == CaptureSimulation.Defect.KEEPS_LEDGER_IN_RESTORE
              ? ledger
              : transactionsById.get(changeLog.getLast()).ledger();
      writer.dropTransactions();
      acknowledgedIndexesBySlot.replaceAll((_, index) -> Math.min(index, size - 1));
      restartCount++;
    }
  }

  @Override
  public ChangeStream createStream(long clusterId, Deadline lifetime) {
    callHook.run();
    if (!writer.listPreparedNames().isEmpty()) {
      throw DocfedException.createSourceUnreachable(
          List.of(source.name()), "a new slot waits for a prepared transaction");
    }
    acknowledgedIndexesBySlot.put(++slotCount, changeLog.size());
    return new SlotStream(slotCount, changeLog.size());
  }

  @Override
  public ChangeStream resumeStream(long clusterId, byte[] position, Deadline lifetime) {
    callHook.run();
    ByteBuffer fields = ByteBuffer.wrap(position);
    int index = findTransaction(position).index();
    boolean hasTransaction = index < changeLog.size() && changeLog.get(index) == fields.getInt(8);
    if (acknowledgedIndexesBySlot.getOrDefault(fields.getInt(0), Integer.MAX_VALUE) > index
        || fields.getInt(4) != catalogVersion
        || (!hasTransaction && defect != CaptureSimulation.Defect.TRUSTS_POSITION)) {
      throw new ContinuityException("the position is lost");
    }
    return new SlotStream(fields.getInt(0), Math.min(index + 1, changeLog.size()));
  }

  @Override
  public SimulatedWriter openWriter() {
    return writer;
  }

  @Override
  public List<String> checkPrerequisites(boolean scansValues) {
    return List.of();
  }

  @Override
  public List<String> releaseResources() {
    throw new UnsupportedOperationException("the simulation releases no source");
  }

  @Override
  public Optional<TableReader> openVerificationReader(Deadline lifetime) {
    return Optional.of(new RowReader());
  }

  private class RowReader implements TableReader {
    final int openedRestartCount = restartCount;
    private RowKey lastScannedKey;

    void beginCall() {
      callHook.run();
      if (restartCount != openedRestartCount) {
        throw DocfedException.createSourceUnreachable(
            List.of(source.name()), "the database has restarted");
      }
    }

    @Override
    public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
      beginCall();
      Comparator<RowKey> order =
          Comparator.comparingInt(RowKey::fragmentIndex).thenComparing(Comparator.naturalOrder());
      List<RowKey> keys =
          rows.keySet().stream()
              .filter(key -> lastScannedKey == null || order.compare(key, lastScannedKey) > 0)
              .sorted(order)
              .limit(8)
              .toList();
      for (RowKey key : keys) {
        consumer.accept(key, captureRow(key, rows.get(key), Set.of()));
        lastScannedKey = key;
      }
      return !keys.isEmpty();
    }

    @Override
    public void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
      beginCall();
      rows.forEach(
          (key, row) -> {
            if (key.fragmentIndex() == fragmentIndex && ids.contains(key.id())) {
              consumer.accept(key, captureRow(key, row, Set.of()));
            }
          });
    }

    @Override
    public void close() {}
  }

  private final class SlotStream extends RowReader implements ChangeStream {
    private final int slot;
    private final int openedCatalogVersion = catalogVersion;
    private final Deque<ChangeEvent> events = new ArrayDeque<>();
    private int nextIndex;

    SlotStream(int slot, int nextIndex) {
      this.slot = slot;
      this.nextIndex = nextIndex;
    }

    @Override
    public ChangeEvent pollEvent(Duration timeout) {
      if (random.nextInt(40) == 0 || restartCount != openedRestartCount) {
        beginCall();
        return null;
      }
      if (events.isEmpty() && nextIndex < changeLog.size()) {
        int id = changeLog.get(nextIndex++);
        events.addAll(transactionsById.get(id).events());
        events.add(
            new ChangeEvent.Commit(
                ByteBuffer.allocate(12)
                    .putInt(slot)
                    .putInt(openedCatalogVersion)
                    .putInt(id)
                    .array()));
      }
      return events.poll();
    }

    @Override
    public void emitBarrier(String token) {
      beginCall();
      if (defect == CaptureSimulation.Defect.SKIPS_BARRIER) {
        events.addFirst(new ChangeEvent.Barrier(token));
      }
      append(List.of(new ChangeEvent.Barrier(token)));
    }

    @Override
    public void verifyContinuity() {
      beginCall();
      if (catalogVersion != openedCatalogVersion) {
        throw new ContinuityException("the catalog has changed");
      }
    }

    @Override
    public void acknowledge(byte[] position) {
      if (restartCount == openedRestartCount) {
        acknowledgedIndexesBySlot.merge(slot, findTransaction(position).index(), Math::max);
      }
    }

    @Override
    public List<LedgerEntry> readLedger() {
      beginCall();
      return listLedgerEntries();
    }

    @Override
    public long checkRetainedBytes() {
      beginCall();
      return 0;
    }
  }
}
