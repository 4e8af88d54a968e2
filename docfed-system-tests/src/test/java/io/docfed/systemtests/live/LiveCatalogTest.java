package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.nio.file.Files;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** Types, settings and privileges of an owner's PostgreSQL database that capture must respect. */
class LiveCatalogTest extends LiveSourceFixture {
  private static final String QUERY = "SELECT v FROM orders";

  LiveCatalogTest() throws Exception {}

  private int readMajorVersion() throws Exception {
    return Integer.parseInt(
            databases.queryStrings("postgres", "SHOW server_version_num").getFirst())
        / 10_000;
  }

  @Test
  void loadsEveryRowUnderACitextKeyOffTheSearchPath() throws Exception {
    executeSql(
        """
        CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
        CREATE TABLE orders (id extensions.citext COLLATE "C" PRIMARY KEY, v text NOT NULL DEFAULT '');
        INSERT INTO orders SELECT CASE WHEN n > 25000 THEN 'B' ELSE 'a' END || n FROM generate_series(1, 30000) n""");
    try (LocalFederation federation = startFederation()) {
      assertThat(queryValues(federation, "SELECT count(*) AS v FROM orders"))
          .containsExactly("30000");
    }
  }

  @Test
  void followsDdlOnACompositeType() throws Exception {
    executeSql(
        """
        CREATE TYPE level AS ENUM ('high'); CREATE TYPE risk AS (level level, phone text);
        CREATE TABLE orders (id text PRIMARY KEY, v risk NOT NULL); INSERT INTO orders VALUES ('a', ('high', '555'))""");
    try (LocalFederation federation = startFederation()) {
      assertThat(queryValues(federation, QUERY)).containsExactly("(high,555)");
      executeSql("ALTER TYPE level RENAME VALUE 'high' TO 'critical'");
      assertThat(queryValues(federation, QUERY)).containsExactly("(critical,555)");
      executeSql("ALTER TYPE risk DROP ATTRIBUTE phone");
      assertThat(queryValues(federation, QUERY)).containsExactly("(critical)");
    }
  }

  @Test
  void refusesATypeThatPrintsTheNameOfAnObject() throws Exception {
    executeSql("CREATE TABLE orders (id text PRIMARY KEY, v regclass[] NOT NULL)");
    assertThatThrownBy(this::checkSource).hasMessageContaining("has the type regclass");
  }

  @Test
  void checkNamesTheGrantsThatDefaultsAndTriggersNeed() throws Exception {
    executeSql(
        """
        CREATE ROLE writer LOGIN REPLICATION PASSWORD '%s'; GRANT CREATE ON SCHEMA public TO writer;
        CREATE TABLE orders (id text PRIMARY KEY, v text NOT NULL, row_id serial); GRANT ALL ON orders TO writer;
        CREATE PUBLICATION docfed_shop FOR TABLE orders WITH (publish_via_partition_root = true%s);
        CREATE TABLE audit (id text);
        CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
        CREATE TRIGGER add_audit AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_audit()"""
            .formatted(
                Files.readString(databases.getServer().getPasswordFile()),
                readMajorVersion() >= 18 ? ", publish_generated_columns = stored" : ""));
    options.put("user", "writer");
    definition.withObject("/sources/shop").put("amendments", true);
    String sequenceGrant = "GRANT USAGE ON SEQUENCE orders_row_id_seq TO writer;";
    assertThatThrownBy(this::checkSource).hasMessageContaining(sequenceGrant);
    executeSql(sequenceGrant);
    String tableGrant = "GRANT INSERT ON audit TO writer;";
    assertThat(checkSource()).singleElement().asString().contains(tableGrant);
    executeSql(tableGrant);
    assertThat(checkSource()).isEmpty();
  }

  /** The server ends a WAL sender's session if it takes longer to decode one transaction. */
  @Test
  void ignoresTheDatabasesTransactionTimeout() throws Exception {
    assumeTrue(readMajorVersion() >= 17, "the setting needs PostgreSQL 17");
    executeSql(
        """
        CREATE TABLE orders (id text PRIMARY KEY, v text NOT NULL);
        CREATE ROLE reader LOGIN SUPERUSER PASSWORD '%s'; ALTER ROLE reader SET transaction_timeout = '12345s'"""
            .formatted(Files.readString(databases.getServer().getPasswordFile())));
    options.put("user", "reader");
    Federation federation = FederationLoader.parse(definition.toString());
    try (Connection connection =
        new MappedDatabase(federation.getSchema(), federation.getSources().getFirst())
            .connectForReplication()) {
      assertThat(Sql.of("SHOW transaction_timeout").queryStrings(connection)).containsExactly("0");
    }
  }

  @Test
  void dropsThePublicationWhileAVirtualColumnBlocksTheOwnersUpdates() throws Exception {
    assumeTrue(readMajorVersion() >= 18, "virtual columns need PostgreSQL 18");
    executeSql(
        "CREATE TABLE orders (id text PRIMARY KEY, v text NOT NULL); ALTER TABLE orders REPLICA IDENTITY FULL; INSERT INTO orders VALUES ('a', 'old')");
    try (LocalFederation federation = startFederation()) {
      assertThat(queryValues(federation, QUERY)).containsExactly("old");
      executeSql("ALTER TABLE orders ADD is_old boolean GENERATED ALWAYS AS (v = 'old')");
      LiveCluster cluster = new LiveCluster(databases, federation);
      Polling.waitUntilNoFailure(
          "the status names the column",
          () -> {
            String status = cluster.fetchStatus("shop").toString();
            return status.contains("virtual column is_old") ? null : status;
          });
      executeSql("UPDATE orders SET v = 'new'");
      executeSql("ALTER TABLE orders REPLICA IDENTITY DEFAULT");
      assertThat(queryValues(federation, QUERY)).containsExactly("new");
    }
  }
}
