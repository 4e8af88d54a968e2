package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A failover in which the old primary keeps answering. */
class DeposedPrimaryTest extends LiveSourceFixture {
  private static final String QUERY = "SELECT v FROM orders";
  private static final String TABLE =
      "CREATE TABLE orders (id text PRIMARY KEY, v text NOT NULL); INSERT INTO orders VALUES ('a', 'open')";

  DeposedPrimaryTest() throws Exception {}

  @Test
  void noCurrentAnswerComesFromTheOldPrimary() throws Exception {
    executeSql(TABLE);
    try (OrderDatabases second = OrderDatabases.start()) {
      LocalPostgres standby = second.getServer();
      String role =
          "CREATE ROLE reader LOGIN SUPERUSER PASSWORD '%s'"
              .formatted(Files.readString(databases.getServer().getPasswordFile()));
      executeSql(role);
      standby.execute("postgres", role + "; " + TABLE);
      standby.close();
      Files.createFile(standby.getDataDirectory().resolve("standby.signal"));
      standby.start();
      options
          .put("user", "reader")
          .put(
              "url",
              "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
                  .formatted(databases.getServer().getPort(), standby.getPort()));

      try (LocalFederation federation = startFederation()) {
        assertThat(queryValues(federation, QUERY)).containsExactly("open");

        // A standby that admits no new connection must not make the source stale.
        Path rules = standby.getDataDirectory().resolve("pg_hba.conf");
        String originalRules = Files.readString(rules);
        Files.writeString(rules, "host all reader 127.0.0.1/32 reject\n" + originalRules);
        standby.execute("postgres", "SELECT pg_reload_conf()");
        for (int i = 0; i < 3; i++) {
          assertThat(queryValues(federation, QUERY)).containsExactly("open");
        }
        Files.writeString(rules, originalRules);
        standby.execute("postgres", "SELECT pg_reload_conf()");

        standby.execute("postgres", "SELECT pg_promote()");
        standby.execute("postgres", "UPDATE orders SET v = 'paid'");
        LiveCluster cluster = new LiveCluster(databases, federation);
        cluster.queryCurrent(QUERY).requireError(503, "SOURCE_STALE");
        Polling.waitUntilNoFailure(
            "the status names both hosts",
            () -> {
              String status = cluster.fetchStatus("shop").toString();
              return status.contains("are all primaries") ? null : status;
            });

        databases.getServer().crash();
        assertThat(queryValues(federation, QUERY)).containsExactly("paid");
      }
    }
  }
}
