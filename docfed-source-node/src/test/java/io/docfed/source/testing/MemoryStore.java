package io.docfed.source.testing;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ChangeDependence;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreWrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store of whole documents that evaluates subqueries naively. It has the weakest behavior that
 * the contract allows: writes can apply during a read, and an amended document loses its import
 * position.
 */
public final class MemoryStore implements ConcurrentDryRunStore {
  private record StoredDocument(Document document, long importPosition) {}

  /** Runs in a read before each document is examined. */
  public volatile Consumer<ReadOptions> readHook = _ -> {};

  public volatile Runnable writeHook = () -> {};

  public volatile Runnable journalScanHook = () -> {};

  /** The values that every change and import needs. */
  public volatile List<ConstraintValue> constraintValues = List.of();

  /** Runs in each dry run, which it may fail. */
  public volatile Consumer<List<DocumentChange>> dryRunHook = _ -> {};

  public volatile ChangeDependence changeDependence = ChangeDependence.VALUES;

  public volatile long ruleVersion;

  public volatile List<String> unmappedNames = List.of();

  private final NavigableMap<DocumentId, StoredDocument> documents = new ConcurrentSkipListMap<>();
  private final NavigableMap<String, byte[]> journal = new ConcurrentSkipListMap<>();
  private final Map<String, List<Document>> staged = new ConcurrentHashMap<>();
  private volatile long position;

  public MemoryStore copy() {
    MemoryStore copy = new MemoryStore();
    copy.documents.putAll(documents);
    copy.journal.putAll(journal);
    copy.staged.putAll(staged);
    copy.position = position;
    return copy;
  }

  public @Nullable Document findDocument(DocumentId id) {
    StoredDocument stored = documents.get(id);
    return stored == null ? null : stored.document();
  }

  @Override
  public List<String> listUnmappedData(Deadline deadline) {
    return unmappedNames;
  }

  public int getJournalSize() {
    return journal.size();
  }

  public Set<String> getStagedImports() {
    return staged.keySet();
  }

  private List<Document> select(Selection selection, ReadOptions options) {
    List<Document> selected = new ArrayList<>();
    Iterable<DocumentId> ids = selection.ids() == null ? documents.keySet() : selection.ids();
    for (DocumentId id : ids) {
      readHook.accept(options);
      StoredDocument stored = documents.get(id);
      if (stored != null
          && stored.importPosition() <= options.maxImportPosition()
          && !options.excludedIds().contains(id)
          && selection.matches(stored.document())) {
        selected.add(stored.document());
      }
    }
    return selected;
  }

  @Override
  public List<ConstraintValue> checkChanges(List<DocumentChange> changes) {
    dryRunHook.accept(changes);
    return constraintValues;
  }

  @Override
  public IdList listStagedIds(String importId, long maxBytes) {
    return IdList.copyOf(
        staged.getOrDefault(importId, List.of()).stream().map(Document::id).toList());
  }

  @Override
  public boolean acceptsIndependently(List<DocumentChange> changes, Deadline deadline) {
    try {
      return changeDependence != ChangeDependence.ARBITRARY && checkChanges(changes).isEmpty();
    } catch (DocfedException _) {
      return false;
    }
  }

  @Override
  public void saveJournalRecords(Map<String, byte[]> puts) {
    journal.putAll(puts);
  }

  @Override
  public long readRuleVersion() {
    return ruleVersion;
  }

  @Override
  public ChangeDependence getChangeDependence() {
    return changeDependence;
  }

  @Override
  public boolean checkImport(String importId, List<ConstraintValue> reservedValues) {
    return !constraintValues.isEmpty();
  }

  @Override
  public FindResult find(Subquery.Find find, ReadOptions options) {
    Field field = find.order().field();
    Function<Document, Object> value =
        document -> field == null ? null : document.getHeader().get(field);
    List<Document> found =
        select(find.selection(), options).stream()
            .sorted(
                (left, right) ->
                    find.order()
                        .compare(value.apply(left), left.id(), value.apply(right), right.id()))
            .limit(find.limit())
            .sorted(Comparator.comparing(Document::id))
            .toList();
    List<Column> columns = new ArrayList<>();
    for (Output output : find.outputs()) {
      Column column = new Column(found.size());
      for (int i = 0; i < found.size(); i++) {
        column.set(i, evaluate(found.get(i), output));
      }
      columns.add(column);
    }
    return new FindResult(IdList.copyOf(Lists.transform(found, Document::id)), columns);
  }

  private static @Nullable Object evaluate(Document document, Output output) {
    return switch (output) {
      case Output.HeaderValue(Field field) -> document.getHeader().get(field);
      case Output.ItemCount(Atom atom) ->
          document.getRows(atom.fragment()).stream().filter(atom::matches).count();
      case Output.ItemSum(Atom atom, Field field) ->
          document.getRows(atom.fragment()).stream()
              .filter(row -> atom.matches(row) && row.get(field) != null)
              .map(row -> BigInteger.valueOf(row.getLong(field)))
              .reduce(BigInteger::add)
              .orElse(null);
    };
  }

  @Override
  public FetchResult fetch(Subquery.Fetch fetch, ReadOptions options) {
    FetchResult.Builder result = new FetchResult.Builder(fetch);
    for (Document document : select(Selection.of().withIds(fetch.ids()), options)) {
      result.addDocument(document.id());
      fetch
          .projections()
          .forEach(
              projection ->
                  result.addBlock(projection, document.getRows(projection.getFragment())));
    }
    return result.build();
  }

  @Override
  public long count(Selection selection, ReadOptions options) {
    return select(selection, options).size();
  }

  @Override
  public IdRange getBounds(Selection selection, ReadOptions options) {
    List<Document> selected = select(selection, options);
    return selected.isEmpty()
        ? IdRange.empty(DataType.BIGINT)
        : IdRange.closed(selected.getFirst().id(), selected.getLast().id());
  }

  @Override
  public StatisticsResult getStatistics(int sampleSize, ReadOptions options) {
    return new StatisticsResult(documents.size(), IdRange.ALL, List.of());
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void write(StoreWrite write) {
    writeHook.run();
    write.changes().forEach(this::applyChange);
    if (write.attachedImportId() != null) {
      staged
          .remove(write.attachedImportId())
          .forEach(
              document ->
                  documents.put(
                      document.id(),
                      new StoredDocument(
                          assignVersion(document, write.position()), write.position())));
    }
    journal.putAll(write.journalPuts());
    write.journalDeletes().forEach(journal::remove);
    position = write.position();
  }

  private static Document assignVersion(Document document, long version) {
    List<Row> headers =
        document.getRows(Orders.HEADER).stream()
            .map(
                row ->
                    row.get(Schema.VERSION_FIELD) == null
                        ? row.with(Schema.VERSION_FIELD, version)
                        : row)
            .toList();
    return new Document(document.id(), List.of(headers, document.getRows(Orders.ITEMS)));
  }

  private void applyChange(DocumentChange change) {
    Document current = findDocument(change.id());
    List<Row> header = current == null ? List.of() : current.getRows(Orders.HEADER);
    Map<Object, Row> items = new TreeMap<>(Values::compare);
    if (current != null) {
      current.getRows(Orders.ITEMS).forEach(item -> items.put(item.getKey(), item));
    }
    for (RowChange row : change.rows()) {
      if (row.fragmentIndex() == Schema.HEADER_INDEX) {
        header = Stream.ofNullable(row.after()).toList();
      } else if (row.isDeleteAll()) {
        items.clear();
      } else {
        items.compute(row.getKey(), (_, _) -> row.after());
      }
    }
    Document changed = new Document(change.id(), List.of(header, List.copyOf(items.values())));
    documents.compute(
        change.id(), (_, _) -> changed.isEmpty() ? null : new StoredDocument(changed, 0));
  }

  @Override
  public boolean hasWholeDocumentWrites() {
    return constraintValues.isEmpty() && changeDependence == ChangeDependence.VALUES;
  }

  @Override
  public void sync() {}

  @Override
  public void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    journalScanHook.run();
    journal.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE).forEach(consumer);
  }

  @Override
  public BulkLoad beginLoad(String importId) {
    List<Document> added = new ArrayList<>();
    return new BulkLoad() {
      @Override
      public void add(Document document) {
        added.add(
            new Document(
                document.id(), document.rowsByFragment().stream().map(List::copyOf).toList()));
      }

      @Override
      public void finish() {
        staged.merge(
            importId,
            added,
            (left, right) -> Stream.concat(left.stream(), right.stream()).toList());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void linkFiles(Path target) {
    try {
      MemoryStoreProvider.setStore(Files.createDirectories(target), copy());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void discardImport(String importId) {
    staged.remove(importId);
  }

  @Override
  public void close() {}
}
