package io.docfed.systemtests.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FeedApiTest {
  private final AtomicLong lastId = new AtomicLong();
  private LocalFederation federation;
  private ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {
    federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FeedHistoryTest.FEDERATION), List.of(), 1);
    client = federation.getClient(0);
  }

  @AfterAll
  void stopFederation() throws Exception {
    federation.close();
  }

  private long createOrder(String region, int total) {
    long id = lastId.incrementAndGet();
    amendOrder(id, "{\"create\": {\"region\": \"%s\", \"total\": %d}}".formatted(region, total));
    return id;
  }

  @CanIgnoreReturnValue
  private long amendOrder(long id, String changes) {
    return client
        .sendAmendment("orders", id, Json.parse(changes))
        .requireSuccess()
        .path("snapshot")
        .asLong();
  }

  private static String saveSearch(ApiClient user, String sql, Object... parameters) {
    ApiResponse response = RecordedHistory.saveSearch(user, sql, parameters);
    assertThat(response.status()).as("%s", response.body()).isEqualTo(201);
    return response.body().path("id").asText();
  }

  private static JsonNode waitForAlerts(ApiClient user, int count) {
    Polling.waitUntil(
        count + " alerts",
        () ->
            user.sendGet("/v1/alerts?wait_ms=500").requireSuccess().path("alerts").size() >= count);
    return user.sendGet("/v1/alerts").requireSuccess().path("alerts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM orders",
        "SELECT * FROM orders WHERE total > (SELECT avg(total) FROM orders)",
        "SELECT a.order_id FROM orders a JOIN orders b ON a.total = b.risk",
        "SELECT * FROM orders WHERE total > extract(day FROM now())",
        "SELECT * FROM orders WHERE total > random()",
        "SELECT * FROM orders WHERE _version > 3",
        "EXPLAIN SELECT * FROM orders"
      })
  void searchThatOneDocumentDoesNotDecideIsRefused(String sql) {
    assertThat(RecordedHistory.saveSearch(client, sql).requireError(400, "UNSUPPORTED_QUERY"))
        .startsWith("a saved search");
  }

  @Test
  void streamDeliversAlertsResumesAndEndsWithARevocation() throws Exception {
    ApiClient user = client.createAnalyst("streamer", "region = 'N'");
    saveSearch(user, "SELECT * FROM orders WHERE total = ANY($1)", List.of(101, 102));
    String position;
    try (BufferedReader events = openStream(user, "latest")) {
      var _ = createOrder("S", 101);
      long id = createOrder("N", 101);
      JsonNode alert = readEvent(events);
      assertThat(alert.path("id").asLong()).isEqualTo(id);
      position = alert.path("position").asText();
    }
    long missedId = createOrder("N", 102);
    try (BufferedReader events = openStream(user, position)) {
      assertThat(readEvent(events).path("id").asLong()).isEqualTo(missedId);
      client
          .sendRequest(client.createRequest("/v1/users/streamer").DELETE().build())
          .requireSuccess();
      assertThatThrownBy(() -> readEvent(events)).isInstanceOf(IOException.class);
    }
    ApiClient successor = client.createAnalyst("streamer", "true");
    assertThat(successor.sendGet("/v1/saved-searches").requireSuccess().path("saved_searches"))
        .isEmpty();
    saveSearch(successor, "SELECT * FROM orders WHERE total = 103");
    long id = createOrder("S", 103);
    assertThat(waitForAlerts(successor, 1).findValuesAsText("id"))
        .containsExactly(Long.toString(id));
  }

  private static BufferedReader openStream(ApiClient user, String lastEventId) throws Exception {
    HttpResponse<InputStream> response =
        user.openStream(
            user.createRequest("/v1/alerts/stream").header("Last-Event-ID", lastEventId).build());
    assertThat(response.headers().firstValue("content-type")).hasValue("text/event-stream");
    return new BufferedReader(new InputStreamReader(response.body(), UTF_8));
  }

  private static JsonNode readEvent(BufferedReader events) throws IOException {
    String line;
    do {
      line = events.readLine();
    } while (!line.startsWith("data: "));
    return Json.parse(line.substring("data: ".length()));
  }

  @Test
  void newPolicyWithholdsEarlierAlertsAndSuspendsASearchOfAHiddenField() {
    ApiClient user = client.createAnalyst("demoted", "true");
    saveSearch(user, "SELECT * FROM orders WHERE total = 201");
    String hiddenSearchId = saveSearch(user, "SELECT * FROM orders WHERE risk = 201");
    var _ = createOrder("S", 201);
    assertThat(waitForAlerts(user, 1)).hasSize(1);
    ApiClient demoted =
        client.defineUser(
            "demoted",
            Json.parseObject(
                "{\"role\": \"analyst\", \"row_filter\": \"region = 'N'\", \"hidden_fields\": [\"risk\"]}"));
    var _ = createOrder("S", 201);
    long id = createOrder("N", 201);
    JsonNode alerts = waitForAlerts(demoted, 4);
    assertThat(alerts.findValuesAsText("event"))
        .containsExactlyInAnyOrder("resynchronize", "resynchronize", "error", "started_matching");
    assertThat(alerts.findValuesAsText("id")).containsOnly("null", Long.toString(id));
    assertThat(
            demoted
                .sendGet("/v1/saved-searches")
                .requireSuccess()
                .at("/saved_searches/1/error")
                .asText())
        .contains("risk");
    HttpRequest.Builder deletion =
        client.createRequest("/v1/saved-searches/" + hiddenSearchId).DELETE();
    client.sendRequest(deletion.build()).requireError(404, "NOT_FOUND");
    demoted
        .sendRequest(deletion.setHeader("Authorization", "Bearer " + demoted.token()).build())
        .requireSuccess();
    assertThat(demoted.sendGet("/v1/saved-searches").requireSuccess().path("saved_searches"))
        .hasSize(1);
  }

  @Test
  void failingSearchNamesOnlyVisibleDocumentsAndStopsNoOther() {
    ApiClient user = client.createAnalyst("divider", "region = 'N'");
    saveSearch(
        user, "SELECT * FROM orders WHERE total BETWEEN 300 AND 302 AND 1 / (total - 301) > 0");
    var _ = createOrder("S", 301);
    List<String> ids =
        List.of(Long.toString(createOrder("N", 301)), Long.toString(createOrder("N", 302)));
    JsonNode alerts = waitForAlerts(user, 2);
    assertThat(alerts.findValuesAsText("id")).isEqualTo(ids);
    assertThat(alerts.findValuesAsText("event")).containsExactly("error", "started_matching");
  }

  @Test
  void matchThatEndsDuringAnOutageIsReportedAfterIt() throws Exception {
    ApiClient user = client.createAnalyst("waiter", "true");
    saveSearch(
        user, "SELECT * FROM orders o WHERE total = 401 AND NOT EXISTS (SELECT 1 FROM o.notes)");
    long id = createOrder("N", 400);
    federation.stopSource("office");
    try {
      amendOrder(id, "{\"set\": {\"total\": 401}}");
      amendOrder(id, "{\"set\": {\"total\": 402}}");
    } finally {
      federation.startStoppedSources();
    }
    assertThat(waitForAlerts(user, 2).findValuesAsText("event"))
        .containsExactly("started_matching", "stopped_matching");
  }

  @Test
  void feedWaitsForACommitAndAsksToResynchronizeAfterALargeImport() throws Exception {
    long start = client.sendGet("/v1/changes").requireSuccess().path("next_after").asLong();
    CompletableFuture<ApiResponse> waiting =
        CompletableFuture.supplyAsync(
            () -> client.sendGet("/v1/changes?wait_ms=20000&after=" + start));
    long id = createOrder("N", 1);
    JsonNode page = waiting.get().requireSuccess();
    assertThat(page.at("/commits/0/documents/0/id").asLong()).isEqualTo(id);
    federation
        .getClusterFile()
        .importDocuments(
            LongStream.rangeClosed(100_000, 110_000)
                .mapToObj(
                    orderId ->
                        Json.createObject()
                            .put("order_id", orderId)
                            .put("region", "S")
                            .put("total", 0))
                .toList());
    JsonNode commit =
        client
            .sendGet("/v1/changes?after=" + page.path("next_after"))
            .requireSuccess()
            .at("/commits/0");
    assertThat(commit.path("type").asText()).isEqualTo("import");
    assertThat(commit.path("resynchronize").asBoolean()).isTrue();
    assertThat(client.sendGet("/v1/changes?after=999999").requireError(410, "SNAPSHOT_EXPIRED"))
        .contains("query the documents again");
  }

  @Test
  void timeSelectsTheLastVersionUpToIt() {
    long id = createOrder("N", 501);
    String path = "/v1/documents/orders/" + id;
    Instant time =
        Instant.parse(
            client.sendGet(path + "/history").requireSuccess().at("/amendments/0/time").asText());
    Polling.waitUntil("a later millisecond", () -> Instant.now().isAfter(time.plusMillis(2)));
    amendOrder(id, "{\"set\": {\"total\": 502}}");
    for (Object spelling :
        List.of(
            time,
            time.atOffset(ZoneOffset.ofHours(3)),
            time.toString().replace("T", "%20").replace("Z", ""))) {
      assertThat(
              client
                  .sendGet(path + "/as-of?time=" + spelling)
                  .requireSuccess()
                  .path("total")
                  .asInt())
          .isEqualTo(501);
    }
    assertThat(
            client.sendGet(path + "/as-of?time=2999-01-01").requireSuccess().path("total").asInt())
        .isEqualTo(502);
    client.sendGet(path + "/as-of?time=2001-01-01").requireError(404, "NOT_FOUND");
    assertThat(client.sendGet(path + "/as-of?time=soon").requireError(400, "INVALID_REQUEST"))
        .contains("time");
  }

  @Test
  void commandsPrintChangesAndAlerts(@TempDir Path directory) throws Exception {
    ApiClient user = client.createAnalyst("scripter", "total = 601");
    saveSearch(user, "SELECT * FROM orders");
    String start = client.sendGet("/v1/changes").requireSuccess().path("next_after").asText();
    long id = createOrder("N", 601);
    var _ = waitForAlerts(user, 1);
    Path tokenFile = Files.writeString(directory.resolve("token"), user.token());
    for (List<String> command : List.of(List.of("changes", "--after", start), List.of("alerts"))) {
      List<String> arguments = new ArrayList<>(command);
      arguments.addAll(
          List.of("--url", user.address().toString(), "--token-file", tokenFile.toString()));
      String output =
          Commands.runCommand(
                  new ProcessBuilder(Commands.createJavaCommand(List.of(), Main.class, arguments)))
              .requireSuccess();
      assertThat(output.lines()).singleElement().asString().contains("\"id\":" + id + ",");
    }
  }
}
