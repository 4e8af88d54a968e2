package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.docfed.source.capture.OwnerDatabase;
import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.Endpoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@code config check} demands of a server, an account and the tables. */
class PrerequisitesTest {
  private static final Pattern STATEMENT =
      Pattern.compile("(GRANT|SET GLOBAL|SET PERSIST|ALTER TABLE|CREATE TABLE) [^;\\n]*;");

  /** Returns the options of a new account without privileges. */
  static String createAccount(TestSource source) throws Exception {
    source.execute(
        "CREATE USER %s@'%%' IDENTIFIED BY 'pässword longer than the twenty bytes of a nonce'"
            .formatted(source.databaseName));
    Path file =
        Files.writeString(
            source.server.getDirectory().resolve("password"),
            "pässword longer than the twenty bytes of a nonce\n");
    return "user: %s, password_file: '%s', url: '%s"
        .formatted(source.databaseName, file, source.server.getUrl(source.databaseName));
  }

  /** Runs the statements that one check prints. */
  static void applyPrintedStatements(TestSource source) {
    String message =
        catchThrowable(() -> source.getDatabase().checkPrerequisites(false)).getMessage();
    STATEMENT.matcher(message).results().map(MatchResult::group).forEach(source::execute);
  }

  @ParameterizedTest
  @EnumSource
  void printedStatementsSufficeForAnUnprivilegedAccount(Product product) throws Exception {
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product), TestSource.ORDER_TABLES, TestSource.ORDER_SCHEMA, "")) {
      source.configure("", createAccount(source) + "'");
      source.execute(
          "ALTER TABLE items DROP PRIMARY KEY, ENGINE = MyISAM; SET GLOBAL binlog_format = MIXED, GLOBAL binlog_row_image = MINIMAL");
      applyPrintedStatements(source);
      applyPrintedStatements(source);
      assertThat(source.getDatabase().checkPrerequisites(true)).isEmpty();
      source.load();
      source.execute("DELETE FROM items WHERE id = 1");
      source.assertMirrorEqualsOrders();
      assertThat(source.getStream().checkRetainedBytes()).isZero();
      assertThat(source.getDatabase().releaseResources()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void newConnectionsUseARotatedPassword(Product product) throws Exception {
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product), TestSource.ORDER_TABLES, TestSource.ORDER_SCHEMA, "")) {
      source.configure("", createAccount(source) + "'");
      applyPrintedStatements(source);
      OwnerDatabase database = source.getDatabase();
      Files.writeString(source.server.getDirectory().resolve("password"), "rotated");
      source.execute("ALTER USER %s@'%%' IDENTIFIED BY 'rotated'".formatted(source.databaseName));
      assertThat(database.checkPrerequisites(false)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void valueCheckShowsAndCountsTheInvalidValuesOfEachField(Product product) throws Exception {
    String rows =
        IntStream.rangeClosed(1, 30)
            .mapToObj("(%d, 9000000000, 1)"::formatted)
            .collect(Collectors.joining(", "));
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product),
            "CREATE TABLE orders (id int PRIMARY KEY, a bigint NOT NULL, b bigint NOT NULL);"
                + " INSERT INTO orders VALUES %s, (31, 1, 8000000000)".formatted(rows),
            "identity: {id: BIGINT}, fields: {a: INTEGER, b: INTEGER}",
            "")) {
      assertThat(source.getDatabase().checkPrerequisites(true))
          .hasSize(22)
          .anyMatch(line -> line.contains("9000000000") && line.endsWith("(in document 1)"))
          .anyMatch(line -> line.startsWith("30 rows"))
          .anyMatch(line -> line.contains("8000000000") && line.endsWith("(in document 31)"))
          .noneMatch(line -> line.contains("shows the data"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void namesEachColumnAndTableThatCannotBeFollowed(Product product) throws Exception {
    try (TestSource source =
        new TestSource(
            TestServer.getShared(product),
            """
            CREATE TABLE orders (id int PRIMARY KEY, a int AS (id + 1), b blob, c varchar(9) CHARACTER SET gbk, d enum('😀'), e datetime, f date);
            CREATE TABLE items (id int, name varchar(99) NOT NULL, UNIQUE (id, name(5)));
            CREATE VIEW notes AS SELECT id, id AS number FROM orders""",
            "identity: {id: BIGINT}, fields: {a: INTEGER, b: VARCHAR, c: VARCHAR, d: VARCHAR, e: TIMESTAMP, f: INTEGER, g: INTEGER},"
                + " collections: {items: {name: VARCHAR}, notes: {number: INTEGER}, tags: {tag: VARCHAR}}",
            "")) {
      assertThatThrownBy(() -> source.getDatabase().checkPrerequisites(false))
          .hasMessageContainingAll(
              "a is virtual",
              "b has the unsupported type blob",
              "character set gbk",
              "d has a label",
              "e has no time zone",
              "f has the type date",
              "has no column g",
              "ADD UNIQUE (`id`, `name`)",
              "`items` allows NULL",
              "`notes` is a view",
              "`tags`");
    }
  }

  @Test
  void refusesASystemVersionedTableThatCascadesToAMappedOne() throws Exception {
    try (TestSource source =
        new TestSource(
            TestServer.getShared(Product.MARIADB),
            TestSource.ORDER_TABLES
                + "CREATE TABLE rates (amount bigint PRIMARY KEY) WITH SYSTEM VERSIONING; INSERT INTO rates VALUES (10), (20);"
                + "ALTER TABLE orders ADD FOREIGN KEY (amount) REFERENCES rates (amount) ON DELETE CASCADE",
            TestSource.ORDER_SCHEMA,
            "")) {
      assertThatThrownBy(source::load).hasMessageContaining("`rates` is system-versioned");
    }
  }

  /** MySQL creates a certificate authority, and a certificate for no host name. */
  @Test
  void verifiesTheServerAsSslmodeDemands() throws Exception {
    TestServer server = TestServer.getShared(Product.MYSQL);
    try (TestSource source =
        new TestSource(server, TestSource.ORDER_TABLES, TestSource.ORDER_SCHEMA, "")) {
      String options = createAccount(source);
      source.execute(
          "ALTER USER %1$s REQUIRE SSL; GRANT ALL ON *.* TO %1$s".formatted(source.databaseName));
      String root = "&sslrootcert=" + server.getDataDirectory().resolve("ca.pem");
      for (String parameters : new String[] {"require", "verify-ca" + root}) {
        source.configure("", options + "?sslmode=" + parameters + "'");
        source.load();
        source.assertMirrorEqualsOrders();
      }
      for (String[] pair :
          new String[][] {
            {"disable", "Access denied"},
            {"verify-ca", "PKIX"},
            {"verify-full" + root, "No subject alternative names"}
          }) {
        source.configure("", options + "?sslmode=" + pair[0] + "'");
        assertThatThrownBy(source::load).hasMessageContaining(pair[1]);
      }
    }
  }

  @Test
  void refusesAnUnsafeOrUnknownUrl() {
    for (String[] pair :
        new String[][] {
          {"mysql://db.invalid/shop", "sslmode"},
          {"mysql://u:secret@127.0.0.1/shop", "no password"},
          {"mysql://127.0.0.1/shop?useSSL=true", "useSSL"},
          {"mysql://127.0.0.1/shop?sslmode=prefer", "verify-full"},
          {"mysql://127.0.0.1", Endpoint.URL_FORM}
        }) {
      assertThatThrownBy(() -> Endpoint.parse(pair[0], "", () -> ""))
          .hasMessageContaining(pair[1])
          .hasMessageNotContaining("secret");
    }
  }
}
