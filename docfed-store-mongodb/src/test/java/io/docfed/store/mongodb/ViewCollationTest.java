package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a view whose collation ignores case and punctuation, and compares digits as numbers. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ViewCollationTest extends PaymentsFixture {
  private static final String COLLATION =
      "{locale: 'de', strength: 1, alternate: 'shifted', numericOrdering: true}";
  private static final String ITEM = "{id: %s, number: 1, status: 'P', amount: 5}";

  private final Federation federation =
      FederationLoader.parse(
          """
          {document: payments, identity: {id: BIGINT}, fields: {name: VARCHAR, due: DATE},
           sources: {tested: {view: 'SELECT * FROM payments', read_only: true}}}""");
  private final Fragment header = federation.getSchema().getHeader();

  ViewCollationTest(boolean isStandalone) {
    super(isStandalone ? MongoServer.getStandalone() : MongoServer.getShared());
  }

  @Test
  void filtersIgnoreTheCollation() {
    insert("{id: 3, name: 'a-10', due: '2026-01-31'}");
    insert("{id: 2, name: 'A1', due: '2026-02-01'}");
    insert("{id: 1, name: 'a-1', due: '2026-10-01'}");
    database.runCommand(
        BsonDocument.parse(
            "{createIndexes: 'payments', indexes: [{key: {name: 1}, name: 'name', collation: %s}]}"
                .formatted(COLLATION)));
    replaceCollectionWithView();
    Map<String, Object> options =
        ConfigNode.parse("options", "{mapping: {payments: {fields: {due: {format: YYYY-MM-DD}}}}}")
            .toPlainMap();
    long epochDay = LocalDate.of(2026, 2, 1).toEpochDay();
    try (Store store =
        server.openStore(
            federation.getSchema(), federation.getSources().getFirst(), database, options)) {
      assertThat(findIds(store, FieldFilter.In.of(header.getField("name"), "a-1")))
          .containsExactly(DocumentId.of(1));
      assertThat(findIds(store, new FieldFilter.Prefix(header.getField("name"), "a-1")))
          .containsExactly(DocumentId.of(1), DocumentId.of(3));
      assertThat(
              findIds(
                  store, new FieldFilter.Range(header.getField("due"), epochDay, Long.MAX_VALUE)))
          .containsExactly(DocumentId.of(1), DocumentId.of(2));
    }
  }

  @Test
  void reportsUnknownCodeThatEqualsAKnownOneUnderTheCollation() {
    insert(ITEM.formatted(1));
    replaceCollectionWithView();
    try (Store store = openStore(true)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      database
          .getCollection("stored", BsonDocument.class)
          .insertOne(BsonDocument.parse("{id: 2, number: 1, status: 'u', amount: 5}"));
      assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_ERROR, "payments.status");
    }
  }

  @Test
  void detectsANewCollationAfterAFailure() {
    insert(ITEM.formatted(1));
    try (Store store = openStore(true)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      replaceCollectionWithView();
      assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_ERROR, "code 167");
      assertThat(store.count(large, LATEST)).isEqualTo(1);
    }
  }

  @Test
  void readsStringIdsAndKeysInBinaryOrder() {
    Federation withStrings =
        FederationLoader.parse(
            """
            {document: invoices, identity: {id: VARCHAR}, fields: {status: VARCHAR}, collections: {payments: {code: VARCHAR}},
             sources: {tested: {view: 'SELECT id, payments FROM invoices', read_only: true},
                       headers: {view: 'SELECT id, status FROM invoices'}}}""");
    Fragment items = withStrings.getSchema().getCollection("payments");
    List<String> texts = List.of("-b", "10", "9", "A", "B", "a", "a-", "b");
    for (String id : texts.reversed()) {
      texts.reversed().forEach(code -> insert("{id: '%s', code: '%s'}".formatted(id, code)));
    }
    // More ids than one listing keeps.
    payments.insertMany(
        IntStream.range(0, 2 * CollatedViewCursor.FIRST_LISTING_SIZE)
            .mapToObj(index -> BsonDocument.parse("{id: 'x%d', code: 'a'}".formatted(index)))
            .toList());
    replaceCollectionWithView();
    List<DocumentId> ids = texts.stream().<DocumentId>map(DocumentId::of).toList();
    try (Store store =
        server.openStore(
            withStrings.getSchema(), withStrings.findSource("tested"), database, Map.of())) {
      assertThat(store.count(Selection.of(), LATEST))
          .isEqualTo(ids.size() + 2L * CollatedViewCursor.FIRST_LISTING_SIZE);
      Selection range = Selection.of().withRange(IdRange.closed(ids.get(2), ids.get(6)));
      assertThat(
              store
                  .find(new Subquery.Find(range, Order.IDENTITY_ASCENDING, 3, List.of()), LATEST)
                  .ids())
          .containsExactlyElementsOf(ids.subList(2, 5));
      assertThat(
              store
                  .find(new Subquery.Find(range, new Order(null, true), 3, List.of()), LATEST)
                  .ids())
          .containsExactlyElementsOf(ids.subList(4, 7));
      RowProjection projection = RowProjection.of(items, items.fields());
      FetchResult result =
          store.fetch(
              new Subquery.Fetch(IdList.of(DocumentId.of("a")), List.of(projection), "9", 1000),
              LATEST);
      assertThat(result.readRows(0, 0, projection))
          .map(Row::getKey)
          .containsExactlyElementsOf(texts.subList(3, 8));
    }
  }

  private List<DocumentId> findIds(Store store, FieldFilter filter) {
    Selection selection = Selection.of(Atom.of(header, filter));
    List<DocumentId> ids =
        store
            .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 9, List.of()), LATEST)
            .ids()
            .toList();
    assertThat(store.count(selection, LATEST)).isEqualTo(ids.size());
    return ids;
  }

  private void replaceCollectionWithView() {
    payments.renameCollection(database.getCollection("stored").getNamespace());
    database.runCommand(
        BsonDocument.parse(
            "{create: 'payments', viewOn: 'stored', pipeline: [], collation: %s}"
                .formatted(COLLATION)));
  }
}
