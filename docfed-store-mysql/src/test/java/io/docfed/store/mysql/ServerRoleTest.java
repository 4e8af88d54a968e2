package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which server of a replication topology a source follows. */
class ServerRoleTest {
  private static void configureHosts(TestSource source, int firstPort, int secondPort) {
    source.configure(
        "",
        "user: root, url: 'mysql://127.0.0.1:%d,127.0.0.1:%d/%s'"
            .formatted(firstPort, secondPort, source.databaseName));
  }

  @ParameterizedTest
  @EnumSource
  void followsNeitherAStoppedReplicaNorOneOfTwoPrimaries(Product product) throws Exception {
    TestServer other = TestServer.getShared(product);
    try (TestServer server = TestServer.create(product);
        TestSource source = TestSource.loadOrders(server, "")) {
      configureHosts(source, server.getPort(), server.getPort());
      source.load();
      assertThat(source.getStream().verifyPrimary().join()).isTrue();

      source.execute(
          (server.isMariaDb()
                  ? "CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d"
                  : "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d")
              .formatted(other.getPort()));
      assertThat(source.getStream().verifyPrimary().join()).isFalse();
      source.configure("", "user: root, url: '%s'".formatted(server.getUrl(source.databaseName)));
      assertThatThrownBy(source::load).hasMessageContaining("RESET REPLICA ALL");
      source.execute("RESET REPLICA ALL");
      source.load();

      configureHosts(source, server.getPort(), other.getPort());
      assertThatThrownBy(source::load).hasMessageContaining("are all primaries");
      assertThatThrownBy(() -> source.getDatabase().checkPrerequisites(false))
          .hasMessageContaining("are all primaries");
    }
  }

  /** Each statement leaves the trace of a transaction that was replicated, and is not logged. */
  @ParameterizedTest
  @EnumSource
  void resynchronizesAfterUnloggedReplication(Product product) throws Exception {
    boolean isMariaDb = product == Product.MARIADB;
    String replication =
        isMariaDb
            ? "SET GLOBAL gtid_slave_pos = '9-9-%d'"
            : "SET GLOBAL gtid_purged = '+99999999-9999-9999-9999-999999999999:%d'";
    try (TestServer server =
            TestServer.create(
                product, isMariaDb ? "--log-slave-updates=0" : "--log-replica-updates=0");
        TestSource source = TestSource.loadOrders(server, "")) {
      source.execute("UPDATE orders SET amount = 11");
      source.assertMirrorEqualsOrders();
      source.resume();
      source.execute(replication.formatted(1));
      source.assertDiscontinuity("replicated without logging");
      source.close();
      source.execute(replication.formatted(2));
      source.assertResumptionFails("replicated without logging");
      source.assertMirrorEqualsOrders();
    }
  }

  @Test
  void followsAPromotedMariaDbServerWithoutAFurtherGrant() throws Exception {
    try (TestServer server = TestServer.create(Product.MARIADB);
        TestSource source = TestSource.loadOrders(server, "")) {
      source.configure("", PrerequisitesTest.createAccount(source) + "'");
      PrerequisitesTest.applyPrintedStatements(source);
      source.execute("SET GLOBAL gtid_slave_pos = '9-9-9'");
      source.load();
      assertThat(source.getStream().verifyPrimary().join()).isTrue();
      assertThat(source.getDatabase().checkPrerequisites(false))
          .anyMatch(warning -> warning.contains("GRANT SLAVE MONITOR"));
    }
  }

  @Test
  void staysFreshWhileAReplicaAdmitsNoNewSession() throws Exception {
    try (TestServer replica = TestServer.create(Product.MARIADB, "--read-only");
        MysqlConnection administrator = replica.connect("mysql");
        TestSource source = TestSource.loadOrders(TestServer.getShared(Product.MARIADB), "")) {
      configureHosts(source, source.server.getPort(), replica.getPort());
      source.load();
      assertThat(source.getStream().verifyPrimary().join()).isTrue();
      administrator.execute(
          "UPDATE global_priv SET priv = json_set(priv, '$.account_locked', true); FLUSH PRIVILEGES");
      assertThatThrownBy(() -> replica.connect("mysql")).hasMessageContaining("locked");
      assertThat(source.getStream().verifyPrimary().join()).isTrue();
      assertThat(source.getStream().verifyPrimary().join()).isTrue();
    }
  }

  @Test
  void waitsForNoSilentHostWhileItStreams() throws Exception {
    List<Socket> accepted = new CopyOnWriteArrayList<>();
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        TestSource source = TestSource.loadOrders(TestServer.getShared(Product.MARIADB), "")) {
      Thread.startVirtualThread(
          () -> {
            try {
              while (true) {
                accepted.add(silent.accept());
              }
            } catch (IOException _) {
              // The test has ended.
            }
          });
      configureHosts(source, silent.getLocalPort(), source.server.getPort());
      source.load();
      assertThat(source.getStream().checkRetainedBytes()).isZero();
      assertThat(accepted).as("the first connection and the first probe").hasSizeLessThan(3);
      assertThat(source.getStream().verifyPrimary().join()).isTrue();
    } finally {
      for (Socket socket : accepted) {
        socket.close();
      }
    }
  }
}
