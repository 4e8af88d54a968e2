package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A read-only HTTP service that answers only for one id at a time adds a collection to a
 * federation.
 */
class HttpSourceTest {
  private static final String LICENSED =
      "SELECT dossier_id FROM dossiers d WHERE %s EXISTS (SELECT 1 FROM d.licences l WHERE l.status = 'VALID')";

  private final Map<String, String> bodiesByPath =
      new ConcurrentHashMap<>(
          Map.of(
              "/dossiers/1/licences",
                  "{\"data\": [{\"no\": 7, \"state\": \"V\"}, {\"no\": 3, \"state\": \"R\"}]}",
              "/dossiers/2/licences", "{\"data\": [{\"no\": 1, \"state\": \"R\"}]}"));

  @Test
  void joinsTheServiceAndReportsItsChangesAndOutage() throws Exception {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::setReply);
    server.start();
    try (LocalFederation federation =
        LocalFederation.start(
            createConfig(server.getAddress().getPort()),
            LongStream.rangeClosed(1, 3)
                .mapToObj(id -> new DossierBuilder(id, "P01").build())
                .toList(),
            1)) {
      ApiClient client = federation.getClient(0);
      assertThat(client.sendQuery(LICENSED.formatted("")).getColumn("dossier_id"))
          .containsExactly("1");
      assertThat(client.sendQuery(LICENSED.formatted("NOT")).getColumn("dossier_id"))
          .containsExactly("3", "2");
      assertThat(client.sendQuery(LICENSED.formatted("")).getStrings("/unversioned_sources"))
          .containsExactly("registry");
      assertThat(
              client.getDocument("dossiers", 1).headers().allValues("Docfed-Unversioned-Sources"))
          .containsExactly("registry");
      assertThat(client.getDocument("dossiers", 1).requireSuccess().get("licences"))
          .isEqualTo(
              Json.parse(
                  "[{\"licence_number\": 3, \"status\": \"REVOKED\"}, {\"licence_number\": 7, \"status\": \"VALID\"}]"));

      bodiesByPath.put("/dossiers/3/licences", "{\"data\": [{\"no\": 1, \"state\": \"V\"}]}");
      assertThat(client.sendQuery(LICENSED.formatted("")).getColumn("dossier_id"))
          .containsExactly("3", "1");
      bodiesByPath.put(
          "/dossiers/3/licences", "{\"data\": [{\"no\": 1, \"state\": \"confidential\"}]}");
      assertThat(client.sendQuery(LICENSED.formatted("")).requireError(502, "SOURCE_ERROR"))
          .contains("registry", "licences.status", "node's log")
          .doesNotContain("confidential", "--values");

      server.stop(0);
      assertThat(
              client.sendQuery(LICENSED.formatted("NOT")).requireError(503, "SOURCE_UNREACHABLE"))
          .contains("registry");
    } finally {
      server.stop(0);
    }
  }

  private static ObjectNode createConfig(int port) throws IOException {
    ObjectNode config = new CustomsConfig(1).toTree();
    config
        .withObject("/collections/licences")
        .put("licence_number", "INTEGER")
        .put("status", "VARCHAR");
    config
        .withObject("/sources")
        .set(
            "registry",
            Json.parse(
                """
        {"view": "SELECT dossier_id, licences FROM dossiers", "read_only": true,
         "capabilities": {"equality": ["status"], "required_binding": ["dossier_id"], "max_bound_ids": 100},
         "store": {"type": "http", "options": {
           "url": "http://127.0.0.1:%d", "max_attempts": 2,
           "endpoints": {"licences": {"path": "/dossiers/{id}/licences", "records": "data", "not_found_is_empty": true, "paging": {"type": "none"}}},
           "mapping": {"licences": {"fields": {"licence_number": "no", "status": {"name": "state", "codes": {"V": "VALID", "R": "REVOKED"}}}}}}}}
        """
                    .formatted(port)));
    return config;
  }

  private void setReply(HttpExchange exchange) throws IOException {
    String body = bodiesByPath.get(exchange.getRequestURI().getPath());
    try (exchange) {
      exchange.sendResponseHeaders(body == null ? 404 : 200, 0);
      exchange.getResponseBody().write(String.valueOf(body).getBytes(StandardCharsets.UTF_8));
    }
  }
}
