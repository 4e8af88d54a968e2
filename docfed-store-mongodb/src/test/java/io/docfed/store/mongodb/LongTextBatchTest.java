package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

/** The batches of imports and scans are bounded in bytes. */
class LongTextBatchTest extends PaymentsFixture {
  private static final int DOCUMENT_COUNT = 100;
  private static final Federation FEDERATION =
      FederationLoader.parse(
          "{document: invoices, identity: {id: BIGINT}, fields: {note: VARCHAR}, sources: {north: {view: 'SELECT * FROM invoices'}}}");

  @Test
  void importBuffersFewRows() {
    try (Store store = openInvoices();
        BulkLoad load = store.beginLoad("load")) {
      addDocuments(load);
      long storedCount = 0;
      for (String name : database.listCollectionNames()) {
        storedCount += database.getCollection(name).countDocuments(Filters.exists("row"));
      }
      assertThat(storedCount).isGreaterThan(DOCUMENT_COUNT / 2);
    }
  }

  @Test
  void repeatedFetchReadsFewRowsBeyondItsResult() {
    Federation federation =
        FederationLoader.parse(
            "{document: invoices, identity: {id: BIGINT}, fields: {note: VARCHAR}, collections: {payments: {number: INTEGER, body: VARCHAR}}, sources: {north: {view: 'SELECT *, payments FROM invoices'}}}");
    database
        .getCollection("invoices", BsonDocument.class)
        .insertOne(BsonDocument.parse("{id: 1, note: ''}"));
    for (int number = 1; number <= DOCUMENT_COUNT; number++) {
      insert("{id: 1, number: %d, body: '%s'}".formatted(number, "x".repeat(200_000)));
    }
    Fragment items = federation.getSchema().getCollection("payments");
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(RowProjection.of(items, items.fields())),
            1L,
            500_000);
    ReadOptions options = ReadOptions.createLatest(Deadline.createUnlimited());
    try (Store store =
        server.openStore(
            federation.getSchema(), federation.findSource("north"), database, Map.of())) {
      assertThat(store.fetch(fetch, options).getRowCount(0, 0)).isEqualTo(3);
      database.runCommand(BsonDocument.parse("{profile: 2}"));
      assertThat(store.fetch(fetch, options).getRowCount(0, 0)).isEqualTo(3);
      database.runCommand(BsonDocument.parse("{profile: 0}"));
      int returnedCount = 0;
      for (BsonDocument operation :
          database
              .getCollection("system.profile", BsonDocument.class)
              .find(Filters.eq("ns", payments.getNamespace().getFullName()))) {
        returnedCount += operation.getNumber("nreturned", new BsonInt32(0)).intValue();
      }
      assertThat(returnedCount).isBetween(3, 20);
    }
  }

  private Store openInvoices() {
    return server.openStore(
        FEDERATION.getSchema(), FEDERATION.findSource("north"), database, Map.of());
  }

  private static void addDocuments(BulkLoad load) {
    for (int id = 1; id <= DOCUMENT_COUNT; id++) {
      load.add(new Document(DocumentId.of(id), List.of(List.of(Row.of(0L, "x".repeat(200_000))))));
    }
  }
}
