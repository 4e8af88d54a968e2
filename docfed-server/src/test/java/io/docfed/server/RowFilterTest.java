package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.model.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the monitoring endpoints and the audit log hold for a user with a row filter. */
class RowFilterTest extends ClusterTestBase {
  private final ApiClient officer =
      new ApiClient(
          cluster.server,
          cluster.createUser(
              "northern", "{\"role\": \"officer\", \"row_filter\": \"region = 'N'\"}"));

  @Test
  void runningQueryHasNoCountsAndNoLane() {
    cluster.faults.blockSource("north");
    CompletableFuture<ApiClient.Answer> answer =
        CompletableFuture.supplyAsync(
            () -> officer.query("SELECT total FROM orders"), Thread::startVirtualThread);
    await().until(() -> cluster.faults.getBlockedCallCount() > 0);
    JsonNode filtered = officer.get("/v1/queries").getOk().at("/queries/0");
    JsonNode unfiltered = admin.get("/v1/queries").getOk().at("/queries/0");
    officer.send("DELETE", "/v1/queries/" + filtered.path("query_id").asText(), "").getOk();
    answer.join().assertError(ErrorCode.TIMEOUT, "cancelled");
    assertThat(List.of("lane", "subquery_count", "bytes_from_sources"))
        .noneMatch(filtered::hasNonNull)
        .allMatch(unfiltered::hasNonNull);
  }

  @Test
  void sourceNodesHaveNoCounters() {
    JsonNode filtered = officer.get("/v1/cluster").getOk().at("/source_nodes/0");
    JsonNode unfiltered = admin.get("/v1/cluster").getOk().at("/source_nodes/0");
    assertThat(filtered.path("state").asText()).isEqualTo("ready");
    assertThat(List.of("lag", "active_request_count", "served_request_count"))
        .noneMatch(filtered::hasNonNull)
        .allMatch(unfiltered::hasNonNull);
  }

  @Test
  void metricsAreForbidden() {
    assertThat(officer.get("/v1/metrics").status()).isEqualTo(403);
  }

  @Test
  void auditRecordNamesTheHiddenIdThatACreateCollidedWith() {
    officer
        .post(
            "/v1/amendments",
            """
            {"amendment_id": "collision", "type": "orders", "id": 77, "create": {"region": "N",
             "customer": "c", "total": 1, "placed_at": "2026-01-01T00:00:00Z", "urgent": true}}""")
        .assertError(ErrorCode.ALREADY_EXISTS, "order_id 77");
    Path file = cluster.getMediatorDirectory(0).resolve("audit/audit.jsonl");
    await()
        .untilAsserted(
            () ->
                assertThat(Files.readAllLines(file))
                    .anySatisfy(
                        line ->
                            assertThat(line)
                                .contains("northern", "STARTED", "[\"collision\",\"77\"]"))
                    .anySatisfy(line -> assertThat(line).contains("northern", "ALREADY_EXISTS")));
  }
}
