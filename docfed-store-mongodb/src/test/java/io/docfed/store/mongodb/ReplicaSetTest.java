package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads while a replica set lacks a majority or changes its primary. */
class ReplicaSetTest extends PaymentsFixture {
  @BeforeEach
  void insertRow() {
    insert("{id: 1, number: 1, status: 'P', amount: 5}");
  }

  @Test
  void isUnreachableWhileTheMajorityCommitPointHasStopped() {
    try (Store store = openStore(true)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      setFailPoint("disableSnapshotting", "'alwaysOn'", "");
      try {
        payments
            .withWriteConcern(WriteConcern.W1)
            .insertOne(BsonDocument.parse("{id: 2, number: 1, status: 'P', amount: 5}"));
        assertIsUnreachable(store, "majority");
      } finally {
        setFailPoint("disableSnapshotting", "'off'", "");
      }
      database.createCollection("later");
      assertThat(awaitCount(store)).isEqualTo(2);
    }
  }

  @Test
  void doesNotReadFromASecondary() {
    try (Store store = openStore(true)) {
      admin.runCommand(BsonDocument.parse("{replSetStepDown: 600, force: true}"));
      try {
        assertIsUnreachable(store, "tested");
      } finally {
        admin.runCommand(BsonDocument.parse("{replSetFreeze: 0}"));
        server.awaitPrimary();
      }
      assertThat(awaitCount(store)).isEqualTo(1);
    }
  }

  @Test
  void isUnreachableWhileARouterFindsNoPrimaryOfAShard() {
    try (Store store = openStore(true)) {
      setFailPoint("failCommand", "'alwaysOn'", "failCommands: ['find'], errorCode: 133");
      try {
        assertIsUnreachable(store, "tested");
      } finally {
        setFailPoint("failCommand", "'off'", "");
      }
      assertThat(awaitCount(store)).isEqualTo(1);
    }
  }

  private void assertIsUnreachable(Store store, String message) {
    ReadOptions options = ReadOptions.createLatest(Deadline.after(Duration.ofMinutes(1)));
    assertFails(() -> store.count(large, options), ErrorCode.SOURCE_UNREACHABLE, message);
  }

  private long awaitCount(Store store) {
    ReadOptions options = ReadOptions.createLatest(Deadline.after(Duration.ofMinutes(1)));
    while (true) {
      try {
        return store.count(large, options);
      } catch (DocfedException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.SOURCE_UNREACHABLE);
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }
}
