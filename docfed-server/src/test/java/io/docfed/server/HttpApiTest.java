package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HttpApiTest extends ClusterTestBase {
  private static String formatAmendment(String amendmentId, String remainder) {
    return "{\"amendment_id\": \"%s\", \"type\": \"orders\", %s}".formatted(amendmentId, remainder);
  }

  @Test
  void answersASearchInOneWriteWithRowsFirst() {
    ApiClient.Answer answer = admin.search();
    assertThat(answer.listOrderIds()).isEqualTo(TestCluster.SEARCH_RESULT);
    assertThat(answer.text())
        .startsWith("{\"rows\":[{")
        .contains("\"total\":183.50", "\"complete\":true", "\"next_cursor\":null");
    assertThat(answer.headers().firstValue("content-length")).isPresent();
    assertThat(answer.parse().at("/stats/sources_contacted").toString())
        .contains("quality", "warehouse");
  }

  @Test
  void readsTheNextPageOnAnotherMediator() throws IOException {
    ApiClient other = new ApiClient(cluster.startServer("{}"), TestCluster.ADMIN_TOKEN);
    JsonNode first =
        admin.query("SELECT order_id FROM orders WHERE order_id <= 3", "page_size", 2).getOk();
    ApiClient.Answer second =
        other.post("/v1/query", "{\"cursor\": " + first.path("next_cursor") + "}");
    assertThat(second.listOrderIds()).containsExactly(1L);
    assertThat(second.parse().path("snapshot")).isEqualTo(first.path("snapshot"));
  }

  @Test
  void keepsLargeNumbersExact() {
    long id = TestCluster.UNSAFE_INTEGER_ID;
    assertThat(
            admin
                .query(
                    "SELECT order_id FROM orders WHERE order_id = $1",
                    "parameters",
                    List.of(id),
                    "numbers_as_strings",
                    true)
                .text())
        .contains("{\"order_id\":\"" + id + "\"}");
    assertThat(admin.get("/v1/documents/orders/" + id).getOk().path("order_id").asLong())
        .isEqualTo(id);
  }

  @Test
  void streamsALargeDocumentAndTruncatesOnlyOnRequest() {
    ApiClient.Answer whole = admin.get("/v1/documents/orders/" + TestCluster.LARGE_ORDER_ID);
    assertThat(whole.headers().firstValue("transfer-encoding")).contains("chunked");
    assertThat(whole.getOk().path("lines").size()).isEqualTo(TestCluster.LARGE_ORDER_LINE_COUNT);
    JsonNode row =
        admin
            .query("SELECT * FROM orders WHERE order_id = 1000", "max_collection_size", 5)
            .getOk()
            .at("/rows/0");
    assertThat(row.path("lines")).hasSize(5);
    assertThat(row.at("/_truncated/lines").asInt()).isEqualTo(TestCluster.LARGE_ORDER_LINE_COUNT);
  }

  @Test
  void namesAnUnreachableSourceInAnErrorOrAPartialAnswer() {
    cluster.faults.fail("south");
    ApiClient.Answer refused = admin.search();
    refused.assertError(ErrorCode.SOURCE_UNREACHABLE, "south");
    assertThat(refused.parse().at("/error/unreachable_sources").toString())
        .isEqualTo("[\"south\"]");
    ApiClient.Answer partial =
        admin.query("SELECT order_id FROM orders WHERE order_id <= 4", "allow_partial", true);
    assertThat(partial.listOrderIds()).containsExactly(4L, 2L);
    assertThat(partial.text()).contains("\"complete\":false,\"unreachable_sources\":[\"south\"]");
    admin.get("/v1/documents/orders/999999").assertError(ErrorCode.SOURCE_UNREACHABLE, "south");
  }

  @Test
  void namesTheFieldOrPositionOfInvalidInput() {
    admin
        .post("/v1/query", "{\n\"sql\": }")
        .assertError(ErrorCode.INVALID_REQUEST, "line 2, column 8");
    admin.post("/v1/query", "").assertError(ErrorCode.INVALID_REQUEST, "JSON object");
    admin.post("/v1/query", "{}").assertError(ErrorCode.INVALID_REQUEST, "\"sql\" is required");
    admin.post("/v1/query", "[".repeat(100)).assertError(ErrorCode.LIMIT_EXCEEDED, "nested");
    admin
        .query("x", "pagesize", 1)
        .assertError(ErrorCode.INVALID_REQUEST, "\"pagesize\" is unknown");
    admin.query("x", "page_size", 0).assertError(ErrorCode.INVALID_REQUEST, "\"page_size\"");
    admin
        .query("x", "parameters", List.of(1, List.of(List.of())))
        .assertError(ErrorCode.INVALID_REQUEST, "parameters[1]");
    admin.query("x", "cursor", "y").assertError(ErrorCode.INVALID_REQUEST, "cannot be sent with");
    admin.query("x".repeat(2 << 20)).assertError(ErrorCode.LIMIT_EXCEEDED, "larger than");
    admin.query("SELECT nope FROM orders").assertError(ErrorCode.INVALID_QUERY, "nope");
    assertThat(admin.query("SELECT nope FROM orders").parse().at("/error/position").asInt())
        .isEqualTo(8);
    admin.get("/v1/documents/orders/x").assertError(ErrorCode.INVALID_REQUEST, "order_id");
    admin
        .get("/v1/documents/orders/1?snapshot=x")
        .assertError(ErrorCode.INVALID_REQUEST, "snapshot");
    admin.get("/v1/documents/things/1").assertError(ErrorCode.INVALID_REQUEST, "things");
    admin.get("/v1/documents/orders/999999").assertError(ErrorCode.NOT_FOUND, "999999");
    admin.get("/v1/nothing").assertError(ErrorCode.NOT_FOUND, "/v1/nothing");
    admin.get("/v1/query").assertError(ErrorCode.INVALID_REQUEST, "accepts POST");
    admin.post("/v1/imports", "{}\n").assertError(ErrorCode.INVALID_REQUEST, "1");
  }

  @Test
  void previewsCommitsAndRecordsAnAmendment() {
    String body =
        formatAmendment("a/b+c d", "\"id\": 10, \"reason\": \"typo\", \"set\": {\"total\": 7.25}");
    assertThat(
            admin
                .post("/v1/amendment-previews", body)
                .getOk()
                .at("/changes/0/after/total")
                .asText())
        .isEqualTo("7.25");
    JsonNode committed = admin.post("/v1/amendments", body).getOk();
    assertThat(admin.get("/v1/amendments/a%2Fb+c%20d").getOk()).isEqualTo(committed);
    assertThat(admin.get("/v1/amendments/unknown").text()).isEqualTo("{\"status\":\"aborted\"}");
    assertThat(admin.get("/v1/documents/orders/10").getOk().path("_version"))
        .isEqualTo(committed.path("version"));
    long before = committed.path("snapshot").asLong() - 1;
    assertThat(admin.get("/v1/documents/orders/10?snapshot=" + before).text())
        .contains("\"total\":10.50");
    assertThat(
            admin
                .get("/v1/documents/orders/10/history")
                .getOk()
                .at("/amendments/0/reason")
                .asText())
        .isEqualTo("typo");
    admin
        .post(
            "/v1/amendments",
            formatAmendment("stale", "\"id\": 10, \"expected_version\": 1, \"drop\": true"))
        .assertError(ErrorCode.VERSION_CONFLICT, "");
    admin.post("/v1/amendments", "{").assertError(ErrorCode.INVALID_REQUEST, "");
  }

  @Test
  void streamsALargeAmendmentBody() {
    String lines =
        IntStream.range(3, 60_000)
            .mapToObj(
                number ->
                    "{\"line_number\": %d, \"product\": \"p\", \"price\": 1}".formatted(number))
            .collect(Collectors.joining(","));
    admin
        .post(
            "/v1/amendments",
            formatAmendment("large", "\"id\": 20, \"upsert\": {\"lines\": [" + lines + "]}"))
        .getOk();
    assertThat(admin.get("/v1/documents/orders/20").getOk().path("lines").size()).isEqualTo(59_999);
  }

  @Test
  void describesThePlanTheSchemaAndTheCluster() {
    assertThat(
            admin
                .query("EXPLAIN ANALYZE SELECT * FROM orders WHERE customer = 'c1'")
                .getOk()
                .at("/plan/execution/subqueries"))
        .isNotEmpty();
    assertThat(
            admin
                .get("/v1/schema")
                .getOk()
                .at("/fragments/0/views/1/header_values/region/0")
                .asText())
        .isEqualTo("S");
    assertThat(admin.get("/v1/cluster").getOk().findValuesAsText("state"))
        .containsExactly("ready", "ready", "ready", "ready");
    assertThat(admin.readMetric("docfed_source_ready{node=\"north\",shard=\"0\",source=\"north\"}"))
        .isEqualTo(1);
    assertThat(new ApiClient(cluster.server, "").get("/health").getOk().path("status").asText())
        .isEqualTo("ready");
  }

  @Test
  void theServedOpenApiDescriptionListsExactlyTheApiRoutes() {
    assertThat(admin.get("/openapi.yaml").text()).startsWith("openapi: 3.1");
    assertThat(
            OpenApi.listOperations().stream()
                .map(operation -> operation.method() + " " + operation.path()))
        .containsExactlyInAnyOrderElementsOf(
            cluster.server.getRoutes().stream()
                .filter(route -> route.role() != null || route.path().equals("/health"))
                .map(route -> route.method() + " " + route.path())
                .toList());
  }

  @Test
  void aResendIsPendingWhileItsTokenCannotBeChecked() {
    ApiClient officer =
        new ApiClient(cluster.server, cluster.createUser("resender", "{\"role\": \"officer\"}"));
    String amendment =
        "{\"amendment_id\": \"resent\", \"type\": \"orders\", \"id\": 77, \"set\": {\"urgent\": false}}";
    JsonNode committed = officer.post("/v1/amendments", amendment).getOk();

    cluster.isMetadataUnavailable = true;
    try {
      ApiClient.Answer resend =
          await()
              .until(
                  () -> officer.post("/v1/amendments", amendment),
                  answer -> answer.status() != 200);
      assertThat(resend.status()).isEqualTo(202);
      assertThat(resend.text()).isEqualTo("{\"status\":\"pending\"}");
    } finally {
      cluster.isMetadataUnavailable = false;
    }
    assertThat(officer.post("/v1/amendments", amendment).getOk()).isEqualTo(committed);
  }
}
