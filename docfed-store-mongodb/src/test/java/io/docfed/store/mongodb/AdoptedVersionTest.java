package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import io.docfed.source.wire.DocumentDecoder;
import io.docfed.source.wire.DocumentEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** The version of a document that the engine has never written. */
class AdoptedVersionTest extends PaymentsFixture {
  private static final Federation FEDERATION =
      FederationLoader.parse(
          "{document: invoices, identity: {id: BIGINT}, fields: {region: VARCHAR}, sources: {north: {view: 'SELECT * FROM invoices'}}}");

  @Test
  void isOneAlsoAfterARestoreOfABackupThatHasZero() {
    database
        .getCollection("invoices", BsonDocument.class)
        .insertOne(BsonDocument.parse("{id: 1, region: 'N'}"));
    try (Store store =
        server.openStore(
            FEDERATION.getSchema(), FEDERATION.findSource("north"), database, Map.of())) {
      try (BulkLoad load = store.beginLoad("copy")) {
        DocumentDecoder decoder =
            DocumentDecoder.createForCopy(
                FEDERATION.getSchema(), FEDERATION.findSource("north"), load);
        DocumentEncoder encoder = new DocumentEncoder(decoder::readChunk);
        encoder.writeDocument(new Document(DocumentId.of(2), List.of(List.of(Row.of(0L, "N")))));
        encoder.writeDocument(new Document(DocumentId.of(3), List.of(List.of(Row.of(5L, "N")))));
        encoder.flush();
        decoder.finish();
      }
      store.write(new StoreWrite(7, List.of(), "copy", Map.of(), List.of(), true));

      Subquery.Find find =
          new Subquery.Find(
              Selection.of(),
              Order.IDENTITY_ASCENDING,
              9,
              List.of(new Output.HeaderValue(Schema.VERSION_FIELD)));
      Column versions =
          store
              .find(find, ReadOptions.createLatest(Deadline.createUnlimited()))
              .columns()
              .getFirst();

      assertThat(IntStream.range(0, versions.size()).mapToObj(versions::get))
          .containsExactly(1L, 1L, 5L);
    }
  }
}
