package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.version.VersionedStore;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A managed partition's rows outside its view, and its items without a header. */
class HiddenRowsTest extends PaymentsFixture {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: invoices
          identity: {id: BIGINT}
          fields: {region: VARCHAR}
          collections: {payments: {number: INTEGER, status: VARCHAR}}
          sources:
            north: {view: "SELECT id, region, payments FROM invoices WHERE region = 'N' AND payments.status = 'PAID'"}
          """);
  private static final ReadOptions LATEST = ReadOptions.createLatest(Deadline.createUnlimited());

  private final Source source = FEDERATION.findSource("north");

  @BeforeEach
  void insertRows() {
    database
        .getCollection("invoices", BsonDocument.class)
        .insertMany(
            List.of(
                BsonDocument.parse("{id: 1, region: 'N'}"),
                BsonDocument.parse("{id: 3, region: 'CLOSED'}")));
    insert("{id: 1, number: 1, status: 'PAID'}");
    insert("{id: 1, number: 2, status: 'VOID'}");
    insert("{id: 2, number: 1, status: 'PAID'}");
  }

  private Store openStore() {
    return server.openStore(FEDERATION.getSchema(), source, database, Map.of());
  }

  @Test
  void readsHiddenRowsOnlyOnRequest() {
    try (Store store = openStore()) {
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(1);
      assertThat(store.count(Selection.of(), LATEST.withHiddenRows())).isEqualTo(3);
      assertThat(store.listUnmappedData(Deadline.createUnlimited()))
          .contains(
              "the rows of invoices outside the view", "the rows of payments outside the view");
    }
  }

  @Test
  void refusesAnInsertThatWouldReplaceAHiddenRow() {
    try (Store store = openStore()) {
      assertFails(
          () -> store.checkChanges(createInsert(2)), ErrorCode.ALREADY_EXISTS, "outside its view");
      assertThat(store.checkChanges(createInsert(3))).isEmpty();
    }
  }

  @Test
  void oldSnapshotKeepsTheItemsWhileALargeDropHasDeletedOnlyTheHeader() {
    try (Store store = openStore()) {
      VersionedStore versions = new VersionedStore(source, store, true);
      DocumentId id = DocumentId.of(1);
      versions.apply(
          2, List.of(new DocumentChange(id, List.of(new RowChange(0, Row.of(1L, "N"), null)))));
      Fragment collection = FEDERATION.getSchema().getCollection("payments");
      RowProjection projection = RowProjection.of(collection, collection.fields());

      FetchResult result =
          versions.execute(
              new Subquery.Fetch(IdList.of(id), List.of(projection), null, 1 << 20),
              1,
              Deadline.createUnlimited());

      assertThat(result.readRows(0, 0, projection)).containsExactly(Row.of(1L, "PAID"));
    }
  }

  private static List<DocumentChange> createInsert(long key) {
    return List.of(
        new DocumentChange(DocumentId.of(1), List.of(new RowChange(1, null, Row.of(key, "PAID")))));
  }
}
