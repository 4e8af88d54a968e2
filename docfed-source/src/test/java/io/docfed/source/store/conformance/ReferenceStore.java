package io.docfed.source.store.conformance;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.store.ReadOptions;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The expected behaviour of a store, evaluated directly on whole documents. */
public final class ReferenceStore {
  private record Entry(Document document, long importPosition) {}

  private final Schema schema;
  private final TreeMap<DocumentId, Entry> entries = new TreeMap<>();
  private final Map<DocumentId, Long> changePositions = new HashMap<>();
  private long position;

  public ReferenceStore(Schema schema) {
    this.schema = schema;
  }

  public long getPosition() {
    return position;
  }

  public void setPosition(long position) {
    this.position = position;
  }

  public @Nullable Document findDocument(DocumentId id) {
    return entries.containsKey(id) ? entries.get(id).document() : null;
  }

  public @Nullable Document findLargest(Fragment fragment) {
    return entries.values().stream()
        .map(Entry::document)
        .max(Comparator.comparingInt(document -> document.getRows(fragment).size()))
        .orElse(null);
  }

  @Nullable Document findNear(DocumentId id) {
    Map.Entry<DocumentId, Entry> entry = entries.ceilingEntry(id);
    return entry == null ? null : entry.getValue().document();
  }

  /** Attaches the document at the current position. */
  public void attach(Document document) {
    List<List<Row>> rows = new ArrayList<>(document.rowsByFragment());
    rows.set(
        0,
        rows.getFirst().stream()
            .map(
                row ->
                    row.get(Schema.VERSION_FIELD) == null
                        ? row.with(Schema.VERSION_FIELD, position)
                        : row)
            .toList());
    entries.put(document.id(), new Entry(new Document(document.id(), rows), position));
  }

  IdList listChangedAfter(long snapshot) {
    return IdList.copyOf(
        changePositions.keySet().stream()
            .filter(id -> changePositions.get(id) > snapshot)
            .toList());
  }

  /** Applies a change of the write at the next position. */
  public void apply(DocumentChange change) {
    changePositions.put(change.id(), position + 1);
    Entry old =
        entries.getOrDefault(
            change.id(),
            new Entry(
                new Document(
                    change.id(), Collections.nCopies(schema.fragments().size(), List.of())),
                0));
    List<List<Row>> rows = new ArrayList<>();
    for (Fragment fragment : schema.fragments()) {
      TreeMap<Object, Row> byKey = new TreeMap<>(Values::compare);
      old.document()
          .getRows(fragment)
          .forEach(row -> byKey.put(fragment.isHeader() ? 0L : row.getKey(), row));
      change.rows().stream()
          .filter(row -> row.fragmentIndex() == fragment.index())
          .forEach(
              row -> byKey.compute(fragment.isHeader() ? 0L : row.getKey(), (_, _) -> row.after()));
      rows.add(List.copyOf(byKey.values()));
    }
    Document document = new Document(change.id(), rows);
    entries.compute(
        change.id(),
        (_, _) -> document.isEmpty() ? null : new Entry(document, old.importPosition()));
  }

  /** Returns the documents in identity order. */
  public List<Document> select(Selection selection, ReadOptions options) {
    Stream<Entry> candidates =
        selection.ids() == null
            ? entries.values().stream()
            : selection.ids().toList().stream().map(entries::get).filter(Objects::nonNull);
    return candidates
        .filter(entry -> entry.importPosition() <= options.maxImportPosition())
        .map(Entry::document)
        .filter(
            document ->
                !options.excludedIds().contains(document.id()) && selection.matches(document))
        .toList();
  }

  /** Returns each found document's id followed by its outputs, in identity order. */
  List<List<Object>> find(Subquery.Find find, List<Document> selected) {
    Order order = find.order();
    Function<Document, Object> key =
        document -> order.field() == null ? null : document.getHeaderValue(order.field());
    return selected.stream()
        .sorted(
            (left, right) ->
                order.compare(key.apply(left), left.id(), key.apply(right), right.id()))
        .limit(find.limit())
        .sorted(Comparator.comparing(Document::id))
        .map(
            document ->
                Stream.concat(
                        Stream.of(document.id()),
                        find.outputs().stream().map(output -> evaluate(output, document)))
                    .toList())
        .toList();
  }

  FetchResult fetch(Subquery.Fetch fetch, ReadOptions options) {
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

  private static @Nullable Object evaluate(Output output, Document document) {
    return switch (output) {
      case Output.HeaderValue header -> document.getHeaderValue(header.field());
      case Output.ItemCount count ->
          document.getRows(count.atom().fragment()).stream().filter(count.atom()::matches).count();
      case Output.ItemSum sum ->
          document.getRows(sum.atom().fragment()).stream()
              .filter(row -> sum.atom().matches(row) && row.get(sum.field()) != null)
              .map(row -> BigInteger.valueOf(row.getLong(sum.field())))
              .reduce(BigInteger::add)
              .map(total -> total.bitLength() < Long.SIZE ? (Object) total.longValueExact() : total)
              .orElse(null);
    };
  }
}
