package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Projections;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that only the owner can write are either invalid, or survive amendments and restores. */
class AdoptedValueTest extends PaymentsFixture {
  private static final DocumentId ID = DocumentId.of(1);
  private static final Map<String, Object> OPTIONS =
      Map.of(
          "types",
          Map.of("payments", Map.of("amount", "int")),
          "mapping",
          Map.of("payments", Map.of("fields", Map.of("form", "meta.form"))));

  private static Federation createFederation(String formType, boolean isReadOnly) {
    return FederationLoader.parse(
        """
        document: invoices
        identity: {id: BIGINT}
        fields: {region: VARCHAR}
        collections: {payments: {number: INTEGER, amount: BIGINT, form: '%s', note: VARCHAR}}
        sources:
          port: {view: 'SELECT id, region FROM invoices'}
          tested: {view: 'SELECT id, payments FROM invoices', read_only: %b}
        """
            .formatted(formType, isReadOnly));
  }

  private Store openStore(Federation federation, MongoDatabase target) {
    return server.openStore(
        federation.getSchema(), federation.findSource("tested"), target, OPTIONS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          JSON?        | {form: 1}  | 'unmapped note'                      | a parent of meta.form
          JSON?        | {form: 1}  | [{form: 1}]                          | a parent of meta.form
          DATE[]?      | {form: []} | {form: [{$date: 576540633600000}]}   | outside the years
          TIMESTAMP[]? | {form: []} | {form: [{$date: -100000000000000}]}  | outside the years
          """)
  void failsTheReadOfAnInvalidValue(
      String type, String validParent, String invalidParent, String expectedMessage) {
    Federation federation = createFederation(type, true);
    Fragment items = federation.getSchema().getCollection("payments");
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(ID), List.of(RowProjection.of(items, items.fields())), null, 1000);
    insert("{id: 2, number: 1, amount: 1, note: 'a', meta: %s}".formatted(validParent));
    try (Store store = openStore(federation, database)) {
      insert("{id: 1, number: 1, amount: 1, note: 'a', meta: %s}".formatted(invalidParent));
      assertFails(() -> store.fetch(fetch, LATEST), ErrorCode.SOURCE_ERROR, expectedMessage);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"$schema\": 1}", "{\"$ref\": \"forms\", \"$id\": 7, \"a\": 1}", "LEVELS"})
  void amendsAndRestoresARowWithValuesThatNoAmendmentMaySet(String template) {
    String form = template.replace("LEVELS", "[".repeat(95) + "]".repeat(95));
    String stored = "{id: 1, number: 1, amount: 5000000000, meta: {form: %s}, note: '%s'}";
    Federation federation = createFederation("JSON?", false);
    Row row = Row.of(1L, 5_000_000_000L, JsonbValue.parse(form).toString(), "a");
    List<Document> copy = List.of(new Document(ID, List.of(List.of(), List.of(row))));
    insert(stored.formatted(form, "a"));

    MongoDatabase restored = server.createDatabase();
    try (Store store = openStore(federation, restored)) {
      assertFails(() -> stage(store, "import", copy), ErrorCode.INVALID_REQUEST, "cannot hold");
      try (BulkLoad load = store.beginCopy("copy")) {
        copy.forEach(load::add);
        load.finish();
      }
      store.write(new StoreWrite(1, List.of(), "copy", Map.of(), List.of(), true));
    }
    for (MongoDatabase target : List.of(database, restored)) {
      try (Store store = openStore(federation, target)) {
        DocumentChange refused =
            new DocumentChange(ID, List.of(new RowChange(1, row, row.with(2, "{\"$b\": 1}"))));
        assertFails(
            () -> store.checkChanges(List.of(refused)), ErrorCode.INVALID_REQUEST, "cannot hold");
        DocumentChange change =
            new DocumentChange(ID, List.of(new RowChange(1, row, row.with(3, "b"))));
        assertThat(store.checkChanges(List.of(change))).isEmpty();
        store.write(createWrite(2, change));
      }
      BsonDocument actual =
          target
              .getCollection("payments", BsonDocument.class)
              .find()
              .projection(Projections.excludeId())
              .first();
      BsonDocument expected = BsonDocument.parse(stored.formatted(form, "b"));
      assertThat(actual.getDocument("meta").toJson())
          .isEqualTo(expected.getDocument("meta").toJson());
      assertThat(actual.get("amount")).isEqualTo(expected.get("amount"));
      assertThat(actual.get("note")).isEqualTo(expected.get("note"));
    }
  }
}
