package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoQueryException;
import com.mongodb.ServerAddress;
import com.mongodb.client.MongoDatabase;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of a replica set, simulated by the server's fail points. */
@Timeout(120)
class ReplicaSetFaultTest extends PaymentsFixture {
  @Test
  void readIsRefusedWhileWritesReachNoMajority() {
    try (Store store = openStore(false)) {
      store.write(createWrite(1, createChange(1, 0L)));
      setFailPoint("disableSnapshotting", "'alwaysOn'");
      try {
        database.runCommand(
            BsonDocument.parse("{insert: 'other', documents: [{}], writeConcern: {w: 1}}"));
        assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_UNREACHABLE, "a majority");
      } finally {
        setFailPoint("disableSnapshotting", "'off'");
      }
      assertThat(store.count(large, LATEST)).isEqualTo(1);
    }
  }

  @Test
  void writeProbeBlocksWhileTheServerCompletesNoWrite() throws Exception {
    MongoDatabase admin = MongoServer.getShared().getClient().getDatabase("admin");
    BsonDocument listBlockedUpdates =
        BsonDocument.parse("{currentOp: 1, waitingForLock: true, 'command.q._id': 'write-probe'}");
    Store store = openStore(false);
    try (store) {
      store.write(createWrite(1, createChange(1, 0L)));
      CompletableFuture<?> probe;
      admin.runCommand(BsonDocument.parse("{fsync: 1, lock: true}"));
      try {
        probe = CompletableFuture.runAsync(store::probeWrites, Thread::startVirtualThread);
        while (admin
            .runCommand(listBlockedUpdates, BsonDocument.class)
            .getArray("inprog")
            .isEmpty()) {
          assertThat(probe).isNotDone();
          Thread.sleep(20);
        }
      } finally {
        admin.runCommand(BsonDocument.parse("{fsyncUnlock: 1}"));
      }
      probe.get();
      assertThat(store.count(large, LATEST)).isEqualTo(1);
    }
    store.probeWrites();
  }

  /** The driver retries a failed find itself, but not a failed getMore. */
  @ParameterizedTest
  @ValueSource(ints = {13435, 11602, 43})
  void queryThatAChangeOfPrimaryEndsIsUnreachable(int code) {
    assertThat(
            Database.isTransient(
                new MongoQueryException(
                    BsonDocument.parse("{code: " + code + "}"), new ServerAddress())))
        .isTrue();
  }

  /** A restarted member with a key file answers 211 until it has a majority. */
  @Test
  void memberThatIsStartingIsUnreachable() {
    insert("{id: 1, number: 1, status: 'P', amount: {$numberDecimal: '5.00'}}");
    try (Store store = openStore(true)) {
      setFailPoint(
          "failCommand",
          "'alwaysOn'",
          "failCommands: ['find'], errorCode: 211, namespace: '%s'"
              .formatted(payments.getNamespace()));
      try {
        assertFails(
            () -> store.count(large, LATEST), ErrorCode.SOURCE_UNREACHABLE, "does not answer");
      } finally {
        setFailPoint("failCommand", "'off'");
      }
      assertThat(store.count(large, LATEST)).isEqualTo(1);
    }
  }

  private static void setFailPoint(String name, String mode) {
    MongoServer.getShared()
        .getClient()
        .getDatabase("admin")
        .runCommand(BsonDocument.parse("{configureFailPoint: '" + name + "', mode: " + mode + "}"));
  }
}
