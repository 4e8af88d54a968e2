package io.docfed.source.store.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the same random writes to a store and to the reference, and compares their answers. */
public final class RandomStoreWorkload {
  public static final ReadOptions LATEST = ReadOptions.createLatest(Deadline.createUnlimited());

  private final RandomDocuments documents;
  private final ReferenceStore reference;
  private final RandomSubqueries subqueries;
  private final Random random;
  private final Map<DocumentId, Integer> numbersById = new HashMap<>();

  public RandomStoreWorkload(RandomDocuments documents, ReferenceStore reference) {
    this.documents = documents;
    this.reference = reference;
    subqueries = new RandomSubqueries(documents, reference);
    random = documents.getRandom();
    IntStream.range(0, documents.getIdCount())
        .forEach(number -> numbersById.put(documents.getId(number), number));
  }

  public static void stage(Store store, String importId, List<Document> staged) {
    try (BulkLoad load = store.beginLoad(importId)) {
      staged.forEach(load::add);
      load.finish();
    }
  }

  public static StoreWrite createAttach(long position, String importId) {
    return new StoreWrite(position, List.of(), importId, Map.of(), List.of(), true);
  }

  public static StoreWrite createWrite(long position, DocumentChange... changes) {
    return new StoreWrite(position, List.of(changes), null, Map.of(), List.of(), false);
  }

  /** Imports the given fraction of the absent ids, in order or not, through one or two loads. */
  public void importDocuments(Store store, double fraction) {
    List<Document> imported = new ArrayList<>();
    double versionedFraction = random.nextInt(3) / 2.0;
    for (int number = 0; number < documents.getIdCount(); number++) {
      if (reference.findDocument(documents.getId(number)) == null
          && random.nextDouble() < fraction) {
        Document document = documents.nextDocument(number);
        imported.add(
            random.nextDouble() < versionedFraction ? document : withVersion(document, null));
      }
    }
    if (random.nextBoolean()) {
      Collections.shuffle(imported, random);
    }
    reference.setPosition(reference.getPosition() + 1);
    String importId = "import-" + reference.getPosition();
    int split = random.nextBoolean() ? 0 : imported.size() / 2;
    stage(store, importId, imported.subList(0, split));
    stage(store, importId, imported.subList(split, imported.size()));
    store.write(createAttach(reference.getPosition(), importId));
    imported.forEach(reference::attach);
  }

  /**
   * Returns a write that the reference has applied. Some documents, and the largest, change far
   * more often than others.
   */
  @CanIgnoreReturnValue
  public StoreWrite nextWrite() {
    DocumentChange[] changes = new DocumentChange[documents.nextSkewed(12)];
    for (int i = 0; i < changes.length; i++) {
      Document largest =
          random.nextInt(20) == 0
              ? reference.findLargest(documents.pick(documents.getSource().views()).fragment())
              : null;
      int number =
          largest != null
              ? numbersById.get(largest.id())
              : random.nextBoolean()
                  ? documents.getIdCount() - 1 - documents.nextSkewed(documents.getIdCount())
                  : random.nextInt(documents.getIdCount());
      changes[i] = documents.nextChange(number, reference.findDocument(documents.getId(number)));
      reference.apply(changes[i]);
    }
    reference.setPosition(reference.getPosition() + 1);
    return createWrite(reference.getPosition(), changes);
  }

  public void applyWrites(Store store, int writeCount) {
    for (int i = 0; i < writeCount; i++) {
      store.write(nextWrite());
    }
  }

  /** Compares the position and every row. */
  public void checkContent(Store store) {
    assertThat(store.getPosition()).isEqualTo(reference.getPosition());
    checkFetch(
        store,
        new Subquery.Fetch(
            IdList.copyOf(numbersById.keySet()),
            documents.getSource().views().stream()
                .map(view -> RowProjection.of(view.fragment(), view.fields()))
                .toList(),
            null,
            Integer.MAX_VALUE),
        LATEST);
    assertThat(store.count(Selection.of(), LATEST))
        .isEqualTo(reference.select(Selection.of(), LATEST).size());
  }

  public void checkSubqueries(Store store, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      ReadOptions options = subqueries.nextOptions();
      Subquery.Find find = subqueries.nextFind();
      List<Document> selected = reference.select(find.selection(), options);
      FindResult result = store.find(find, options);
      List<List<Object>> rows =
          IntStream.range(0, result.ids().size())
              .mapToObj(
                  i ->
                      Stream.concat(
                              Stream.of(result.ids().get(i)),
                              result.columns().stream().map(column -> column.get(i)))
                          .toList())
              .toList();
      assertThat(rows).as("%s with %s", find, options).isEqualTo(reference.find(find, selected));

      Selection selection = find.selection();
      List<DocumentId> ids = selected.stream().map(Document::id).toList();
      assertThat(store.count(selection, options))
          .as("count of %s", selection)
          .isEqualTo(ids.size());
      IdRange bounds = store.getBounds(selection, options);
      assertThat(ids).as("bounds %s of %s", bounds, selection).allMatch(bounds::contains);
      checkFetch(store, subqueries.nextFetch(), options);
    }
  }

  private void checkFetch(Store store, Subquery.Fetch fetch, ReadOptions options) {
    assertThat(listBlocks(fetch, store.fetch(fetch, options)))
        .as("%s with %s", fetch, options)
        .isEqualTo(listBlocks(fetch, reference.fetch(fetch, options)));
  }

  private record Block(DocumentId id, int projectionIndex, List<Row> rows, int totalCount) {}

  /** Omits what the contract leaves open: empty blocks, and the exact total after a key. */
  private static List<Block> listBlocks(Subquery.Fetch fetch, FetchResult result) {
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < result.getIds().size(); i++) {
      for (int j = 0; j < fetch.projections().size(); j++) {
        int totalCount =
            Math.min(
                result.getTotalCount(i, j),
                fetch.afterKey() == null ? Integer.MAX_VALUE : result.getRowCount(i, j) + 1);
        if (totalCount > 0) {
          blocks.add(
              new Block(
                  result.getIds().get(i),
                  j,
                  result.readRows(i, j, fetch.projections().get(j)),
                  totalCount));
        }
      }
    }
    return blocks;
  }

  static Document withVersion(Document document, @Nullable Long version) {
    List<List<Row>> rows = new ArrayList<>(document.rowsByFragment());
    rows.set(
        0, rows.getFirst().stream().map(row -> row.with(Schema.VERSION_FIELD, version)).toList());
    return new Document(document.id(), rows);
  }
}
