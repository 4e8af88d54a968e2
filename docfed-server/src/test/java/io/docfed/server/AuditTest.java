package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest extends ClusterTestBase {
  /** Two such statements fill a file of 1 MiB. */
  private static final String LONG_SQL =
      "/* " + "x".repeat(600_000) + " */ SELECT count(*) AS audited_tail FROM orders";

  @Test
  void writesRecordBeforeAnswerAndNeverTruncatesItsText() throws IOException {
    Path file = cluster.getMediatorDirectory(0).resolve("audit/audit.jsonl");
    for (int i = 0; i < 20; i++) {
      String queryId = getQueryId(admin.search());
      assertThat(Files.readString(file)).contains(queryId);
    }
    runLongQuery(admin).getOk();
    assertThat(Files.readString(file).contains("audited_tail")).isTrue();
  }

  @Test
  void writesRefusalRecordBeforeRefusal() throws IOException {
    String analystToken = cluster.createUser("refused", "{\"role\": \"analyst\"}");
    for (int i = 0; i < 10; i++) {
      for (String token : List.of("", "wrong", analystToken)) {
        assertThat(readFirstRecord(new ApiClient(cluster.server, token).get("/v1/users")))
            .contains(token.equals(analystToken) ? "FORBIDDEN" : "UNAUTHENTICATED");
      }
    }
    assertThat(
            readFirstRecord(
                new ApiClient(cluster.server, "").get("/v1/documents/orders/" + "1".repeat(3000))))
        .hasSizeLessThan(600);
  }

  @Test
  void sendsNoRefusalUnlessRecordIsSynced() throws IOException {
    Path audit = Files.createDirectories(cluster.getNextMediatorDirectory().resolve("audit"));
    Files.createSymbolicLink(audit.resolve("audit.jsonl"), Path.of("/dev/null"));
    ClientServer server = cluster.startServer("{}");

    new ApiClient(server, "wrong")
        .search()
        .assertError(ErrorCode.AUDIT_LOG_UNAVAILABLE, "audit log");
    try (Socket socket = connect(server.getPostgresPort())) {
      sendMessage(socket, "", "\0\3\0\0\0");
      sendMessage(socket, "p", "wrong\0");
      assertThat(readUntil(socket, "cannot write its audit log")).contains("58030");
    }
  }

  @Test
  void auditsRevokedTokenOfOpenPostgresSession() throws IOException, SQLException {
    String token = cluster.createUser("deleted", "{\"role\": \"analyst\"}");
    try (Connection connection = cluster.connectJdbc(token, "")) {
      admin.send("DELETE", "/v1/users/deleted", "").getOk();
      assertThatThrownBy(() -> connection.createStatement().execute("SELECT 1"))
          .hasMessageContaining("revoked");
    }
    assertThat(
            readLines(cluster.getMediatorDirectory(0).resolve("audit")).stream()
                .anyMatch(line -> line.contains("\"login\"") && line.contains("UNAUTHENTICATED")))
        .isTrue();
  }

  @Test
  void startedRecordNamesSnapshotAmendmentAndToken() throws IOException {
    ApiClient.Answer search = admin.search();
    assertThat(readFirstRecord(search))
        .contains("STARTED", "\"snapshot\":" + search.getOk().path("snapshot"));

    String amendment =
        "{\"amendment_id\": \"named\", \"type\": \"orders\", \"id\": 77, \"drop\": true}";
    assertThat(readFirstRecord(admin.post("/v1/amendment-previews", amendment)))
        .contains("STARTED", "[\"named\",\"77\"]");
    assertThat(readFirstRecord(admin.post("/v1/amendments", amendment)))
        .contains("STARTED", "[\"named\",\"77\"]");

    admin.send("PUT", "/v1/users/holder", "{\"role\": \"analyst\"}").getOk();
    ApiClient.Answer token = admin.post("/v1/tokens", "{\"user\": \"holder\"}");
    assertThat(readFirstRecord(token)).contains("STARTED", token.getOk().path("token_id").asText());
  }

  @Test
  void largeStatementsOfOneUserGetNoRequestRefused() throws Exception {
    // JSON escapes these characters, so each record takes 6 MB.
    String sql = "SELECT 1 /*" + "\1".repeat(990_000) + "*/\0";
    int connectionCount = 24;
    ClientServer server = cluster.startServer("{interactive_slots: 32}");
    CyclicBarrier barrier = new CyclicBarrier(connectionCount);
    List<Future<String>> answers = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < connectionCount; i++) {
        answers.add(
            threads.submit(
                () -> {
                  try (Socket socket = connect(server.getPostgresPort())) {
                    sendMessage(socket, "", "\0\3\0\0\0");
                    sendMessage(socket, "p", TestCluster.ADMIN_TOKEN + "\0");
                    String login = readUntil(socket, "Z\0\0\0\5");
                    barrier.await();
                    sendMessage(socket, "Q", sql);
                    return login + readUntil(socket, "Z\0\0\0\5");
                  }
                }));
      }
    }
    for (Future<String> answer : answers) {
      assertThat(answer.get()).contains("SELECT 1");
    }
  }

  @Test
  void startedRecordNamesStatementOfNextPageAndParametersOfCatalogQuery()
      throws IOException, SQLException {
    String cursor =
        admin
            .query("SELECT customer FROM orders", "page_size", 1)
            .getOk()
            .path("next_cursor")
            .asText();
    assertThat(readFirstRecord(admin.post("/v1/query", "{\"cursor\": \"" + cursor + "\"}")))
        .contains("SELECT customer FROM orders");
    try (Connection connection = cluster.connectJdbc(TestCluster.ADMIN_TOKEN, "");
        PreparedStatement statement =
            connection.prepareStatement("SELECT oid FROM pg_class WHERE relname = ?")) {
      statement.setString(1, "audited_parameter");
      statement.execute();
    }
    assertThat(
            readLines(cluster.getMediatorDirectory(0).resolve("audit")).stream()
                .anyMatch(line -> line.contains("audited_parameter")))
        .isTrue();
  }

  @Test
  void writesOutcomeOfChangeBeforeAnswer() throws IOException {
    Path file = cluster.getNextMediatorDirectory().resolve("audit/audit.jsonl");
    ApiClient client = new ApiClient(cluster.startServer("{}"), TestCluster.ADMIN_TOKEN);
    for (int i = 1; i <= 5; i++) {
      String amendment =
          "{\"amendment_id\": \"outcome-%d\", \"type\": \"orders\", \"id\": 78, \"set\": {\"total\": %d}}";
      client.post("/v1/amendments", amendment.formatted(i, i)).getOk();
      assertThat(Files.readAllLines(file)).hasSize(4 * i - 2).last().asString().contains("\"OK\"");
      client.send("PUT", "/v1/users/outcome", "{\"role\": \"analyst\"}").getOk();
      assertThat(Files.readAllLines(file)).hasSize(4 * i).last().asString().contains("\"OK\"");
    }
  }

  private static String readFirstRecord(ApiClient.Answer answer) throws IOException {
    String queryId = answer.headers().firstValue("docfed-query-id").orElseThrow();
    return readLines(cluster.getMediatorDirectory(0).resolve("audit")).stream()
        .filter(line -> line.contains(queryId))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void keepsEveryRecordAcrossRotationsAndTornLine() throws IOException {
    Path audit = Files.createDirectories(cluster.getNextMediatorDirectory().resolve("audit"));
    Files.writeString(audit.resolve("audit.jsonl"), "{\"torn");
    ClientServer server = cluster.startServer("{audit_max_mib: 1}");
    ApiClient client = new ApiClient(server, TestCluster.ADMIN_TOKEN);
    List<String> queryIds = new ArrayList<>();
    while (listFiles(audit).size() < 3) {
      queryIds.add(getQueryId(runLongQuery(client)));
    }
    await()
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              List<String> lines = readLines(audit);
              assertThat(lines.getFirst()).isEqualTo("{\"torn");
              assertThat(lines.size()).isEqualTo(1 + 2 * queryIds.size());
              for (String queryId : queryIds) {
                assertThat(lines.stream().filter(line -> line.contains(queryId)).count())
                    .isEqualTo(2);
              }
            });
  }

  @Test
  void refusesRequestsWhileLogIsNotWritable() throws IOException {
    Path audit = cluster.getNextMediatorDirectory().resolve("audit");
    ApiClient client =
        new ApiClient(cluster.startServer("{audit_max_mib: 1}"), TestCluster.ADMIN_TOKEN);
    // The next rotation fails, because the directory has become a file.
    Files.move(audit, audit.resolveSibling("moved"));
    Files.createFile(audit);
    await().until(() -> runLongQuery(client).status() != 200);

    client.search().assertError(ErrorCode.AUDIT_LOG_UNAVAILABLE, "audit log");
    client.get("/v1/documents/orders/1").assertError(ErrorCode.AUDIT_LOG_UNAVAILABLE, "audit log");
    client.get("/v1/users").assertError(ErrorCode.AUDIT_LOG_UNAVAILABLE, "audit log");
    client
        .post(
            "/v1/amendments",
            "{\"amendment_id\": \"a\", \"type\": \"orders\", \"id\": 1, \"drop\": true}")
        .assertError(ErrorCode.OVERLOADED, "audit log");
    assertThat(client.get("/health").status()).isEqualTo(503);

    Files.delete(audit);
    await().until(() -> client.get("/health").status() == 200);
    client.get("/v1/documents/orders/1").getOk();
    assertThat(readLines(audit).stream().anyMatch(line -> line.contains("AUDIT_LOG_UNAVAILABLE")))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST | /v1/query | {"sql": "SELECT * FROM orders LIMIT 1"}
          GET | /v1/documents/orders/1000 | ''
          GET | /v1/documents/orders/404404 | ''
          GET | /v1/documents/orders/1/history | ''
          POST | /v1/amendment-previews | {"type": "orders", "id": 1, "drop": true}
          POST | /v1/amendments | {"amendment_id": "b", "type": "orders", "id": 1, "drop": true}
          POST | /v1/imports | {"order_id": 777, "region": "N", "customer": "c", "total": 1, "placed_at": "2026-01-01T00:00:00Z", "urgent": true}
          PUT | /v1/users/unaudited | {"role": "analyst"}
          POST | /v1/tokens | {"user": "existing"}
          DELETE | /v1/users/existing | ''
          """)
  void neitherAnswersNorChangesAnythingUnlessRecordIsSynced(String method, String path, String body)
      throws IOException {
    admin.send("PUT", "/v1/users/existing", "{\"role\": \"analyst\"}").getOk();
    List<JsonNode> before = readState();
    Path audit = Files.createDirectories(cluster.getNextMediatorDirectory().resolve("audit"));
    // Writes to this device succeed, and syncs fail.
    Files.createSymbolicLink(audit.resolve("audit.jsonl"), Path.of("/dev/null"));
    ApiClient client = new ApiClient(cluster.startServer("{}"), TestCluster.ADMIN_TOKEN);

    client
        .send(method, path, body)
        .assertError(
            path.equals("/v1/amendments") ? ErrorCode.OVERLOADED : ErrorCode.AUDIT_LOG_UNAVAILABLE,
            "audit log");
    assertThat(readState()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, TestCluster.LARGE_ORDER_LINE_COUNT})
  void sendsNoPostgresRowUnlessRecordIsSynced(int rowCount) throws IOException {
    Path audit = cluster.getNextMediatorDirectory().resolve("audit");
    try (Socket socket = connect(cluster.startServer("{audit_max_mib: 1}").getPostgresPort())) {
      sendMessage(socket, "", "\0\3\0\0\0");
      sendMessage(socket, "p", TestCluster.ADMIN_TOKEN + "\0");
      // Open cursors fill the file and have no end records, so the next query causes the rotation.
      sendMessage(socket, "Q", "BEGIN\0");
      String sql = "SELECT /* " + "x".repeat(600_000) + " */ order_id FROM orders";
      sendMessage(socket, "Q", "DECLARE a CURSOR FOR " + sql + "; FETCH 1 FROM a\0");
      sendMessage(socket, "Q", "DECLARE b CURSOR FOR " + sql + "; FETCH 2 FROM b\0");
      assertThat(readUntil(socket, "FETCH 2")).contains("FETCH 1");
      Files.move(audit, audit.resolveSibling("moved"));
      Files.createFile(audit);

      sendMessage(socket, "Q", "SELECT product FROM lines LIMIT " + rowCount + "\0");
      assertThat(readUntil(socket, "cannot write its audit log")).doesNotContain("product number");
    }
  }

  private static void sendMessage(Socket socket, String type, String content) throws IOException {
    socket
        .getOutputStream()
        .write(
            Bytes.concat(
                type.getBytes(UTF_8),
                Ints.toByteArray(4 + content.length()),
                content.getBytes(UTF_8)));
  }

  private static String readUntil(Socket socket, String expected) throws IOException {
    StringBuilder received = new StringBuilder();
    while (received.indexOf(expected) < 0) {
      int value = socket.getInputStream().read();
      assertThat(value).as("after %s", received).isNotNegative();
      assertThat(received.append((char) value)).hasSizeLessThan(4096);
    }
    return received.toString();
  }

  private static List<JsonNode> readState() {
    return List.of(
        admin.search().getOk().path("snapshot"),
        admin.get("/v1/users").getOk(),
        admin.get("/v1/tokens").getOk());
  }

  private static ApiClient.Answer runLongQuery(ApiClient client) {
    return client.post("/v1/query", "{\"sql\": \"" + LONG_SQL + "\"}");
  }

  private static String getQueryId(ApiClient.Answer answer) {
    answer.getOk();
    return answer.headers().firstValue("docfed-query-id").orElseThrow();
  }

  private static List<Path> listFiles(Path audit) throws IOException {
    try (Stream<Path> files = Files.list(audit)) {
      return files.sorted().toList();
    }
  }

  private static List<String> readLines(Path audit) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : listFiles(audit)) {
      try (InputStream raw = Files.newInputStream(file);
          InputStream input = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
        new String(input.readAllBytes(), UTF_8).lines().forEach(lines::add);
      }
    }
    return lines;
  }
}
