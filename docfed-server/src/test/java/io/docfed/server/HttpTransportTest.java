package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpTransportTest extends ClusterTestBase {
  private static final String CLOSE = "Connection: close\r\n";
  private static final String GET_LARGE_ORDER =
      formatRequest("GET /v1/documents/orders/" + TestCluster.LARGE_ORDER_ID, CLOSE, "");
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";

  private static Socket send(ClientServer server, String request) throws IOException {
    Socket socket = connect(server.getHttpPort());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static String readToEnd(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void answersPipelinedRequestsInOrderAfterARefusedBody() throws IOException {
    String requests =
        formatRequest("GET /v1/documents/orders/1", "", "")
            + formatRequest("POST /v1/query", "", "{\"sql\": \"x\"}")
                .replace(TestCluster.ADMIN_TOKEN, "wrong")
            + formatRequest("GET /v1/documents/orders/2", CLOSE, "");
    assertThat(readToEnd(send(cluster.server, requests)))
        .containsSubsequence("\"order_id\":1,", "401 Unauthorized", "\"order_id\":2,");
  }

  @Test
  void sendsContinueOnlyIfTheBodyWouldBeAccepted() throws IOException {
    String request = formatRequest("POST /v1/query", "Expect: 100-continue\r\n" + CLOSE, "{}");
    assertThat(readToEnd(send(cluster.server, request)))
        .containsSubsequence("100 Continue", "400 Bad Request");
    assertThat(readToEnd(send(cluster.server, request.replace("Length: 2", "Length: 99999999"))))
        .startsWith("HTTP/1.1 413");
  }

  private static void sendZeros(Socket socket, int mebibyteCount) throws IOException {
    byte[] mebibyte = new byte[1 << 20];
    for (int i = 0; i < mebibyteCount; i++) {
      socket.getOutputStream().write(mebibyte);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, Connection: close, 32, 401",
    "true, Connection: close, 32, 413",
    "true, Expect: 100-continue, 32, 413",
    "true, malformed header, 32, 400",
    "true, Connection: keep-alive, 300, 413"
  })
  void refusalReachesAClientThatSendsItsWholeBodyFirst(
      boolean hasValidToken, String header, int mebibyteCount, int expectedStatus)
      throws IOException {
    String head =
        formatRequest("POST /v1/query", header + "\r\n", "")
            .replace("Length: 0", "Length: " + (mebibyteCount << 20));
    Socket socket =
        send(cluster.server, hasValidToken ? head : head.replace(TestCluster.ADMIN_TOKEN, "wrong"));
    await().until(() -> socket.getInputStream().available() > 0);
    sendZeros(socket, mebibyteCount);
    assertThat(readToEnd(socket)).startsWith("HTTP/1.1 " + expectedStatus).endsWith("}");
  }

  @Test
  void fatalErrorReachesAPostgresClientThatIsStillSending() throws IOException {
    Socket socket = connect(cluster.server.getPostgresPort());
    socket.getOutputStream().write(new byte[Integer.BYTES]);
    await().until(() -> socket.getInputStream().available() > 0);
    sendZeros(socket, 32);
    assertThat(readToEnd(socket)).contains("FATAL", "the message length 0");
  }

  @Test
  void refusesMalformedAndOversizedHeads() throws IOException {
    assertThat(readToEnd(send(cluster.server, "NONSENSE\r\n\r\n"))).startsWith("HTTP/1.1 400");
    assertThat(readToEnd(send(cluster.server, formatRequest("GET /" + "x".repeat(9000), "", ""))))
        .startsWith("HTTP/1.1 413");
    assertThat(readToEnd(send(cluster.server, formatRequest("GET /v1/amendments/%zz", CLOSE, ""))))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void slowReadersHoldBoundedMemoryAndNoSlot() throws IOException {
    ClientServer server = cluster.startServer("{interactive_slots: 1, bulk_slots: 1}");
    ApiClient client = new ApiClient(server, TestCluster.ADMIN_TOKEN);
    List<Socket> readers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      readers.add(send(server, GET_LARGE_ORDER));
      assertThat(readers.getLast().getInputStream().read()).isEqualTo('H');
    }
    await()
        .until(
            () ->
                client.readMetric("docfed_lane_running{lane=\"interactive\"}")
                        + client.readMetric("docfed_lane_running{lane=\"bulk\"}")
                    == 0);
    assertThat(client.get("/v1/queries").getOk().path("queries")).hasSize(3);
    assertThat(client.readMetric("docfed_reserved_memory_bytes")).isBetween(1.0, 3.0 * (10 << 20));
    assertThat(client.search().listOrderIds()).isEqualTo(TestCluster.SEARCH_RESULT);
    for (Socket reader : readers) {
      assertThat(readToEnd(reader).endsWith(LAST_CHUNK)).isTrue();
    }
  }

  @Test
  void abortsStreamedAnswerOfRevokedOrRestrictedUserOnly() throws IOException {
    List<Socket> readers = new ArrayList<>();
    for (String user : List.of("kept", "deleted", "restricted")) {
      String token = cluster.createUser(user, "{\"role\": \"analyst\"}");
      readers.add(send(cluster.server, GET_LARGE_ORDER.replace(TestCluster.ADMIN_TOKEN, token)));
      assertThat(readers.getLast().getInputStream().read()).isEqualTo('H');
    }
    admin.send("DELETE", "/v1/users/deleted", "").getOk();
    cluster.createUser("restricted", "{\"role\": \"analyst\", \"row_filter\": \"FALSE\"}");
    await().until(() -> admin.get("/v1/queries").getOk().path("queries").size() == 1);
    assertThat(readToEnd(readers.get(0)).endsWith(LAST_CHUNK)).isTrue();
    assertThat(readToEnd(readers.get(1)).endsWith(LAST_CHUNK)).isFalse();
    assertThat(readToEnd(readers.get(2)).endsWith(LAST_CHUNK)).isFalse();
  }

  @Test
  void aFailureAfterTheFirstByteAbortsTheConnection() throws IOException {
    Socket reader =
        send(
            cluster.server,
            formatRequest("POST /v1/query", "", "{\"sql\": \"SELECT * FROM orders\"}"));
    assertThat(new String(reader.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 200");
    cluster.faults.fail("warehouse");
    String remainder = readToEnd(reader);
    assertThat(remainder.endsWith(LAST_CHUNK) || remainder.contains("\"complete\"")).isFalse();
  }

  @Test
  void aFailureResetsAConnectionWhoseEndDelimitsTheBody() throws IOException {
    String request = GET_LARGE_ORDER.replace("HTTP/1.1", "HTTP/1.0");
    Socket reader = send(cluster.server, request);
    assertThat(new String(reader.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 200");
    cluster.faults.fail("warehouse");
    assertThatThrownBy(() -> readToEnd(reader)).isInstanceOf(SocketException.class);

    cluster.faults.clearFaults();
    assertThat(readToEnd(send(cluster.server, request)).endsWith("}")).isTrue();
  }

  @Test
  void aDisconnectCancelsTheSubqueries() throws IOException {
    cluster.faults.blockSource("warehouse");
    try (Socket _ = send(cluster.server, GET_LARGE_ORDER)) {
      await().until(() -> cluster.faults.getBlockedCallCount() > 0);
    }
    await().untilAsserted(() -> assertThat(cluster.faults.getBlockedCallCount()).isZero());
  }

  @Test
  void aTimeoutCancelsTheSubqueries() {
    cluster.faults.blockSource("warehouse");
    admin
        .query("SELECT * FROM orders", "timeout_ms", 200)
        .assertError(ErrorCode.TIMEOUT, "timeout");
    await().untilAsserted(() -> assertThat(cluster.faults.getBlockedCallCount()).isZero());
  }

  @Test
  void onlyItsOwnerOrAnAdministratorSeesAndCancelsAQuery() {
    ApiClient owner =
        new ApiClient(cluster.server, cluster.createUser("owner", "{\"role\": \"analyst\"}"));
    ApiClient otherUser =
        new ApiClient(cluster.server, cluster.createUser("stranger", "{\"role\": \"officer\"}"));
    cluster.faults.blockSource("quality");
    CompletableFuture<ApiClient.Answer> answer = owner.searchInBackground();
    await().until(() -> cluster.faults.getBlockedCallCount() > 0);
    JsonNode query = admin.get("/v1/queries").getOk().at("/queries/0");
    assertThat(query.path("text").asText()).isEqualTo(TestCluster.SEARCH);
    String path = "/v1/queries/" + query.path("query_id").asText();
    assertThat(otherUser.get("/v1/queries").getOk().path("queries")).isEmpty();
    otherUser.send("DELETE", path, "").assertError(ErrorCode.NOT_FOUND, "");
    owner.send("DELETE", path, "").getOk();
    answer.join().assertError(ErrorCode.TIMEOUT, "cancelled");
  }

  @Test
  void refusesWithRetryAfterOnceSlowReadersExhaustTheirMemoryShare() throws IOException {
    ClientServer server = cluster.startServer("{memory_budget_mib: 32}");
    List<Socket> readers = new ArrayList<>();
    while (readers.isEmpty()
        || new String(readers.getLast().getInputStream().readNBytes(12), UTF_8).endsWith("200")) {
      assertThat(readers).hasSizeLessThan(40);
      readers.add(send(server, GET_LARGE_ORDER));
    }
    assertThat(readToEnd(readers.getLast()))
        .contains("Too Many Requests", "retry-after: 1", "OVERLOADED");
    ApiClient officer =
        new ApiClient(server, cluster.createUser("officer", "{\"role\": \"officer\"}"));
    officer
        .post(
            "/v1/amendments",
            "{\"amendment_id\": \"x\", \"type\": \"orders\", \"id\": 50, \"set\": {\"urgent\": true}}")
        .getOk();
    assertThat(officer.search().listOrderIds()).isEqualTo(TestCluster.SEARCH_RESULT);
    for (Socket reader : readers) {
      reader.close();
    }
  }

  @Test
  void servesThousandsOfOpenConnections() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 4000; i++) {
      sockets.add(send(cluster.server, formatRequest("GET /v1/me", "", "")));
    }
    for (Socket socket : sockets) {
      socket.getOutputStream().write(formatRequest("GET /health", CLOSE, "").getBytes(UTF_8));
      assertThat(readToEnd(socket)).containsSubsequence("administrator", "ready");
    }
  }

  @Test
  void drainingFinishesTheRunningRequests() throws IOException {
    ClientServer server = cluster.startServer("{}");
    Socket idle = send(server, "");
    Socket reader = send(server, GET_LARGE_ORDER);
    assertThat(reader.getInputStream().read()).isEqualTo('H');
    CompletableFuture<Void> stopped =
        CompletableFuture.runAsync(server::close, Thread::startVirtualThread);
    await().until(() -> !server.isHealthy());
    idle.getOutputStream()
        .write(formatRequest("GET /v1/documents/orders/1", "", "").getBytes(UTF_8));
    assertThat(readToEnd(idle)).contains("200 OK", "connection: close");
    assertThat(readToEnd(reader).endsWith(LAST_CHUNK)).isTrue();
    stopped.join();
  }
}
