package io.docfed.source.store.conformance;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowSample;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The contract of {@link Store}. The test of a writable store extends this class. */
public abstract class StoreConformanceSuite {
  private final Schema schema = TestCatalog.createSchema(DataType.BIGINT);
  private final Source source = TestCatalog.createSource(schema, schema.fragments());
  private final RandomDocuments documents =
      new RandomDocuments(schema, source, new Random(1), 3000, 50);

  /**
   * Opens a durable store for the source. It is empty on a test's first call, and the same one on
   * later calls.
   */
  protected abstract Store openStore(Schema schema, Source source);

  /**
   * Returns by how much to divide the numbers of documents, writes and subqueries. A store that
   * needs a round trip for each may raise it.
   */
  protected int getSizeDivisor() {
    return 1;
  }

  /** Returns how many rounds of subqueries follow each batch of writes. */
  protected int getRoundCount() {
    return 40 / getSizeDivisor();
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, 0 1 2",
    "2, false, 0 1 2",
    "3, true, 0 1 2",
    "4, false, 1",
    "5, true, 1 2",
    "6, false, 0"
  })
  public void answersLikeTheReference(long seed, boolean textIds, String fragmentIndexes) {
    Schema tested = TestCatalog.createSchema(textIds ? DataType.VARCHAR : DataType.BIGINT);
    Source held =
        TestCatalog.createSource(
            tested,
            Arrays.stream(fragmentIndexes.split(" "))
                .map(Integer::parseInt)
                .map(tested::getFragment)
                .toList());
    RandomStoreWorkload workload =
        new RandomStoreWorkload(
            new RandomDocuments(tested, held, new Random(seed), 4000 / getSizeDivisor(), 3000),
            new ReferenceStore(tested));
    for (int restart = 0; restart < 3; restart++) {
      try (Store store = openStore(tested, held)) {
        workload.checkContent(store);
        workload.checkSubqueries(store, getRoundCount() / 4);
        workload.importDocuments(store, seed % 2 == 0 ? 1 : 0.5);
        for (int batch = 0; batch < 3; batch++) {
          workload.checkSubqueries(store, getRoundCount());
          workload.applyWrites(store, 100 / getSizeDivisor());
        }
        workload.checkContent(store);
        store.sync();
      }
    }
  }

  @Test
  public void keepsTheJournalInKeyOrderAcrossRestarts() {
    try (Store store = openStore(schema, source)) {
      store.write(
          new StoreWrite(
              3,
              List.of(),
              null,
              Map.of(
                  "a/2",
                  new byte[] {2},
                  "a/10",
                  new byte[0],
                  "a/B",
                  new byte[] {-1},
                  "a/a",
                  new byte[] {4},
                  "a_",
                  new byte[] {5},
                  "b",
                  new byte[] {6}),
              List.of(),
              false));
      store.write(
          new StoreWrite(
              7, List.of(), null, Map.of("a/2", new byte[] {7}), List.of("b", "absent"), true));
    }
    try (Store store = openStore(schema, source)) {
      assertThat(store.getPosition()).isEqualTo(7);
      assertThat(listJournal(store, "a/"))
          .containsExactly("a/10=[]", "a/2=[7]", "a/B=[-1]", "a/a=[4]");
      assertThat(listJournal(store, "a_")).containsExactly("a_=[5]");
      assertThat(listJournal(store, "")).hasSize(5);
    }
  }

  @Test
  public void keepsStagedDocumentsInvisibleUntilAttached() {
    try (Store store = openStore(schema, source)) {
      stage(store, "kept", nextDocuments(0, 10));
      stage(store, "discarded", nextDocuments(10, 30));
      try (BulkLoad unfinished = store.beginLoad("kept")) {
        nextDocuments(100, 2000).forEach(unfinished::add);
      }
      store.discardImport("discarded");
      assertThat(store.count(Selection.of(), LATEST)).isZero();
    }
    try (Store store = openStore(schema, source)) {
      assertThat(store.count(Selection.of(), LATEST)).isZero();
      store.write(createAttach(1, "discarded"));
      store.write(createAttach(2, "kept"));
      store.discardImport("kept");
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, false", "2500, false", "3, true"})
  public void rejectsDuplicateIdInOneImport(int documentCount, boolean separateLoads) {
    List<Document> staged = new ArrayList<>(nextDocuments(0, documentCount));
    List<Document> duplicate = nextDocuments(1, 2);
    try (Store store = openStore(schema, source)) {
      if (separateLoads) {
        stage(store, "import", duplicate);
      } else {
        staged.addAll(duplicate);
      }
      assertThatThrownBy(() -> stage(store, "import", staged))
          .isInstanceOfSatisfying(
              DocfedException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
          .hasMessageContaining(documents.getId(1).toString());
    }
  }

  @Test
  public void stopsReadingAfterItsDeadline() {
    try (Store store = openStore(schema, source)) {
      stage(store, "import", nextDocuments(0, 3000));
      store.write(createAttach(1, "import"));
      Deadline cancelled = Deadline.createUnlimited();
      cancelled.cancel();
      assertThatThrownBy(
              () ->
                  store.count(
                      Selection.of(Atom.of(schema.getCollection("lines"))),
                      ReadOptions.createLatest(cancelled)))
          .isInstanceOfSatisfying(
              DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.TIMEOUT));
    }
  }

  @Test
  public void truncatesLongTextsInSamples() {
    Field note = schema.getHeader().getField("note");
    Document document = nextDocuments(0, 10).getFirst();
    List<List<Row>> rows = new ArrayList<>(document.rowsByFragment());
    rows.set(Schema.HEADER_INDEX, List.of(document.getHeader().with(note, "n".repeat(2000))));
    try (Store store = openStore(schema, source)) {
      stage(store, "import", List.of(new Document(document.id(), rows)));
      store.write(createAttach(1, "import"));
      assertThat(store.getStatistics(100, LATEST).fragments().getFirst().rows())
          .extracting(row -> row.get(note))
          .containsExactly("n".repeat(RowSample.MAX_TEXT_LENGTH));
    }
  }

  @Test
  public void estimatesSizesAndSamplesStoredRows() {
    List<Document> staged = nextDocuments(0, 2000);
    try (Store store = openStore(schema, source)) {
      assertThat(store.getStatistics(100, LATEST).documentCount()).isZero();
      stage(store, "import", staged);
      store.write(createAttach(1, "import"));
      StatisticsResult statistics = store.getStatistics(100, LATEST);
      assertThat(statistics.documentCount()).isBetween(1500L, 2500L);
      assertThat(statistics.idRange().contains(documents.getId(1000))).isTrue();
      assertThat(statistics.fragments())
          .hasSize(schema.fragments().size())
          .allSatisfy(
              sample -> {
                List<Row> rows =
                    staged.stream()
                        .flatMap(
                            document ->
                                document.rowsByFragment().get(sample.fragmentIndex()).stream())
                        .toList();
                assertThat(sample.rowCount()).isBetween(rows.size() / 2L, rows.size() * 2L);
                assertThat(sample.rows()).hasSizeBetween(50, 200);
                List<Field> declared =
                    schema.getFragment(sample.fragmentIndex()).getDeclaredFields();
                assertThat(Lists.transform(sample.rows(), row -> row.project(declared)))
                    .isSubsetOf(Lists.transform(rows, row -> row.project(declared)));
              });
    }
  }

  @Test
  public void readsUnchangedDocumentsExactlyDuringWrites() {
    List<Document> unchanged =
        IntStream.range(0, 500).mapToObj(i -> documents.nextDocument(2 * i)).toList();
    IdList unchangedIds = IdList.copyOf(unchanged.stream().map(Document::id).toList());
    Subquery.Find find =
        new Subquery.Find(Selection.of(), Order.IDENTITY_DESCENDING, 5000, List.of());
    try (Store store = openStore(schema, source)) {
      stage(store, "import", unchanged);
      store.write(createAttach(1, "import"));
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 0; i < 1400 / getSizeDivisor(); i++) {
                  store.write(createWrite(i + 2L, documents.nextChange(2 * i + 1, null)));
                }
              });
      do {
        assertThat(store.find(find, LATEST).ids().intersect(unchangedIds)).isEqualTo(unchangedIds);
      } while (!writer.isDone());
      writer.join();
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(500 + 1400 / getSizeDivisor());
    }
  }

  private List<Document> nextDocuments(int firstNumber, int endNumber) {
    return IntStream.range(firstNumber, endNumber).mapToObj(documents::nextDocument).toList();
  }

  private static List<String> listJournal(Store store, String keyPrefix) {
    List<String> records = new ArrayList<>();
    store.scanJournal(keyPrefix, (key, value) -> records.add(key + "=" + Arrays.toString(value)));
    return records;
  }
}
