package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.mongodb.MongoServerException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** Amendments and imports. */
class ManagedWriteTest extends PaymentsFixture {
  @Test
  void insertsAndDeletesManyItemsWithOneDeleteStatement() {
    insert("{id: 1, number: 7, status: 'U', amount: 1}");
    List<Row> rows =
        LongStream.range(0, 1000).mapToObj(key -> Row.of(key, "PAID", 500L, null)).toList();
    try (Store store = openStore(false)) {
      database.runCommand(BsonDocument.parse("{profile: 2}"));
      store.write(
          createWrite(
              1,
              new DocumentChange(
                  DocumentId.of(1), Lists.transform(rows, row -> new RowChange(1, null, row)))));
      assertThat(payments.countDocuments(Filters.eq("status", "P"))).isEqualTo(1000);
      store.write(
          createWrite(
              2,
              new DocumentChange(
                  DocumentId.of(1),
                  Lists.transform(rows.subList(1, 1000), row -> new RowChange(1, row, null)))));
      assertThat(payments.countDocuments()).isEqualTo(1);
      store.checkConnection();
      assertThat(
              database
                  .getCollection("system.profile")
                  .countDocuments(
                      Filters.and(
                          Filters.eq("ns", payments.getNamespace().getFullName()),
                          Filters.in("op", "remove", "update"))))
          .isEqualTo(2);
    }
  }

  @Test
  void amendsLargeImportedDocumentInPartsWithoutReadingAllItsRows() {
    List<Row> rows =
        LongStream.range(0, 30_000).mapToObj(key -> Row.of(key, "PAID", 500L, null)).toList();
    try (Store store = openStore(false)) {
      stage(
          store,
          "import",
          List.of(
              new Document(DocumentId.of(1), List.of(List.of(), rows)),
              new Document(DocumentId.of(2), List.of(List.of(), rows.subList(0, 1)))));
      VersionedStore versions = new VersionedStore(createSource(false), store, true);
      versions.attachImport(1, "import", JournalUpdate.NONE);
      IdList ids = IdList.of(DocumentId.of(1), DocumentId.of(2), DocumentId.of(3));
      assertThat(store.count(large.withIds(ids), LATEST)).isEqualTo(2);

      database.runCommand(BsonDocument.parse("{profile: 2}"));
      versions.apply(
          2,
          Lists.transform(
              rows.subList(0, 5),
              row -> new DocumentChange(DocumentId.of(1), List.of(new RowChange(1, row, null)))));
      assertThat(
              Streams.stream(
                      database
                          .getCollection("system.profile")
                          .find(Filters.eq("ns", payments.getNamespace().getFullName())))
                  .mapToInt(operation -> operation.getInteger("nreturned", 0))
                  .sum())
          .isBetween(1, 15_000);
    }
  }

  @Test
  void writesBelowNullParentAndImportsBesidePartialIndex() {
    insert("{id: 1, number: 1, status: 'U', amount: 5, times: null}");
    payments.createIndex(
        BsonDocument.parse("{id: 1, number: 1}"),
        new IndexOptions().unique(true).partialFilterExpression(Filters.gt("amount", 0)));
    Map<String, Object> options =
        Map.of(
            "mapping",
            Map.of(
                "payments",
                Map.of(
                    "fields",
                    Map.of("paid_at", Map.of("name", "times.paid", "may_be_absent", true)))));
    try (Store store =
        server.openStore(createSchema(DataType.BIGINT), createSource(false), database, options)) {
      store.write(createWrite(1, createUpdate(0L)));
      stage(
          store,
          "import",
          List.of(
              new Document(
                  DocumentId.of(2), List.of(List.of(), List.of(Row.of(1L, "PAID", 500L, null))))));
      store.write(createAttach(2, "import"));
      assertThat(store.count(large, LATEST)).isEqualTo(2);
    }
  }

  @Test
  void needsReopeningAfterAWriteWithUnknownOutcome() {
    try (Store store = openStore(false)) {
      // The server commits, and then reports an error.
      setFailPoint(
          "failCommand",
          "{times: 1}",
          "failCommands: ['commitTransaction'], writeConcernError: {code: 100, errmsg: 'test'}");
      assertFails(
          () -> store.write(createWrite(1, createChange(1, 0L))),
          ErrorCode.SOURCE_UNREACHABLE,
          "tested");
      assertThat(payments.countDocuments()).isEqualTo(1);
      assertFails(store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "tested");
    }
    try (Store store = openStore(false)) {
      store.checkConnection();
      store.write(createWrite(2, createChange(2, 0L)));
      assertThat(store.count(large, LATEST)).isEqualTo(2);
    }
  }

  @Test
  void needsReopeningAfterADryRunThatMeetsAnAbandonedTransaction() {
    List<DocumentChange> changes = List.of(createChange(1, 0L));
    try (Store store = openStore(false)) {
      // 112 is WriteConflict.
      setFailPoint("failCommand", "{times: 1}", "failCommands: ['insert'], errorCode: 112");
      assertFails(() -> store.checkChanges(changes), ErrorCode.SOURCE_UNREACHABLE, "tested");
      assertFails(store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "tested");
    }
    try (Store store = openStore(false)) {
      store.checkChanges(changes);
      store.checkConnection();
    }
  }

  @Test
  void staysOpenAfterADryRunThatMeetsALockedCollection() {
    List<DocumentChange> changes = List.of(createChange(1, 0L));
    try (Store store = openStore(false)) {
      // 24 is LockTimeout.
      setFailPoint("failCommand", "{times: 1}", "failCommands: ['insert'], errorCode: 24");
      assertFails(() -> store.checkChanges(changes), ErrorCode.OVERLOADED, "locks or alters");
      store.checkConnection();
      store.checkChanges(changes);
    }
  }

  @Test
  void recognizesTheErrorOfATransactionThatAnIndexBuildOvertakes() {
    insert("{id: 1, number: 1, status: 'U', amount: 1}");
    try (Database other =
            new Database(server.createShard(createSource(false), database, Map.of()).source());
        ClientSession session = other.getClient().startSession()) {
      session.startTransaction();
      other.getCollection("unrelated").find(session).first();
      payments.createIndex(Indexes.ascending("amount"));
      assertThatThrownBy(
              () -> other.getCollection("payments").insertOne(session, new BsonDocument()))
          .isInstanceOfSatisfying(
              MongoServerException.class,
              e -> assertThat(ChangeDryRun.isCollectionBusy(e)).isTrue());
    }
  }

  @Test
  void hidesInterruptedImportAndCompletesItLater() {
    try (Store store = openStore(false)) {
      stage(
          store,
          "import",
          List.of(
              new Document(
                  DocumentId.of(1), List.of(List.of(), List.of(Row.of(1L, "PAID", 500L, null))))));
      // The final transaction's delete fails, after the rows have been copied.
      setFailPoint("failCommand", "{times: 1}", "failCommands: ['delete'], errorCode: 8");
      assertThatThrownBy(() -> store.write(createAttach(1, "import")))
          .isInstanceOf(DocfedException.class);
      assertThat(payments.countDocuments()).isEqualTo(1);
      assertThat(store.count(large, LATEST)).isZero();
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isZero();
      assertThat(new VersionedStore(createSource(false), store, true).getPartialCommit())
          .isEqualTo(1);
      store.write(createAttach(1, "import"));
      assertThat(store.getPendingImportPosition()).isZero();
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      assertThat(payments.countDocuments()).isEqualTo(1);
    }
  }

  @Test
  void listsUnmappedPropertiesExceptNullsAndTheEnginesIds() {
    insert("{id: 1, number: 1, status: 'U', amount: 1, unused: null}");
    insert("{_id: 'receipt-7', id: 1, number: 2, status: 'U', amount: 1, bank: {iban: 'NL1'}}");
    try (Store store = openStore(false)) {
      assertThat(store.listUnmappedData(Deadline.createUnlimited()))
          .containsExactly("payments._id", "payments.bank.iban");
      RowChange delete = new RowChange(1, Row.of(2L, "UNPAID", 100L, null), null);
      store.write(createWrite(1, new DocumentChange(DocumentId.of(1), List.of(delete))));
      // A restore could not reproduce the owner's ObjectId.
      assertThat(store.listUnmappedData(Deadline.createUnlimited()))
          .containsExactly("payments._id");
      delete = new RowChange(1, Row.of(1L, "UNPAID", 100L, null), null);
      store.write(createWrite(1, new DocumentChange(DocumentId.of(1), List.of(delete))));
      List<Row> rows = List.of(Row.of(1L, "PAID", 500L, null));
      stage(store, "import", List.of(new Document(DocumentId.of(2), List.of(List.of(), rows))));
      new VersionedStore(createSource(false), store, true)
          .attachImport(2, "import", JournalUpdate.NONE);
      store.write(createWrite(3, createChange(3, 0)));
      assertThat(store.listUnmappedData(Deadline.createUnlimited())).isEmpty();
    }
  }

  @Test
  void databaseIsEmptyOnlyWithoutDocumentsAndPosition() {
    Schema schema = createSchema(DataType.BIGINT);
    Shard shard = server.createShard(createSource(false), database, createOptions(Map.of()));
    Runnable check = () -> ShardStorage.checkCopyTarget(schema, shard);
    check.run();
    assertThat(database.listCollectionNames()).isEmpty();
    insert("{id: 1, number: 1, status: 'U', amount: 1}");
    assertFails(check, ErrorCode.SOURCE_ERROR, "must be emptied");
    payments.drop();
    try (Store store = openStore(false)) {
      check.run();
      store.write(createWrite(1));
      assertFails(check, ErrorCode.SOURCE_ERROR, "must be emptied");
    }
  }
}
