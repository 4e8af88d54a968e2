package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.docfed.model.ErrorCode;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients without a token, and stalled ones, cannot use up memory or disk that others need. */
class AnonymousClientTest extends ClusterTestBase {
  private final List<Socket> sockets = new ArrayList<>();

  private Socket send(int port, byte[] content) throws IOException {
    Socket socket = connect(port);
    socket.setSoTimeout(30_000);
    sockets.add(socket);
    socket.getOutputStream().write(content);
    return socket;
  }

  private Socket sendHttp(String content) throws IOException {
    return send(cluster.server.getHttpPort(), content.getBytes(UTF_8));
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8);
  }

  private static boolean isClosedByServer(Socket socket) throws IOException {
    socket.setSoTimeout(1);
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException _) {
      return false;
    } catch (SocketException _) {
      return true;
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void limitsTheCountOfHeadersAndStartupParameters() throws IOException {
    String requestLine = "GET /openapi.yaml HTTP/1.1\r\n";
    assertThat(readStatus(sendHttp(requestLine + "a:b\r\n".repeat(100) + "\r\n"))).endsWith("200");
    assertThat(readStatus(sendHttp(requestLine + "a:b\r\n".repeat(200)))).endsWith("413");

    byte[] startup = ("\0\3\0\0" + "_pq_.a\0b\0".repeat(200) + "\0").getBytes(UTF_8);
    Socket socket =
        send(
            cluster.server.getPostgresPort(),
            Bytes.concat(Ints.toByteArray(4 + startup.length), startup));
    assertThat(socket.getInputStream().read()).isEqualTo('E');
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheOldestIncompleteRequestsBeyondTheLimit(boolean isHttp) throws IOException {
    for (int i = 0; i < 600; i++) {
      if (isHttp) {
        sendHttp("GET /health HTTP/1.1\r\na: b");
      } else {
        send(
            cluster.server.getPostgresPort(), Bytes.concat(Ints.toByteArray(9000), new byte[2000]));
      }
    }
    await()
        .untilAsserted(
            () -> {
              int openCount = 0;
              for (Socket socket : sockets) {
                openCount += isClosedByServer(socket) ? 0 : 1;
              }
              assertThat(openCount).isBetween(256, 512);
            });
    assertThat(admin.search().listOrderIds()).isEqualTo(TestCluster.SEARCH_RESULT);
  }

  @Test
  void discardsTheBodyOfARequestThatNeedsNoToken() throws IOException {
    Socket socket =
        sendHttp("GET /nothing HTTP/1.1\r\nContent-Length: 500001\r\n\r\n" + " ".repeat(500_000));
    assertThat(readStatus(socket)).endsWith("404");
    cluster.awaitIdle();
    socket
        .getOutputStream()
        .write((" " + formatRequest("GET /v1/me", "Connection: close\r\n", "")).getBytes(UTF_8));
    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("administrator");
  }

  @Test
  void limitsTheIncompleteBodiesOfOneUser() throws IOException {
    String token = cluster.createUser("stalled", "{\"role\": \"analyst\"}");
    String request =
        formatRequest("POST /v1/query", "", " ".repeat(1_000_000))
            .replace(TestCluster.ADMIN_TOKEN, token);
    for (int i = 0; i < 40; i++) {
      sendHttp(request.substring(0, request.length() - 1));
    }
    await()
        .untilAsserted(
            () -> {
              int refusedCount = 0;
              for (Socket socket : sockets) {
                refusedCount += socket.getInputStream().available() > 0 ? 1 : 0;
              }
              assertThat(refusedCount).isGreaterThanOrEqualTo(6);
              assertThat(admin.readMetric("docfed_reserved_memory_bytes")).isLessThan(70e6);
            });
    closeSockets();
    cluster.awaitIdle();
    new ApiClient(cluster.server, token).query("SELECT 1 " + " ".repeat(900_000)).getOk();
  }

  @Test
  void countsTheRefusalsBeyondTheLimitInOneAuditRecord() throws IOException {
    Path file = cluster.getNextMediatorDirectory().resolve("audit/audit.jsonl");
    ClientServer server = cluster.startServer("{}");
    ApiClient anonymous = new ApiClient(server, "wrong");
    for (int i = 0; i < 300; i++) {
      anonymous.get("/v1/me").assertError(ErrorCode.UNAUTHENTICATED, "token");
    }
    server.close();
    List<String> lines = Files.readAllLines(file);
    assertThat(lines.size()).isLessThan(210);
    assertThat(
            lines.stream()
                .mapToLong(line -> Json.parse(line.getBytes(UTF_8)).path("refusal_count").asLong(1))
                .sum())
        .isEqualTo(300);
  }
}
