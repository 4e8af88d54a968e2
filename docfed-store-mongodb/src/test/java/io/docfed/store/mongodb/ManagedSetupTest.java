package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import com.mongodb.MongoWriteException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which collections are adopted, and how. */
class ManagedSetupTest extends PaymentsFixture {
  @Test
  void adoptsExistingDocumentsAndRefusesOtherWriters() {
    insert("{id: 1, number: 1, status: 'U', amount: 5, clerk: 'kept'}");
    try (Store store = openStore(false)) {
      store.write(createWrite(1, createUpdate(1_001_000L)));
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      assertThat(
              payments.countDocuments(
                  BsonDocument.parse("{clerk: 'kept', status: 'P', paid_at: {$date: 1001}}")))
          .isEqualTo(1);
      assertThatThrownBy(() -> insert("{id: 2, number: 1, status: 'P', amount: 5}"))
          .isInstanceOf(MongoWriteException.class);
      assertThatThrownBy(
              () -> payments.updateOne(Filters.empty(), BsonDocument.parse("{$set: {amount: 6}}")))
          .isInstanceOf(MongoWriteException.class);
      assertFails(
          () -> store.checkChanges(List.of(createChange(1, 1L))),
          ErrorCode.INVALID_REQUEST,
          "payments.paid_at");
    }
  }

  @Test
  void releaseRestoresOriginalValidation() {
    database.runCommand(
        BsonDocument.parse(
            "{create: 'payments', validator: {$and: [{amount: {$gt: 0}}]}, validationLevel: 'moderate', validationAction: 'warn'}"));
    BsonDocument originalOptions = readCollectionOptions();
    Runnable release =
        () ->
            new MongoStoreProvider()
                .releaseClosedDatabase(
                    createSchema(DataType.BIGINT),
                    server.createShard(createSource(false), database, createOptions(Map.of())));
    openStore(false).close();
    try (Store store = openStore(false)) {
      assertFails(release, ErrorCode.SOURCE_ERROR, "still connected");
      store.checkConnection();
      assertThat(readCollectionOptions()).isNotEqualTo(originalOptions);
    }

    release.run();
    release.run();

    assertThat(readCollectionOptions()).isEqualTo(originalOptions);
    assertThat(database.listCollectionNames()).containsExactly("payments");
  }

  private BsonDocument readCollectionOptions() {
    return database
        .listCollections(BsonDocument.class)
        .filter(Filters.eq("name", "payments"))
        .first()
        .getDocument("options");
  }

  @Test
  void refusesToManageInvalidDocumentsOrUniqueIndex() {
    insert("{id: 1, number: 1, status: 'U'}");
    assertFails(() -> openStore(false), ErrorCode.SOURCE_ERROR, "field payments.amount");
    payments.updateOne(Filters.empty(), BsonDocument.parse("{$set: {amount: 6}}"));
    payments.createIndex(BsonDocument.parse("{amount: 1}"), new IndexOptions().unique(true));
    assertFails(() -> openStore(false), ErrorCode.SOURCE_ERROR, "the index amount_1");
  }

  @Test
  void refusesToManageCappedCollection() {
    database.runCommand(BsonDocument.parse("{create: 'payments', capped: true, size: 100000}"));
    assertFails(() -> openStore(false), ErrorCode.SOURCE_ERROR, "cannot be managed");
  }

  @Test
  void checksSourceWithoutChangingIt() {
    insert("{id: 1, number: 1, status: 'U', amount: 5}");
    Shard shard = server.createShard(createSource(false), database, createOptions(Map.of()));
    assertThat(new MongoStoreProvider().checkSource(createSchema(DataType.BIGINT), shard, true))
        .anyMatch(warning -> warning.contains("status"));
    assertThat(database.listCollectionNames()).containsExactly("payments");
    insert("{id: 2, number: 1, status: 'U', amount: true}");
    assertFails(
        () -> new MongoStoreProvider().checkSource(createSchema(DataType.BIGINT), shard, true),
        ErrorCode.SOURCE_ERROR,
        "field payments.amount");
  }

  @Test
  void abortsTransactionOfKilledNode() {
    openStore(false).close();
    try (Database killed =
            new Database(server.createShard(createSource(false), database, Map.of()).source());
        ClientSession session = killed.getClient().startSession()) {
      session.startTransaction();
      killed
          .getCollection("docfed_tested_state")
          .updateOne(session, Filters.empty(), BsonDocument.parse("{$set: {position: 9}}"));
      try (Store store = openStore(false)) {
        assertThatThrownBy(session::commitTransaction).isInstanceOf(MongoException.class);
        assertThat(store.getPosition()).isZero();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "strict, error, true, true",
    "moderate, error, true, false",
    "off, error, false, false",
    "strict, warn, false, false"
  })
  void appliesTheOwnersValidator(
      String level, String action, boolean checksValidRows, boolean checksInvalidRows) {
    insert("{id: 1, number: 1, status: 'U', amount: 5, clerk: 'jm'}");
    insert("{id: 1, number: 2, status: 'U', amount: 500}");
    database.runCommand(
        BsonDocument.parse(
            "{collMod: 'payments', validator: {$or: [{amount: {$lt: 10}}, {clerk: 'jm', amount: {$lt: 100}}], $jsonSchema: {required: ['_id']}}, validationLevel: '%s', validationAction: '%s'}"
                .formatted(level, action)));
    try (Store store = openStore(false)) {
      assertValidation(false, () -> store.checkChanges(createAmountChange(1, 500L, 9900)));
      assertValidation(
          checksValidRows, () -> store.checkChanges(createAmountChange(1, 500L, 10_000)));
      assertValidation(
          checksInvalidRows, () -> store.checkChanges(createAmountChange(2, 50_000L, 10_000)));
      assertValidation(false, () -> store.checkChanges(createAmountChange(3, null, 900)));
      assertValidation(
          checksValidRows, () -> store.checkChanges(createAmountChange(3, null, 9900)));
      RandomStoreWorkload.stage(
          store,
          "import",
          List.of(
              new Document(
                  DocumentId.of(2), List.of(List.of(), List.of(Row.of(1L, "PAID", 9900L, null))))));
      assertValidation(checksValidRows, () -> store.checkImport("import", List.of()));
    }
  }

  private static List<DocumentChange> createAmountChange(
      long key, @Nullable Long before, long after) {
    return List.of(
        new DocumentChange(
            DocumentId.of(1),
            List.of(
                new RowChange(
                    1,
                    before == null ? null : Row.of(key, "UNPAID", before, null),
                    Row.of(key, "UNPAID", after, null)))));
  }

  private static void assertValidation(boolean isRefused, Runnable check) {
    if (isRefused) {
      assertFails(check, ErrorCode.INVALID_REQUEST, "validator of the collection payments");
    } else {
      check.run();
    }
  }
}
