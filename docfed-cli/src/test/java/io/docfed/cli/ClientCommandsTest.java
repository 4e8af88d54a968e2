package io.docfed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs client commands against a server with scripted responses, of which the last repeats. */
class ClientCommandsTest {
  private record Response(int status, String body) {}

  private static final String GIVEN_ID = "{\"amendment_id\": \"a1\"}";
  private static final Response COMMITTED = new Response(200, "{\"status\": \"committed\"}");
  private static final Response REFUSED =
      new Response(503, "{\"status\": \"aborted\", \"error\": {\"code\": \"SOURCE_UNREACHABLE\"}}");

  @TempDir private Path directory;
  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final List<String> requestBodies = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendResponse);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {502, 503, 504})
  void amendRepeatsTheRequestAfterAnErrorThatStatesNoOutcome(int status) throws IOException {
    responses.addAll(
        List.of(new Response(status, "{\"message\": \"upstream failed\"}"), COMMITTED));

    assertThat(runCommand("amend", "{}")).isZero();
    assertThat(requestBodies).hasSize(2).containsOnly(requestBodies.getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"amend", "sql"})
  void argumentWithUndecodableBytesIsNotSent(String command) throws IOException {
    responses.add(COMMITTED);

    assertThat(runCommand(command, "{\"reason\": \"M\uFFFDller\"}")).isEqualTo(2);
    assertThat(requestBodies).isEmpty();
  }

  @Test
  void amendWithPreviewSendsNoAmendment() throws IOException {
    responses.add(COMMITTED);
    List<String> paths = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/",
        exchange -> {
          paths.add(exchange.getRequestURI().getPath());
          sendResponse(exchange);
        });

    assertThat(runCommand("amend", "--preview", "{}")).isZero();
    assertThat(paths).containsExactly("/v1/amendment-previews");
  }

  @Test
  void amendFailsAtOnceOnARefusal() throws IOException {
    responses.add(REFUSED);

    assertThat(runCommand("amend", "{}")).isEqualTo(1);
    assertThat(requestBodies).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 429})
  void amendWithAGivenIdDoesNotTrustARefusalThatIgnoresEarlierAttempts(int status)
      throws IOException {
    Response refusal = new Response(status, "{\"status\": \"aborted\", \"error\": {}}");
    responses.add(refusal);
    assertThat(runCommand("amend", "{}")).isEqualTo(1);
    assertThat(runCommand("amend", "--timeout=1", GIVEN_ID)).isEqualTo(3);

    responses.add(new Response(200, "{\"status\": \"aborted\"}"));
    assertThat(runCommand("amend", GIVEN_ID)).isEqualTo(1);

    responses.clear();
    responses.addAll(List.of(refusal, COMMITTED));
    assertThat(runCommand("amend", GIVEN_ID)).isZero();
  }

  @Test
  void amendWithAGivenIdHasAnUnknownOutcomeWhileTheMediatorIsDown() throws IOException {
    server.stop(0);

    assertThat(runCommand("amend", "{}")).isEqualTo(1);
    assertThat(runCommand("amend", "--timeout=1", GIVEN_ID)).isEqualTo(3);
  }

  /** The request that got no answer from a mediator may still arrive at one. */
  @Test
  void amendAcceptsNoRefusalAfterAnAttemptWithoutAnOutcome() throws IOException {
    responses.addAll(
        List.of(
            new Response(504, "{}"),
            REFUSED,
            new Response(200, "{\"status\": \"aborted\"}"),
            COMMITTED));

    assertThat(runCommand("amend", "{}")).isZero();
  }

  @Test
  void amendIgnoresTheRefusalOfARetryIfAnEarlierAttemptCommitted() throws IOException {
    responses.addAll(List.of(new Response(202, "{\"status\": \"pending\"}"), REFUSED, COMMITTED));

    assertThat(runCommand("amend", "{}")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(30)
  void amendTimesOutWithAnUnknownOutcomeAndNamesTheId(boolean sendsHead) throws IOException {
    server.createContext(
        "/v1/amendments",
        exchange -> {
          if (sendsHead) {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().flush();
          }
        });
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      assertThat(runCommand("amend", "--timeout=1", "{\"amendment_id\": \"a1\"}")).isEqualTo(3);
    } finally {
      System.setErr(standardError);
    }
    assertThat(output.toString(StandardCharsets.UTF_8))
        .contains("outcome is unknown", "\"amendment_id\": \"a1\"");
  }

  @Test
  void amendRefusesANumberThatIsOutOfRange() throws IOException {
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      assertThat(runCommand("amend", "{\"id\": 1e99999999999}")).isEqualTo(1);
    } finally {
      System.setErr(standardError);
    }
    assertThat(output.toString(StandardCharsets.UTF_8)).contains("invalid JSON", "1e99999999999");
  }

  @Test
  void tpchRunFailsIfTheOrderCountIsNotThatOfTheScaleFactor() throws IOException {
    responses.add(new Response(200, "{\"rows\": [{\"count\": 30000}]}"));

    assertThat(runCommand("tpch", "run", "--scale-factor", "0.02")).isZero();
    assertThat(runCommand("tpch", "run", "--scale-factor", "1")).isEqualTo(1);
  }

  private int runCommand(String... arguments) throws IOException {
    String[] connection = {
      "--url=http://127.0.0.1:" + server.getAddress().getPort(),
      "--token-file=" + Files.writeString(directory.resolve("token"), "token")
    };
    return Main.run(ObjectArrays.concat(arguments, connection, String.class));
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestBodies.add(
          new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      Response response = responses.size() > 1 ? responses.remove() : responses.element();
      exchange.sendResponseHeaders(response.status(), 0);
      exchange.getResponseBody().write(response.body().getBytes(StandardCharsets.UTF_8));
    }
  }
}
