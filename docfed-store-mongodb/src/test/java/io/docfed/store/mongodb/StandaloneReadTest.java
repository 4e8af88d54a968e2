package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.IndexOptions;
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
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of a server without snapshots updates order 1 at each step of a subquery in turn. */
class StandaloneReadTest {
  private static final String FAIL_POINT = "setYieldAllLocksHang";
  private static final List<String> STATES =
      List.of(
          "{risk: 90, status: 'HELD', parcels: [{number: 1, state: 'OK'}]}",
          "{risk: 10, status: 'FREE', parcels: [{number: 1, state: 'LOST'}]}");

  private final MongoServer server = MongoServer.getStandalone();
  private final MongoDatabase database = server.createDatabase();
  private final MongoCollection<BsonDocument> orders =
      database.getCollection("orders", BsonDocument.class);
  private final Federation federation =
      FederationLoader.parse(
          """
          {document: orders, identity: {id: BIGINT}, fields: {risk: INTEGER, status: VARCHAR, region: VARCHAR},
           collections: {parcels: {number: INTEGER, state: VARCHAR}},
           sources: {tested: {view: 'SELECT id, risk, status, region, parcels FROM orders', read_only: true}}}""");
  private final Fragment header = federation.getSchema().getHeader();
  private final Fragment parcels = federation.getSchema().getCollection("parcels");
  private final Atom held = createAtom(header, "status", "HELD");
  private final Atom lost = createAtom(parcels, "state", "LOST");

  @BeforeEach
  void insertOrders() {
    runCommand("{setParameter: 1, internalQueryExecYieldPeriodMS: 1000000}");
    runCommand("{setParameter: 1, internalQueryExecYieldIterations: 1}");
    for (int id = 1; id <= 2; id++) {
      orders.insertOne(
          BsonDocument.parse("{id: %d, risk: 50, status: 'GONE', region: 'N'}".formatted(id)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {risk: 1}            | orders
      {status: 1}          | orders
      {region: 1, risk: 1} | orders
      {id: 1, risk: 1}     | orders
      {risk: 1}            | order_view
      {id: 1, risk: 1}     | order_view
      """)
  void findsADocumentWhoseIndexEntryMoves(String keys, String collectionName) {
    createView("[]");
    BsonDocument index = BsonDocument.parse(keys);
    orders.createIndex(index);
    Selection selection =
        switch (index.getFirstKey()) {
          case "risk" ->
              Selection.of(Atom.of(header, new FieldFilter.Range(header.getField("risk"), 1, 99)));
          case "status" -> Selection.of(createAtom(header, "status", "FREE", "GONE", "HELD"));
          case "region" -> Selection.of(createAtom(header, "region", "N"));
          default ->
              Selection.of(Atom.of(header)).withIds(IdList.of(DocumentId.of(1), DocumentId.of(2)));
        };
    assertThat(
            readDuringUpdates(
                Map.of("collection", collectionName), store -> store.count(selection, LATEST)))
        .containsOnly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsADocumentThatMovesBetweenAlternatives(boolean testsItems) {
    Atom other = testsItems ? lost : createAtom(header, "status", "FREE");
    Subquery.FindAny any =
        new Subquery.FindAny(IdRange.ALL, List.of(List.of(held), List.of(other)), false, 10);
    assertThat(readDuringUpdates(store -> store.findAny(any, LATEST).ids().size())).containsOnly(1);
  }

  @Test
  void conjunctionMatchesOnlyOneState() {
    assertThat(readDuringUpdates(store -> store.count(Selection.of(held, lost), LATEST)))
        .containsOnly(0L);
  }

  @Test
  void fetchReturnsOneStateOfANestedDocument() {
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(
                RowProjection.of(header, List.of(header.getField("status"))),
                new RowProjection(lost, List.of(), 1)),
            null,
            1000);
    assertThat(readDuringUpdates(store -> store.fetch(fetch, LATEST)))
        .extracting(
            result ->
                result
                        .readRows(0, 0, fetch.projections().getFirst())
                        .getFirst()
                        .get(header.getField("status"))
                    + " "
                    + result.getTotalCount(0, 1))
        .containsOnly("HELD 0", "FREE 1");
  }

  @Test
  void ignoresHiddenAndPartialIndexes() {
    orders.createIndex(BsonDocument.parse("{id: 1}"), new IndexOptions().hidden(true));
    orders.createIndex(
        BsonDocument.parse("{region: 1}"),
        new IndexOptions().partialFilterExpression(BsonDocument.parse("{id: 1}")));
    try (Store store = openStore("orders")) {
      assertThat(store.count(Selection.of(createAtom(header, "region", "N")), LATEST)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", "order_view"})
  void readsWithSeveralStableIndexes(String collectionName) {
    Stream.of("{id: 'hashed'}", "{region: 1, id: -1}", "{status: 1}")
        .forEach(keys -> orders.createIndex(BsonDocument.parse(keys)));
    database.createView("order_view", "orders", List.of());
    Selection selection =
        Selection.of(createAtom(header, "region", "N"), createAtom(header, "status", "GONE"));
    try (Store store = openStore(collectionName)) {
      assertThat(store.count(selection, LATEST)).isEqualTo(2);
      assertThat(
              store.count(
                  Selection.of(Atom.of(header)).withRange(IdRange.above(DocumentId.of(1))), LATEST))
          .isEqualTo(1);
    }
  }

  @Test
  void lookupUsesAnIndexWithoutThePrivilegeListIndexes() {
    runCommand(
        "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {failCommands: ['listIndexes'], errorCode: 13, namespace: '%s'}}"
            .formatted(orders.getNamespace()));
    try {
      assertLookupUsesIndex("{id: 1}", "orders");
    } finally {
      runCommand("{configureFailPoint: 'failCommand', mode: 'off'}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[{$match: {region: 'N'}}, {$set: {other: 1}}]"})
  void lookupInAViewUsesTheIndexOfTheIdentity(String pipeline) {
    createView(pipeline);
    orders.createIndex(BsonDocument.parse("{region: 1, risk: 1}"));
    assertLookupUsesIndex("{id: 1}", "order_view");
  }

  private void assertLookupUsesIndex(String keys, String collectionName) {
    orders.insertMany(
        IntStream.range(3, 200)
            .mapToObj(id -> BsonDocument.parse("{id: %d}".formatted(id)))
            .toList());
    orders.createIndex(BsonDocument.parse(keys));
    try (Store store = openStore(collectionName)) {
      database.runCommand(BsonDocument.parse("{profile: 2}"));
      assertThat(
              store.count(
                  Selection.of(Atom.of(header)).withIds(IdList.of(DocumentId.of(2))), LATEST))
          .isEqualTo(1);
    }
    assertThat(
            database
                .getCollection("system.profile")
                .distinct(
                    "planSummary", BsonDocument.parse("{'command.sort.id': 1}"), String.class))
        .containsExactly("IXSCAN { id: 1 }");
  }

  /**
   * The collection holds parcels here, and the first one's index entry moves across the other's.
   */
  @Test
  void fetchesAnItemWhoseIndexEntryMovesWithinItsDocument() {
    updateOrder("{number: 1, state: 'OK'}");
    orders.updateOne(
        BsonDocument.parse("{id: 2}"),
        BsonDocument.parse("{$set: {id: 1, number: 2, state: 'OK'}}"));
    orders.createIndex(BsonDocument.parse("{id: 1, risk: 1}"));
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(RowProjection.of(parcels, parcels.fields())),
            null,
            1000);
    assertThat(
            readDuringUpdates(
                Map.of("mapping", Map.of("parcels", Map.of("name", "orders"))),
                store -> store.fetch(fetch, LATEST).getTotalCount(0, 0)))
        .containsOnly(2);
  }

  @Test
  void refusesOnlyTheReadsOfSeveralMutableCollections() {
    insertParcel();
    Subquery.FindAny any =
        new Subquery.FindAny(IdRange.ALL, List.of(List.of(held), List.of(lost)), false, 10);
    try (Store store = openStore(Map.of())) {
      Stream.<ThrowingCallable>of(
              () -> store.fetch(createFetch(List.of(header.getField("status"))), LATEST),
              () -> store.count(Selection.of(held, lost), LATEST),
              () -> store.findAny(any, LATEST))
          .forEach(
              read ->
                  assertThatThrownBy(read)
                      .isInstanceOf(UnprovenReadException.class)
                      .hasMessageContainingAll("[orders, parcels]", "replica set"));
      assertThat(store.fetch(createFetch(List.of()), LATEST).getTotalCount(0, 1)).isEqualTo(1);
      assertThat(store.count(Selection.of(Atom.of(header), lost), LATEST)).isEqualTo(1);
      assertThat(store.count(Selection.of(lost, createAtom(parcels, "number", 1L)), LATEST))
          .isEqualTo(1);
    }
    assertThat(checkSource(federation, Map.of()))
        .anyMatch(warning -> warning.contains("replica set"));
  }

  @Test
  void readsACollectionThatIsDeclaredImmutableWithTheHeader() {
    insertParcel();
    Map<String, Object> options = Map.of("immutable", Map.of("parcels", true));
    try (Store store = openStore(options)) {
      assertThat(store.count(Selection.of(held, lost), LATEST)).isEqualTo(1);
      assertThat(
              store
                  .fetch(createFetch(List.of(header.getField("status"))), LATEST)
                  .getTotalCount(0, 1))
          .isEqualTo(1);
    }
    assertThat(checkSource(federation, options))
        .noneMatch(warning -> warning.contains("replica set"));
  }

  @Test
  void refusesAViewThatCombinesDocuments() {
    insertParcel();
    database.createView(
        "joined",
        "orders",
        List.of(
            BsonDocument.parse(
                "{$lookup: {from: 'parcels', localField: 'id', foreignField: 'id', as: 'parcels'}}")));
    database.createView("order_view", "joined", List.of());
    try (Store store = openStore("order_view")) {
      assertThatThrownBy(() -> store.count(Selection.of(held), LATEST))
          .isInstanceOf(UnprovenReadException.class)
          .hasMessageContainingAll("$lookup", "replica set");
    }
    assertThatThrownBy(() -> checkSource("order_view")).hasMessageContaining("$lookup");
  }

  private void insertParcel() {
    updateOrder(STATES.getFirst());
    database
        .getCollection("parcels", BsonDocument.class)
        .insertOne(BsonDocument.parse("{id: 1, number: 1, state: 'LOST'}"));
  }

  private Subquery.Fetch createFetch(List<Field> headerFields) {
    return new Subquery.Fetch(
        IdList.of(DocumentId.of(1)),
        List.of(
            RowProjection.of(header, headerFields), RowProjection.of(parcels, parcels.fields())),
        null,
        1000);
  }

  private void createView(String pipeline) {
    database.runCommand(
        BsonDocument.parse(
            "{create: 'order_view', viewOn: 'orders', pipeline: %s}".formatted(pipeline)));
  }

  @Test
  void checkAcceptsAView() {
    database.createView("order_view", "orders", List.of());
    updateOrder(STATES.getFirst());
    assertThat(checkSource("order_view")).isNotEmpty();
  }

  @Test
  void checkWarnsOfAViewWithACollationOnlyIfItsIdentityIsAString() {
    Federation withStringIdentity =
        FederationLoader.parse(
            """
            {document: orders, identity: {status: VARCHAR}, fields: {risk: INTEGER},
             sources: {tested: {view: 'SELECT * FROM orders', read_only: true}}}""");
    updateOrder(STATES.getFirst());
    String command =
        "{create: '%1$s_view', viewOn: 'orders', pipeline: [], collation: {locale: '%1$s'}}";
    Stream.of("de", "simple")
        .forEach(locale -> database.runCommand(BsonDocument.parse(command.formatted(locale))));
    assertThat(checkSource(withStringIdentity, "de_view"))
        .anyMatch(warning -> warning.contains("de_view has a collation"));
    assertThat(checkSource(withStringIdentity, "simple_view"))
        .noneMatch(warning -> warning.contains("collation"));
    assertThat(checkSource("de_view")).noneMatch(warning -> warning.contains("collation"));
  }

  @Test
  void checkWarnsWithoutThePrivilegeListIndexes() {
    updateOrder(STATES.getFirst());
    runCommand(
        "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {failCommands: ['listIndexes'], errorCode: 13, namespace: '%s'}}"
            .formatted(orders.getNamespace()));
    try {
      assertThat(checkSource("orders")).anyMatch(warning -> warning.contains("listIndexes"));
    } finally {
      runCommand("{configureFailPoint: 'failCommand', mode: 'off'}");
    }
  }

  private List<String> checkSource(String collectionName) {
    return checkSource(federation, collectionName);
  }

  private List<String> checkSource(Federation federation, String collectionName) {
    return checkSource(federation, Map.of("collection", collectionName));
  }

  private List<String> checkSource(Federation federation, Map<String, Object> options) {
    Shard shard = server.createShard(federation.getSources().getFirst(), database, options);
    return new MongoStoreProvider().checkSource(federation.getSchema(), shard, false);
  }

  private static Atom createAtom(Fragment fragment, String fieldName, Object... values) {
    return Atom.of(fragment, FieldFilter.In.of(fragment.getField(fieldName), values));
  }

  private Store openStore(String collectionName) {
    return openStore(Map.of("collection", collectionName));
  }

  private Store openStore(Map<String, Object> options) {
    return server.openStore(
        federation.getSchema(), federation.getSources().getFirst(), database, options);
  }

  private <T> List<T> readDuringUpdates(Function<Store, T> subquery) {
    return readDuringUpdates(Map.of("collection", "orders"), subquery);
  }

  /** Returns a result for each initial state, and each point at which the server yields. */
  private <T> List<T> readDuringUpdates(Map<String, Object> options, Function<Store, T> subquery) {
    List<T> results = new ArrayList<>();
    try (Store store = openStore(options)) {
      for (List<String> states : List.of(STATES, STATES.reversed())) {
        boolean hasPaused = true;
        for (int skipCount = 0; hasPaused; skipCount++) {
          updateOrder(states.getFirst());
          long enteredCount =
              runCommand(
                      "{configureFailPoint: '%s', mode: {skip: %d}, data: {namespace: '%s'}}"
                          .formatted(FAIL_POINT, skipCount, orders.getNamespace()))
                  .getNumber("count")
                  .longValue();
          CompletableFuture<T> result =
              CompletableFuture.supplyAsync(
                  () -> subquery.apply(store), Thread::startVirtualThread);
          try {
            hasPaused = awaitPause(enteredCount + 1, result);
            // The update itself must not yield.
            runCommand("{setParameter: 1, internalQueryExecYieldIterations: 1000000}");
            updateOrder(states.getLast());
          } finally {
            runCommand("{configureFailPoint: '%s', mode: 'off'}".formatted(FAIL_POINT));
          }
          results.add(result.join());
          runCommand("{setParameter: 1, internalQueryExecYieldIterations: 1}");
        }
      }
    }
    assertThat(results).hasSizeGreaterThan(STATES.size());
    return results;
  }

  /** Returns false if the result completes before the fail point is entered enteredCount times. */
  private boolean awaitPause(long enteredCount, CompletableFuture<?> result) {
    while (!result.isDone()) {
      try {
        runCommand(
            "{waitForFailPoint: '%s', timesEntered: %d, maxTimeMS: 5}"
                .formatted(FAIL_POINT, enteredCount));
        return true;
      } catch (MongoExecutionTimeoutException _) {
        // The subquery has not paused yet.
      }
    }
    return false;
  }

  private void updateOrder(String state) {
    orders.updateOne(
        BsonDocument.parse("{id: 1, number: {$ne: 2}}"),
        BsonDocument.parse("{$set: " + state + "}"));
  }

  @CanIgnoreReturnValue
  private BsonDocument runCommand(String json) {
    return server
        .getClient()
        .getDatabase("admin")
        .runCommand(BsonDocument.parse(json), BsonDocument.class);
  }
}
