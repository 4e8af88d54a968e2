package io.docfed.view.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewMaintenanceTest extends ViewFixture {
  private static final DocumentId ID = DocumentId.of(5);

  @ParameterizedTest
  @ValueSource(strings = {"dense", "sparse", "text"})
  void everyReadIsExactAtItsSnapshotWhileViewsAreBuiltAndAmended(String idKind) throws IOException {
    startSources(
        idKind.equals("text")
            ? Orders.CONFIG.replace("order_id: BIGINT", "order_id: VARCHAR")
            : Orders.CONFIG);
    List<DocumentId> ids =
        LongStream.range(0, 330)
            .mapToObj(
                index ->
                    switch (idKind) {
                      case "dense" -> DocumentId.of(index);
                      case "sparse" ->
                          DocumentId.of(index % 50 == 0 ? Long.MAX_VALUE - index : index * index);
                      default -> DocumentId.of("order-" + index * 7919 % 1000);
                    })
            .toList();
    sources.importDocuments(
        ids.stream().limit(300).map(id -> Orders.createRandomOrder(id, random)).toList());
    ViewHost host = startHost();
    for (int step = 0; step < 600; step++) {
      if (step == 300) {
        waitUntilComplete(host);
      }
      DocumentId id =
          ids.get(random.nextBoolean() ? random.nextInt(295, 305) : random.nextInt(ids.size()));
      boolean drops = sources.getDocuments().containsKey(id) && random.nextInt(10) == 0;
      long number = sources.amendDocument(id, drops ? null : Orders.createRandomOrder(id, random));
      if (random.nextInt(3) == 0) {
        checkRead(
            host,
            random.nextBoolean() ? "all" : "refunds",
            random.nextLong(Math.max(1, number - 20), number + 1));
      }
    }
    waitUntilComplete(host);
    assertThat(host.getStatus().findView("all").orElseThrow().sliceCount()).isGreaterThan(2);
    host.close();

    ViewHost restarted = startHost();
    waitUntilComplete(restarted);
    for (long snapshot = 302; snapshot <= 601; snapshot += 7) {
      assertThat(checkRead(restarted, "all", snapshot).uncoveredRanges()).isEmpty();
      assertThat(checkRead(restarted, "refunds", snapshot).uncoveredRanges()).isEmpty();
    }
  }

  @Test
  void everyReadIsExactBetweenTransactionsOfSeveralDocuments() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 200));
    ViewHost host = startHost();
    waitUntilComplete(host);
    long number = 0;
    for (int step = 0; step < 150; step++) {
      Map<DocumentId, Optional<Document>> documents = new HashMap<>();
      for (int i = random.nextInt(2, 12); i > 0; i--) {
        DocumentId id = DocumentId.of(random.nextInt(random.nextBoolean() ? 10 : 220));
        boolean drops = sources.getDocuments().containsKey(id) && random.nextInt(10) == 0;
        documents.put(
            id, drops ? Optional.empty() : Optional.of(Orders.createRandomOrder(id, random)));
      }
      number = sources.amendDocuments(documents);
      checkRead(host, random.nextBoolean() ? "all" : "refunds", number);
    }
    waitUntilComplete(host);
    host.close();

    ViewHost restarted = startHost();
    waitUntilComplete(restarted);
    for (long snapshot = 2; snapshot <= number; snapshot++) {
      assertThat(checkRead(restarted, "all", snapshot).uncoveredRanges()).isEmpty();
      assertThat(checkRead(restarted, "refunds", snapshot).uncoveredRanges()).isEmpty();
    }
  }

  @Test
  void createdDocumentJoinsTheItemsOfARemovedSourcesDocument() throws IOException {
    startSources(Orders.CONFIG + "removed_sources: [former]");
    DocumentId id = DocumentId.of(5);
    Document order = Orders.createOrder(id, "N", Orders.createItems(2, "SALE"));
    sources.importDocuments(List.of(order));
    sources.unamendedSources.addAll(List.of("archive", "shop"));
    sources.amendDocument(id, null);
    ViewHost host = startHost();
    waitUntilComplete(host);

    sources.amendDocument(id, order);

    waitUntilComplete(host);
  }

  @Test
  void createdDocumentWithoutEarlierRowsNeedsNoFetch() throws IOException {
    startSources(Orders.CONFIG + "removed_sources: [former]");
    importOrders(LongStream.range(0, 3));
    ViewHost host = startHost();
    waitUntilComplete(host);
    sources.isRefused = subquery -> subquery instanceof Subquery.Fetch;
    AtomicInteger lastId = new AtomicInteger(10);

    // A probe that times out opens a gap.
    waitUntil(
        () -> {
          DocumentId id = DocumentId.of(lastId.incrementAndGet());
          long number =
              sources.amendDocument(id, Orders.createOrder(id, "N", Orders.createItems(2, "SALE")));
          Coverage coverage = checkRead(host, "all", number);
          return coverage.uncoveredRanges().isEmpty() && !coverage.uncoveredIds().contains(id);
        });
  }

  @Test
  void sliceDoesNotCoverSnapshotsBeforeItsBuild() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 20));
    sources.amendDocument(ID, null);
    ViewHost host = startHost();
    waitUntilComplete(host);

    assertThat(checkRead(host, "all", 1).uncoveredRanges()).containsExactly(IdRange.ALL);
  }

  @Test
  void laggingSliceIsUncoveredAndNeverStale() throws IOException {
    ViewHost host = startWithOneOrder();
    ViewReader.Request future =
        new ViewReader.Request("all", host.getFingerprint("all"), 2, 2, IdRange.ALL);

    try (ViewRead read = host.read(future, Deadline.createUnlimited())) {
      assertThat(read.uncoveredRanges()).containsExactly(IdRange.ALL);
    }
  }

  @Test
  void gapClosesAlthoughItsDocumentChangesDuringEveryFetch() throws IOException {
    ViewHost host = startWithOneOrder();
    AtomicInteger changeCount = new AtomicInteger();
    sources.isRefused =
        _ -> {
          long number =
              sources.amendDocument(
                  ID,
                  Orders.createOrder(
                      ID,
                      "N",
                      Orders.createItems(1 + changeCount.incrementAndGet() % 5, "REFUND")));
          // A read waits until the slices have applied the commit.
          host.read(
                  new ViewReader.Request(
                      "refunds", host.getFingerprint("refunds"), number, number, IdRange.ALL),
                  Deadline.createUnlimited())
              .close();
          return false;
        };

    sources.amendDocument(ID, Orders.createOrder(ID, "N", Orders.createItems(1, "REFUND")));

    waitUntil(() -> checkRead(host, "refunds", sources.readSnapshot().number()).isComplete());
    assertThat(changeCount).hasPositiveValue();
  }

  @Test
  void documentThatEntersDuringAnOutageIsUncoveredUntilItIsFetchedAtAFreshSnapshot()
      throws IOException {
    ViewHost host = startWithOneOrder();
    sources.stoppedSources.add("north");
    long entered =
        sources.amendDocument(ID, Orders.createOrder(ID, "N", Orders.createItems(1, "REFUND")));
    waitUntil(() -> checkRead(host, "refunds", entered).uncoveredIds().contains(ID));
    assertThat(checkRead(host, "refunds", entered - 1).isComplete()).isTrue();
    assertThat(checkRead(host, "all", entered).isComplete()).isTrue();
    host.close();
    sources.amendDocument(ID, Orders.createOrder(ID, "N", Orders.createItems(2, "REFUND")));
    sources.expireSnapshots();
    DocumentId other = DocumentId.of(6);
    long last = sources.amendDocument(other, Orders.createOrder(other, "S", List.of()));

    ViewHost restarted = startHost();
    waitUntil(() -> checkRead(restarted, "refunds", last).uncoveredIds().contains(ID));
    sources.stoppedSources.clear();
    waitUntilComplete(restarted);

    assertThat(checkRead(restarted, "refunds", last).documentCount()).isEqualTo(1);
    assertThat(checkRead(restarted, "refunds", last - 1).uncoveredIds()).containsExactly(ID);
  }

  @Test
  void stoppedPartitionKeepsOnlyItsOwnEnteringDocumentsUncovered() throws IOException {
    ViewHost host = startWithOneOrder();
    DocumentId other = DocumentId.of(6);
    sources.amendDocument(other, Orders.createOrder(other, "S", List.of()));
    sources.stoppedSources.add("south");

    sources.amendDocument(other, Orders.createOrder(other, "S", Orders.createItems(1, "REFUND")));
    long last =
        sources.amendDocument(ID, Orders.createOrder(ID, "N", Orders.createItems(1, "REFUND")));

    waitUntil(
        () ->
            checkRead(host, "refunds", last).equals(new Coverage(List.of(), IdList.of(other), 1)));
  }

  @Test
  void documentThatLeftTheFilterIsEvictedAfterTheRetention() throws IOException {
    ViewHost host = startWithOneOrder();
    sources.amendDocument(ID, Orders.createOrder(ID, "N", Orders.createItems(1, "REFUND")));
    waitUntilComplete(host);
    long left = sources.amendDocument(ID, Orders.createOrder(ID, "N", List.of()));
    waitUntilComplete(host);
    assertThat(checkRead(host, "refunds", left).documentCount()).isEqualTo(1);

    sources.expireSnapshots();

    waitUntil(
        () -> checkRead(host, "refunds", left).equals(new Coverage(List.of(), IdList.EMPTY, 0)));
  }

  @Test
  void largeDocumentIsBuiltAmendedAndDroppedWithoutLosingItsSlice() throws IOException {
    startSources(Orders.CONFIG);
    sources.importDocuments(
        List.of(Orders.createOrder(ID, "N", Orders.createItems(20_000, "REFUND"))));
    ViewHost host = startHost();
    waitUntilComplete(host);
    List<Path> descriptors = listFiles("views", "slice");

    for (Document next :
        Arrays.asList(
            Orders.createOrder(ID, "S", Orders.createItems(12_000, "SALE")),
            Orders.createOrder(ID, "S", Orders.createItems(15_000, "REFUND")),
            null)) {
      long number = sources.amendDocument(ID, next);
      waitUntilComplete(host);
      assertThat(checkRead(host, "refunds", number - 1).isComplete()).isTrue();
    }

    assertThat(listFiles("views", "slice")).isEqualTo(descriptors);
  }

  @Test
  void documentTooLargeForTheHeapEntersByARebuild() throws IOException {
    startSources(Orders.CONFIG);
    sources.importDocuments(List.of(Orders.createOrder(ID, "N", List.of())));
    ViewHost host =
        startHost(
            "views",
            new ViewHost.Assignment(sources.federation.getMaterializedViews(), 0, 1, Replicas.NONE),
            new BuildSettings(50, 50, 2, Duration.ofMinutes(1), 100, Long.MAX_VALUE));
    waitUntilComplete(host);

    long number =
        sources.amendDocument(ID, Orders.createOrder(ID, "N", Orders.createItems(500, "REFUND")));

    waitUntilComplete(host);
    assertThat(checkRead(host, "refunds", number).documentCount()).isEqualTo(1);
    assertThat(checkRead(host, "refunds", number - 1).uncoveredRanges())
        .containsExactly(IdRange.ALL);
  }

  /** The limits are those of a heap of 1 MB. */
  @Test
  void documentWithLongValuesEntersAndLeavesByARebuild() throws IOException {
    startSources(Orders.CONFIG);
    sources.importDocuments(List.of(Orders.createOrder(ID, "N", List.of())));
    ViewHost host =
        startHost(new BuildSettings(50, 50, 2, Duration.ofMinutes(1), 1000, Long.MAX_VALUE));
    waitUntilComplete(host);

    long entry = sources.amendDocument(ID, createLargeOrder(ID));
    waitUntilComplete(host);
    assertThat(checkRead(host, "refunds", entry).documentCount()).isEqualTo(1);
    assertThat(checkRead(host, "refunds", entry - 1).uncoveredRanges())
        .containsExactly(IdRange.ALL);

    long drop = sources.amendDocument(ID, null);
    waitUntilComplete(host);
    assertThat(checkRead(host, "refunds", drop - 1).uncoveredRanges()).containsExactly(IdRange.ALL);
  }

  /** Without any time to read, each slice ends after its first batch. */
  @ParameterizedTest
  @CsvSource({"PT0S, 10, 40", "PT10M, 1, 1"})
  void buildEndsEachBatchAtTheByteLimit(Duration maxReadTime, int minSliceCount, int maxSliceCount)
      throws IOException {
    startSources(Orders.CONFIG);
    sources.importDocuments(
        LongStream.range(0, 40).mapToObj(id -> createLargeOrder(DocumentId.of(id))).toList());

    ViewHost host = startHost(new BuildSettings(1000, 1000, 1, maxReadTime, 1000, Long.MAX_VALUE));

    waitUntilComplete(host);
    assertThat(host.getStatus().findView("refunds").orElseThrow().sliceCount())
        .isBetween(minSliceCount, maxSliceCount);
  }

  private ViewHost startHost(BuildSettings settings) throws IOException {
    return startHost(
        "views",
        new ViewHost.Assignment(sources.federation.getMaterializedViews(), 0, 1, Replicas.NONE),
        settings);
  }

  private static Document createLargeOrder(DocumentId id) {
    return new Document(
        id,
        List.of(
            List.of(Row.of(0L, "N", "c".repeat(100_000), null)),
            Orders.createItems(3, "REFUND"),
            List.of(),
            List.of(Row.of(1L, 5L))));
  }

  @Test
  void importUncoversOnlyTheSlicesOfItsIds() throws IOException {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 300));
    ViewHost host = startHost();
    waitUntilComplete(host);
    sources.stoppedSources.add("billing");

    importOrders(LongStream.range(300, 400));

    waitUntil(() -> host.getStatus().findView("all").orElseThrow().position() == 2);
    Coverage coverage = checkRead(host, "all", 2);
    assertThat(coverage.uncoveredRanges())
        .singleElement()
        .matches(range -> range.end() == null && !range.contains(DocumentId.of(200)));
    sources.stoppedSources.clear();
    waitUntilComplete(host);
  }

  private ViewHost startWithOneOrder() throws IOException {
    startSources(Orders.CONFIG);
    sources.importDocuments(List.of(Orders.createOrder(ID, "N", List.of())));
    ViewHost host = startHost();
    waitUntilComplete(host);
    return host;
  }
}
