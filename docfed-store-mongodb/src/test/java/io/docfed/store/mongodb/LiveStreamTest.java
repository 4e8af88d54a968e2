package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.docfed.model.Deadline;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The events and the reads of a live source. */
@Timeout(300)
class LiveStreamTest {
  private final MongoServer server = MongoServer.getShared();

  @Test
  void followsInsertsUpdatesKeyChangesAndDeletesAcrossAResumption() {
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5", "2|20");
      source.insert("orders", "{_id: 3, id: 3}");
      source.update("orders", 1, "{$inc: {amount: 1}}");
      source.update("items", 1, "{$set: {id: 3, number: 2}}");
      assertThat(source.readMirror()).containsExactly("1|11", "2|20", "3|null", "3|2|5");

      source.delete("orders", 2);
      source.update("orders", 1, "{id: 2, amount: 7}");
      source.insert("unmapped", "{id: 9}");
      source.resume();
      assertThat(source.readMirror()).containsExactly("2|7", "3|null", "3|2|5");
    }
  }

  @Test
  void deliversEachStateOfADocumentInsteadOfItsLatest() {
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      source.close();
      source.update("orders", 2, "{$inc: {amount: 1}}");
      source.update("orders", 2, "{$inc: {amount: 1}}");
      source.resume();
      assertThat(readUntilCommit(source)).endsWith("2|21");
      assertThat(readUntilCommit(source)).endsWith("2|22");
    }
  }

  /** The server splits it into several oplog entries, and no other write follows it. */
  @Test
  void commitsALargeTransactionOnce() throws IOException {
    int itemCount = 20_000;
    MongoServer server =
        MongoServer.startSingleMember(
            "--setParameter=maxNumberOfTransactionOperationsInSingleOplogEntry=3000");
    try (LiveOrders source = LiveOrders.loadFlat(server);
        ClientSession session = server.getClient().startSession()) {
      session.startTransaction();
      source.getCollection("orders").deleteOne(session, Filters.eq(1));
      session.abortTransaction();
      session.startTransaction();
      source
          .getCollection("items")
          .insertMany(
              session,
              IntStream.range(0, itemCount)
                  .mapToObj(number -> BsonDocument.parse("{id: 2, number: %d}".formatted(number)))
                  .toList());
      source.getCollection("orders").updateOne(session, Filters.eq(2), Updates.set("amount", 0));
      assertThat(source.readMirror()).hasSize(3);
      session.commitTransaction();

      assertThat(readUntilCommit(source)).hasSize(3 + itemCount).contains("1|10", "2|0");
      source.delete("orders", 1);
      source.resume();
      assertThat(source.readMirror()).hasSize(2 + itemCount);
    } finally {
      server.kill();
    }
  }

  @Test
  void separatesConsecutiveTransactionsOfOneSession() {
    try (LiveOrders source = LiveOrders.loadFlat(server);
        ClientSession session = server.getClient().startSession()) {
      for (int count = 0; count < 2; count++) {
        session.withTransaction(
            () ->
                source
                    .getCollection("orders")
                    .updateMany(session, Filters.empty(), Updates.inc("amount", 1)));
      }
      assertThat(readUntilCommit(source)).containsExactly("1|11", "1|1|5", "2|21");
      assertThat(readUntilCommit(source)).containsExactly("1|12", "1|1|5", "2|22");
    }
  }

  /** The server logs these writes in batches, or with a session and a txnNumber. */
  @Test
  void resumesWithinRetryableAndBatchedWritesAndFollowsExpiry() throws InterruptedException {
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      source
          .getCollection("items")
          .insertMany(
              IntStream.range(0, 20)
                  .mapToObj(
                      number ->
                          BsonDocument.parse(
                              "{id: 2, number: %d, created: {$date: 0}}".formatted(number)))
                  .toList());
      source.getCollection("items").deleteMany(Filters.gte("number", 2));
      source.getCollection("orders").updateOne(Filters.eq(2), Updates.set("amount", 0));
      while (!readUntilCommit(source).contains("2|0")) {
        source.resume();
      }
      assertThat(source.listRows()).containsExactly("1|10", "1|1|5", "2|0", "2|0|null", "2|1|null");

      source.runAdminCommand("{setParameter: 1, ttlMonitorSleepSecs: 1}");
      source.runCommands(
          "{createIndexes: 'items', indexes: [{key: {created: 1}, name: 'expiry', expireAfterSeconds: 1}]}");
      while (source.getCollection("items").countDocuments() > 1) {
        Thread.sleep(50);
      }
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5", "2|0");
    }
  }

  private static List<String> readUntilCommit(LiveOrders source) {
    List<String> initialRows = source.listRows();
    while (!(source.applyNextEvent() instanceof ChangeEvent.Commit)
        || source.listRows().equals(initialRows)) {
      assertThat(Thread.interrupted()).isFalse();
    }
    return source.listRows();
  }

  @Test
  void replacesTheItemsOfANestedArray() {
    try (LiveOrders source =
        LiveOrders.loadNested(
            server,
            "{_id: 1, id: 1, amount: 1, cart: {items: [{number: 2, quantity: 6}, {number: 1}]}}")) {
      assertThat(source.readMirror()).containsExactly("1|1", "1|1|null", "1|2|6");
      source.update("orders", 1, "{$pop: {'cart.items': 1}}");
      source.update("orders", 1, "{$inc: {'cart.items.0.quantity': 1}}");
      assertThat(source.readMirror()).containsExactly("1|1", "1|2|7");
      source.update("orders", 1, "{$set: {id: 5}}");
      assertThat(source.readMirror()).containsExactly("5|1", "5|2|7");

      List<String> rereadRows = new ArrayList<>();
      source
          .getStream()
          .readRows(
              1,
              IdList.copyOf(List.of(DocumentId.of(1), DocumentId.of(5))),
              (key, row) -> rereadRows.add(source.formatRow(key, row)));
      assertThat(rereadRows).containsExactly("5|2|7");
      source.delete("orders", 1);
      assertThat(source.readMirror()).isEmpty();
    }
  }

  /** Otherwise capture reads each new order again, and steady inserts keep it from committing. */
  @Test
  void marksOnlyANestedHeaderAsIncludingItsItems() {
    try (LiveOrders nested =
            LiveOrders.loadNested(server, "{id: 1, amount: 1, cart: {items: []}}");
        LiveOrders flat = LiveOrders.loadFlat(server)) {
      for (LiveOrders source : List.of(nested, flat)) {
        source.insert("orders", "{id: 3}");
        ChangeEvent event = null;
        while (!(event instanceof ChangeEvent.Upsert upsert)) {
          event = source.applyNextEvent();
        }
        assertThat(upsert.includesItems()).isEqualTo(source.equals(nested));
      }
    }
  }

  @Test
  void leavesNoCursorOnTheServer() throws InterruptedException {
    LiveOrders source = LiveOrders.loadFlat(server);
    List<BsonDocument> listCursors =
        List.of(
            BsonDocument.parse("{$currentOp: {idleCursors: true}}"),
            BsonDocument.parse(
                "{$match: {ns: '%s.$cmd.aggregate'}}".formatted(source.owner.getName())));
    MongoDatabase admin = server.getClient().getDatabase("admin");
    assertThat(admin.aggregate(listCursors)).isNotEmpty();
    source.close();
    while (admin.aggregate(listCursors).first() != null) {
      Thread.sleep(50);
    }
  }

  /** Returns the document with each {@code ~} replaced by a byte that is not UTF-8. */
  private static RawBsonDocument createMalformedDocument(String json, int malformedByte) {
    ByteBuffer buffer = RawBsonDocument.parse(json).getByteBuffer().asNIO();
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    for (int index = Integer.BYTES; index < bytes.length; index++) {
      bytes[index] = bytes[index] == '~' ? (byte) malformedByte : bytes[index];
    }
    return new RawBsonDocument(bytes);
  }

  @Test
  void textThatIsNotUtf8IsInvalidAndNoIdEndsAScanEarly() {
    try (LiveOrders source = new LiveOrders(server, "")) {
      source.setSource(
          """
          document: orders
          identity: {id: VARCHAR}
          fields: {note: 'VARCHAR?'}
          sources:
            shop: {view: 'SELECT * FROM orders', mode: live, store: {type: mongodb, options: {url: '%s'}}}
          """
              .formatted(source.getStoreUrl()),
          "shop");
      source.createCollection("orders");
      source.runCommands(LiveOrders.ORDER_INDEX);
      MongoCollection<BsonDocument> orders = source.getCollection("orders");
      orders.insertOne(createMalformedDocument("{_id: 'a~', id: 'a~'}", 0xE4));
      orders.insertOne(createMalformedDocument("{_id: 'a~', id: 'a~'}", 0xF6));
      orders.insertOne(BsonDocument.parse("{_id: 'A', id: 'b', note: '\uFFFD'}"));
      source.load();
      assertThat(source.readMirror()).containsExactly("invalid|null", "invalid|null", "b|\uFFFD");

      orders.insertOne(createMalformedDocument("{_id: {$maxKey: 1}, id: 'c', note: '~'}", 0xE4));
      assertThat(source.readMirror()).hasSize(4).endsWith("c|invalid");
      assertThat(source.getDatabase().checkPrerequisites(true))
          .hasSize(3)
          .anyMatch(line -> line.contains("note is not UTF-8"));
    }
  }

  @Test
  void listsInvalidValuesAndDuplicateKeysUntilTheyAreCorrected() {
    try (LiveOrders source =
        LiveOrders.loadNested(
            server,
            """
            {_id: 1, id: 1, amount: 'ten', cart: {items: [{number: 1, quantity: 1}, {number: 1.0}, {number: 2}]}},
            {_id: 2, id: 2, cart: {items: [{}, {number: 'one'}]}},
            {_id: 3, id: 3, cart: [{items: []}]},
            {_id: 4, amount: 4}, {_id: 5, amount: 5, cart: {items: [{number: 1}]}}""")) {
      assertThat(source.readMirror())
          .containsExactly(
              "invalid|4",
              "invalid|5",
              "invalid|invalid|invalid",
              "1|invalid",
              "1|invalid|invalid",
              "1|2|null",
              "2|null",
              "2|invalid|null",
              "2|invalid|null",
              "3|null",
              "3|invalid|invalid");
      assertThat(source.getDatabase().checkPrerequisites(true))
          .hasSize(8)
          .anyMatch(line -> line.contains("several elements with one key (in document 1)"))
          .anyMatch(line -> line.contains("{\"_id\": 4}"));

      source.update("orders", 1, "{id: 1, cart: {items: [{number: 1}]}}");
      source.delete("orders", 2);
      source.update("orders", 3, "{$set: {cart: null}}");
      source.update("orders", 5, "{$set: {id: 5}}");
      assertThat(source.readMirror())
          .containsExactly("invalid|4", "1|null", "1|1|null", "3|null", "5|5", "5|1|null");
    }
  }

  @Test
  void keepsTheDoubleAndTheDecimalOfOneFractionalKeyApart() {
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      source.configure("", "mapping: {items: {fields: {number: {name: number, unit: 10}}}}");
      source.load();
      source.insert(
          "items",
          "{_id: 2, id: 2, number: {$numberDecimal: '0.1'}, quantity: 1}, {_id: 3, id: 2, number: 0.1, quantity: 2}");
      assertThat(source.readMirror()).endsWith("2|20", "2|invalid|2", "2|1|1");
      source.delete("items", 3);
      assertThat(source.readMirror()).endsWith("2|20", "2|1|1");
    }
  }

  /** Both images together, or one with the update's description, exceed an event's limit. */
  @Test
  void followsDocumentsOfTheLargestSize() {
    try (LiveOrders source =
        LiveOrders.loadNested(
            server, "{_id: 1, id: 1, amount: 1, cart: {items: [{number: 1, quantity: 1}]}}")) {
      source.insert("orders", "{_id: 2, id: 2}");
      for (String letter : List.of("a", "b")) {
        source
            .getCollection("orders")
            .updateMany(Filters.empty(), Updates.set("cart.note", letter.repeat(16_700_000)));
      }
      source.update("orders", 1, "{$inc: {amount: 1}}");
      assertThat(source.readMirror()).containsExactly("1|2", "1|1|1", "2|null");
      source.load();
      assertThat(source.readMirror()).containsExactly("1|2", "1|1|1", "2|null");
    }
  }

  @Test
  void scansEachDocumentOnceInSeveralPartsWhateverTheTypeOfItsObjectId() {
    int orderCount = 45_000;
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      source
          .getCollection("orders")
          .insertMany(
              IntStream.rangeClosed(3, orderCount)
                  .mapToObj(
                      id ->
                          new BsonDocument("id", new BsonInt32(id))
                              .append(
                                  "_id",
                                  switch (id % 4) {
                                    case 0 -> new BsonInt32(id);
                                    case 1 -> new BsonString("order " + id);
                                    case 2 -> new BsonDocument("part", new BsonInt32(id));
                                    default -> new BsonObjectId();
                                  }))
                  .toList());
      Queue<RowKey> keys = new ConcurrentLinkedQueue<>();
      List<BiConsumer<RowKey, CapturedRow>> consumers =
          Collections.nCopies(3, (key, _) -> keys.add(key));
      try (ChangeStream stream = source.getDatabase().createStream(1, Deadline.createUnlimited())) {
        for (boolean hasNext = true; hasNext; ) {
          hasNext = stream.scanNextRanges(consumers);
        }
      }
      assertThat(keys.size()).isEqualTo(orderCount + 1);
      assertThat(keys.stream().distinct().count()).isEqualTo(orderCount + 1);
    }
  }

  @Test
  void showsNothingThatAMajorityLacks() {
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      source.runAdminCommand("{configureFailPoint: 'disableSnapshotting', mode: 'alwaysOn'}");
      try {
        source.runCommands(
            "{insert: 'orders', documents: [{id: 3}], writeConcern: {w: 1, j: true}}");
        source.getStream().emitBarrier("unconfirmed");
        List<DocumentId> ids = new ArrayList<>();
        source.getStream().readRows(0, IdList.of(DocumentId.of(3)), (key, _) -> ids.add(key.id()));
        assertThat(ids).isEmpty();
        for (int pollCount = 0; pollCount < 10; pollCount++) {
          assertThat(source.applyNextEvent()).isNull();
        }
      } finally {
        source.runAdminCommand("{configureFailPoint: 'disableSnapshotting', mode: 'off'}");
      }
      assertThat(source.readMirror()).contains("3|null");
      assertThat(source.tokens).contains("unconfirmed");
    }
  }
}
