package io.docfed.cli.io;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.driver.ClientTrust;
import io.docfed.benchmark.driver.Compression;
import io.docfed.model.json.JsonInput;
import io.docfed.rpc.ZstdCodec;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A client of one mediator's HTTP API. */
public final class MediatorClient implements AutoCloseable {
  private final URI baseUrl;
  private final String token;
  private final HttpClient http;

  /** A response with its parsed body. */
  public record Response(int status, JsonNode body) {
    /** Returns the body of a 2xx response, and throws the server's error otherwise. */
    public JsonNode getBodyOrThrow() {
      JsonNode error = body.path("error");
      if (status >= 300 || error.isObject()) {
        throw new CommandException(
            error.path("code").asText("HTTP " + status) + ": " + error.path("message").asText());
      }
      return body;
    }
  }

  /** A response whose decompressed body is still arriving. */
  public record StreamedResponse(int statusCode, HttpHeaders headers, InputStream body) {}

  /**
   * Trusts the certificates in the PEM files {@code authorities}, or the system's if it is empty.
   */
  public MediatorClient(URI baseUrl, String token, List<Path> authorities) throws IOException {
    this.baseUrl = baseUrl;
    this.token = token;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(5));
    http =
        (authorities.isEmpty()
                ? builder
                : builder.sslContext(ClientTrust.createSslContext(authorities)))
            .build();
  }

  public static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  public Response get(String path) throws IOException, InterruptedException {
    return send(createRequest(path));
  }

  public Response post(String path, JsonNode body) throws IOException, InterruptedException {
    return send(
        createRequest(path)
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(JsonInput.MAPPER.writeValueAsBytes(body))));
  }

  /** Returns an authenticated request, for use with {@link #send}. */
  public HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(baseUrl.resolve(path)).header("Authorization", "Bearer " + token);
  }

  public Response send(HttpRequest.Builder request) throws IOException, InterruptedException {
    StreamedResponse response = openStream(request);
    try (InputStream body = response.body()) {
      return new Response(response.statusCode(), JsonInput.MAPPER.readTree(body));
    }
  }

  /** Returns the response as soon as its head arrives. The caller closes the body. */
  public StreamedResponse openStream(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    try {
      if (Compression.chooseDefault(List.of(baseUrl)) == Compression.ZSTD
          && ZstdCodec.isAvailable()) {
        request.setHeader("Accept-Encoding", Compression.ZSTD.getCoding());
      }
      HttpResponse<InputStream> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
      return new StreamedResponse(
          response.statusCode(),
          response.headers(),
          Compression.decodeBody(
              response.headers().firstValue("Content-Encoding").orElse(null), response.body()));
    } catch (ConnectException e) {
      throw new ConnectException("no mediator accepts connections at " + baseUrl);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
