package io.docfed.benchmark.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The creation of the initial dossiers, against scripted responses. */
class WorkloadTest {
  private static final String ABORTED = "{\"status\":\"aborted\",\"error\":{\"code\":\"%s\"}}";
  private static final Response COMMITTED =
      new Response(200, "{\"status\":\"committed\",\"version\":1,\"snapshot\":1}");

  private final List<String> requests = new CopyOnWriteArrayList<>();

  private record Response(int status, String body) {}

  @Test
  void createIsResentAfterTransientFailures(@TempDir Path directory) throws Exception {
    createDocuments(
        directory,
        List.of(
            new Response(502, "{}"),
            new Response(202, "{\"status\":\"pending\"}"),
            new Response(503, ABORTED.formatted("SOURCE_UNREACHABLE"))));

    assertThat(requests.subList(0, 4)).containsOnly(requests.getFirst());
    assertThat(requests.subList(3, requests.size())).doesNotHaveDuplicates().hasSizeGreaterThan(1);
  }

  @Test
  void takenIdFailsWithoutRetry(@TempDir Path directory) {
    List<Response> failures = List.of(new Response(409, ABORTED.formatted("ALREADY_EXISTS")));

    assertThatIllegalStateException()
        .isThrownBy(() -> createDocuments(directory, failures))
        .withMessageContaining("ALREADY_EXISTS");
    assertThat(requests).hasSize(1);
  }

  /** The server sends {@code failures} in order, and commits every later request. */
  private void createDocuments(Path directory, List<Response> failures) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> sendResponse(exchange, failures));
    server.start();
    URI mediator = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (HistoryFile history = new HistoryFile(directory.resolve("history.jsonl.gz"));
        Workload workload =
            new Workload(
                new Workload.Target(List.of(mediator), List.of(), "token"),
                new RequestGenerator(1, 2),
                history)) {
      workload.createInitialDocuments();
    } finally {
      server.stop(0);
    }
  }

  private void sendResponse(HttpExchange exchange, List<Response> failures) throws IOException {
    try (exchange) {
      Response response =
          requests.size() < failures.size() ? failures.get(requests.size()) : COMMITTED;
      requests.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      byte[] body = response.body().getBytes(UTF_8);
      // On a reused connection, Nagle's algorithm would delay each response by 40 ms.
      exchange.getResponseHeaders().set("Connection", "close");
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
