package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of other clients to a managed database, and restores of it. */
class ForeignWriteTest extends PaymentsFixture {

  private static final String DELETE = "{delete: 'payments', deletes: [{q: {id: 2}, limit: 1}]}";
  private static final String INSERT =
      "{insert: 'payments', documents: [{id: %d, number: 9, status: 'P', amount: 5}], bypassDocumentValidation: true}";
  private static final String UPDATE =
      "{update: 'payments', updates: [{q: {id: 2}, u: {$set: {status: 'U'}}}], bypassDocumentValidation: true}";

  static List<List<String>> listForeignWrites() {
    return List.of(
        List.of(DELETE),
        List.of(UPDATE),
        List.of(INSERT.formatted(9)),
        List.of(DELETE, INSERT.formatted(9)),
        List.of("{drop: 'payments'}"),
        List.of("{insert: 'docfed_tested_versions', documents: [{_id: 1, version: 7}]}"),
        List.of(
            "{aggregate: 'payments', pipeline: [{$set: {status: 'U'}}, {$out: 'payments'}], cursor: {}, bypassDocumentValidation: true}"));
  }

  @ParameterizedTest
  @MethodSource("listForeignWrites")
  void failsEveryReadAfterForeignWrite(List<String> commands) {
    try (Store store = openFilledStore()) {
      commands.forEach(this::runCommand);
      assertReadFails(store);
      assertReadFails(store);
      assertFails(store::checkConnection, ErrorCode.SOURCE_ERROR, "another client wrote");
    }
  }

  @Test
  void detectsDeleteDuringAmendment() {
    try (Store store = openFilledStore()) {
      CompletableFuture<Void> write =
          startBlockedWrite(
              "commitTransaction", () -> store.write(createWrite(2, createChange(3, 0L))));
      runCommand(DELETE);
      assertReadFails(store);
      assertThat(write).isNotDone().succeedsWithin(Duration.ofMinutes(1));
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresDeletedDocumentsWithTheirUnmappedProperties(boolean usesTransaction) {
    // More than one batch of the change stream.
    payments.insertMany(
        IntStream.range(10, 10_500)
            .mapToObj(
                id ->
                    BsonDocument.parse(
                        "{id: %d, number: 1, status: 'P', amount: 5, unmapped: [%d]}"
                            .formatted(id, id)))
            .toList());
    openStore(false).close();
    Set<BsonDocument> expected = payments.find().into(new HashSet<>());
    try (ClientSession session = server.getClient().startSession()) {
      if (usesTransaction) {
        session.withTransaction(() -> payments.deleteMany(session, Filters.gt("id", 10)));
      } else {
        payments.deleteMany(Filters.empty());
      }
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(expected.size());
    }
    assertThat(payments.find().into(new HashSet<>()).equals(expected)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesACommitToADeletedRowOnlyAfterRestoringIt(boolean deletesRow) {
    Row row = Row.of(1L, "PAID", 500L, 0L);
    StoreWrite write =
        createWrite(
            2,
            new DocumentChange(
                DocumentId.of(2),
                List.of(
                    new RowChange(1, row, deletesRow ? null : Row.of(1L, "UNPAID", 500L, 0L)))));
    try (Store store = openFilledStore()) {
      runCommand(DELETE);
      assertFails(() -> store.write(write), ErrorCode.SOURCE_ERROR, "another client wrote");
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(2);
      store.write(write);
      runCommand(DELETE.replace("id: 2", "id: 1"));
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      assertThat(payments.countDocuments()).isEqualTo(deletesRow ? 1 : 2);
    }
  }

  @Test
  void restoresNothingIfAnotherClientHasAlsoUpdated() {
    openFilledStore().close();
    runCommand(DELETE);
    runCommand(UPDATE.replace("id: 2", "id: 1"));
    assertFails(() -> openStore(false), ErrorCode.SOURCE_ERROR, "has 1 documents instead of 2");
    assertThat(payments.countDocuments()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {DELETE, UPDATE, INSERT})
  void detectsWriteDuringImport(String command) {
    try (Store store = openFilledStore()) {
      CompletableFuture<Void> write = startBlockedImport(store);
      runCommand(command.replace("%d", "9"));
      assertReadFails(store);
      assertThat(write.exceptionally(_ -> null)).isNotDone().succeedsWithin(Duration.ofMinutes(1));
      assertReadFails(store);
    }
  }

  @Test
  void neverShowsRowAddedToDocumentDuringItsImport() {
    try (Store store = openFilledStore()) {
      CompletableFuture<Void> write = startBlockedImport(store);
      runCommand(INSERT.formatted(3));
      assertThat(write)
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("has 4 documents instead of 3");
    }
    assertFails(() -> openStore(false), ErrorCode.SOURCE_ERROR, "has 4 documents instead of 3");
  }

  @Test
  void detectsWriteWhileClosedUntilTheCheckpointIsDropped() {
    openFilledStore().close();
    runCommand(UPDATE);
    for (int i = 0; i < 2; i++) {
      try (Store store = openStore(false)) {
        assertReadFails(store);
      }
    }
    runCommand(UPDATE.replace("'U'", "'P'"));
    database.getCollection("docfed_tested_checkpoint").drop();
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(2);
    }
  }

  @Test
  void acceptsOwnWritesAndOtherCollectionsAlsoAfterReopening() {
    try (Store store = openFilledStore()) {
      stageDocument(store);
      store.write(createAttach(2, "import"));
      // This transaction needs several oplog entries.
      byte[] value = new byte[7 << 20];
      store.write(
          new StoreWrite(
              3,
              List.of(createChange(4, 0L)),
              null,
              Map.of("a", value, "b", value, "c", value),
              List.of(),
              true));
      runCommand("{insert: 'unmapped', documents: [{}], writeConcern: {w: 1}}");
      assertThat(store.count(large, LATEST)).isEqualTo(4);
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(4);
    }
  }

  @Test
  void answersNothingFromOlderCopyUntilAllOfItIsRestored() {
    Map<String, List<BsonDocument>> dump = new HashMap<>();
    try (Store store = openFilledStore()) {
      for (String name : database.listCollectionNames()) {
        dump.put(
            name, database.getCollection(name, BsonDocument.class).find().into(new ArrayList<>()));
      }
      store.write(createWrite(2, createUpdate(1000L)));
      Maps.filterKeys(dump, name -> name.startsWith("docfed_")).forEach(this::restoreCollection);
      assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_UNREACHABLE, "older copy");
      assertFails(store::checkConnection, ErrorCode.SOURCE_UNREACHABLE, "older copy");
      assertFails(
          () -> store.write(createWrite(3, createChange(3, 0L))),
          ErrorCode.SOURCE_UNREACHABLE,
          "restored");
    }
    try (Store store = openStore(false)) {
      assertReadFails(store);
    }
    restoreCollection("payments", dump.get("payments"));
    try (Store store = openStore(false)) {
      assertThat(store.getPosition()).isEqualTo(1);
      assertThat(store.count(large, LATEST)).isEqualTo(2);
    }
  }

  private void restoreCollection(String name, List<BsonDocument> documents) {
    database.getCollection(name).drop();
    database.createCollection(name);
    documents.forEach(database.getCollection(name, BsonDocument.class)::insertOne);
  }

  private Store openFilledStore() {
    Store store = openStore(false);
    store.write(createWrite(1, createChange(1, 0L), createChange(2, 0L)));
    assertThat(store.count(large, LATEST)).isEqualTo(2);
    return store;
  }

  private static void stageDocument(Store store) {
    stage(
        store,
        "import",
        List.of(
            new Document(
                DocumentId.of(3), List.of(List.of(), List.of(Row.of(1L, "PAID", 500L, null))))));
  }

  private CompletableFuture<Void> startBlockedImport(Store store) {
    stageDocument(store);
    return startBlockedWrite("distinct", () -> store.write(createAttach(2, "import")));
  }

  /** Returns once the server has begun to delay the write's first such command by 3 s. */
  private CompletableFuture<Void> startBlockedWrite(String commandName, Runnable write) {
    long enteredCount =
        setFailPoint(
            "failCommand",
            "{times: 1}",
            "failCommands: ['%s'], blockConnection: true, blockTimeMS: 3000"
                .formatted(commandName));
    CompletableFuture<Void> future = CompletableFuture.runAsync(write, Thread::startVirtualThread);
    admin.runCommand(
        BsonDocument.parse(
            "{waitForFailPoint: 'failCommand', timesEntered: %d, maxTimeMS: 60000}"
                .formatted(enteredCount + 1)));
    return future;
  }

  private void runCommand(String json) {
    assertThat(database.runCommand(BsonDocument.parse(json))).doesNotContainKey("writeErrors");
  }

  private void assertReadFails(Store store) {
    assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_ERROR, "another client wrote");
  }
}
