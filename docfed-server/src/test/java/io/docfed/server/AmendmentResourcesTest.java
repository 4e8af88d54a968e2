package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.ErrorCode;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uploads, previews and histories reserve what they hold, and a slow client delays no other. */
class AmendmentResourcesTest extends ClusterTestBase {
  private static final String RESERVED_BYTES = "docfed_reserved_memory_bytes";

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void stalledUploadsReserveTheirItemsAndDelayNoOther() throws IOException {
    for (int id = 1; id <= 3; id++) {
      String request = formatRequest("POST /v1/amendments", "", formatInsert(id, 20_000, 100));
      sendRequest(request.substring(0, request.length() - 1));
    }

    await().until(() -> admin.readMetric(RESERVED_BYTES) > 3 * 20_000 * 400);
    admin.post("/v1/amendments", formatInsert(4, 2000, 100)).getOk();
    sockets.getFirst().getOutputStream().write('}');
    assertThat(readStatus(sockets.getFirst())).endsWith("200");
  }

  @Test
  void stalledUploadOfAPreviewHoldsNoSlot() throws IOException {
    String request = formatRequest("POST /v1/amendment-previews", "", formatInsert(8, 20_000, 100));
    Socket socket = sendRequest(request.substring(0, request.length() - 1));

    await().until(() -> admin.readMetric(RESERVED_BYTES) > 20_000 * 400);
    assertThat(admin.readMetric("docfed_lane_running{lane=\"interactive\"}")).isZero();
    socket.getOutputStream().write('}');
    assertThat(readStatus(socket)).endsWith("200");
  }

  @Test
  void slowReadersOfLargePreviewsDelayNoAmendment() throws IOException {
    for (int i = 0; i < 2; i++) {
      Socket socket =
          sendRequest(
              formatRequest("POST /v1/amendment-previews", "", formatInsert(5, 1000, 12_000)));
      assertThat(readStatus(socket)).endsWith("200");
    }

    admin.post("/v1/amendments", formatInsert(5, 2000, 100)).getOk();
  }

  @Test
  void historyAndPreviewReserveLargeRows() throws IOException {
    admin.post("/v1/amendments", formatInsert(6, 12, 1_000_000)).getOk();
    // A history holds copies of one change at a time, which here has two texts of 1 MB.
    admin.post("/v1/amendments", formatInsert(6, 12, 999_999).replace("insert", "upsert")).getOk();
    ApiClient small =
        new ApiClient(cluster.startServer("{memory_budget_mib: 16}"), TestCluster.ADMIN_TOKEN);

    small
        .get("/v1/documents/orders/6/history?max_changes=0")
        .assertError(ErrorCode.LIMIT_EXCEEDED, "memory limit");
    small
        .post(
            "/v1/amendment-previews?max_changes=0",
            "{\"type\": \"orders\", \"id\": 6, \"delete\": {\"lines\": [10, 11, 12, 13, 14, 15]}}")
        .assertError(ErrorCode.LIMIT_EXCEEDED, "memory limit");
    assertThat(admin.get("/v1/documents/orders/6/history").getOk().at("/amendments/0/changes"))
        .hasSize(12);
    // The resend of a committed amendment must not be taken for an invalid body.
    small
        .post("/v1/amendments", formatInsert(6, 12, 1_000_000))
        .assertError(ErrorCode.OVERLOADED, "memory limit");
  }

  @Test
  void amendmentOfStoredItemsBeyondTheMemoryLimitGetsAFinalRefusal() throws IOException {
    admin.post("/v1/amendments", formatInsert(9, 12, 1_000_000)).getOk();
    ApiClient small =
        new ApiClient(cluster.startServer("{memory_budget_mib: 16}"), TestCluster.ADMIN_TOKEN);
    String delete =
        """
        {"amendment_id": "delete-9", "type": "orders", "id": 9,
         "delete": {"lines": [10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21]}}""";

    small.post("/v1/amendments", delete).assertError(ErrorCode.LIMIT_EXCEEDED, "memory limit");
    admin.post("/v1/amendments", delete).getOk();
  }

  @Test
  void resendOfACommittedAmendmentSucceedsBeyondTheMemoryLimit() throws IOException {
    admin.post("/v1/amendments", formatInsert(11, 12, 1_000_000)).getOk();
    String upsert =
        formatInsert(11, 12, 1)
            .replace("insert", "upsert")
            .replace(",\"product\":\"p\",\"price\":1", ",\"price\":2");
    var first = admin.post("/v1/amendments", upsert).getOk();
    ApiClient small =
        new ApiClient(cluster.startServer("{memory_budget_mib: 16}"), TestCluster.ADMIN_TOKEN);

    assertThat(small.post("/v1/amendments", upsert).getOk()).isEqualTo(first);
  }

  @Test
  void bodyBeyondTheMemoryLimitGetsAFinalRefusal() throws IOException {
    ApiClient small =
        new ApiClient(cluster.startServer("{memory_budget_mib: 16}"), TestCluster.ADMIN_TOKEN);

    small
        .post("/v1/amendments", formatInsert(10, 12, 1_000_000))
        .assertError(ErrorCode.LIMIT_EXCEEDED, "memory limit");
    admin.post("/v1/amendments", formatInsert(10, 12, 1_000_000)).getOk();
  }

  @Test
  void historyAndPreviewMayBeLargerThanTheBudget() throws IOException {
    admin.post("/v1/amendments", formatInsert(7, 300, 50_000)).getOk();
    ApiClient small =
        new ApiClient(cluster.startServer("{memory_budget_mib: 24}"), TestCluster.ADMIN_TOKEN);

    assertThat(small.get("/v1/documents/orders/7/history").getOk().at("/amendments/0/changes"))
        .hasSize(300);
    assertThat(small.post("/v1/amendment-previews", formatDrop(7)).getOk().path("changes"))
        .hasSize(304);
  }

  private static String formatDrop(int id) {
    return "{\"type\": \"orders\", \"id\": " + id + ", \"drop\": true}";
  }

  private static String formatInsert(int id, int lineCount, int productLength) {
    ObjectNode body =
        Json.createObject().put("amendment_id", "insert-" + id).put("type", "orders").put("id", id);
    ArrayNode lines = body.putObject("insert").putArray("lines");
    for (int i = 0; i < lineCount; i++) {
      lines
          .addObject()
          .put("line_number", 10 + i)
          .put("product", "p".repeat(productLength))
          .put("price", 1);
    }
    return body.toString();
  }

  private Socket sendRequest(String request) throws IOException {
    Socket socket = connect(cluster.server.getHttpPort());
    sockets.add(socket);
    // The mediator may stop reading, which would block the test beyond its timeout.
    Thread writer =
        Thread.startVirtualThread(
            () -> {
              try {
                socket.getOutputStream().write(request.getBytes(UTF_8));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    await().until(() -> !writer.isAlive());
    return socket;
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8);
  }
}
