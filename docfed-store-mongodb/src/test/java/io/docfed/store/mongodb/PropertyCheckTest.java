package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mapped names that no document has. */
class PropertyCheckTest extends PaymentsFixture {

  private static final String PAID = "{id: 1, number: 1, status: 'P', amount: 5, paid: {$date: 1}}";

  private final Selection paid =
      Selection.of(
          Atom.of(fragment, new FieldFilter.Range(fragment.getField("paid_at"), 0, 1_000_000)));

  @Test
  void failsReadOfMisspelledPropertyOnceTheCollectionHasRows() {
    database.createCollection("payments");
    try (Store misspelled = openMapped(true, "payed");
        Store correct = openMapped(true, "paid");
        Store asserted = openMapped(true, "{name: settled, may_be_absent: true}")) {
      assertThat(misspelled.count(paid, LATEST)).isZero();
      insert("{id: 2, number: 1, status: 'U', amount: 5}");
      insert(PAID);
      assertFails(
          () -> misspelled.count(paid, LATEST), ErrorCode.SOURCE_ERROR, "has the property payed");
      assertThat(correct.count(paid, LATEST)).isEqualTo(1);
      assertThat(asserted.count(paid, LATEST)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"itmes, paid, has the array itmes", "items, payed, has the property items.payed"})
  void failsReadOfMisspelledNameInNestedDocuments(
      String arrayName, String propertyName, String message) {
    insert("{id: 1, items: [%s]}".formatted(PAID));
    try (Store store =
        openConfigured(
            true,
            "{collection: payments, mapping: {payments: {name: %s, fields: {paid_at: %s}}}}"
                .formatted(arrayName, propertyName))) {
      assertFails(() -> store.count(paid, LATEST), ErrorCode.SOURCE_ERROR, message);
    }
  }

  @Test
  void failsReadWhileAPropertyIsRenamed() {
    insert(PAID);
    insert(PAID.replace("id: 1", "id: 2"));
    try (Store store = openMapped(true, "paid")) {
      assertThat(store.count(paid, LATEST)).isEqualTo(2);
      payments.deleteOne(Filters.eq("id", 1));
      assertThat(store.count(paid, LATEST)).isEqualTo(1);
      payments.updateMany(Filters.empty(), Updates.rename("paid", "settled"));
      assertFails(() -> store.count(paid, LATEST), ErrorCode.SOURCE_ERROR, "has the property paid");
      payments.updateMany(Filters.empty(), Updates.rename("settled", "paid"));
      assertThat(store.count(paid, LATEST)).isEqualTo(1);
    }
  }

  @Test
  void checksEachNameOfManagedSourceOnce() {
    insert(PAID);
    insert("{id: 2, number: 1, status: 'U', amount: 5}");
    assertFails(() -> openMapped(false, "payed"), ErrorCode.SOURCE_ERROR, "has the property payed");
    assertThat(database.listCollectionNames()).containsExactly("payments");
    try (Store store = openMapped(false, "paid")) {
      store.write(
          createWrite(
              1,
              new DocumentChange(
                  DocumentId.of(1),
                  List.of(new RowChange(1, Row.of(1L, "P", 500L, 1000L), null)))));
    }
    assertFails(() -> openMapped(false, "payed"), ErrorCode.SOURCE_ERROR, "has the property payed");
    try (Store store = openMapped(false, "paid")) {
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(1);
    }
  }

  @Test
  void repeatsTheCheckAfterAnInterruptedFirstStart() {
    insert(PAID);
    openMapped(false, "paid").close();
    database
        .getCollection("docfed_tested_state")
        .updateOne(Filters.empty(), Updates.unset(SideCollections.CHECKED_PATHS));
    database.getCollection("docfed_tested_checkpoint").drop();
    assertFails(
        () -> openMapped(false, "settled"), ErrorCode.SOURCE_ERROR, "has the property settled");
    try (Store store = openMapped(false, "paid")) {
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(1);
    }
  }

  @Test
  void failsSourceCheck() {
    insert(PAID);
    Shard shard = server.createShard(createSource(true), database, Map.of());
    assertFails(
        () -> new MongoStoreProvider().checkSource(createSchema(DataType.BIGINT), shard, false),
        ErrorCode.SOURCE_ERROR,
        "has the property paid_at");
  }

  private Store openMapped(boolean readOnly, String fieldMapping) {
    return openConfigured(
        readOnly, "{mapping: {payments: {fields: {paid_at: %s}}}}".formatted(fieldMapping));
  }

  private Store openConfigured(boolean readOnly, String options) {
    return server.openStore(
        createSchema(DataType.BIGINT),
        createSource(readOnly),
        database,
        ConfigNode.parse("options", options).toPlainMap());
  }
}
