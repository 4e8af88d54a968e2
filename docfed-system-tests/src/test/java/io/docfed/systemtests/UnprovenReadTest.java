package io.docfed.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An HTTP service's order is either held or has a lost parcel. Its owner switches between the two
 * states before each request, until the order has its last version.
 */
class UnprovenReadTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {status: VARCHAR, invoice_url: VARCHAR}
      collections: {parcels: {number: INTEGER, state: VARCHAR}}
      sources:
        shop:
          view: SELECT id, status, invoice_url, parcels FROM orders
          read_only: true
          store:
            type: http
            options:
              url: http://127.0.0.1:%d
              requests_per_second: 10000
              endpoints:
                orders: {paging: {type: none}, %s}
                parcels: {path: /parcels, items: parcels, paging: {type: none}}
      """;
  private static final String HELD_AND_LOST =
      "FROM orders o WHERE status = 'HELD' AND EXISTS (SELECT 1 FROM o.parcels WHERE state = 'LOST')";
  private static final String HELD_OR_LOST = HELD_AND_LOST.replace(" AND ", " OR ");

  private final AtomicInteger version = new AtomicInteger();
  private volatile int lastVersion = Integer.MAX_VALUE;
  private HttpServer server;

  @BeforeEach
  void startService() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendOrder);
    server.start();
  }

  @AfterEach
  void stopService() {
    server.stop(0);
  }

  @Test
  void refusesOnlyTheQueriesThatReadBothEndpoints() throws Exception {
    try (LocalFederation federation = startFederation("path: /orders")) {
      ApiClient client = federation.getClient(0);
      for (String sql :
          List.of(
              "SELECT * FROM orders",
              "SELECT * FROM orders WHERE id = 1",
              "SELECT status, state FROM orders JOIN parcels USING (id)",
              "SELECT id " + HELD_OR_LOST)) {
        assertThat(client.sendQuery(sql).requireError(502, "SOURCE_ERROR"))
            .contains("shop", "document_version");
        ApiResponse partial =
            client.sendQuery(ApiClient.createQuery(sql).put("allow_partial", true));
        assertThat(partial.requireSuccess().get("complete").asBoolean()).as(sql).isFalse();
        assertThat(partial.getStrings("/unreachable_sources")).containsExactly("shop");
      }
      for (String sql :
          List.of(
              "SELECT id, status FROM orders",
              "SELECT id, parcels FROM orders WHERE id = 1",
              "SELECT id, state FROM parcels",
              "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.parcels WHERE number = 1)")) {
        assertThat(client.sendQuery(sql).getColumn("id")).as(sql).containsExactly("1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"path: /parcels", "path: /orders, document_version: version"})
  void answersFromOneState(String headerOptions) throws Exception {
    try (LocalFederation federation = startFederation(headerOptions)) {
      ApiClient client = federation.getClient(0);
      for (int updateCount = 0; updateCount < 8; updateCount++) {
        assertThat(queryDuringUpdates(client, "SELECT id " + HELD_OR_LOST, updateCount))
            .containsExactly("1");
        assertThat(queryDuringUpdates(client, "SELECT id " + HELD_AND_LOST, updateCount)).isEmpty();
        assertThat(
                queryDuringUpdates(client, "SELECT count(*) AS id " + HELD_AND_LOST, updateCount))
            .containsExactly("0");
        assertThat(
                queryDuringUpdates(
                    client,
                    "SELECT status || ' ' || state AS id, invoice_url FROM orders JOIN parcels USING (id)",
                    updateCount))
            .singleElement()
            .isIn("HELD OK", "FREE LOST");
      }
    }
  }

  private List<String> queryDuringUpdates(ApiClient client, String sql, int updateCount) {
    lastVersion = version.get() + updateCount;
    return client.sendQuery(sql).getColumn("id");
  }

  private LocalFederation startFederation(String headerOptions) throws Exception {
    String text = FEDERATION.formatted(server.getAddress().getPort(), headerOptions);
    return LocalFederation.start((ObjectNode) new YAMLMapper().readTree(text), List.of(), 1);
  }

  /** The URL differs in every response, as a signed one does. */
  private void sendOrder(HttpExchange exchange) throws IOException {
    int current = version.updateAndGet(previous -> Math.min(previous + 1, lastVersion));
    boolean isHeld = current % 2 == 0;
    String body =
        """
        [{"id": 1, "version": %d, "status": "%s", "invoice_url": "%d", "parcels": [{"number": 1, "state": "%s"}]}]"""
            .formatted(
                current, isHeld ? "HELD" : "FREE", System.nanoTime(), isHeld ? "OK" : "LOST");
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
