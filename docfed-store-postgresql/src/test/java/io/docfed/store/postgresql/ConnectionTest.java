package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.LATEST;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Options, cancellation, the pool and outages. */
class ConnectionTest extends ReadOnlyFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          password: secret                            | use password_file
          url: 'jdbc:postgresql://h/d?password=secret' | must hold no password
          url: 'jdbc:postgresql://db.invalid/d'       | needs ?sslmode=verify-full
          pool_sise: 2                                | did you mean "pool_size"
          time_zone: Paris                            | not a time zone
          mapping: {orders: {name: order}}            | no table "order"
          mapping: {orders: {fields: {v: id}}}        | type integer, which does not hold DATE
          """)
  void refusesInvalidOptions(String options, String expected) {
    TestSource source = createSource("date", "DATE", "NULL");
    assertFails(
        () -> source.openReadOnly(options), ErrorCode.SOURCE_ERROR, "source shop", expected);
  }

  @Test
  void newPooledConnectionsUseARotatedPassword(@TempDir Path directory) throws Exception {
    TestSource source = createSource("integer", "INTEGER", "1");
    String role = "reader_" + source.database;
    source.execute("CREATE ROLE %s LOGIN SUPERUSER PASSWORD 'first'".formatted(role));
    Path file = Files.writeString(directory.resolve("password"), "first");
    try (Store store = source.openReadOnly("user: %s, password_file: %s".formatted(role, file))) {
      Files.writeString(file, "second");
      source.execute("ALTER ROLE %s PASSWORD 'second'".formatted(role));
      assertCountsAfterReconnect(source, role, store);

      Files.delete(file);
      assertCountsAfterReconnect(source, role, store);
    }
  }

  /** Retries only while the pool discards terminated connections. */
  private static void assertCountsAfterReconnect(TestSource source, String role, Store store) {
    waitUntil(
        source,
        "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE usename = '%s'"
            .formatted(role));
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (true) {
      try {
        assertThat(store.count(Selection.of(), LATEST)).isEqualTo(1);
        return;
      } catch (DocfedException e) {
        assertThat(e).hasMessageNotContaining("password");
        deadline.check();
      }
    }
  }

  @Test
  void cancelsBlockedStatementsAndKeepsThePoolBounded() throws Exception {
    TestSource source = createSource("integer", "INTEGER", "1");
    String blockedCount =
        "SELECT count(*) = %d FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    try (Store store = source.openReadOnly("pool_size: 2");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> counts;
      try (Connection owner = SERVER.get().connect(source.database)) {
        owner.setAutoCommit(false);
        Sql.of("LOCK TABLE orders").execute(owner);
        Deadline cancelled = Deadline.createUnlimited();
        Future<?> blocked =
            executor.submit(
                () ->
                    assertFails(
                        () -> store.count(Selection.of(), ReadOptions.createLatest(cancelled)),
                        ErrorCode.TIMEOUT,
                        "cancelled"));
        waitUntil(source, blockedCount.formatted(1));
        cancelled.cancel();
        blocked.get();
        assertFails(
            () -> store.count(Selection.of(), ReadOptions.createLatest(Deadline.afterMillis(300))),
            ErrorCode.TIMEOUT,
            "timeout");
        waitUntil(source, blockedCount.formatted(0));

        counts =
            Stream.generate(() -> executor.submit(() -> store.count(Selection.of(), LATEST)))
                .limit(100)
                .toList();
        waitUntil(source, blockedCount.formatted(2));
      }
      for (Future<Long> count : counts) {
        assertThat(count.get()).isEqualTo(1);
      }
    }
  }

  @Test
  void isUnreachableWhileTheServerIsPausedOrDown() throws Exception {
    TestSource source = createSource("integer", "INTEGER", "1");
    try (Store store = source.openReadOnly("")) {
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(1);
      SERVER.sendSignal("STOP");
      try {
        assertFails(
            () -> store.count(Selection.of(), LATEST), ErrorCode.SOURCE_UNREACHABLE, "shop");
      } finally {
        SERVER.sendSignal("CONT");
      }
      SERVER.get().crash();
      try {
        assertFails(
            () -> store.count(Selection.of(), LATEST), ErrorCode.SOURCE_UNREACHABLE, "shop");
        assertFails(() -> source.openReadOnly(""), ErrorCode.SOURCE_UNREACHABLE, "shop");
      } finally {
        SERVER.get().start();
      }
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      while (catchThrowable(() -> store.count(Selection.of(), LATEST)) != null) {
        deadline.check();
        Thread.sleep(50);
      }
    }
  }

  @Test
  void serverEndsWriterSessionWhoseReplyStaysUnacknowledged() {
    TestSource source = createSource("integer", "INTEGER", "1");
    PostgresSettings settings =
        PostgresSettings.read(source.schema, source.configureShard(false, ""));
    try (WriterSession session = WriterSession.open(settings)) {
      // The server reads this value from its socket.
      long timeoutMillis = session.commit(Sql.of("SHOW tcp_user_timeout")::queryLong);
      assertThat(timeoutMillis).isBetween(1L, 30_000L);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closesUnresponsiveConnectionAndKeepsActiveOne(@TempDir Path directory) throws Exception {
    TestSource source = createSource("integer", "INTEGER", "1");
    TestSource lockedSource = createSource("integer", "INTEGER", "1");
    try (TcpRelay relay = new TcpRelay(SERVER.get().getPort());
        Store lockedStore = lockedSource.openReadOnly("");
        Connection owner = SERVER.get().connect(lockedSource.database)) {
      owner.setAutoCommit(false);
      Sql.of("LOCK TABLE orders").execute(owner);
      CompletableFuture<Long> blockedCount =
          CompletableFuture.supplyAsync(
              () -> lockedStore.count(Selection.of(), LATEST), Thread::startVirtualThread);
      waitUntil(lockedSource, "SELECT count(*) = 1 FROM pg_locks WHERE NOT granted");
      String options =
          "url: 'jdbc:postgresql://127.0.0.1:%d/%s'".formatted(relay.getPort(), source.database);
      try (Store store = source.openManaged(options, directory)) {
        relay.blackholeConnections();
        assertFails(store::sync, ErrorCode.SOURCE_UNREACHABLE, "shop");
      }
      // The abandoned session held the lock that excludes other nodes.
      try (Store store = source.openManaged(options, directory)) {
        assertThat(store.count(Selection.of(), LATEST)).isEqualTo(1);
      }
      owner.rollback();
      assertThat(blockedCount.get()).isEqualTo(1);
    }
  }
}
