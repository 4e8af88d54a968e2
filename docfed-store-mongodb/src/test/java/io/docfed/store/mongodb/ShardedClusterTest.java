package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.time.Duration;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** Reads through a router. */
class ShardedClusterTest extends PaymentsFixture {
  ShardedClusterTest() throws IOException {
    super(MongoServer.startShardedCluster());
  }

  @Test
  void isUnreachableWhileTheMajorityCommitPointOfAShardHasStopped() {
    ReadOptions options = ReadOptions.createLatest(Deadline.after(Duration.ofMinutes(1)));
    try (MongoClient router = MongoClients.create(server.getStoreUrl("admin"))) {
      var routed =
          router.getDatabase(database.getName()).getCollection("payments", BsonDocument.class);
      routed.insertOne(createPayment(1));
      try (Store store = openStore(true)) {
        assertThat(store.count(large, options)).isEqualTo(1);
        setFailPoint("disableSnapshotting", "'alwaysOn'", "");
        // The router does not learn the time of this write, as if another router had sent it.
        payments.withWriteConcern(WriteConcern.W1).insertOne(createPayment(2));
        assertFails(() -> store.count(large, options), ErrorCode.SOURCE_UNREACHABLE, "majority");

        setFailPoint("disableSnapshotting", "'off'", "");
        routed.withWriteConcern(WriteConcern.MAJORITY).insertOne(createPayment(3));
        assertThat(store.count(large, options)).isEqualTo(3);
      }
    } finally {
      server.kill();
    }
  }

  private static BsonDocument createPayment(int id) {
    return BsonDocument.parse("{id: %d, number: 1, status: 'P', amount: 5}".formatted(id));
  }
}
