package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.capture.TablesIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The open and prepared transactions of a {@link SimulatedDatabase}, and their locks. */
final class SimulatedWriter implements OwnerWriter {
  private final SimulatedDatabase database;
  private final Runnable callHook;
  private final List<SimulatedTransaction> transactions = new ArrayList<>();

  SimulatedWriter(SimulatedDatabase database, Runnable callHook) {
    this.database = database;
    this.callHook = callHook;
  }

  boolean hasTransactions() {
    return !transactions.isEmpty();
  }

  /** Returns whether an owner's transaction with this event would have to wait. */
  boolean blocksEvent(ChangeEvent event) {
    return transactions.stream()
        .flatMap(transaction -> transaction.lockedKeys.stream())
        .anyMatch(
            key ->
                switch (event) {
                  case ChangeEvent.Upsert upsert -> upsert.key().equals(key);
                  case ChangeEvent.Delete delete -> delete.key().equals(key);
                  case ChangeEvent.DeleteItems delete ->
                      delete.fragmentIndex() == key.fragmentIndex() && delete.id().equals(key.id());
                  case ChangeEvent.Truncate truncate ->
                      truncate.fragmentIndex() == key.fragmentIndex();
                  default -> false;
                });
  }

  /** Loses all transactions, as an operator's rollback or a restore does. */
  void dropTransactions() {
    transactions.clear();
  }

  /** Ends the idle sessions, as the database's timeout does. */
  void dropOpenTransactions() {
    transactions.removeIf(transaction -> transaction.name == null);
  }

  @Override
  public Transaction beginTransaction(DocumentId id) {
    callHook.run();
    if (transactions.stream().anyMatch(transaction -> transaction.id.equals(id))) {
      throw new DocfedException(ErrorCode.OVERLOADED, "the document is locked");
    }
    transactions.add(new SimulatedTransaction(id));
    return transactions.getLast();
  }

  @Override
  public List<String> listPreparedNames() {
    return transactions.stream()
        .map(transaction -> transaction.name)
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public void finishPrepared(String name, boolean commits) {
    callHook.run();
    endPrepared(name, commits);
    callHook.run();
  }

  void endPrepared(String name, boolean commits) {
    for (SimulatedTransaction transaction : List.copyOf(transactions)) {
      if (name.equals(transaction.name)) {
        transactions.remove(transaction);
        if (commits) {
          transaction.applyWrites();
        }
      }
    }
  }

  @Override
  public List<LedgerEntry> readLedger(LedgerEntry.Range range) {
    if (!range.equals(LedgerEntry.Range.WITHOUT_RECORDS)) {
      return List.of();
    }
    callHook.run();
    List<LedgerEntry> entries = database.listLedgerEntries();
    callHook.run();
    return entries;
  }

  @Override
  public boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added) {
    try (Transaction transaction = beginTransaction(DocumentId.of(-1))) {
      boolean isUpdated = transaction.tryUpdateLedger(removed, added);
      if (isUpdated) {
        transaction.commit();
      }
      return isUpdated;
    }
  }

  @Override
  public List<WriteRule> listWriteRules() {
    return List.of();
  }

  @Override
  public Set<Field> listGeneratedFields() {
    return Set.of();
  }

  @Override
  public void readDocuments(IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    callHook.run();
    Maps.filterKeys(database.getRows(), key -> ids.contains(key.id()))
        .forEach((key, row) -> consumer.accept(key, SimulatedRows.captureRow(key, row, Set.of())));
  }

  @Override
  public TablesIdentity identifyTables() {
    return TablesIdentity.of(List.of(), List.of(), List.of());
  }

  @Override
  public void markInUse() {}

  @Override
  public void reset() {}

  @Override
  public void close() {}

  private final class SimulatedTransaction implements Transaction {
    private final DocumentId id;
    private final Set<RowKey> lockedKeys = new HashSet<>();

    /** A null value is a delete. */
    private final SortedMap<RowKey, Row> writes = new TreeMap<>();

    private final Map<RowKey, Row> beforeImages = new HashMap<>();
    private List<LedgerEntry> removedEntries = List.of();
    private List<LedgerEntry> addedEntries = List.of();
    private String name;

    SimulatedTransaction(DocumentId id) {
      this.id = id;
    }

    private void beginCall() {
      callHook.run();
      if (!transactions.contains(this)) {
        throw DocfedException.createSourceUnreachable(List.of("any"), "the session has ended");
      }
    }

    @Override
    public SortedMap<RowKey, Row> lockRows(RowSelection selection) {
      beginCall();
      SortedMap<RowKey, Row> rows =
          new TreeMap<>(
              Maps.filterKeys(
                  database.getRows(), key -> key.id().equals(id) && selection.contains(key)));
      rows.putAll(writes);
      rows.entrySet()
          .removeIf(
              entry ->
                  entry.getValue() == null || !database.isInView(entry.getKey(), entry.getValue()));
      if (rows.entrySet().stream()
          .anyMatch(entry -> SimulatedRows.isInvalid(entry.getKey(), entry.getValue()))) {
        throw new DocfedException(ErrorCode.SOURCE_ERROR, "a row is invalid");
      }
      lockedKeys.addAll(rows.keySet());
      return rows;
    }

    @Override
    public boolean tryWriteRows(List<RowChange> changes) {
      beginCall();
      for (RowChange change : changes) {
        RowKey key = RowKey.ofChange(id, change);
        if (change.before() == null
            && !writes.containsKey(key)
            && database.getRows().containsKey(key)) {
          throw new DocfedException(ErrorCode.INVALID_REQUEST, "the key exists");
        }
        lockedKeys.add(key);
        if (!writes.containsKey(key)) {
          beforeImages.put(key, change.before());
        }
        writes.put(key, change.after());
      }
      return true;
    }

    @Override
    public void writeRowsWithEffects(List<RowChange> changes) {
      throw new AssertionError("the tables have no triggers");
    }

    @Override
    public List<UnmappedData> listAffectedData(DocumentChange change) {
      return List.of();
    }

    @Override
    public void addMovedRows(DocumentChange removal) {}

    @Override
    public boolean tryUpdateLedger(List<LedgerEntry> removed, List<LedgerEntry> added) {
      beginCall();
      if (transactions.stream()
          .anyMatch(
              other -> !Collections.disjoint(listNames(other.addedEntries), listNames(added)))) {
        throw new DocfedException(ErrorCode.OVERLOADED, "a ledger entry is locked");
      }
      removedEntries = removed;
      addedEntries = added;
      List<LedgerEntry> entries = new ArrayList<>(database.listLedgerEntries());
      return removed.stream().allMatch(entries::remove)
          && Collections.disjoint(listNames(entries), listNames(added));
    }

    private static List<String> listNames(List<LedgerEntry> entries) {
      return Lists.transform(entries, LedgerEntry::name);
    }

    @Override
    public void commit() {
      beginCall();
      transactions.remove(this);
      applyWrites();
      callHook.run();
    }

    void applyWrites() {
      beforeImages.forEach(
          (key, before) ->
              assertThat(database.getRows().get(key))
                  .as("the row %s that an amendment overwrites", key)
                  .isEqualTo(before));
      database.commitWrites(name, writes, removedEntries, addedEntries);
    }

    @Override
    public void prepare(String preparedName) {
      beginCall();
      name = preparedName;
      callHook.run();
    }

    @Override
    public void close() {
      if (name == null) {
        transactions.remove(this);
      }
    }
  }
}
