package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends seeded mutations of valid input to this test's own server. Only clean errors may result.
 */
class DecoderFuzzTest extends ClusterTestBase {
  private static final int ROUND_COUNT = Integer.getInteger("docfed.fuzz.rounds", 1500);
  private static final List<String> FRAGMENTS =
      List.of(
          "null",
          "1e999999999",
          "-1",
          "99999999999999999999",
          "\"",
          "'",
          "[",
          "{",
          "(",
          ")",
          ",",
          "\\u0000",
          "\\ud800",
          "$9",
          "%",
          "\r\n",
          "\0",
          "*",
          " ORDER BY 0",
          "::",
          " NOT ",
          "\u00ff");

  private final Random random = new Random(Long.getLong("docfed.fuzz.seed", 1));
  private final ListAppender<ILoggingEvent> events = new ListAppender<>();
  private final ch.qos.logback.classic.Logger rootLogger =
      (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

  @BeforeEach
  void captureLog() {
    events.start();
    rootLogger.addAppender(events);
  }

  @AfterEach
  void assertNoInternalErrors() {
    cluster.awaitIdle();
    rootLogger.detachAppender(events);
    assertThat(events.list)
        .noneMatch(
            event ->
                event.getLevel().isGreaterOrEqual(Level.WARN) && event.getThrowableProxy() != null);
    assertThat(admin.search().status()).isEqualTo(200);
  }

  /** Mutates text in which each character represents one byte. */
  private String mutate(String input) {
    StringBuilder text = new StringBuilder(input);
    for (int count = 1 + random.nextInt(2); count > 0 && !text.isEmpty(); count--) {
      int start = random.nextInt(text.length());
      int end = Math.min(text.length(), start + 1 + random.nextInt(8));
      switch (random.nextInt(4)) {
        case 0 -> text.setCharAt(start, (char) random.nextInt(256));
        case 1 -> text.delete(start, end);
        case 2 ->
            text.insert(
                start, text.substring(start, end).repeat(random.nextInt(10) == 0 ? 200 : 1));
        default -> text.replace(start, random.nextBoolean() ? start : end, choose(FRAGMENTS));
      }
    }
    return text.toString();
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Sends the input, and returns all that the server sends until it closes the connection. */
  private static String exchangeBytes(int port, String input, boolean wellFramed)
      throws IOException {
    try (Socket socket = connect(port)) {
      socket.getOutputStream().write(input.getBytes(StandardCharsets.ISO_8859_1));
      if (!wellFramed) {
        socket.shutdownOutput();
      }
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (SocketException e) {
      return "";
    }
  }

  @Test
  void mutatedHttpRequestsCauseNoInternalError() throws IOException {
    JsonNode cursor =
        admin.query("SELECT order_id FROM orders", "page_size", 1).getOk().path("next_cursor");
    String amendment =
        "{\"amendment_id\":\"f\",\"type\":\"orders\",\"id\":7,\"set\":{\"total\":1.5},\"upsert\":{\"lines\":[{\"line_number\":1,\"price\":2}]}}";
    List<Map.Entry<String, String>> seeds =
        List.of(
            Map.entry(
                "POST /v1/query",
                "{\"sql\":\"SELECT total FROM orders WHERE total > $1 AND placed_at < $2\",\"parameters\":[1.5,\"2026-02-01\"],\"page_size\":2,\"snapshot\":1}"),
            Map.entry("POST /v1/query", "{\"cursor\":" + cursor + ",\"timeout_ms\":30000}"),
            Map.entry("POST /v1/amendments", amendment),
            Map.entry("POST /v1/amendment-previews?max_changes=1", amendment),
            Map.entry(
                "PUT /v1/users/fuzzed",
                "{\"role\":\"analyst\",\"row_filter\":\"total > 1\",\"hidden_fields\":[\"lines.price\"]}"),
            Map.entry("GET /v1/documents/orders/7/history?before=9&limit=2", ""),
            Map.entry("GET /v1/documents/orders/7?snapshot=1&numbers_as_strings=true", ""));
    for (int round = 0; round < ROUND_COUNT; round++) {
      Map.Entry<String, String> seed = choose(seeds);
      boolean wellFramed = round % 3 != 0;
      String head =
          seed.getValue().isEmpty()
              ? "GET /" + mutate(seed.getKey().substring(5)).replaceAll("[^!-~]", "")
              : seed.getKey();
      String request = formatRequest(head, "Connection: close\r\n", mutate(seed.getValue()));
      String response =
          exchangeBytes(
              cluster.server.getHttpPort(), wellFramed ? request : mutate(request), wellFramed);
      assertThat(response)
          .as(request)
          .matches(wellFramed ? "(?s)HTTP/1.1 [24]\\d\\d .*" : "(?s)(HTTP/1.1 [124]\\d\\d .*)?");
    }
  }

  private static String createFrame(String type, String body) {
    return type
        + new String(Ints.toByteArray(body.length() + 4), StandardCharsets.ISO_8859_1)
        + body;
  }

  @Test
  void mutatedPostgresMessagesCauseNoInternalError() throws IOException {
    String login =
        createFrame("", "\0\3\0\0user\0x\0database\0docfed\0options\0-c allow_partial=on\0\0")
            + createFrame("p", TestCluster.ADMIN_TOKEN + "\0");
    List<String> searchScript =
        List.of(
            "QBEGIN; SET LOCAL statement_timeout = '30s'; DECLARE c CURSOR FOR SELECT total FROM orders; FETCH 2 FROM c; CLOSE c; COMMIT\0",
            "QSELECT c.relname || 'x', CASE WHEN a.attnum > 1 THEN -a.attnum END, row_number() OVER (ORDER BY a.attname) FROM pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid WHERE c.relname ~ '^(l.*)$' AND c.oid IN (SELECT attrelid FROM pg_attribute) ORDER BY 1, a.attname DESC LIMIT 3\0",
            "Ps\0SELECT order_id, total FROM orders WHERE total > $1 AND placed_at > $2 LIMIT 5\0\0\2\0\0\6\u00a4\0\0\4Z",
            "DSs\0",
            "Bp\0s\0\0\1\0\1\0\2\0\0\0\12\0\1\0\0\0\0\0\2\0\7\0\0\0\10\0\0\0\0\0\0\0\1\0\1\0\1",
            "DPp\0",
            "Ep\0\0\0\0\2",
            "Ep\0\0\0\0\0",
            "CSs\0",
            "S");
    List<String> toolScript =
        List.of(
            "QWITH RECURSIVE t(n, a) AS (SELECT 1, ARRAY['x'] UNION SELECT n + 1, a || 'y'::text FROM t WHERE n < 3) SELECT n % 2, array_agg(a[n] ORDER BY n), count(*) FROM t, unnest('{1,2}'::oid[]) u JOIN pg_database d ON d.oid = ANY (ARRAY[u]) WHERE datname NOT LIKE E'a\\x41%' ESCAPE '/' GROUP BY 1\0",
            "QSTART TRANSACTION READ ONLY; SAVEPOINT a; SET TIME ZONE -2; ROLLBACK TO a; COPY (SELECT total, reviews FROM orders LIMIT 0x2) TO STDOUT (FORMAT csv, HEADER, QUOTE $$'$$, FORCE_QUOTE (total)); END\0",
            "P\0SELECT $1::int2[]\0\0\0",
            "B\0\0\0\1\0\1\0\1\0\0\0\36\0\0\0\1\0\0\0\1\0\0\0\25\0\0\0\2\0\0\0\1\0\0\0\2\0\7\377\377\377\377\0\1\0\1",
            "E\0\0\0\0\0",
            "S");
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<String> script = round % 2 == 0 ? searchScript : toolScript;
      int target = round < 2 ? -1 : random.nextInt(script.size());
      StringBuilder input = new StringBuilder(login);
      for (int i = 0; i < script.size(); i++) {
        String body = script.get(i).substring(1);
        input.append(createFrame(script.get(i).substring(0, 1), i == target ? mutate(body) : body));
      }
      input.append(createFrame("X", ""));
      boolean wellFramed = round % 3 != 2;
      String output =
          exchangeBytes(
              cluster.server.getPostgresPort(),
              wellFramed ? input.toString() : mutate(input.toString()),
              wellFramed);
      assertThat(output).as(input.toString()).doesNotContain(round < 2 ? "SERROR" : "XX000");
      if (wellFramed) {
        assertThat(output).as(input.toString()).containsPattern("Z\0\0\0\5[ITE]$");
      }
    }
  }
}
