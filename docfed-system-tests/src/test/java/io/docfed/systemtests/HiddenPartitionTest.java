package io.docfed.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read does not tell a user from whom the partitioning field is hidden where a document is. */
class HiddenPartitionTest {
  private static final String SERVICE_FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, weight: INTEGER, secret: 'VARCHAR?'}
      sources:
        south: {view: "SELECT * FROM orders WHERE region = 'S'"}
        north:
          view: SELECT * FROM orders WHERE region = 'N'
          read_only: true
          store:
            type: http
            options:
              url: http://127.0.0.1:%d
              endpoints: {orders: {path: /orders, paging: {type: none}}}
      """;

  @Test
  void sourceErrorNamesNoSource() throws Exception {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HiddenPartitionTest::sendInvalidRecord);
    server.start();
    try (LocalFederation federation =
        LocalFederation.start(
            (ObjectNode)
                new YAMLMapper()
                    .readTree(SERVICE_FEDERATION.formatted(server.getAddress().getPort())),
            List.of(),
            1)) {
      for (String field : List.of("secret", "region")) {
        ApiClient client = federation.getClient(0).createAnalystWithout("no-" + field, field);
        assertThat(
                List.of(
                    client.sendQuery("SELECT weight FROM orders WHERE id = 1"),
                    client.getDocument("orders", 1)))
            .map(response -> response.requireError(502, "SOURCE_ERROR"))
            .allMatch(message -> message.contains("north") == field.equals("secret"));
      }
    } finally {
      server.stop(0);
    }
  }

  private static void sendInvalidRecord(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(
              "[{\"id\": 1, \"region\": \"N\", \"weight\": \"x\", \"secret\": null}]"
                  .getBytes(UTF_8));
    }
  }
}
