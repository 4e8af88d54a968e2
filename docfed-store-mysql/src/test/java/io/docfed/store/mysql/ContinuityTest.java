package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.DocfedException;
import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The failures and the maintenance of a server. */
class ContinuityTest {
  private static final String UPDATE = "UPDATE orders SET amount = amount + 1;";

  @ParameterizedTest
  @EnumSource
  void resynchronizesUnlessTheLogContinues(Product product) throws Exception {
    try (TestServer server = TestServer.create(product);
        TestSource source = TestSource.loadOrders(server, "")) {
      source.close();
      source.execute(UPDATE + "FLUSH BINARY LOGS");
      while (server
              .queryLines(
                  "mysql", "PURGE BINARY LOGS BEFORE now() + INTERVAL 1 DAY; SHOW BINARY LOGS")
              .size()
          > 1) {
        Thread.sleep(100);
      }
      source.assertResumptionFails("unreadable");

      String reset;
      try (MysqlConnection connection = server.connect("mysql")) {
        reset =
            !server.isMariaDb() && connection.hasVersion(8, 2, 0)
                ? "RESET BINARY LOGS AND GTIDS;"
                : "RESET MASTER;";
      }
      source.execute(reset + UPDATE);
      source.assertResumptionFails("now ends at");
      source.execute(UPDATE);
      source.assertMirrorEqualsOrders();
      source.close();
      // The new file has the same name, and an event of the same size at the position.
      source.execute(reset + UPDATE.repeat(3));
      source.assertResumptionFails("no longer has the event");

      source.execute("SET GLOBAL read_only = ON");
      assertThatThrownBy(source.getStream()::checkRetainedBytes)
          .isInstanceOf(DocfedException.class)
          .hasMessageContaining("read-only");

      assertFailoverResynchronizes(source, TestServer.getShared(product));

      server.stop("TERM");
      server.start("--skip-log-bin");
      source.execute(UPDATE);
      server.stop("TERM");
      server.start();
      source.assertResumptionFails("restarted");
      source.assertMirrorEqualsOrders();

      server.stop("KILL");
      server.start();
      source.assertResumptionFails("restarted");

      // From MySQL 9.6 on, this server logs its cascades.
      source.execute(
          "ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE");
      source.assertDiscontinuity("DDL");
      source.execute("DELETE FROM orders WHERE id = 1");
      source.assertMirrorEqualsOrders();
      assertWaitsForVisibility(server, source);
    }
  }

  /**
   * The source's own server is read-only. The successor has the same tables, and its log may be
   * longer.
   */
  private static void assertFailoverResynchronizes(TestSource source, TestServer successor) {
    TestServer server = source.server;
    successor.execute(
        "mysql",
        "CREATE DATABASE %1$s CHARACTER SET utf8mb4; USE %1$s; %2$s"
            .formatted(source.databaseName, TestSource.ORDER_TABLES));
    source.configure(
        "",
        "user: root, url: 'mysql://127.0.0.1:%d,127.0.0.1:%d/%s'"
            .formatted(server.getPort(), successor.getPort(), source.databaseName));
    source.assertResumptionFails("");
    assertThat(source.readMirror()).contains("1|10");

    source.execute("SET GLOBAL read_only = OFF");
    assertThatThrownBy(source.getStream().verifyPrimary()::join)
        .hasMessageContaining("are all primaries");
    source.execute(
        (server.isMariaDb()
                    ? "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d"
                    : "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d")
                .formatted(successor.getPort())
            + "; START REPLICA SQL_THREAD");
    successor.execute(source.databaseName, "UPDATE orders SET amount = 77 WHERE id = 1");
    source.load();
    assertThat(source.readMirror()).contains("1|77");
    source.configure("", "user: root, url: '%s'".formatted(server.getUrl(source.databaseName)));
    assertThatThrownBy(source::load).hasMessageContaining("is a replica");
    source.execute("STOP REPLICA; RESET REPLICA ALL");
    source.load();
  }

  /** The commit is in the binary log, and waits for a replica that does not exist. */
  private static void assertWaitsForVisibility(TestServer server, TestSource source)
      throws Exception {
    String prefix = "SET GLOBAL rpl_semi_sync_" + (server.isMariaDb() ? "master_" : "source_");
    source.execute(
        server.isMariaDb()
            ? prefix + "wait_point = AFTER_SYNC"
            : "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'");
    source.execute(prefix + "timeout = 1500; " + prefix + "enabled = ON");
    CompletableFuture<Void> commit =
        CompletableFuture.runAsync(() -> source.execute("UPDATE orders SET amount = 777"));
    while (!source.readMirror().contains("2|777")) {
      assertThat(commit).isNotCompletedExceptionally();
    }
    assertThat(server.queryLines(source.databaseName, "SELECT amount FROM orders"))
        .containsExactly("777");
    commit.join();
  }
}
