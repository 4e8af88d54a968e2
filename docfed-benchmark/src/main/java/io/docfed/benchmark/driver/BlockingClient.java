package io.docfed.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.check.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Blocking requests to the mediators, round-robin, for everything outside the open loop.
 * Thread-safe.
 */
public final class BlockingClient {
  /** A whole response. */
  public record Response(int status, byte[] body) {
    @Override
    public String toString() {
      return status + " " + new String(body, UTF_8);
    }
  }

  private static final int STREAM_CHUNK_BYTES = 64 << 10;

  private final Target target;
  private final Duration timeout;
  private final AtomicInteger requestCount = new AtomicInteger();

  public BlockingClient(Target target, Duration timeout) {
    this.target = target;
    this.timeout = timeout;
  }

  /** Returns the body of a complete answer, or throws. */
  public JsonNode runQuery(Map<String, ?> request) throws IOException {
    return Json.parseTree(fetchAnswer(Json.MAPPER.writeValueAsBytes(request)));
  }

  /** Returns the unparsed body of a complete answer, or throws. */
  byte[] fetchAnswer(byte[] request) throws IOException {
    Response response = postJson("/v1/query", request);
    if (response.status() != 200 || !Json.parseTree(response.body()).path("complete").asBoolean()) {
      throw new IOException("a query failed with " + response);
    }
    return response.body();
  }

  public Response postJson(String path, byte[] body) throws IOException {
    HttpURLConnection connection = openConnection(path, requestCount.getAndIncrement());
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/json");
    try (OutputStream output = connection.getOutputStream()) {
      output.write(body);
    } catch (ConnectException e) {
      throw new IOException("cannot connect to " + connection.getURL() + ": " + e.getMessage(), e);
    }
    return readResponse(connection);
  }

  /** Writes a request's body. */
  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  /** Sends a body of any size without buffering it. */
  Response postStream(String path, BodyWriter writer) throws IOException {
    HttpURLConnection connection = openConnection(path, requestCount.getAndIncrement());
    connection.setDoOutput(true);
    connection.setChunkedStreamingMode(STREAM_CHUNK_BYTES);
    try (OutputStream output = connection.getOutputStream()) {
      writer.writeBody(output);
    }
    return readResponse(connection);
  }

  /** Returns an unsent GET request. Like searches, it skips mediators that do not listen. */
  HttpURLConnection connectToLiveMediator(String path, Compression compression) throws IOException {
    int firstIndex = requestCount.getAndIncrement();
    for (int attempt = 1; ; attempt++) {
      HttpURLConnection connection = openConnection(path, firstIndex + attempt - 1);
      connection.setRequestProperty("Accept-Encoding", compression.getCoding());
      try {
        connection.connect();
        return connection;
      } catch (ConnectException e) {
        if (attempt == target.mediators().size()) {
          throw e;
        }
      }
    }
  }

  private HttpURLConnection openConnection(String path, int clientIndex) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            target.getMediator(clientIndex).resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Authorization", target.getAuthorization(clientIndex));
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    return connection;
  }

  static Response readResponse(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    try (InputStream input =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Response(status, input == null ? new byte[0] : input.readAllBytes());
    }
  }
}
