package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.DataType;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.TestCatalog;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Authentication, cancellation, the pool and outages. */
class ConnectionTest extends PaymentsFixture {
  @Test
  void authenticatesWithPasswordFromFile(@TempDir Path directory) throws IOException {
    database.createCollection("payments");
    database.runCommand(
        BsonDocument.parse("{createUser: 'read er', pwd: 'p@ss:/$1 +', roles: ['read']}"));
    Path file = Files.writeString(directory.resolve("password"), "p@ss:/$1 +");
    Map<String, Object> options = Map.of("user", "read er", "password_file", file.toString());
    try (Store store =
        server.openStore(createSchema(DataType.BIGINT), createSource(true), database, options)) {
      assertThat(store.count(large, LATEST)).isZero();
    }
    Files.writeString(file, "wrong");
    assertFails(
        () ->
            server.openStore(createSchema(DataType.BIGINT), createSource(true), database, options),
        ErrorCode.SOURCE_ERROR,
        "MongoSecurityException");
  }

  @Test
  void refusesRemoteUrlThatDoesNotChooseTls() {
    Shard shard =
        TestCatalog.createShard(
            createSource(true), "mongodb", Map.of("url", "mongodb://db.invalid/d"));
    assertFails(() -> new Database(shard.source()), ErrorCode.SOURCE_ERROR, "needs tls=true");
  }

  @Test
  void reportsAFailedTlsHandshake() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> replyWithoutTls(listener));
      String url = "mongodb://localhost:" + listener.getLocalPort() + "/d?tls=true";
      Shard shard = TestCatalog.createShard(createSource(true), "mongodb", Map.of("url", url));
      try (Database connection = new Database(shard.source())) {
        Deadline deadline = Deadline.after(Duration.ofSeconds(30));
        String message;
        // The first handshake can take longer than the server selection.
        do {
          message = catchThrowable(() -> connection.call(connection::describeServer)).toString();
        } while (!message.contains("TLS") && !deadline.isExpired());
        assertThat(message).contains("the TLS connection to its MongoDB server fails");
      }
    }
  }

  private static void replyWithoutTls(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(new byte[64]);
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The client has reset the connection, or the listener is closed.
      }
    }
  }

  @Test
  void killsOperationOfCancelledSubquery() {
    database.getCollection("seed", BsonDocument.class).insertOne(new BsonDocument());
    BsonDocument widen = BsonDocument.parse("{$set: {step: {$range: [0, 100000]}}}");
    BsonDocument unwind = BsonDocument.parse("{$unwind: '$step'}");
    // This view takes hours to find that it is empty.
    database.createView(
        "payments",
        "seed",
        List.of(
            widen,
            unwind,
            widen,
            unwind,
            BsonDocument.parse("{$match: {$expr: {$lt: [{$abs: '$step'}, 0]}}}")));
    try (Store store = openStore(true)) {
      Deadline deadline = Deadline.after(Duration.ofMinutes(2));
      CompletableFuture<Long> count =
          CompletableFuture.supplyAsync(
              () -> store.count(Selection.of(), ReadOptions.createLatest(deadline)));
      while (!count.isDone()
          && admin
              .runCommand(
                  BsonDocument.parse("{currentOp: 1, 'command.comment': {$regex: '^docfed-'}}"))
              .getList("inprog", Object.class)
              .isEmpty()) {
        Thread.onSpinWait();
      }
      deadline.cancel();
      assertThat(count)
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("cancelled");
    }
  }

  @Test
  void isUnreachableWhileTheServerIsDownAndLosesNoWrite() throws IOException {
    try (Store store = openStore(false)) {
      store.write(createWrite(1, createChange(1, 0L)));
      server.kill();
      try {
        assertFails(() -> store.count(large, LATEST), ErrorCode.SOURCE_UNREACHABLE, "tested");
        assertFails(() -> openStore(false), ErrorCode.SOURCE_UNREACHABLE, "tested");
      } finally {
        server.restart();
      }
    }
    try (Store store = openStore(false)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
    }
  }

  @Test
  void waitsForABusyPoolInsteadOfReportingAnOutage() {
    insert("{id: 1, number: 1, status: 'P', amount: 5}");
    Map<String, Object> options = new HashMap<>(createOptions(Map.of()));
    options.put("max_connections", 2);
    try (Store store =
        server.openStore(createSchema(DataType.BIGINT), createSource(true), database, options)) {
      // Every connection is held for longer than the driver waits for one, twice.
      setFailPoint(
          "failCommand",
          "{times: 2}",
          "failCommands: ['find'], blockConnection: true, blockTimeMS: 5000");
      List<CompletableFuture<Long>> counts =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> store.count(large, LATEST), Thread::startVirtualThread))
              .limit(24)
              .toList();
      assertThat(counts).extracting(CompletableFuture::join).containsOnly(1L);
    }
  }

  @Test
  void endsRunningReadWhenTheServerIsPaused() throws IOException {
    insert("{id: 1, number: 1, status: 'P', amount: 5}");
    try (Store store = openStore(true)) {
      assertThat(store.count(large, LATEST)).isEqualTo(1);
      server.sendSignal("STOP");
      try {
        ReadOptions options = ReadOptions.createLatest(Deadline.after(Duration.ofMinutes(1)));
        assertFails(() -> store.count(large, options), ErrorCode.SOURCE_UNREACHABLE, "tested");
      } finally {
        server.sendSignal("CONT");
      }
    }
  }

  @Test
  void endsOperationsWithoutTimeoutWhenTheServerIsPaused() throws IOException {
    try (Store store = openStore(false)) {
      server.sendSignal("STOP");
      try {
        List<CompletableFuture<Void>> assertions =
            Stream.<Runnable>of(
                    store::computeChecksum,
                    () -> store.listUnmappedData(Deadline.createUnlimited()),
                    () -> store.scanJournal("", (_, _) -> {}))
                .map(
                    operation ->
                        CompletableFuture.runAsync(
                            () -> assertFails(operation, ErrorCode.SOURCE_UNREACHABLE, "tested"),
                            Thread::startVirtualThread))
                .toList();
        assertThat(assertions)
            .allSatisfy(assertion -> assertThat(assertion).succeedsWithin(Duration.ofSeconds(15)));
      } finally {
        server.sendSignal("CONT");
      }
    }
  }
}
