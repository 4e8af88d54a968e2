package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.ErrorCode;
import io.docfed.server.json.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls the HTTP API as one user, and checks every exchange against the OpenAPI description. */
final class ApiClient {
  private static final HttpClient PLAIN_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final HttpClient http;
  private final String baseUrl;
  private final String token;

  record Answer(int status, String text, HttpHeaders headers) {
    JsonNode parse() {
      return Json.parse(text.getBytes(UTF_8));
    }

    @CanIgnoreReturnValue
    JsonNode getOk() {
      assertThat(status).as(() -> text).isEqualTo(200);
      return parse();
    }

    void assertError(ErrorCode code, String messagePart) {
      assertThat(status).as(() -> text).isEqualTo(code.getHttpStatus());
      assertThat(parse().at("/error/code").asText()).isEqualTo(code.name());
      assertThat(parse().at("/error/message").asText()).contains(messagePart);
    }

    List<Long> listOrderIds() {
      return getOk().path("rows").valueStream().map(row -> row.path("order_id").asLong()).toList();
    }
  }

  /** An empty token sends no Authorization header. */
  ApiClient(ClientServer server, String token) {
    this(PLAIN_CLIENT, "http://127.0.0.1:" + server.getHttpPort(), token);
  }

  ApiClient(HttpClient http, String baseUrl, String token) {
    this.http = http;
    this.baseUrl = baseUrl;
    this.token = token;
  }

  Answer get(String path) {
    return send("GET", path, "");
  }

  Answer post(String path, String body) {
    return send("POST", path, body);
  }

  /** Sends a query with options given as alternating names and values. */
  Answer query(String sql, Object... options) {
    ObjectNode body = Json.createObject().put("sql", sql);
    for (int i = 0; i < options.length; i += 2) {
      body.putPOJO((String) options[i], options[i + 1]);
    }
    return post("/v1/query", new String(Json.encode(body), UTF_8));
  }

  Answer search() {
    return query(TestCluster.SEARCH, "parameters", List.of("c3", 100));
  }

  CompletableFuture<Answer> searchInBackground() {
    return CompletableFuture.supplyAsync(this::search, Thread::startVirtualThread);
  }

  double readMetric(String name) {
    return get("/v1/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  Answer send(String method, String path, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    HttpResponse<String> response =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    Answer answer = new Answer(response.statusCode(), response.body(), response.headers());
    OpenApi.checkExchange(method, path, body, answer);
    return answer;
  }
}
