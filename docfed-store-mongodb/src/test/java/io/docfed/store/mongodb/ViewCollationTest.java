package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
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
  void refusesAStringIdentity() {
    insert(ITEM.formatted("'a'"));
    replaceCollectionWithView();
    try (Store store =
        server.openStore(
            createSchema(DataType.VARCHAR),
            createSource(true),
            database,
            createOptions(Map.of()))) {
      assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_ERROR, "has a collation");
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
