package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.TestCatalog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The owner changes the header and the item of order 2 at once. Orders 1 and 3 keep revision 9. */
class SeveralEndpointsTest {
  private static final Map<String, Object> LIST_ENDPOINT =
      Map.of("path", "/orders", "paging", Map.of("type", "none"));

  private final Federation federation =
      FederationLoader.parse(
          """
          {document: orders, identity: {id: BIGINT}, fields: {revision: INTEGER}, collections: {parcels: {number: INTEGER}},
           sources: {tested: {view: 'SELECT id, revision, parcels FROM orders', read_only: true}}}""");
  private final Fragment header = federation.getSchema().getHeader();
  private final Fragment parcels = federation.getSchema().getCollection("parcels");
  private final Field revision = header.getField("revision");
  private final Field number = parcels.getKeyField();
  private final Atom oldHeader = Atom.of(header, FieldFilter.In.of(revision, 0L));
  private final Atom newParcel = Atom.of(parcels, FieldFilter.In.of(number, 1L));
  private final List<RowProjection> projections =
      List.of(
          RowProjection.of(header, List.of(revision)), RowProjection.of(parcels, List.of(number)));

  @AutoClose private final FakeService service = new FakeService();

  /** Returns the revision for each request's index, for one update in either direction. */
  static Stream<IntUnaryOperator> listSingleUpdates() {
    return Stream.of(1, 2, 3)
        .flatMap(
            changeIndex ->
                Stream.<IntUnaryOperator>of(
                    index -> index < changeIndex ? 0 : 1, index -> index < changeIndex ? 1 : 0));
  }

  @ParameterizedTest
  @MethodSource("listSingleUpdates")
  void disjunctionFindsADocumentThatAlwaysMatches(IntUnaryOperator revisions) {
    Subquery.FindAny any =
        new Subquery.FindAny(
            IdRange.ALL, List.of(List.of(oldHeader), List.of(newParcel)), false, 10);
    try (Store store = openStore(revisions, revisions)) {
      assertThat(store.findAny(any, LATEST).ids()).containsExactly(DocumentId.of(2));
    }
  }

  @ParameterizedTest
  @MethodSource("listSingleUpdates")
  void conjunctionOmitsADocumentThatNeverMatches(IntUnaryOperator revisions) {
    try (Store store = openStore(revisions, revisions)) {
      assertThat(store.count(Selection.of(oldHeader, newParcel), LATEST)).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("listSingleUpdates")
  void fetchReturnsOneState(IntUnaryOperator revisions) {
    try (Store store = openStore(revisions, revisions)) {
      assertThat(fetchRevisions(store))
          .isIn(List.of("9/9", "0/0", "9/9"), List.of("9/9", "1/1", "9/9"));
    }
  }

  @Test
  void repeatedFetchObeysMaxBytes() {
    try (Store store = openStore(index -> Math.min(index, 1), _ -> 0)) {
      FetchResult result = fetchOrders(store, 1);
      assertThat(IntStream.range(0, 6).map(block -> result.getRowCount(block / 2, block % 2)))
          .containsExactly(1, 0, 0, 0, 0, 0);
      assertThat(IntStream.range(0, 6).map(block -> result.getTotalCount(block / 2, block % 2)))
          .containsOnly(1);
    }
  }

  @Test
  void fetchFailsOnlyIfSeveralFragmentsKeepChanging() {
    try (Store store = openStore(index -> index, _ -> 0)) {
      assertThat(fetchRevisions(store)).containsExactly("9/9", "2/0", "9/9");
    }
    try (Store store = openStore(index -> index, index -> index)) {
      assertThatThrownBy(() -> fetchRevisions(store)).hasMessageContaining("kept changing");
    }
  }

  @Test
  void fetchReturnsOneStateAfterABurstOfUpdates() {
    IntUnaryOperator revisions = index -> Math.min(index, 31);
    try (Store store = openStore(revisions, revisions)) {
      assertThat(fetchRevisions(store)).containsExactly("9/9", "31/31", "9/9");
    }
  }

  /** From request 20, the revision alternates in step with the reads, so that they agree on 0/1. */
  @Test
  void fetchFailsBeforeRecurringValuesAgreeByCoincidence() {
    IntUnaryOperator revisions = index -> index % (index < 20 ? 6 : 2);
    try (Store store = openStore(revisions, revisions)) {
      assertThatThrownBy(() -> fetchRevisions(store)).hasMessageContaining("kept changing");
    }
  }

  /** Every order changes during each read of all 40, like a URL whose signature has a timestamp. */
  @ParameterizedTest
  @CsvSource({"1, 71, 600", "1, 11, 1500", "5, 11, 250"})
  void fetchReadsSmallerGroupsOfDocumentsThatKeepChanging(
      int maxIds, int requestsPerRevision, int maxRequestCount) {
    try (Store store = openStoreWithIdParameters(maxIds, requestsPerRevision)) {
      assertThat(formatRevisions(fetchOrders(store, 40, 100_000)))
          .hasSize(40)
          .allMatch(revisions -> revisions.matches("(\\d+)/\\1"));
      assertThat(service.listCalls().size()).isLessThan(maxRequestCount);
    }
  }

  @Test
  void groupedFetchObeysMaxBytes() {
    try (Store store = openStoreWithIdParameters(1, 11)) {
      FetchResult result = fetchOrders(store, 40, 60);
      assertThat(result.getByteCount()).isBetween(60, 70);
      assertThat(IntStream.range(0, 80).map(block -> result.getRowCount(block / 2, block % 2)))
          .contains(0, 1)
          .isSortedAccordingTo(Comparator.reverseOrder());
      assertThat(IntStream.range(0, 80).map(block -> result.getTotalCount(block / 2, block % 2)))
          .containsOnly(1);
    }
  }

  @Test
  void groupedFetchFailsAtTheFirstDocumentThatChangesInEveryResponse() {
    try (Store store = openStoreWithIdParameters(1, 1)) {
      assertThatThrownBy(() -> fetchOrders(store, 40, 100_000))
          .hasMessageContaining("kept changing");
      assertThat(service.listCalls().size()).isLessThan(500);
    }
  }

  @Test
  void conjunctionReadsAListWithoutIdParameterTwice() {
    int orderCount = 3500;
    AtomicInteger listCount = new AtomicInteger();
    service.setHandler(
        call -> {
          boolean isUpdated = call.path().endsWith("/orders") && listCount.incrementAndGet() > 1;
          return FakeService.Reply.of(
              IntStream.range(0, orderCount)
                  .mapToObj(
                      id ->
                          "{\"id\": %d, \"revision\": %d, \"number\": 1}"
                              .formatted(id, isUpdated && id == 2 ? 1 : 0))
                  .toList()
                  .toString());
        });
    Map<String, Object> parcelEndpoint =
        Map.of(
            "path",
            "/parcels",
            "paging",
            Map.of("type", "none"),
            "id_parameter",
            "id",
            "max_ids",
            500);
    try (Store store = openStoreWithParcels(parcelEndpoint)) {
      assertThat(store.count(Selection.of(oldHeader, newParcel), LATEST)).isEqualTo(orderCount - 1);
      assertThat(listCount).hasValue(2);
    }
  }

  private FetchResult fetchOrders(Store store, int maxBytes) {
    return fetchOrders(store, 4, maxBytes);
  }

  private FetchResult fetchOrders(Store store, int orderCount, int maxBytes) {
    IdList ids =
        IdList.copyOf(
            LongStream.rangeClosed(1, orderCount).<DocumentId>mapToObj(DocumentId::of).toList());
    return store.fetch(new Subquery.Fetch(ids, projections, null, maxBytes), LATEST);
  }

  private List<String> fetchRevisions(Store store) {
    return formatRevisions(fetchOrders(store, 1000));
  }

  private List<String> formatRevisions(FetchResult result) {
    return IntStream.range(0, result.getIds().size())
        .mapToObj(
            index ->
                result.readRows(index, 0, projections.getFirst()).getFirst().get(revision)
                    + "/"
                    + result.readRows(index, 1, projections.getLast()).getFirst().get(number))
        .toList();
  }

  private Store openStore(IntUnaryOperator headerRevisions, IntUnaryOperator parcelRevisions) {
    AtomicInteger requestCount = new AtomicInteger();
    service.setHandler(
        _ -> {
          int index = requestCount.getAndIncrement();
          return FakeService.Reply.of(
              """
              [{"id": 1, "revision": 9, "number": 9}, {"id": 2, "revision": %d, "number": %d},
               {"id": 3, "revision": 9, "number": 9}]"""
                  .formatted(headerRevisions.applyAsInt(index), parcelRevisions.applyAsInt(index)));
        });
    return openStoreWithParcels(LIST_ENDPOINT);
  }

  private Store openStoreWithIdParameters(int maxIds, int requestsPerRevision) {
    AtomicInteger requestCount = new AtomicInteger();
    service.setHandler(
        call -> {
          int current = requestCount.getAndIncrement() / requestsPerRevision;
          return FakeService.Reply.of(
              call.parameters().getOrDefault("id", List.of()).stream()
                  .map(
                      id ->
                          "{\"id\": %s, \"revision\": %d, \"number\": %d}"
                              .formatted(id, current, current))
                  .toList()
                  .toString());
        });
    Map<String, Object> endpoint = new HashMap<>(LIST_ENDPOINT);
    endpoint.putAll(Map.of("id_parameter", "id", "max_ids", maxIds));
    return openStoreWithEndpoints(endpoint, endpoint);
  }

  private Store openStoreWithParcels(Map<String, Object> parcelEndpoint) {
    return openStoreWithEndpoints(LIST_ENDPOINT, parcelEndpoint);
  }

  private Store openStoreWithEndpoints(
      Map<String, Object> orderEndpoint, Map<String, Object> parcelEndpoint) {
    return new HttpStore(
        federation.getSchema(),
        TestCatalog.createShard(
            federation.getSources().getFirst(),
            "http",
            Map.of(
                "url",
                service.getUrl(),
                "requests_per_second",
                10_000,
                "endpoints",
                Map.of("orders", orderEndpoint, "parcels", parcelEndpoint))));
  }
}
