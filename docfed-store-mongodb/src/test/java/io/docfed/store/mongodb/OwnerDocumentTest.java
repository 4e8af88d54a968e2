package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.Sorts;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write leaves of the owner's documents, and what the owner's indexes refuse. */
class OwnerDocumentTest extends PaymentsFixture {
  private static final String ITEMS =
      "payments: {number: 'DECIMAL(5,1)', amount: 'DECIMAL(9,2)', note: 'VARCHAR?'}";

  private Store open(String collections) {
    return open(collections, Map.of());
  }

  private Store open(String collections, Map<String, Object> options) {
    Federation federation =
        FederationLoader.parse(
            "{document: invoices, identity: {id: BIGINT}, fields: {status: VARCHAR}, collections: {%s}, sources: {tested: {view: 'SELECT id, status, payments%s FROM invoices'}}}"
                .formatted(collections, collections.contains("refunds") ? ", refunds" : ""));
    Source source = federation.getSources().getFirst();
    return server.openStore(federation.getSchema(), source, database, options);
  }

  private static DocumentChange changeItems(long id, RowChange... rows) {
    return new DocumentChange(DocumentId.of(id), List.of(rows));
  }

  private static DocumentChange insertItem(long id, @Nullable String note) {
    return changeItems(id, new RowChange(1, null, Row.of(10L, 100L, note)));
  }

  private static void checkImport(Store store, String importId, long id, @Nullable String note) {
    stage(
        store,
        importId,
        List.of(
            new Document(DocumentId.of(id), List.of(List.of(), List.of(Row.of(10L, 100L, note))))));
    store.checkImport(importId, List.of());
  }

  private static void stageItem(Store store, String importId, Row item) {
    stage(
        store,
        importId,
        List.of(new Document(DocumentId.of(1), List.of(List.of(), List.of(item)))));
  }

  private void assertDocuments(String... expected) {
    assertThat(
            payments
                .find()
                .projection(Projections.excludeId())
                .sort(Sorts.ascending("id", "number")))
        .containsExactlyElementsOf(Lists.transform(List.of(expected), BsonDocument::parse));
  }

  @Test
  void matchesKeyThatIsStoredAsDouble() {
    insert("{id: 1, number: 1.1, amount: 0.5, note: 'a'}");
    insert("{id: 1, number: 2.3, amount: 0.5, note: 'b'}");
    try (Store store = open(ITEMS)) {
      store.write(
          createWrite(
              2,
              changeItems(
                  1,
                  new RowChange(1, Row.of(11L, 50L, "a"), null),
                  new RowChange(1, Row.of(23L, 50L, "b"), Row.of(23L, 50L, "c")))));
    }
    assertDocuments("{id: 1, number: 2.3, amount: 0.5, note: 'c'}");
  }

  @Test
  void replayKeepsPropertiesThatItsChangeDoesNotKnow() {
    insert("{id: 1, number: 1, amount: 0, note: 'kept', bank: 'kept'}");
    insert("{id: 1, number: 2, amount: 0, note: 'kept', bank: 'kept'}");
    try (Store store = open(ITEMS)) {
      store.write(
          createWrite(
              2,
              changeItems(
                  1,
                  new RowChange(1, Row.of(10L, 0L), Row.of(10L, 100L)),
                  new RowChange(1, null, Row.of(20L, 100L)))));
    }
    assertDocuments(
        "{id: 1, number: 1, amount: NumberDecimal('1.00'), note: 'kept', bank: 'kept'}",
        "{id: 1, number: 2, amount: NumberDecimal('1.00'), note: 'kept', bank: 'kept'}");
  }

  @Test
  void omitsNullThatTheValidatorRefuses() {
    database.runCommand(
        BsonDocument.parse(
            "{create: 'payments', validator: {$jsonSchema: {properties: {note: {bsonType: 'string'}}}}}"));
    insert("{id: 1, number: 1, amount: 0}");
    insert("{id: 1, number: 2, amount: 0, note: 'a'}");
    DocumentChange update =
        changeItems(
            1,
            new RowChange(1, Row.of(10L, 0L, null), Row.of(10L, 100L, null)),
            new RowChange(1, Row.of(20L, 0L, "a"), Row.of(20L, 0L, null)));
    try (Store store = open(ITEMS)) {
      store.checkChanges(List.of(update, insertItem(2, null)));
      store.write(createWrite(2, update, insertItem(2, null)));
      checkImport(store, "import", 3, null);
      store.write(createAttach(3, "import"));
    }
    assertThat(payments.countDocuments()).isEqualTo(4);
    assertThat(payments.countDocuments(Filters.exists("note"))).isZero();
  }

  @Test
  void refusesImportOfParallelArraysThatACompoundIndexRefuses() {
    payments.createIndex(Indexes.ascending("tags", "colors"));
    try (Store store = open("payments: {number: BIGINT, tags: 'JSON?', colors: 'JSON?'}")) {
      stageItem(store, "first", Row.of(1L, "[1]", "[2]"));
      assertFails(
          () -> store.checkImport("first", List.of()), ErrorCode.INVALID_REQUEST, "error 171");
      stageItem(store, "second", Row.of(1L, "[1]", null));
      store.checkImport("second", List.of());
      store.write(createAttach(2, "second"));
    }
    assertThat(payments.countDocuments()).isEqualTo(1);
  }

  @Test
  void refusesRowThatATextIndexRefuses() {
    payments.createIndex(Indexes.text("title"), new IndexOptions().languageOverride("note"));
    try (Store store = open(ITEMS)) {
      assertFails(
          () -> store.checkChanges(List.of(insertItem(1, "pl"))),
          ErrorCode.INVALID_REQUEST,
          "an index");
      assertFails(
          () -> checkImport(store, "first", 1, "pl"), ErrorCode.INVALID_REQUEST, "an index");
      store.checkChanges(List.of(insertItem(1, "en")));
      checkImport(store, "second", 1, "en");
      store.checkConnection();
      assertThat(payments.countDocuments()).isZero();
    }
  }

  @Test
  void triesAndReservesValuesOfUniqueIndexThatIsAddedWhileOpen() {
    insert("{id: 1, number: 1, amount: 0, note: 'a'}");
    try (Store store = open(ITEMS)) {
      payments.createIndex(Indexes.ascending("note"), new IndexOptions().unique(true));
      assertFails(
          () -> store.checkChanges(List.of(insertItem(2, "a"))),
          ErrorCode.INVALID_REQUEST,
          "an index");
      ConstraintValue first = store.checkChanges(List.of(insertItem(2, "b"))).getFirst();
      ConstraintValue second = store.checkChanges(List.of(insertItem(3, "b"))).getFirst();
      assertThat(second.hash()).isEqualTo(first.hash());
      assertThat(second.holder()).isNotEqualTo(first.holder());
    }
  }

  @Test
  void adoptsAppendedCollectionAndChecksAppendedField() {
    insert("{id: 1, number: 1, amount: 0, note: 'a', weight: 'heavy'}");
    open(ITEMS).close();
    MongoCollection<BsonDocument> refunds = database.getCollection("refunds", BsonDocument.class);
    refunds.insertOne(BsonDocument.parse("{id: 1, number: 1}"));
    assertFails(
        () -> open(ITEMS.replace("}", ", weight: 'INTEGER?'}")), ErrorCode.SOURCE_ERROR, "weight");
    for (long position = 2; position <= 3; position++) {
      try (Store store = open(ITEMS + ", refunds: {number: INTEGER}")) {
        store.write(
            createWrite(position, changeItems(1, new RowChange(2, null, Row.of(position)))));
        store.checkConnection();
      }
    }
    assertThat(refunds.countDocuments()).isEqualTo(3);
  }

  @Test
  void releasesWithdrawnCollectionAndAdoptsItAgain() {
    database.runCommand(
        BsonDocument.parse(
            "{create: 'refunds', validator: {number: {$gt: 0}}, validationLevel: 'moderate', validationAction: 'warn'}"));
    MongoCollection<BsonDocument> refunds = database.getCollection("refunds", BsonDocument.class);
    BsonDocument ownerOptions = readOptions("refunds");
    String appended = ITEMS + ", refunds: {number: INTEGER}";
    open(ITEMS).close();
    open(appended).close();
    try (Store store = open(ITEMS)) {
      assertThat(readOptions("refunds")).isNotEqualTo(ownerOptions);
      store.releaseUnmappedTables();
      assertThat(readOptions("refunds")).isEqualTo(ownerOptions);
      assertThat(readOptions("payments").toJson()).contains("managed by docfed");
      refunds.insertOne(BsonDocument.parse("{id: 1, number: 1}"));
      store.write(createWrite(2, insertItem(1, null)));
      store.checkConnection();
    }
    try (Store store = open(appended)) {
      store.checkConnection();
      assertThat(readOptions("refunds").toJson()).contains("managed by docfed");
    }
  }

  @Test
  void keepsGuardOfWithdrawnCollectionThatAnotherSourceManages() {
    open(ITEMS + ", refunds: {number: INTEGER}").close();
    database
        .getCollection("docfed_other_state", BsonDocument.class)
        .insertOne(BsonDocument.parse("{guarded_collections: ['refunds']}"));
    try (Store store = open(ITEMS)) {
      store.releaseUnmappedTables();
    }
    assertThat(readOptions("refunds").toJson()).contains("managed by docfed");
  }

  /** A write after an import saves the checkpoint, which lists the mapped collections. */
  @Test
  void savesCheckpointAfterACollectionIsWithdrawn() {
    open(ITEMS + ", refunds: {number: INTEGER}").close();
    try (Store store = open(ITEMS)) {
      store.beginLoad("empty").close();
      store.write(new StoreWrite(2, List.of(), "empty", Map.of(), List.of(), true));
      store.write(createWrite(3, insertItem(1, null)));
    }
    assertThat(payments.countDocuments()).isEqualTo(1);
  }

  @Test
  void savesCheckpointAfterACollectionIsReplacedByARecentCopy() {
    insert("{id: 1, number: 1, amount: 0.5, note: 'a'}");
    open(ITEMS).close();
    database
        .getCollection("copy", BsonDocument.class)
        .insertOne(Objects.requireNonNull(payments.find().first()));
    importAndInsertIntoCopy();
  }

  private void importAndInsertIntoCopy() {
    try (Store store = open(ITEMS, Map.of("mapping", Map.of("payments", Map.of("name", "copy"))))) {
      store.beginLoad("empty").close();
      store.write(new StoreWrite(2, List.of(), "empty", Map.of(), List.of(), true));
      store.write(createWrite(3, insertItem(2, null)));
    }
    assertThat(database.getCollection("copy").countDocuments()).isEqualTo(2);
  }

  @Test
  void acceptsARecentCopyThatAnAggregationHasMade() {
    insert("{id: 1, number: 1, amount: 0.5, note: 'a'}");
    open(ITEMS).close();
    payments.aggregate(List.of(Aggregates.out("copy"))).toCollection();
    importAndInsertIntoCopy();
  }

  @Test
  void acceptsARenamedCollection() {
    insert("{id: 1, number: 1, amount: 0.5, note: 'a'}");
    open(ITEMS).close();
    payments.renameCollection(new MongoNamespace(database.getName(), "copy"));
    importAndInsertIntoCopy();
  }

  @Test
  void refusesACopyOfADroppedCollection() {
    insert("{id: 1, number: 1, amount: 0.5, note: 'a'}");
    payments.aggregate(List.of(Aggregates.out("copy"))).toCollection();
    try (Store store = open(ITEMS)) {
      store.write(createWrite(1, insertItem(3, null)));
    }
    payments.drop();
    assertThatThrownBy(this::importAndInsertIntoCopy)
        .hasMessageContaining("copy is not that collection under a new name");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsARestoredCollectionUnderANewNameOnlyIfItWasRenamed(boolean isRenamed) {
    insert("{id: 1, number: 1, amount: 0.5, note: 'a'}");
    open(ITEMS).close();
    Map<String, List<BsonDocument>> dump = new HashMap<>();
    for (String name : database.listCollectionNames()) {
      dump.put(
          name, database.getCollection(name, BsonDocument.class).find().into(new ArrayList<>()));
    }
    database.drop();
    dump.forEach(
        (name, documents) -> {
          database.createCollection(name);
          documents.forEach(database.getCollection(name, BsonDocument.class)::insertOne);
        });
    if (isRenamed) {
      payments.renameCollection(new MongoNamespace(database.getName(), "copy"));
      importAndInsertIntoCopy();
    } else {
      payments.aggregate(List.of(Aggregates.out("copy"))).toCollection();
      payments.drop();
      assertThatThrownBy(this::importAndInsertIntoCopy)
          .hasMessageContaining("copy is not that collection under a new name");
    }
  }

  @Test
  void refusesAnImportWhileAnIndexIsBeingMadeUnique() {
    insert("{id: 1, number: 1, amount: 0, note: 'a'}");
    payments.createIndex(Indexes.ascending("note"));
    try (Store store = open(ITEMS)) {
      database.runCommand(
          BsonDocument.parse(
              "{collMod: 'payments', index: {name: 'note_1', prepareUnique: true}}"));
      assertFails(() -> checkImport(store, "import", 2, "a"), ErrorCode.SOURCE_ERROR, "note_1");
      assertThat(store.checkChanges(List.of(insertItem(2, "b")))).hasSize(1);
    }
  }

  private BsonDocument readOptions(String collectionName) {
    return Objects.requireNonNull(
            database
                .listCollections(BsonDocument.class)
                .filter(Filters.eq("name", collectionName))
                .first())
        .getDocument("options");
  }

  @Test
  void writesNullThatTheValidatorAllowsByItsTypeNumber() {
    database.runCommand(
        BsonDocument.parse("{create: 'payments', validator: {note: {$type: [2, 10]}}}"));
    try (Store store = open(ITEMS)) {
      store.checkChanges(List.of(insertItem(1, null)));
      store.write(createWrite(2, insertItem(1, null)));
    }
    assertThat(payments.countDocuments(Filters.type("note", "null"))).isEqualTo(1);
  }
}
