package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.UnprovenReadException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.TestCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner changes the header and the item of order 2 at once. Orders 1 and 3 keep revision 9. */
class SeveralEndpointsTest {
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

  private final Subquery.FindAny disjunction =
      new Subquery.FindAny(IdRange.ALL, List.of(List.of(oldHeader), List.of(newParcel)), false, 10);
  private final Map<String, Object> orderEndpoint = createEndpoint("/orders");
  private final Map<String, Object> parcelEndpoint = createEndpoint("/parcels");

  @AutoClose private final FakeService service = new FakeService();

  /**
   * Returns the number of updates before each request. Each switches the revision between 0 and 1.
   */
  static Stream<IntUnaryOperator> listUpdateCounts() {
    return IntStream.range(0, 16)
        .mapToObj(
            pattern ->
                index -> pattern % 2 + Math.clamp(index - pattern / 2 % 4, 0, pattern < 8 ? 1 : 6));
  }

  @ParameterizedTest
  @MethodSource("listUpdateCounts")
  void documentVersionProvesOneState(IntUnaryOperator updateCounts) {
    orderEndpoint.put("document_version", "meta.version");
    assertReadsOneState(updateCounts);
  }

  @ParameterizedTest
  @MethodSource("listUpdateCounts")
  void documentVersionHeaderProvesOneState(IntUnaryOperator updateCounts) {
    orderEndpoint.put("document_version_header", "ETag");
    assertReadsOneState(updateCounts);
  }

  @Test
  void documentVersionProvesOneStateOfAPagedCollection() {
    RowProjection items = projections.getLast();
    try (Store store = openPagedStore()) {
      FetchResult result =
          store.fetch(
              new Subquery.Fetch(IdList.of(DocumentId.of(1)), List.of(items), null, 1000), LATEST);
      assertThat(result.readRows(0, 0, items))
          .extracting(row -> row.get(number))
          .containsExactly(3L, 4L);
    }
  }

  @Test
  void documentVersionProvesTheSumOfAPagedCollection() {
    Subquery.Find find =
        new Subquery.Find(
            Selection.of(Atom.of(header)),
            Order.IDENTITY_ASCENDING,
            10,
            List.of(
                new Output.ItemSum(Atom.of(parcels), number),
                new Output.ItemCount(Atom.of(parcels))));
    try (Store store = openPagedStore()) {
      assertThat(store.find(find, LATEST).columns())
          .extracting(column -> column.get(0))
          .containsExactly(7L, 2L);
    }
  }

  @Test
  void oneResponseProvesOneState() {
    parcelEndpoint.putAll(Map.of("path", "/orders", "items", "parcels"));
    assertReadsOneState(index -> index);
    assertReadsOneState(index -> index + 1);
    int callCount = service.listCalls().size();
    try (Store store = openStore(index -> index)) {
      assertThat(fetchRevisions(store)).containsExactly("9/9", "0/0", "9/9");
    }
    assertThat(service.listCalls()).hasSize(callCount + 1);
    assertThat(checkSource()).isEmpty();
  }

  @Test
  void oneResponseMayHoldTheFragmentsAtDifferentPaths() {
    orderEndpoint.putAll(Map.of("path", "/all", "records", "orders"));
    parcelEndpoint.putAll(Map.of("path", "/all", "records", "parcels"));
    assertReadsOneState(index -> index);
  }

  /** The revision alternates in step with the reads, so that repeated reads would agree on 0/1. */
  @Test
  void refusesSeveralMutableEndpointsWithoutAVersion() {
    try (Store store = openStore(index -> index)) {
      Stream.<ThrowingCallable>of(
              () -> fetchRevisions(store),
              () -> store.count(Selection.of(oldHeader, newParcel), LATEST),
              () -> store.findAny(disjunction, LATEST))
          .forEach(
              read ->
                  assertThatThrownBy(read)
                      .isInstanceOf(UnprovenReadException.class)
                      .hasMessageContainingAll("[orders, parcels]", "document_version"));
    }
    assertThat(checkSource()).singleElement().asString().contains("document_version");
  }

  @Test
  void readsOneMutableEndpointWithTheExistenceOfItsHeader() {
    try (Store store = openStore(_ -> 1)) {
      assertThat(store.count(Selection.of(Atom.of(header), newParcel), LATEST)).isEqualTo(1);
      List<RowProjection> items =
          List.of(RowProjection.of(header, List.of()), projections.getLast());
      assertThat(
              store
                  .fetch(new Subquery.Fetch(IdList.of(DocumentId.of(2)), items, null, 100), LATEST)
                  .getIds())
          .containsExactly(DocumentId.of(2));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void immutableHeaderFieldsOrItemsProveOneState(boolean hasImmutableItems) {
    if (hasImmutableItems) {
      parcelEndpoint.put("immutable", true);
    } else {
      orderEndpoint.put("filters", Map.of("revision", Map.of("immutable", true)));
    }
    assertReadsOneState(_ -> 0);
    assertThat(checkSource()).isEmpty();
  }

  /** Order 1 exists during the requests from firstIndex to lastIndex. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "0, 2", "1, 1", "1, 9", "2, 9", "3, 9"})
  void neverShowsACreatedOrDeletedDocumentWithoutItsImmutableItems(int firstIndex, int lastIndex) {
    parcelEndpoint.put("immutable", true);
    AtomicInteger requestCount = new AtomicInteger();
    service.setHandler(
        _ -> {
          int index = requestCount.getAndIncrement();
          return FakeService.Reply.of(
              firstIndex <= index && index <= lastIndex
                  ? "[{\"id\": 1, \"revision\": 9, \"number\": 9}]"
                  : "[]");
        });
    try (Store store = openStore()) {
      assertThat(fetchRevisions(store)).isEqualTo(lastIndex == 9 ? List.of("9/9") : List.of());
    }
  }

  @Test
  void refusesADocumentWhoseVersionKeepsChanging() {
    orderEndpoint.put("document_version", "meta.version");
    try (Store store = openStore(index -> index)) {
      assertThatThrownBy(() -> fetchRevisions(store))
          .isInstanceOf(UnprovenReadException.class)
          .hasMessageContaining("version changed during each of 10 reads");
    }
  }

  @Test
  void fetchObeysMaxBytes() {
    orderEndpoint.put("document_version", "meta.version");
    try (Store store = openStore(index -> Math.min(index, 1))) {
      FetchResult result = fetchOrders(store, 1);
      assertThat(IntStream.range(0, 6).map(block -> result.getRowCount(block / 2, block % 2)))
          .containsExactly(1, 0, 0, 0, 0, 0);
      assertThat(IntStream.range(0, 6).map(block -> result.getTotalCount(block / 2, block % 2)))
          .containsOnly(1);
    }
  }

  private void assertReadsOneState(IntUnaryOperator updateCounts) {
    try (Store store = openStore(updateCounts)) {
      assertThat(store.findAny(disjunction, LATEST).ids()).contains(DocumentId.of(2));
    }
    try (Store store = openStore(updateCounts)) {
      assertThat(store.count(Selection.of(oldHeader, newParcel), LATEST)).isZero();
    }
    try (Store store = openStore(updateCounts)) {
      assertThat(fetchRevisions(store))
          .isIn(List.of("9/9", "0/0", "9/9"), List.of("9/9", "1/1", "9/9"));
    }
  }

  private FetchResult fetchOrders(Store store, int maxBytes) {
    IdList ids =
        IdList.copyOf(LongStream.rangeClosed(1, 4).<DocumentId>mapToObj(DocumentId::of).toList());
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

  private Store openStore(IntUnaryOperator updateCounts) {
    AtomicInteger requestCount = new AtomicInteger();
    service.setHandler(
        call -> {
          int version = updateCounts.applyAsInt(requestCount.getAndIncrement());
          String records =
              List.of(
                      formatOrder(1, 9, 0),
                      formatOrder(2, version % 2, version),
                      formatOrder(3, 9, 0))
                  .toString();
          return new FakeService.Reply(
              200,
              call.path().equals("/all")
                  ? "{\"orders\": %s, \"parcels\": %s}".formatted(records, records)
                  : records,
              Map.of("ETag", "\"" + version + "\""));
        });
    return openStore();
  }

  /** After the first page, the owner replaces the parcels 1 and 2 by 3 and 4. */
  private Store openPagedStore() {
    orderEndpoint.put("document_version", "version");
    parcelEndpoint.put("paging", Map.of("type", "link", "page_size", 2, "stable_cursor", true));
    AtomicInteger version = new AtomicInteger();
    service.setHandler(
        call -> {
          if (call.path().equals("/orders")) {
            return FakeService.Reply.of(
                "[{\"id\": 1, \"revision\": 0, \"version\": %d}]".formatted(version.get()));
          }
          boolean isFirstPage = !call.parameters().containsKey("page");
          int parcelNumber = isFirstPage ? 2 * version.get() + 1 : 4;
          version.compareAndSet(0, isFirstPage ? 0 : 1);
          return new FakeService.Reply(
              200,
              "[{\"id\": 1, \"number\": %d}]".formatted(parcelNumber),
              isFirstPage ? Map.of("Link", "<?page=2>; rel=next") : Map.of());
        });
    return openStore();
  }

  private static String formatOrder(int id, int revision, int version) {
    return """
        {"id": %d, "revision": %d, "number": %d, "parcels": [{"number": %d}], "meta": {"version": %d}}"""
        .formatted(id, revision, revision, revision, version);
  }

  private static Map<String, Object> createEndpoint(String path) {
    return new HashMap<>(Map.of("path", path, "paging", Map.of("type", "none")));
  }

  private Store openStore() {
    return new HttpStore(federation.getSchema(), createShard());
  }

  private List<String> checkSource() {
    return new HttpStoreProvider().checkSource(federation.getSchema(), createShard(), false);
  }

  private Shard createShard() {
    return TestCatalog.createShard(
        federation.getSources().getFirst(),
        "http",
        Map.of(
            "url",
            service.getUrl(),
            "requests_per_second",
            10_000,
            "endpoints",
            Map.of("orders", orderEndpoint, "parcels", parcelEndpoint)));
  }
}
