package io.docfed.store.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An HTTP server on loopback that records its requests. */
final class FakeService implements AutoCloseable {
  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  record Call(
      String path,
      Map<String, List<String>> parameters,
      Map<String, List<String>> headers,
      int clientPort) {
    String get(String name, String defaultValue) {
      return parameters.getOrDefault(name, List.of(defaultValue)).getFirst();
    }
  }

  /** Each line of a header's value is sent as its own header. */
  record Reply(int status, String body, Map<String, String> headers) {
    static Reply of(String body) {
      return new Reply(200, body, Map.of());
    }
  }

  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ConcurrentLinkedQueue<Call> calls = new ConcurrentLinkedQueue<>();
  private volatile Function<Call, Reply> handler = _ -> new Reply(404, "", Map.of());

  FakeService() {
    try {
      server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handle);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(executor);
    server.start();
  }

  String getUrl() {
    return "http://"
        + InetAddress.getLoopbackAddress().getHostAddress()
        + ":"
        + server.getAddress().getPort();
  }

  void setHandler(Function<Call, Reply> newHandler) {
    handler = newHandler;
  }

  List<Call> listCalls() {
    return List.copyOf(calls);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handle(HttpExchange exchange) throws IOException {
    String query = exchange.getRequestURI().getRawQuery();
    Map<String, List<String>> parameters =
        (query == null ? Stream.<String>empty() : Arrays.stream(query.split("&")))
            .map(pair -> pair.split("=", 2))
            .collect(
                Collectors.groupingBy(
                    pair -> pair[0],
                    Collectors.mapping(
                        pair -> URLDecoder.decode(pair[1], StandardCharsets.UTF_8),
                        Collectors.toList())));
    Call call =
        new Call(
            exchange.getRequestURI().getRawPath(),
            parameters,
            exchange.getRequestHeaders(),
            exchange.getRemoteAddress().getPort());
    calls.add(call);
    try (exchange) {
      Reply reply = handler.apply(call);
      reply
          .headers()
          .forEach(
              (name, values) ->
                  values.lines().forEach(value -> exchange.getResponseHeaders().add(name, value)));
      byte[] body = reply.body().getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
