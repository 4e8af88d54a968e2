package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.StoreExerciser.LATEST;
import static io.docfed.source.store.conformance.StoreExerciser.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import com.mongodb.MongoWriteException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.DataType;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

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

  /** Sends the command of the script in docs/mongodb.md, "Releasing a database". */
  @Test
  void releaseRestoresOriginalValidation() {
    database.runCommand(
        BsonDocument.parse(
            "{create: 'payments', validator: {$and: [{amount: {$gt: 0}}]}, validationLevel: 'moderate', validationAction: 'warn'}"));
    BsonDocument originalOptions = readCollectionOptions();
    openStore(false).close();
    openStore(false).close();

    BsonDocument validator = readCollectionOptions().getDocument("validator");
    BsonDocument command =
        BsonDocument.parse("{collMod: 'payments'}")
            .append("validator", validator.getArray("$and").get(1));
    command.putAll(validator.getDocument("$comment", new BsonDocument()));
    database.runCommand(command);

    assertThat(readCollectionOptions()).isEqualTo(originalOptions);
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
        ClientSession session = killed.client().startSession()) {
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
}
