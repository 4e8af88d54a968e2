package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoQueryException;
import com.mongodb.ServerAddress;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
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

  private static void setFailPoint(String name, String mode) {
    MongoServer.getShared()
        .getClient()
        .getDatabase("admin")
        .runCommand(BsonDocument.parse("{configureFailPoint: '" + name + "', mode: " + mode + "}"));
  }
}
