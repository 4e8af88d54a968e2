package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way of ending a query releases a source that is blocked before its first row. */
@ParameterizedClass(name = "hasViews = {0}")
@ValueSource(booleans = {false, true})
class CancellationTest {
  /** Longer than any wait of the test, so that only cancellation can release the source. */
  private static final int LONG_TIMEOUT_MILLIS = 600_000;

  private static LocalFederation federation;
  private final ApiClient client = federation.getClient(0);

  @Parameter boolean hasViews;

  @BeforeParameterizedClassInvocation
  static void startFederation(boolean hasViews) throws Exception {
    ObjectNode config = new CustomsConfig(1).retainViewsIf(hasViews).toTree();
    // The views answer for the lab, but hold no line items of this dossier.
    config
        .withObject(hasViews ? "/sources/tariff/store" : "/sources/lab/store")
        .put("type", "blocking");
    federation =
        LocalFederation.start(
            config,
            List.of(new DossierBuilder(1, "P01").addInspection("VISUAL", "FAILED").build()),
            1);
    if (hasViews) {
      federation.waitUntilAViewAnswers(
          "SELECT mrn FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')");
    }
    BlockingStoreProvider.blockedFilterText = hasViews ? "0101210000" : "";
    BlockingStoreProvider.IS_BLOCKING.set(true);
  }

  @AfterParameterizedClassInvocation
  static void stopFederation() throws IOException {
    BlockingStoreProvider.IS_BLOCKING.set(false);
    federation.close();
  }

  @AfterEach
  void waitUntilIdle() {
    Polling.waitUntil(
        "no find is blocked", () -> BlockingStoreProvider.BLOCKED_FIND_COUNT.get() == 0);
    Polling.waitUntil("the mediator runs no query", () -> listQueries().isEmpty());
    Polling.waitUntil(
        "no source has an active request",
        () ->
            client
                .sendGet("/v1/cluster")
                .requireSuccess()
                .get("source_nodes")
                .valueStream()
                .allMatch(node -> node.get("active_request_count").intValue() == 0));
  }

  @Test
  void timeoutReachesTheSource() {
    client.sendQuery(createRequest(500)).requireError(504, "TIMEOUT");
  }

  @Test
  void disconnectReachesTheSource() throws IOException {
    String body = createRequest(LONG_TIMEOUT_MILLIS).toString();
    String request =
        "POST /v1/query HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), client.address().getPort())) {
      socket
          .getOutputStream()
          .write(
              request
                  .formatted(client.address().getAuthority(), client.token(), body.length(), body)
                  .getBytes(StandardCharsets.UTF_8));
      waitUntilSourceIsBlocked();
      assertThat(listQueries()).hasSize(1);
    }
  }

  @Test
  void cancellationByIdReachesTheSource() throws Exception {
    CompletableFuture<ApiResponse> answer =
        CompletableFuture.supplyAsync(
            () -> client.sendQuery(createRequest(LONG_TIMEOUT_MILLIS)), Thread::startVirtualThread);
    waitUntilSourceIsBlocked();
    client
        .sendRequest(
            client
                .createRequest("/v1/queries/" + listQueries().at("/0/query_id").asText())
                .DELETE()
                .build())
        .requireSuccess();
    assertThat(answer.get().body().at("/error/message").asText()).containsIgnoringCase("cancel");
  }

  private JsonNode listQueries() {
    return client.sendGet("/v1/queries").requireSuccess().get("queries");
  }

  private static void waitUntilSourceIsBlocked() {
    Polling.waitUntil(
        "a find is blocked", () -> BlockingStoreProvider.BLOCKED_FIND_COUNT.get() > 0);
  }

  private ObjectNode createRequest(int timeoutMillis) {
    return ApiClient.createQuery(
            "SELECT * FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')"
                + (hasViews
                    ? " AND EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code = '0101210000')"
                    : ""))
        .put("timeout_ms", timeoutMillis);
  }
}
