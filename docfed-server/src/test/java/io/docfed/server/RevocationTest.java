package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request's rights are checked when it takes effect. */
class RevocationTest extends ClusterTestBase {
  private static final String ADMINISTRATOR = "{\"role\": \"administrator\"}";

  /** A chunked body is streamed to a handler that is already running. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | 401 | PUT /v1/users/delayed | {"role": "administrator"}
          false | 403 | POST /v1/tokens | {"user": "delayed"}
          false | 401 | POST /v1/amendments | {"amendment_id": "a", "type": "orders", "id": 1, "drop": true}
          true | 401 | POST /v1/amendments | {"amendment_id": "b", "type": "orders", "id": 2, "drop": true}
          true | 403 | POST /v1/amendments | {"amendment_id": "c", "type": "orders", "id": 3, "drop": true}
          true | 401 | POST /v1/imports | {"order_id": 777, "region": "N", "customer": "c", "total": 1, "placed_at": "2026-01-01T00:00:00Z", "urgent": true}
          """)
  void refusesABodyThatArrivesAfterADeletionOrDemotion(
      boolean isChunked, int expectedStatus, String methodAndPath, String body) throws IOException {
    String head =
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\n%s\r\n\r\n"
            .formatted(
                methodAndPath,
                cluster.createUser("delayed", ADMINISTRATOR),
                isChunked ? "Transfer-Encoding: chunked" : "Content-Length: " + body.length());
    try (Socket socket = connect(cluster.server.getHttpPort())) {
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(25), UTF_8))
          .contains("100 Continue");
      if (expectedStatus == 401) {
        admin.send("DELETE", "/v1/users/delayed", "").getOk();
      } else {
        admin.send("PUT", "/v1/users/delayed", "{\"role\": \"analyst\"}").getOk();
      }
      List<JsonNode> before = readState();
      String content = isChunked ? "%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body) : body;
      socket.getOutputStream().write(content.getBytes(UTF_8));
      // The import may have been cancelled before its body arrived.
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .matches(
              "HTTP/1.1 (" + expectedStatus + (methodAndPath.endsWith("imports") ? "|504)" : ")"));
      assertThat(readState()).isEqualTo(before);
    }
    List<String> parts = List.of(methodAndPath.split(" "));
    new ApiClient(cluster.server, cluster.createUser("delayed", ADMINISTRATOR))
        .send(parts.getFirst(), parts.getLast(), body)
        .getOk();
  }

  @Test
  void revokesATokenThatIsNamedInFullAndKeepsTokensOutOfTheAuditLog() throws IOException {
    String token = cluster.createUser("leaked", "{\"role\": \"analyst\"}");
    new ApiClient(cluster.server, "")
        .get("/v1/me?access_token=" + TestCluster.ADMIN_TOKEN)
        .assertError(ErrorCode.UNAUTHENTICATED, "");
    admin.send("DELETE", "/v1/tokens/" + token, "").getOk();
    new ApiClient(cluster.server, token).get("/v1/me").assertError(ErrorCode.UNAUTHENTICATED, "");
    assertThat(Files.readString(cluster.getMediatorDirectory(0).resolve("audit/audit.jsonl")))
        .contains("DELETE /v1/tokens/[token ", "access_token=[redacted]")
        .doesNotContain(token, TestCluster.ADMIN_TOKEN);
  }

  private static List<JsonNode> readState() {
    return List.of(
        admin.search().getOk().path("snapshot"),
        admin.get("/v1/users").getOk(),
        admin.get("/v1/tokens").getOk());
  }
}
