package io.docfed.server.warmup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.server.auth.Tokens;
import io.docfed.server.http.HttpProtocol;
import io.docfed.server.json.Json;
import io.docfed.server.net.ClientListeners;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.function.Function;

/**
 * Sends requests to a private HTTP listener of this process. Calling the query service directly
 * would leave the protocol uncompiled, and the first real request would invalidate the compiled
 * code that had seen only other implementations of its interfaces.
 *
 * <p>The listener's only administrator token is random, and never leaves this object.
 */
final class LoopbackClient implements AutoCloseable {
  private final String token = Tokens.generateToken();
  private final ClientListeners listeners = new ClientListeners(2, () -> 0);
  private final URI baseUri;

  /** {@code protocolFactory} takes the hash of the administrator's token. */
  LoopbackClient(Function<String, HttpProtocol> protocolFactory) throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    try {
      int port =
          listeners.listen(
              new InetSocketAddress(address, 0),
              protocolFactory.apply(Tokens.hashToken(token))::configurePipeline);
      baseUri = URI.create("http://" + InetAddresses.toUriString(address) + ":" + port);
    } catch (IOException e) {
      listeners.close();
      throw e;
    }
  }

  /** Returns the answer. Throws unless the query succeeds in time. */
  JsonNode fetchAnswer(ObjectNode query, Duration timeout) throws IOException {
    return Json.parse(sendQuery(query, timeout, "identity"));
  }

  /** Returns the body in that content encoding. Throws unless the query succeeds in time. */
  @CanIgnoreReturnValue
  byte[] sendQuery(ObjectNode query, Duration timeout, String encoding) throws IOException {
    return sendRequest("/v1/query", query.put("timeout_ms", timeout.toMillis()), timeout, encoding);
  }

  void sendAmendment(ObjectNode amendment, Duration timeout) throws IOException {
    var _ = sendRequest("/v1/amendments", amendment, timeout, "identity");
  }

  private byte[] sendRequest(String path, ObjectNode body, Duration timeout, String encoding)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) baseUri.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setDoOutput(true);
    connection.setReadTimeout((int) timeout.plusSeconds(1).toMillis());
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setRequestProperty("Accept-Encoding", encoding);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(Json.encode(body));
    }
    try (InputStream input = connection.getInputStream()) {
      return input.readAllBytes();
    }
  }

  @Override
  public void close() {
    listeners.close();
  }
}
