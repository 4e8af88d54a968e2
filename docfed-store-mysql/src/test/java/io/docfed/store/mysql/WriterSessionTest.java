package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.store.mysql.TestServer.Product;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The servers on which a writer acts, and its relation to other sessions. */
class WriterSessionTest {
  private static final List<LedgerEntry> ENTRIES = List.of(new LedgerEntry("entry", ""));

  private static TestSource createSource(TestServer server) {
    TestSource source =
        new TestSource(server, TestSource.ORDER_TABLES, TestSource.ORDER_SCHEMA, "");
    source.configure(
        "amendments: true,", "user: root, url: '%s'".formatted(server.getUrl(source.databaseName)));
    return source;
  }

  @ParameterizedTest
  @EnumSource
  void writesNothingToAWritableReplica(Product product) throws Exception {
    try (TestServer server = TestServer.create(product);
        TestSource source = createSource(server);
        OwnerWriter writer = source.getDatabase().openWriter()) {
      assertThat(writer.readLedger()).isEmpty();
      TestServer primary = TestServer.getShared(product);
      source.execute(
          (server.isMariaDb()
                      ? "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d"
                      : "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d")
                  .formatted(primary.getPort())
              + "; START REPLICA SQL_THREAD");

      assertThatThrownBy(() -> writer.tryUpdateLedger(List.of(), ENTRIES))
          .hasMessageContaining("is a replica");
      assertThatThrownBy(() -> writer.finishPrepared("other", true))
          .hasMessageContaining("is a replica");
      assertThatThrownBy(writer::readLedger).hasMessageContaining("is a replica");

      primary.execute(
          "mysql",
          "CREATE DATABASE %1$s; USE %1$s; %2$s"
              .formatted(source.databaseName, TestSource.ORDER_TABLES));
      source.configure(
          "amendments: true,",
          "user: root, url: 'mysql://127.0.0.1:%d,127.0.0.1:%d/%s'"
              .formatted(server.getPort(), primary.getPort(), source.databaseName));
      try (OwnerWriter successor = source.getDatabase().openWriter()) {
        assertThat(successor.tryUpdateLedger(List.of(), ENTRIES)).isTrue();
      }
      String listing = "SHOW TABLES LIKE '%ledger'";
      assertThat(primary.queryLines(source.databaseName, listing)).hasSize(1);
      assertThat(server.queryLines(source.databaseName, listing)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void tellsARestoredTableFromAnAlteredOne(Product product) throws Exception {
    try (TestSource source = createSource(TestServer.getShared(product));
        OwnerWriter writer = source.getDatabase().openWriter()) {
      source.execute(
          "DROP TABLE orders; CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint, clerk varchar(20) DEFAULT 'x', state enum('a')) COLLATE utf8mb4_unicode_ci");
      String original = writer.identifyTables().format();
      String dump =
          source.server.queryLines(source.databaseName, "SHOW CREATE TABLE orders").getFirst();

      // Creation times have whole seconds.
      source.execute("DO sleep(1.1); DROP TABLE orders; " + dump.substring("orders|".length()));
      assertThat(writer.identifyTables().replaces(original)).isTrue();
      source.execute("ALTER TABLE orders MODIFY state enum('a', 'b'), FORCE");
      assertThat(writer.identifyTables().replaces(original)).isFalse();
    }
  }

  @Test
  void commitsAnotherSessionsTransactionOnlyAfterMariaDbHasDetachedIt() throws Exception {
    try (TestServer server = TestServer.create(Product.MARIADB);
        TestSource source = createSource(server);
        OwnerWriter writer = source.getDatabase().openWriter();
        OwnerWriter successor = source.getDatabase().openWriter()) {
      assertThat(writer.tryUpdateLedger(List.of(), List.of())).isTrue();
      source.load();
      try (OwnerWriter.Transaction transaction =
          writer.beginNamedTransaction(DocumentId.of(1), "first")) {
        assertThat(transaction.tryUpdateLedger(List.of(), ENTRIES)).isTrue();
        CompletableFuture<Void> prepare =
            CompletableFuture.runAsync(() -> transaction.prepare("first"));
        while (!prepare.isDone()) {
          source.passBarrier();
        }
        prepare.get();
      }

      // The server ends the silent session of the first writer after 3 s.
      Stopwatch lastCall = Stopwatch.createUnstarted();
      while (!successor.listPreparedNames().isEmpty()) {
        try {
          lastCall.reset().start();
          successor.finishPrepared("first", true);
        } catch (DocfedException e) {
          assertThat(e).hasMessageContaining("still holds");
        }
      }

      assertThat(server.queryLines("mysql", "SHOW GLOBAL STATUS LIKE 'Com_xa_commit'"))
          .containsExactly("Com_xa_commit|1");
      assertThat(lastCall.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
      assertThat(successor.readLedger()).isEqualTo(ENTRIES);
    }
  }
}
