package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.sun.net.httpserver.HttpServer;
import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringTest {
  private static final String SEARCH =
      "SELECT * FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')";

  private static LocalFederation startFederation(String labStoreType, ObjectNode settings)
      throws Exception {
    ObjectNode config = new CustomsConfig(1).removeViews().toTree();
    config.withObject("/sources/lab/store").put("type", labStoreType);
    return LocalFederation.start(
        config,
        List.of(new DossierBuilder(1, "P01").addInspection("VISUAL", "FAILED").build()),
        2,
        settings);
  }

  @Test
  void searchContinuesItsClientsTraceWithASpanForEachNode() throws Exception {
    String traceId = "4bf92f3577b34da6a3ce929d0e0e4736";
    // The strings and ids of a protocol buffer are stored as their bytes.
    List<String> exported = new CopyOnWriteArrayList<>();
    HttpServer collector =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    collector.createContext(
        "/v1/traces",
        exchange -> {
          exported.add(
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.ISO_8859_1));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    collector.start();
    ObjectNode settings = Json.createObject();
    settings
        .withObject("/mediator/tracing")
        .put("endpoint", "http://127.0.0.1:" + collector.getAddress().getPort() + "/v1/traces")
        .put("sample_one_in", Integer.MAX_VALUE);
    try (LocalFederation federation = startFederation("embedded", settings)) {
      ApiClient client = federation.getClient(0);
      client
          .sendRequest(
              client
                  .createRequest("/v1/query")
                  .header("traceparent", "00-" + traceId + "-00f067aa0ba902b7-01")
                  .POST(
                      HttpRequest.BodyPublishers.ofString(ApiClient.createQuery(SEARCH).toString()))
                  .build())
          .requireSuccess();

      Polling.waitUntil(
          "the request's span has arrived", () -> exported.toString().contains("docfed.query_id"));
      assertThat(exported.toString())
          .contains(
              new String(HexFormat.of().parseHex(traceId), StandardCharsets.ISO_8859_1),
              "port-01",
              "lab",
              "tariff",
              "docfed.response_bytes")
          .doesNotContain("FAILED");
    } finally {
      collector.stop(0);
    }
  }

  @Test
  void commandListsAndCancelsAQueryOfAnyMediator() throws Exception {
    try (LocalFederation federation = startFederation("blocking", Json.createObject())) {
      Path directory = federation.getClusterFile().path().getParent();
      Files.writeString(directory.resolve("format"), "1");
      Files.writeString(directory.resolve("admin.token"), federation.getClusterFile().token());
      BlockingStoreProvider.blockedFilterText = "";
      BlockingStoreProvider.IS_BLOCKING.set(true);
      try {
        ApiClient client = federation.getClient(1);
        CompletableFuture<ApiResponse> answer =
            CompletableFuture.supplyAsync(
                () -> client.sendQuery(ApiClient.createQuery(SEARCH).put("timeout_ms", 600_000)),
                Thread::startVirtualThread);
        Polling.waitUntil(
            "a find is blocked", () -> BlockingStoreProvider.BLOCKED_FIND_COUNT.get() > 0);

        JsonNode query = Json.parse(runQueries(directory, "list").requireSuccess());
        assertThat(query.get("mediator").asText()).isEqualTo(client.address().toString());
        assertThat(runQueries(directory, "cancel", "0").standardError())
            .contains("no query with the id 0");
        runQueries(directory, "cancel", query.get("query_id").asText()).requireSuccess();
        assertThat(answer.get().body().at("/error/message").asText())
            .containsIgnoringCase("cancel");

        federation.stopNode("mediator-1");
        assertThat(runQueries(directory, "list").standardError())
            .contains("not every mediator has answered");
      } finally {
        BlockingStoreProvider.IS_BLOCKING.set(false);
      }
    }
  }

  @Test
  void closedAuditFileMovesToTheStorageAndEveryNodeReportsItsDisk(@TempDir Path root)
      throws Exception {
    Path keyFile = Files.write(root.resolve("key"), Base64.getEncoder().encode(new byte[32]));
    ObjectNode settings = Json.createObject();
    settings
        .withObject("/mediator/audit_storage")
        .put("location", root.resolve("audit").toString())
        .put("encryption_key_file", keyFile.toString());
    try (LocalFederation federation = startFederation("embedded", settings)) {
      ApiClient client = federation.getClient(0);
      Path directory = federation.getClusterFile().path().getParent();
      client.sendQuery(SEARCH).requireSuccess();
      federation.stopNode("mediator-1");
      Path auditDirectory = directory.resolve("mediator-1/data/audit");
      String records = Files.readString(auditDirectory.resolve("audit.jsonl"));
      // The next record then rotates the file.
      Files.setLastModifiedTime(auditDirectory.resolve("audit.jsonl"), FileTime.fromMillis(0));
      federation.restartNode("mediator-1");
      Polling.waitUntil("the mediator is healthy", () -> client.sendGet("/health").status() == 200);
      client.sendQuery(SEARCH).requireSuccess();
      Polling.waitUntil(
          "only the open file is left", () -> MoreFiles.listFiles(auditDirectory).size() == 1);

      List<String> options =
          List.of(
              "--from",
              root.resolve("audit").toString(),
              "--encryption-key-file",
              keyFile.toString());
      assertThat(runDocfed(List.of("audit"), options).requireSuccess())
          .isEqualTo(records)
          .contains("FAILED");
      assertThat(runDocfed(List.of("audit", "--since", "2999-01-01"), options).requireSuccess())
          .isEmpty();
      assertThat(runDocfed(List.of("audit"), options.subList(0, 2)).standardError())
          .contains("is encrypted");
      assertThat(
              runDocfed(
                      List.of(
                          "view",
                          "suggest",
                          "--config",
                          directory.resolve("federation.yaml").toString()),
                      options)
                  .requireSuccess())
          .contains("From 1 searches");

      String metrics = scrapeMetrics(client);
      assertThat(federation.getClusterFile().nodes())
          .allSatisfy(
              node ->
                  assertThat(metrics)
                      .containsPattern(
                          "docfed_node_disk_free_bytes.node=.%s.. [1-9]".formatted(node.name()))
                      .contains("docfed_node_up{node=\"%s\"} 1".formatted(node.name())));
      federation.stopNode("mediator-2");
      Polling.waitUntil(
          "the stopped node is reported",
          () -> scrapeMetrics(client).contains("docfed_node_up{node=\"mediator-2\"} 0"));
    }
  }

  private static String scrapeMetrics(ApiClient client) throws IOException, InterruptedException {
    return HttpClient.newHttpClient()
        .send(client.createRequest("/v1/metrics").build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }

  private static Commands.Result runQueries(Path directory, String... arguments)
      throws IOException, InterruptedException {
    return runDocfed(
        Lists.asList("queries", arguments), List.of("--data-dir", directory.toString()));
  }

  private static Commands.Result runDocfed(List<String> command, List<String> options)
      throws IOException, InterruptedException {
    List<String> words = Stream.concat(command.stream(), options.stream()).toList();
    return Commands.runCommand(
        new ProcessBuilder(
            Commands.createJavaCommand(List.of("-XX:TieredStopAtLevel=1"), Main.class, words)));
  }
}
