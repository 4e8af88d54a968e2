package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.TableReader;
import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever an owner does, the stream has the change or demands a resynchronization. */
@ParameterizedClass
@EnumSource
class ChangeStreamTest {
  private static final String CASCADE =
      "ALTER TABLE items ADD CONSTRAINT item_order FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE;";
  private static final String DIGITS =
      "(SELECT 0 n UNION SELECT 1 UNION SELECT 2 UNION SELECT 3 UNION SELECT 4 UNION SELECT 5 UNION SELECT 6 UNION SELECT 7 UNION SELECT 8 UNION SELECT 9)";
  private static final String NUMBERS =
      "(SELECT a.n + 10 * b.n + 100 * c.n + 1000 * d.n n FROM %1$s a, %1$s b, %1$s c, %1$s d) numbers"
          .formatted(DIGITS);

  @Parameter Product product;
  private TestServer server;

  @BeforeEach
  void getServer() throws Exception {
    server = TestServer.getShared(product);
  }

  @Test
  void followsChangesAcrossFilesAndResumptions() {
    try (TestSource source =
        TestSource.loadOrders(server, "ALTER TABLE items PARTITION BY HASH (id) PARTITIONS 2")) {
      for (String statements :
          List.of(
              "DO 0",
              "BEGIN; UPDATE items SET number = number + 1 ORDER BY number DESC; SAVEPOINT s; DELETE FROM orders; ROLLBACK TO s; COMMIT",
              "FLUSH BINARY LOGS",
              "REPLACE INTO orders (id, amount) VALUES (1, NULL), (3, 30); FLUSH BINARY LOGS; UPDATE items SET id = 3 WHERE id = 2",
              "BEGIN; DELETE FROM items; ROLLBACK",
              "ANALYZE TABLE orders; CREATE TABLE copy AS SELECT * FROM orders; DROP TABLE copy",
              "CREATE TRIGGER t AFTER UPDATE ON orders FOR EACH ROW DELETE FROM items WHERE id = NEW.id; UPDATE orders SET amount = 1 WHERE id = 1",
              "CREATE TEMPORARY TABLE orders (a int); TRUNCATE orders",
              "CREATE TABLE kinds (`select` enum('a\\'', 'select') COMMENT \"select\", n int /* values */) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (5))",
              "/* nightly */ truncate table `items`; INSERT INTO items VALUES (2, 2, 2)",
              "CREATE DATABASE other; CREATE TABLE other.orders (a text); USE other; INSERT INTO orders VALUES ('a'); TRUNCATE orders; DROP DATABASE other")) {
        source.execute(statements);
        source.assertMirrorEqualsOrders();
        source.resume();
        source.assertMirrorEqualsOrders();
        assertThat(source.getStream().checkRetainedBytes()).isZero();
      }
    }
  }

  @Test
  void takesAnIdleServerForNoStalledOne() {
    try (TestSource source = TestSource.loadOrders(server, "")) {
      for (int count = 0; count < 10; count++) {
        source.getStream().emitBarrier("pending");
        assertThat(source.getStream().checkRetainedBytes()).isZero();
        source.passBarrier();
      }
    }
  }

  @Test
  void readsCompressedEvents() {
    try (TestSource source = TestSource.loadOrders(server, "")) {
      String setting =
          server.isMariaDb()
              ? "SET GLOBAL log_bin_compress_min_len = 10, GLOBAL log_bin_compress = %s;"
              : "SET binlog_transaction_compression = %s;";
      source.execute(
          setting.formatted("ON")
              + "TRUNCATE TABLE items; INSERT INTO items SELECT 1, n, n FROM %s; UPDATE items SET quantity = 0 WHERE number > 50;"
                  .formatted(NUMBERS)
              + "XA START 'z'; DELETE FROM items WHERE number > 100; XA END 'z'; XA PREPARE 'z'; XA COMMIT 'z'; UPDATE items SET quantity = 1;"
              + setting.formatted("OFF"));
      source.assertMirrorEqualsOrders();
      source.resume();
      source.assertMirrorEqualsOrders();
    }
  }

  @Test
  void derivesTheCascadeOfAHeadersDelete() {
    try (TestSource source = TestSource.loadOrders(server, CASCADE)) {
      source.execute(
          "REPLACE INTO orders (id, amount) VALUES (1, 11); INSERT INTO items VALUES (1, 9, 9); UPDATE orders SET amount = 0");
      source.execute("SET foreign_key_checks = 0; DELETE FROM orders WHERE id = 2");
      assertThat(source.readMirror()).containsExactly("1|0", "1|9|9", "2|1|7");
      source.execute("UPDATE orders SET id = 5");
      source.assertDiscontinuity("item_order");
      source.assertMirrorEqualsOrders();
    }
  }

  @Test
  void resynchronizesAfterACascadeFromAnUnmappedAncestor() {
    try (TestSource source =
        TestSource.loadOrders(
            server,
            """
            CREATE TABLE regions (code binary(2) PRIMARY KEY, name text); INSERT INTO regions VALUES ('N', ''), ('S', '');
            CREATE TABLE rates (amount bigint PRIMARY KEY, region binary(2), CONSTRAINT rate_region FOREIGN KEY (region) REFERENCES regions (code) ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO rates VALUES (10, 'N'), (20, 'S');
            ALTER TABLE orders ADD CONSTRAINT order_rate FOREIGN KEY (amount) REFERENCES rates (amount) ON DELETE SET NULL ON UPDATE CASCADE""")) {
      assertThat(source.getDatabase().checkPrerequisites(false))
          .hasSize(3)
          .anyMatch(warning -> warning.matches("each delete from .*regions.* rate_region"));
      source.execute(
          "UPDATE regions SET name = 'x', code = concat(left(code, 1), 'x'); INSERT INTO rates VALUES (30, NULL)");
      source.assertMirrorEqualsOrders();
      source.execute("UPDATE rates SET amount = 11 WHERE amount = 10");
      source.assertDiscontinuity("order_rate");
      source.execute("DELETE FROM regions WHERE code = 'Sx'");
      source.assertDiscontinuity("rate_region");
      assertThat(source.readMirror()).contains("1|11", "2|null");
    }
  }

  @Test
  void resynchronizesAfterEachChangeThatLacksItsRows() {
    try (TestSource source =
        TestSource.loadOrders(
            server,
            "CREATE VIEW v AS SELECT * FROM items; ALTER TABLE items PARTITION BY HASH (id) PARTITIONS 2")) {
      String name = source.databaseName;
      for (String pair :
          List.of(
              "SET binlog_format = STATEMENT; UPDATE v SET quantity = 99 -> binlog_format",
              "SET binlog_row_image = MINIMAL; UPDATE items SET quantity = 98 -> binlog_row_image",
              "ALTER TABLE items TRUNCATE PARTITION p0 -> DDL",
              "CREATE INDEX amounts ON orders (amount) -> DDL",
              "OPTIMIZE TABLE orders -> DDL",
              "USE mysql; ALTER TABLE " + name + ".orders MODIFY amount bigint FIRST -> DDL",
              "CREATE TABLE staged LIKE orders; RENAME TABLE orders TO old, staged TO orders -> DDL",
              "SET sql_log_bin = 0; ALTER TABLE items MODIFY quantity int; SET sql_log_bin = 1; UPDATE items SET quantity = 1 -> columns")) {
        String[] parts = pair.split(" -> ", 2);
        source.execute(parts[0]);
        source.assertDiscontinuity(parts[1]);
        source.assertMirrorEqualsOrders();
      }
      source.execute("SET sql_log_bin = 0; ALTER TABLE items MODIFY quantity int unsigned");
      assertThatThrownBy(source.getStream()::checkRetainedBytes)
          .isInstanceOf(ContinuityException.class);
    }
  }

  @Test
  void resynchronizesAfterAWritingStatementThatBeginsLikeAHarmlessOne() {
    try (TestSource source =
        TestSource.loadOrders(
            server,
            "SET GLOBAL log_bin_trust_function_creators = 1; CREATE FUNCTION f() RETURNS int BEGIN UPDATE orders SET amount = amount + 1; RETURN 1; END")) {
      String update = " UPDATE orders SET amount = amount + 1";
      // MySQL refuses a function that writes during CREATE TABLE.
      List<String> statements =
          server.isMariaDb()
              ? List.of(
                  "/*m! GRANT */" + update,
                  "ANALYZE" + update,
                  "CREATE TABLE a (c int COMMENT '\\'') ENGINE=InnoDB/*!50000SELECT f() n */",
                  "SET sql_mode = NO_BACKSLASH_ESCAPES; CREATE TABLE b (c int COMMENT '\\') SELECT f() AS 'n'",
                  "CREATE TABLE c AS VALUES (f())")
              : List.of("/*M!100000 GRANT */" + update);
      for (String statement : statements) {
        source.execute("SET binlog_format = STATEMENT; " + statement);
        source.assertDiscontinuity("binlog_format");
        source.assertMirrorEqualsOrders();
      }
    }
  }

  @Test
  void verificationReadsRowsThatTheLogLacks() {
    try (TestSource source = TestSource.loadOrders(server, "");
        TableReader reader =
            source.getDatabase().openVerificationReader(Deadline.createUnlimited()).orElseThrow()) {
      source.execute("SET sql_log_bin = 0; UPDATE orders SET amount = 11 WHERE id = 1");
      assertThat(source.readMirror()).contains("1|10");
      List<String> lines = new ArrayList<>();
      reader.readRows(
          0, IdList.of(DocumentId.of(1)), (key, row) -> lines.add(source.formatRow(key, row)));
      assertThat(reader.scanNextRange((key, row) -> lines.add(source.formatRow(key, row))))
          .isTrue();
      assertThat(lines).containsExactly("1|11", "1|11", "2|20");
    }
  }

  /**
   * A dump of a server with GTIDs turns the binary log off. The creation time has whole seconds.
   */
  @Test
  void resynchronizesAfterTheUnloggedRestoreOfADump() {
    try (TestSource source = TestSource.loadOrders(server, "")) {
      source.execute("DELETE FROM items; DO sleep(1.1)");
      source.assertMirrorEqualsOrders();
      source.execute("SET sql_log_bin = 0; DROP TABLE items, orders;" + TestSource.ORDER_TABLES);
      assertThatThrownBy(source.getStream()::checkRetainedBytes)
          .isInstanceOf(ContinuityException.class);
      source.assertResumptionFails("definition");
      source.assertMirrorEqualsOrders();
    }
  }

  /** MySQL forbids the mixed transaction while it has GTIDs, and only MySQL has partial updates. */
  @Test
  void resynchronizesAfterRolledBackRowsOrPartialJson() {
    try (TestSource source =
        TestSource.loadOrders(
            server,
            "CREATE TABLE audit (a int) ENGINE = MyISAM; ALTER TABLE orders ADD j json; UPDATE orders SET j = json_array(1, repeat('x', 999))")) {
      source.execute(
          server.isMariaDb()
              ? "BEGIN; UPDATE orders SET amount = 1; SAVEPOINT s; DELETE FROM items; INSERT INTO audit VALUES (1); ROLLBACK TO s; COMMIT"
              : "SET binlog_row_value_options = PARTIAL_JSON; UPDATE orders SET amount = 1, j = json_set(j, '$[0]', 2)");
      source.assertDiscontinuity(server.isMariaDb() ? "rolled back" : "PARTIAL_JSON");
      source.assertMirrorEqualsOrders();
    }
  }

  /** MySQL forbids such a statement while it has GTIDs. */
  @Test
  void neverAppliesTheRowsOfAFailedStatementThatHasWrittenMyisam() throws Exception {
    try (TestSource source =
        TestSource.loadOrders(
            server,
            "ALTER TABLE orders ADD CHECK (amount < 25); CREATE TABLE audit (a int) ENGINE = MyISAM; CREATE TRIGGER t AFTER UPDATE ON orders FOR EACH ROW INSERT INTO audit VALUES (1)")) {
      for (String start : List.of("DO 0", "BEGIN; DELETE FROM items")) {
        try (MysqlConnection owner = server.connect(source.databaseName)) {
          assertThatThrownBy(
                  () ->
                      owner.execute(start + "; UPDATE orders SET amount = amount + 6 ORDER BY id"))
              .isInstanceOf(ServerException.class);
          owner.execute("COMMIT");
        }
        source.assertMirrorEqualsOrders();
      }
    }
  }

  @Test
  void appliesAnXaTransactionAtItsCommit() throws Exception {
    try (TestSource source = TestSource.loadOrders(server, "");
        MysqlConnection first = server.connect(source.databaseName);
        MysqlConnection second = server.connect(source.databaseName)) {
      first.execute(
          "XA START 'a', X'00ff', 7; UPDATE orders SET amount = 11 WHERE id = 1; XA END 'a', X'00ff', 7; XA PREPARE 'a', X'00ff', 7");
      source.execute(
          "FLUSH BINARY LOGS; UPDATE items SET quantity = 1 WHERE id = 1; XA START 'c'; INSERT INTO items VALUES (9, 9, 9); XA END 'c'; XA COMMIT 'c' ONE PHASE");
      second.execute("XA START 'b'; DELETE FROM orders WHERE id = 2; XA END 'b'; XA PREPARE 'b'");
      source.assertMirrorEqualsOrders();
      source.resume();
      second.execute("XA ROLLBACK 'b'");
      source.assertMirrorEqualsOrders();
      source.resume();
      first.execute("XA COMMIT 'a', X'00ff', 7");
      assertThat(source.readMirror()).contains("1|11", "2|20", "9|9|9");
      source.resume();
      source.assertMirrorEqualsOrders();

      first.execute("XA START 'd'; UPDATE orders SET amount = 12; XA END 'd'; XA PREPARE 'd'");
      source.load();
      source.assertMirrorEqualsOrders();
      first.execute("XA COMMIT 'd'");
      source.assertDiscontinuity("prepared before capture began");
      source.assertMirrorEqualsOrders();
    }
  }

  @Test
  void keepsKeysApartThatACollationEquates() {
    try (TestSource source =
        new TestSource(
            server,
            """
            CREATE TABLE orders (id varchar(9) CHARACTER SET latin1 COLLATE latin1_german2_ci PRIMARY KEY, amount int);
            CREATE TABLE items (id varchar(9) CHARACTER SET latin1 COLLATE latin1_german2_ci, kind enum('z', 'a', 'm'), PRIMARY KEY (kind, id));
            INSERT INTO orders VALUES ('a', 1), ('ü', 2);
            INSERT INTO items SELECT concat(elt(1 + n % 3, 'ä', 'B', 'c'), n), k FROM (SELECT 1 k UNION SELECT 2 UNION SELECT 3) kinds,
            """
                + NUMBERS,
            "identity: {id: VARCHAR}, fields: {amount: INTEGER}, collections: {items: {kind: VARCHAR}}",
            "")) {
      source.load();
      source.execute("UPDATE orders SET id = 'A ' WHERE id = 'a'");
      assertThat(source.readMirror().stream().sorted().toList())
          .isEqualTo(
              server
                  .queryLines(source.databaseName, "SELECT * FROM orders; SELECT * FROM items")
                  .stream()
                  .sorted()
                  .toList());
      List<DocumentId> ids = new ArrayList<>();
      source
          .getStream()
          .readRows(
              0,
              IdList.copyOf(List.of(DocumentId.of("a"), DocumentId.of("ü"), DocumentId.of("😀'"))),
              (key, _) -> ids.add(key.id()));
      assertThat(ids).containsExactly(DocumentId.of("ü"));
    }
  }
}
