package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's views, defaults and triggers compute the same values for docfed as for the owner. */
class SessionSettingsTest extends ReadOnlyFixture {
  @TempDir Path directory;

  private static TestSource createView(String expression) {
    return new TestSource(
        SERVER,
        """
        CREATE TABLE sales AS SELECT 1 AS id, timestamptz '2026-06-30 22:30Z' AS created,
          '01/02/2026' AS typed, 0.1::float8 + 0.2 AS weight, '{NULL}' AS tags;
        CREATE FUNCTION get_escaped() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN '\\101'; END $$;
        CREATE VIEW orders AS SELECT id, (%s)::text AS v, created FROM sales"""
            .formatted(expression),
        "identity: {id: BIGINT}, fields: {v: 'VARCHAR?', created: TIMESTAMP}",
        "SELECT id, v, created FROM orders");
  }

  /** Returns the name of a new role that can log in, and owns the relation orders. */
  private static String createOwner(TestSource source) {
    String role = "owner_" + source.database;
    source.execute(
        "CREATE ROLE %s LOGIN SUPERUSER; ALTER TABLE orders OWNER TO %s".formatted(role, role));
    return role;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TimeZone = 'Europe/Amsterdam'     | created::date            | 2026-07-01
          DateStyle = 'ISO, DMY'            | typed::date              | 2026-02-01
          DateStyle = 'German'              | created                  | 01.07.2026 04:15:00 +0545
          DateStyle = 'SQL, DMY'            | typed::date              | 01/02/2026
          extra_float_digits = 0            | weight                   | 0.3
          array_nulls = off                 | (tags::text[])[1]        | NULL
          standard_conforming_strings = off | get_escaped()            | A
          quote_all_identifiers = on        | quote_ident('a')         | "a"
          """)
  void viewHasTheSettingsOfItsDatabaseOrOwner(String setting, String expression, String expected) {
    for (boolean isOwnerSetting : List.of(false, true)) {
      TestSource source = createView(expression);
      source.execute(
          (isOwnerSetting
                  ? "ALTER ROLE " + createOwner(source)
                  : "ALTER DATABASE " + source.database)
              + " SET "
              + setting);
      try (Store store = source.openReadOnly("")) {
        assertThat(source.readValues(store, "v")).containsExactly(expected);
        assertThat(source.readValues(store, "created")).containsExactly("2026-06-30T22:30");
      }
    }
  }

  @Test
  void settingOfTheSessionsRoleOverridesTheOwners() {
    TestSource source = createView("created::time");
    source.execute(
        "ALTER ROLE %s SET TimeZone = 'Asia/Tokyo'; ALTER ROLE postgres IN DATABASE %s SET TimeZone = 'Europe/Paris'"
            .formatted(createOwner(source), source.database));
    try (Store store = source.openReadOnly("")) {
      assertThat(source.readValues(store, "v")).containsExactly("00:30:00");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=disable",
        "sslmode=verify-full&channelBinding=require&sslrootcert=CERTIFICATE",
        "sslmode=verify-ca&sslfactory=org.postgresql.ssl.NonValidatingFactory"
      })
  void viewHasTheServersTimeZone(String parameters) throws Exception {
    Path certificate = enableTls();
    TestSource source = createView("created::time");
    String url =
        SERVER.get().getUrl(source.database)
            + "?"
            + parameters.replace("CERTIFICATE", certificate.toString());
    try (Store store = source.openReadOnly("url: '" + url + "'")) {
      assertThat(source.readValues(store, "v")).containsExactly("04:15:00");
    }
  }

  /** Restarts the server with a self-signed certificate, and returns its file. */
  private Path enableTls() throws Exception {
    Path certificate = SERVER.get().getDataDirectory().resolve("server.crt");
    if (Files.exists(certificate)) {
      return certificate;
    }
    Path keyFile = directory.resolve("keys.p12");
    String command =
        "%s/bin/keytool|-genkeypair|-alias|server|-keyalg|EC|-dname|CN=test|-ext|san=ip:127.0.0.1|-storepass|secret|-keystore|%s"
            .formatted(System.getProperty("java.home"), keyFile);
    assertThat(new ProcessBuilder(command.split("\\|")).start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyStore keys = KeyStore.getInstance(keyFile.toFile(), password);
    writePem(certificate, "CERTIFICATE", keys.getCertificate("server").getEncoded());
    writePem(
        certificate.resolveSibling("server.key"),
        "PRIVATE KEY",
        keys.getKey("server", password).getEncoded());
    SERVER.execute("postgres", "ALTER SYSTEM SET ssl = on");
    SERVER.get().close();
    SERVER.get().start();
    return certificate;
  }

  private static void writePem(Path file, String label, byte[] content) throws Exception {
    String text =
        Base64.getMimeEncoder(64, "\n".getBytes(StandardCharsets.UTF_8)).encodeToString(content);
    Files.writeString(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, text, label));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Files.setOwner(file, Files.getOwner(SERVER.get().getDataDirectory()));
  }

  @Test
  void defaultsAndTriggersHaveTheOwnersTimeZoneAndSearchPath() {
    TestSource source =
        new TestSource(
            SERVER,
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, created timestamptz, note text,
              zone text DEFAULT current_setting('TimeZone'));
            CREATE TABLE audit (entry text);
            CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN INSERT INTO audit VALUES (concat_ws(' ', NEW.created::date, NEW.zone, NEW.note)); RETURN NULL; END $$;
            CREATE TRIGGER write_audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION write_audit()""",
            "identity: {id: BIGINT}, fields: {created: TIMESTAMP, note: 'VARCHAR?'}",
            "SELECT id, created, note FROM orders");
    String owner = createOwner(source);
    source.execute(
        """
        CREATE SCHEMA OWNER_NAME; CREATE TABLE OWNER_NAME.audit (entry text);
        ALTER ROLE OWNER_NAME SET TimeZone = 'Europe/Amsterdam'; ALTER ROLE OWNER_NAME SET DateStyle = 'German';
        ALTER ROLE OWNER_NAME SET array_nulls = off"""
            .replace("OWNER_NAME", owner));
    Row row = Row.of(5L, source.parseValue("created", "2026-06-30T22:30:00Z"), null);
    try (Store store = source.openManaged("", directory)) {
      store.write(
          createWrite(
              5, new DocumentChange(DocumentId.of(1), List.of(new RowChange(0, null, row)))));
    }
    assertThat(SERVER.queryStrings(source.database, "TABLE " + owner + ".audit"))
        .containsExactly("01.07.2026 Europe/Amsterdam");
  }

  @Test
  void ownersSearchPathDoesNotHideAMappedTable() {
    TestSource source = createSource("text", "VARCHAR", "'public'");
    String owner = createOwner(source);
    source.execute(
        "CREATE SCHEMA %s; CREATE TABLE %s.orders AS SELECT 1 AS id, 'other' AS v"
            .formatted(owner, owner));
    try (Store store = source.openReadOnly("")) {
      assertThat(source.readValues(store, "v")).containsExactly("public");
    }
  }

  /** Has random values of every magnitude that the field holds, and the powers of two. */
  @ParameterizedTest
  @CsvSource({"real, 6, 11", "real, 15, 0", "double precision, 0, 17", "double precision, 17, 0"})
  void floatsHaveTheirFullDigitsUnderAnyExtraFloatDigits(String type, int maxExponent, int scale) {
    TestSource source =
        new TestSource(
            SERVER,
            """
            SELECT setseed(0);
            CREATE TABLE orders AS SELECT (row_number() OVER ())::int AS id, v FROM (
              SELECT ((random() - 0.5) * 10 ^ (%1$d * random()))::%2$s FROM generate_series(1, 900)
              UNION ALL SELECT (2::float8 ^ i)::%2$s FROM generate_series(-40, 56) i) t(v)
            WHERE abs(v) < 10 ^ (18 - %3$d) AND min_scale(v::text::numeric) <= %3$d"""
                .formatted(maxExponent, type, scale),
            "identity: {id: BIGINT}, fields: {v: 'DECIMAL(18,%d)'}".formatted(scale),
            "SELECT id, v FROM orders");
    String url = SERVER.get().getUrl(source.database) + "?options=--extra_float_digits%3D-3";
    try (Store store = source.openReadOnly("");
        Store roundingStore = source.openReadOnly("url: '" + url + "'")) {
      assertThat(source.readValues(roundingStore, "v").stream().map(BigDecimal::new))
          .hasSizeGreaterThan(50)
          .containsExactlyElementsOf(
              source.readValues(store, "v").stream().map(BigDecimal::new).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"idle_session_timeout", "transaction_timeout"})
  void writerOutlastsTheRolesTimeouts(String name) {
    TestSource source = createSource("text", "VARCHAR", "'a'");
    assumeFalse(
        SERVER
            .queryStrings(
                source.database, "SELECT name FROM pg_settings WHERE name = '" + name + "'")
            .isEmpty());
    source.execute(
        """
        ALTER DATABASE %s SET %s = '1h'; CREATE TABLE seen (setting text);
        CREATE FUNCTION record_setting() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO seen VALUES (current_setting('%s')); RETURN NULL; END $$;
        CREATE TRIGGER record_setting AFTER INSERT ON orders EXECUTE FUNCTION record_setting()"""
            .formatted(source.database, name, name));
    try (Store store = source.openManaged("", directory)) {
      store.write(
          createWrite(
              5,
              new DocumentChange(
                  DocumentId.of(2), List.of(new RowChange(0, null, Row.of(5L, "b"))))));
    }
    assertThat(SERVER.queryStrings(source.database, "TABLE seen")).containsExactly("0");
  }
}
