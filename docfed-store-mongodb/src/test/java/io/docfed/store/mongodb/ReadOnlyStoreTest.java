package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.ValueParser;
import io.docfed.source.store.Store;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of an owner's documents, valid or not. */
class ReadOnlyStoreTest extends PaymentsFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {id: 2, number: 1, status: "P", amount: "5"}  | field payments.amount
      {id: 2, number: 1, status: "P"}               | field payments.amount
      {id: 2, number: 1, status: "P", amount: [0]}  | field payments.amount
      {id: 2, number: 1, status: "P", amount: 1.005} | field payments.amount
      {id: 2, number: 1, status: "?", amount: 5}    | field payments.status
      {id: 2, number: 1, status: "P", amount: {$numberDouble: "NaN"}} | field payments.amount
      {id: "2", number: 1, status: "P", amount: 5}  | field payments.id
      {id: 1, number: 1, status: "P", amount: 5}    | twice
      """)
  void reportsValueThatTheQueryWouldSkip(String json, String message) {
    insert("{id: 1, number: 1, status: 'P', amount: 0.1}");
    Selection bound = large.withIds(IdList.of(DocumentId.of(1), DocumentId.of(2)));
    try (Store store = openStore(true)) {
      assertThat(store.count(bound, LATEST)).isEqualTo(1);
      insert(json);
      assertFails(() -> store.count(bound, LATEST), ErrorCode.SOURCE_ERROR, message);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DATE          | {$date: '2026-03-01T00:00:00Z'} | {$date: '2026-03-01T10:30:00Z'} | 2026-03-01 | true
      DATE          | {$date: '2026-03-01T00:00:00Z'} | {$date: '2026-02-28T10:30:00Z'} | 2026-03-01 | false
      INTEGER       | 2                               | 1.5                             | 2          | false
      DECIMAL(15,2) | 0.11                            | 0.104                           | 0.11       | false
      DECIMAL(15,2) | 0.3                             | 0.30000000000000004             | 0.3        | true
      DECIMAL(15,2) | 0.11                            | 1e30                            | 0.11       | false
      """)
  void reportsValueBetweenTwoOfItsField(
      String type, String valid, String invalid, String constant, boolean isEquality) {
    Federation federation =
        FederationLoader.parse(
            "{document: payments, identity: {id: BIGINT}, fields: {v: '%s'}, sources: {tested: {view: 'SELECT id, v FROM payments', read_only: true}}}"
                .formatted(type));
    Fragment header = federation.getSchema().getHeader();
    Field field = header.getField("v");
    long value = (Long) ValueParser.parse("v", field.type(), constant);
    Selection selection =
        Selection.of(
            Atom.of(
                header,
                isEquality
                    ? FieldFilter.In.of(field, value)
                    : new FieldFilter.Range(field, value, Long.MAX_VALUE)));
    insert("{id: 1, v: %s}".formatted(valid));
    try (Store store =
        server.openStore(
            federation.getSchema(), federation.getSources().getFirst(), database, Map.of())) {
      assertThat(store.count(selection, LATEST)).isEqualTo(1);
      insert("{id: 2, v: %s}".formatted(invalid));
      assertFails(
          () -> store.count(selection, LATEST), ErrorCode.SOURCE_ERROR, "source tested, field v");
    }
  }

  @Test
  void countsItemsBeyondMaxRowsAndContinuesWithTheNextDocument() {
    payments.insertMany(
        IntStream.range(0, 2503)
            .mapToObj(
                i ->
                    BsonDocument.parse(
                        "{id: %d, number: %d, status: 'P', amount: 5}".formatted(i / 2500, i)))
            .toList());
    RowProjection projection =
        new RowProjection(Atom.of(fragment), List.of(fragment.getKeyField()), 1);
    try (Store store = openStore(true)) {
      FetchResult result =
          store.fetch(
              new Subquery.Fetch(
                  IdList.of(DocumentId.of(0), DocumentId.of(1)), List.of(projection), null, 1000),
              LATEST);
      assertThat(List.of(result.getTotalCount(0, 0), result.getTotalCount(1, 0)))
          .containsExactly(2500, 3);
      assertThat(result.readRows(1, 0, projection)).containsExactly(Row.of(2500L));
    }
  }

  @Test
  void reportsMissingCollection() {
    assertFails(
        () -> openStore(true),
        ErrorCode.SOURCE_ERROR,
        "collection payments of payments does not exist");
    database.createCollection("payments");
    try (Store store = openStore(true)) {
      payments.drop();
      assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_ERROR, "does not exist");
    }
  }

  @Test
  void readsObjectIdsAsTextInAnyRange() {
    List<String> ids = List.of("0".repeat(24), "5".repeat(24), "f".repeat(24));
    ids.forEach(id -> insert("{id: {$oid: '" + id + "'}, number: 1, status: 'P', amount: 5}"));
    try (Store store =
        server.openStore(
            createSchema(DataType.VARCHAR),
            createSource(true),
            database,
            createOptions(Map.of("id", "objectId")))) {
      for (String bound : List.of("", "0", "5", ids.get(1), ids.get(1) + "0", "6z", "g")) {
        assertThat(store.count(large.withRange(IdRange.below(DocumentId.of(bound))), LATEST))
            .as(bound)
            .isEqualTo(ids.stream().filter(id -> id.compareTo(bound) < 0).count());
        assertThat(store.count(large.withRange(IdRange.atLeast(DocumentId.of(bound))), LATEST))
            .as(bound)
            .isEqualTo(ids.stream().filter(id -> id.compareTo(bound) >= 0).count());
      }
    }
  }

  @Test
  void requiresTimeZoneForStringWithoutOffset() {
    insert("{id: 1, number: 1, status: 'P', amount: 5, paid_at: '2026-07-01 10:30'}");
    insert("{id: 2, number: 1, status: 'P', amount: 5, paid_at: '2026-07-01T08:30Z'}");
    long time = (Long) ValueParser.parse("paid_at", DataType.TIMESTAMP, "2026-07-01T08:30Z");
    Selection paid =
        Selection.of(
            Atom.of(fragment, new FieldFilter.Range(fragment.getField("paid_at"), time, time)));
    Map<String, Object> options = new HashMap<>(createOptions(Map.of("paid_at", "string")));
    try (Store store =
        server.openStore(createSchema(DataType.BIGINT), createSource(true), database, options)) {
      assertFails(() -> store.count(paid, LATEST), ErrorCode.SOURCE_ERROR, "time_zone");
    }
    options.put("time_zone", "Europe/Paris");
    try (Store store =
        server.openStore(createSchema(DataType.BIGINT), createSource(true), database, options)) {
      assertThat(store.count(paid, LATEST)).isEqualTo(2);
    }
  }

  @Test
  void readsOneSnapshotInAllScansOfASubquery() {
    insert("{id: 1, number: 1, status: 'P', amount: 5}");
    Subquery.Find find =
        new Subquery.Find(
            large,
            Order.IDENTITY_ASCENDING,
            10,
            List.of(new Output.ItemCount(large.atoms().getFirst())));
    try (Store store = openStore(true)) {
      long enteredCount =
          setFailPoint(
              "failCommand",
              "{skip: 2}",
              "failCommands: ['find'], blockConnection: true, blockTimeMS: 500");
      CompletableFuture<FindResult> result =
          CompletableFuture.supplyAsync(() -> store.find(find, LATEST), Thread::startVirtualThread);
      admin.runCommand(
          BsonDocument.parse(
              "{waitForFailPoint: 'failCommand', timesEntered: %d, maxTimeMS: 60000}"
                  .formatted(enteredCount + 1)));
      payments.deleteMany(new BsonDocument());
      setFailPoint("failCommand", "'off'", "");
      assertThat(result.join().columns().getFirst().getLong(0)).isEqualTo(1);
    }
  }

  @Test
  void failsOnlyTheSubqueriesThatMayNeedARowWithInvalidId() {
    insert("{id: 1, number: 1, status: 'P', amount: 5}");
    insert("{id: '2', number: 1, status: 'U', amount: 5}");
    insert("{number: 1, status: 'U', amount: 5}");
    try (Store store = openStore(true)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      assertThat(store.count(Selection.of().withIds(IdList.of(DocumentId.of(1))), LATEST))
          .isEqualTo(1);
      assertThat(store.getStatistics(10, LATEST).idRange())
          .isEqualTo(IdRange.closed(DocumentId.of(1), DocumentId.of(1)));
      assertFails(
          () -> store.count(Selection.of().withRange(IdRange.above(DocumentId.of(1))), LATEST),
          ErrorCode.SOURCE_ERROR,
          "field payments.id");
    }
  }

  @Test
  void appliesIdOffsetSharedCodesDateFormatAndNullConstant() {
    Federation federation =
        FederationLoader.parse(
            "{document: payments, identity: {id: BIGINT}, fields: {state: VARCHAR, due: DATE, note: 'VARCHAR?'}, sources: {tested: {view: 'SELECT * FROM payments', read_only: true}}}");
    Map<String, Object> options =
        ConfigNode.parse(
                "options",
                "{types: {payments: {due: int}}, mapping: {payments: {identity: {offset: 100}, fields: {state: {codes: {a: OPEN, b: OPEN, c: DONE}}, due: {format: YYYYMMDD}, note: {constant: null}}}}}")
            .toPlainMap();
    insert("{id: 1, state: 'a', due: 20260301, note: 'x'}");
    insert("{id: 2, state: 'b', due: 20260302}");
    insert("{id: 3, state: 'c', due: 20260303}");
    insert("{id: 4, state: 'b', due: 20251231}");
    Fragment header = federation.getSchema().getHeader();
    Selection selection =
        Selection.of(
            Atom.of(
                header,
                FieldFilter.In.of(header.getField("state"), "OPEN"),
                new FieldFilter.Range(
                    header.getField("due"),
                    LocalDate.of(2026, 1, 1).toEpochDay(),
                    Long.MAX_VALUE)));
    try (Store store =
        server.openStore(
            federation.getSchema(), federation.getSources().getFirst(), database, options)) {
      FindResult found =
          store.find(
              new Subquery.Find(
                  selection,
                  Order.IDENTITY_ASCENDING,
                  9,
                  List.of(new Output.HeaderValue(header.getField("note")))),
              LATEST);
      assertThat(found.ids()).containsExactly(DocumentId.of(101), DocumentId.of(102));
      assertThat(found.columns().getFirst().get(0)).isNull();
      assertThat(store.count(selection.withRange(IdRange.above(DocumentId.of(101))), LATEST))
          .isEqualTo(1);
      assertThat(
              store.count(
                  selection.withIds(IdList.of(DocumentId.of(1), DocumentId.of(102))), LATEST))
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      format: YYYY-MM-DD | string | {v: '2024-02-29'} | {v: '2024-2-29'}
      format: YYYY-MM-DD | string | {v: '2024-02-29'} | {v: '2100-02-29'}
      format: YYYY-MM-DD | string | {v: '2024-02-29'} | {v: '2024-02-29\\n'}
      format: DD.MM.YYYY | string | {v: '29.02.2024'} | {v: '31.04.2024'}
      format: YYYYMMDD   | int    | {v: 20240229}     | {v: 20241301}
      name: site.v       | date   | {site: {v: {$date: '2024-02-29T00:00:00Z'}}} | {site: 'L7'}
      name: v            | date   | {v: {$date: '2024-02-29T00:00:00Z'}} | {v: {$date: 253402300800000}}
      name: v            | date   | {v: {$date: '2024-02-29T00:00:00Z'}} | {v: {$date: -62135683200000}}
      """)
  void reportsInvalidDateThatTheFilterWouldHide(
      String mapping, String type, String valid, String invalid) {
    String row = "{id: %d, n: 1, %s";
    assertDateIsReported(
        mapping,
        type,
        false,
        row.formatted(1, valid.substring(1)),
        row.formatted(2, invalid.substring(1)));
    String document = "{id: %d, payments: [{n: 1, %s, {n: 2}]}";
    assertDateIsReported(
        mapping,
        type,
        true,
        document.formatted(1, valid.substring(1)),
        document.formatted(2, invalid.substring(1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[[{n: 1}]]", "[{n: 1}, null]", "[7]", "{n: 1}", "'none'"})
  void reportsItemsThatAreNoArrayOfDocuments(String items) {
    assertDateIsReported(
        "format: YYYYMMDD",
        "string",
        true,
        "{id: 1, payments: [{n: 1, v: '20240229'}]}",
        "{id: 2, payments: %s}".formatted(items));
  }

  private void assertDateIsReported(
      String mapping, String type, boolean isNested, String valid, String invalid) {
    Federation federation =
        FederationLoader.parse(
            """
        {document: invoices, identity: {id: BIGINT}, fields: {region: VARCHAR}, collections: {payments: {n: INTEGER, v: 'DATE?'}},
         sources: {port: {view: 'SELECT id, region FROM invoices'}, tested: {view: 'SELECT id, payments FROM invoices', read_only: true}}}""");
    Map<String, Object> options =
        ConfigNode.parse(
                "options",
                "{%s types: {payments: {v: %s}}, mapping: {payments: {fields: {v: {%s}}}}}"
                    .formatted(isNested ? "collection: payments," : "", type, mapping))
            .toPlainMap();
    Source source = federation.findSource("tested");
    Fragment items = federation.getSchema().getCollection("payments");
    Selection selection =
        Selection.of(
            Atom.of(
                items,
                FieldFilter.In.of(items.getField("v"), LocalDate.of(2024, 2, 29).toEpochDay())));
    payments.deleteMany(new BsonDocument());
    insert(valid);
    try (Store store = server.openStore(federation.getSchema(), source, database, options)) {
      assertThat(store.count(selection, LATEST)).isEqualTo(1);
      insert(invalid);
      assertFails(() -> store.count(selection, LATEST), ErrorCode.SOURCE_ERROR, "field payments.");
    }
    assertFails(
        () ->
            new MongoStoreProvider()
                .checkSource(
                    federation.getSchema(), server.createShard(source, database, options), true),
        ErrorCode.SOURCE_ERROR,
        "field payments.");
  }
}
