package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A read-only source reads a standby only if the operator has chosen one. */
class StandbyTest extends ReadOnlyFixture {
  /** Has an older state of the same database, and becomes a standby that receives nothing. */
  @RegisterExtension static final TestServer SECOND_SERVER = new TestServer();

  private final TestSource source = createSource("text", "VARCHAR", "'current'");

  @BeforeEach
  void createOlderCopy() throws IOException {
    SECOND_SERVER.execute("postgres", "CREATE DATABASE " + source.database);
    SECOND_SERVER.execute(source.database, "CREATE TABLE orders AS SELECT 1 AS id, 'stale' AS v");
    String role =
        "CREATE ROLE %1$s LOGIN SUPERUSER PASSWORD '%2$s'; ALTER ROLE %1$s SET default_transaction_read_only = on"
            .formatted(source.database, Files.readString(SERVER.get().getPasswordFile()));
    SERVER.execute("postgres", role);
    SECOND_SERVER.execute("postgres", role);
  }

  @AfterEach
  void promoteStandby() throws Exception {
    Files.deleteIfExists(getSignalFile());
    restartSecondServer();
  }

  private static Path getSignalFile() {
    return SECOND_SERVER.get().getDataDirectory().resolve("standby.signal");
  }

  private static void demoteSecondServer() throws Exception {
    Files.createFile(getSignalFile());
    restartSecondServer();
  }

  private static void restartSecondServer() throws Exception {
    SECOND_SERVER.get().close();
    SECOND_SERVER.get().start();
  }

  private String formatOptions(String parameters, TestServer... servers) {
    return "user: %s, url: 'jdbc:postgresql://%s/%s%s'"
        .formatted(
            source.database,
            Stream.of(servers)
                .map(server -> "127.0.0.1:" + server.get().getPort())
                .collect(Collectors.joining(",")),
            source.database,
            parameters);
  }

  private List<String> readValues(String options) {
    try (Store store = source.openReadOnly(options)) {
      return source.readValues(store, "v");
    }
  }

  @Test
  void urlWithSeveralHostsMeansThePrimary() throws Exception {
    demoteSecondServer();
    assertThat(readValues(formatOptions("", SECOND_SERVER, SERVER))).containsExactly("current");
    SERVER.get().close();
    try {
      assertFails(
          () -> readValues(formatOptions("", SERVER, SECOND_SERVER)),
          ErrorCode.SOURCE_UNREACHABLE,
          "shop");
    } finally {
      SERVER.get().start();
    }
  }

  @Test
  void readsAStandbyThatTheUrlChooses() throws Exception {
    demoteSecondServer();
    assertFails(
        () -> readValues(formatOptions("", SECOND_SERVER)),
        ErrorCode.SOURCE_UNREACHABLE,
        "targetServerType=any");
    assertThat(readValues(formatOptions("?targetServerType=any", SECOND_SERVER)))
        .containsExactly("stale");
    assertThat(readValues(formatOptions("?targetServerType=secondary", SECOND_SERVER, SERVER)))
        .containsExactly("stale");
    assertFails(
        () -> checkSource(formatOptions("", SECOND_SERVER)),
        ErrorCode.SOURCE_ERROR,
        "is a standby");
    assertThat(checkSource(formatOptions("?targetServerType=any", SECOND_SERVER)))
        .anyMatch(warning -> warning.contains("is a standby"));
  }

  private List<String> checkSource(String options) {
    return new PostgresStoreProvider()
        .checkSource(source.schema, source.configureShard(true, options), false);
  }

  @Test
  void refusesTwoPrimariesButNotTwoAddressesOfOne() throws Exception {
    for (String parameters :
        List.of("", "?targetServerType=primary", "?targetServerType=preferPrimary")) {
      assertFails(
          () -> readValues(formatOptions(parameters, SECOND_SERVER, SERVER)),
          ErrorCode.SOURCE_UNREACHABLE,
          "are all primaries");
    }
    assertThat(readValues(formatOptions("", SERVER, SERVER))).containsExactly("current");
  }

  @Test
  void connectsToThePrimaryAfterAHostThatNeverAnswers() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket first = new Socket();
        Socket second = new Socket()) {
      // Linux drops each SYN once a listener's backlog is full, as a dead machine does.
      first.connect(silent.getLocalSocketAddress());
      second.connect(silent.getLocalSocketAddress());
      Endpoint endpoint =
          new Endpoint(
              "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
                  .formatted(silent.getLocalPort(), SERVER.get().getPort()),
              LocalPostgres.USER,
              Suppliers.ofInstance(Files.readString(SERVER.get().getPasswordFile())));
      try (Connection connection = endpoint.connect()) {
        assertThat(StandbyGuard.isStandby(connection)).isFalse();
      }
    }
  }

  @Test
  void refusesAPrimaryThatHasBecomeAStandby() throws Exception {
    String options = formatOptions("", SECOND_SERVER);
    try (Store store = source.openReadOnly(options)) {
      demoteSecondServer();
      assertFails(() -> source.readValues(store, "v"), ErrorCode.SOURCE_UNREACHABLE, "shop");
    }
    assertFails(() -> readValues(options), ErrorCode.SOURCE_UNREACHABLE, "is a standby");
    assertThat(readValues(formatOptions("?targetServerType=any", SECOND_SERVER)))
        .containsExactly("stale");
  }
}
