package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** An open read-only store follows changes in whether its database can read snapshots. */
class SnapshotSupportTest {
  private final Federation federation =
      FederationLoader.parse(
          """
          {document: orders, identity: {id: BIGINT}, fields: {total: INTEGER},
           sources: {tested: {view: 'SELECT id, total FROM orders', read_only: true}}}""");

  @Test
  void readsSnapshotsOnceAStandaloneServerIsAReplicaSet() throws IOException {
    MongoServer server = MongoServer.startStandalone();
    MongoDatabase database = server.createDatabase();
    replaceOrders(database, false);
    try (Store store = openStore(server, database)) {
      assertThat(readsSnapshot(store, database)).isFalse();

      server.convertToReplicaSet();

      assertThat(readsSnapshot(store, server.getClient().getDatabase(database.getName()))).isTrue();
    } finally {
      server.kill();
    }
  }

  @Test
  void readsSnapshotsOnceACappedCollectionIsReplaced() {
    MongoServer server = MongoServer.getShared();
    MongoDatabase database = server.createDatabase();
    replaceOrders(database, true);
    try (Store store = openStore(server, database)) {
      assertThat(readsSnapshot(store, database)).isFalse();
      replaceOrders(database, false);
      assertThat(readsSnapshot(store, database)).isTrue();
      replaceOrders(database, true);
      assertThat(countWithRetries(store)).isEqualTo(1);
    }
  }

  private Store openStore(MongoServer server, MongoDatabase database) {
    return server.openStore(
        federation.getSchema(), federation.getSources().getFirst(), database, Map.of());
  }

  private static void replaceOrders(MongoDatabase database, boolean isCapped) {
    database.getCollection("orders").drop();
    if (isCapped) {
      database.runCommand(BsonDocument.parse("{create: 'orders', capped: true, size: 100000}"));
    }
    database
        .getCollection("orders", BsonDocument.class)
        .insertOne(BsonDocument.parse("{id: 1, total: 0}"));
  }

  /** Returns whether the first subquery that succeeds reads a snapshot. */
  private boolean readsSnapshot(Store store, MongoDatabase database) {
    database.runCommand(BsonDocument.parse("{profile: 2}"));
    assertThat(countWithRetries(store)).isEqualTo(1);
    database.runCommand(BsonDocument.parse("{profile: 0}"));
    return database
        .getCollection("system.profile", BsonDocument.class)
        .find(BsonDocument.parse("{'command.find': 'orders', 'command.comment': /^docfed-/}"))
        .sort(BsonDocument.parse("{$natural: -1}"))
        .first()
        .getDocument("command")
        .toJson()
        .contains("snapshot");
  }

  private long countWithRetries(Store store) {
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    while (true) {
      try {
        return store.count(Selection.of(Atom.of(federation.getSchema().getHeader())), LATEST);
      } catch (DocfedException e) {
        if (deadline.getRemainingNanos() <= 0) {
          throw e;
        }
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }
}
