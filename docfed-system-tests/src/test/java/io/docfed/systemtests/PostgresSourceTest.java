package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.Main;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Follows the walk-through of docs/postgresql-store.md on real processes, then restores the
 * database.
 */
class PostgresSourceTest {
  private static final int NO_ANSWER = -1;
  private static final String DATABASE = "harbour";
  private static final String SEARCH =
      "SELECT dossier_id, status, CAST(declared_value AS VARCHAR) AS amount, lodged_at FROM dossiers WHERE carrier = 'C0001' ORDER BY dossier_id";

  @Test
  void attachesExistingDatabaseWhileServingAndRecoversItFromOlderCopies() throws Exception {
    ObjectNode federation = new CustomsConfig(1).removeViews().toTree();
    try (PostgresServer fixture = PostgresServer.start();
        ProcessCluster cluster = new ProcessCluster(federation)) {
      LocalPostgres server = fixture.getServer();
      server.execute("postgres", "CREATE DATABASE " + DATABASE);
      server.execute(DATABASE, readExample("sql"));
      Path dossiers =
          Files.writeString(
              cluster.resolvePath("dossiers.jsonl"),
              new DossierBuilder(1, "P01").build().toString());
      cluster.runUp("--mediators", "2", "--import", dossiers.toString()).requireSuccess();

      JsonNode source = new YAMLMapper().readTree(readExample("yaml")).get("port-31");
      source
          .withObject("/store/options")
          .setAll((ObjectNode) Json.MAPPER.valueToTree(server.getStoreOptions(DATABASE)));
      federation.withObjectProperty("sources").set("port-31", source);
      Path file = cluster.resolvePath("federation.yaml");
      new YAMLMapper().writeValue(file.toFile(), federation);
      assertThat(Main.run("config", "check", "--config", file.toString(), "--values")).isZero();
      attachWhileQuerying(cluster);

      ApiClient client = cluster.createClient(0);
      client.waitUntilSourcesAreReachable();
      ApiResponse answer = client.sendQuery(SEARCH);
      assertThat(answer.getColumn("dossier_id")).containsExactly("1", "9000000001");
      assertThat(answer.getColumn("status")).containsExactly("RELEASED", "HELD");
      assertThat(answer.getColumn("amount")).containsExactly("100.00", "1250.50");
      assertThat(answer.getColumn("lodged_at").getLast()).isEqualTo("2026-07-01T08:30:00Z");

      amendAndRestore(server, client, cluster.resolvePath("older.dump"));
    }
  }

  /**
   * A client that tries the other mediator gets an answer at every moment, and never a smaller one.
   */
  private static void attachWhileQuerying(ProcessCluster cluster) throws Exception {
    List<ApiClient> clients = List.of(cluster.createClient(0), cluster.createClient(1));
    AtomicBoolean isAttached = new AtomicBoolean();
    AtomicInteger previousCount = new AtomicInteger();
    Predicate<ApiClient> answers =
        client -> {
          int rowCount = countRows(client);
          if (rowCount != NO_ANSWER) {
            assertThat(rowCount).isGreaterThanOrEqualTo(previousCount.getAndSet(rowCount));
          }
          return rowCount != NO_ANSWER;
        };
    CompletableFuture<Void> queries =
        CompletableFuture.runAsync(
            () -> {
              while (!isAttached.get()) {
                assertThat(
                        !clients.stream().filter(answers).toList().isEmpty()
                            || answers.test(clients.getFirst()))
                    .isTrue();
                LockSupport.parkNanos(20_000_000);
              }
            });
    try {
      cluster.runUp().requireSuccess();
    } finally {
      isAttached.set(true);
    }
    queries.get();
  }

  private static boolean answersSearch(ApiClient client) {
    return countRows(client) != NO_ANSWER;
  }

  private static int countRows(ApiClient client) {
    try {
      ApiResponse response = client.sendQuery(SEARCH);
      return response.status() == 200 ? response.body().get("rows").size() : NO_ANSWER;
    } catch (UncheckedIOException e) {
      return NO_ANSWER;
    }
  }

  private static void amendAndRestore(LocalPostgres server, ApiClient client, Path dump)
      throws Exception {
    String data = server.getDataDirectory().toString();
    server.close();
    Commands.runChecked("cp", "-a", data, data + ".older");
    server.start();
    Polling.waitUntil("port-31 answers", () -> answersSearch(client));
    runTool(server, "pg_dump", "--format=custom", "--file=" + dump);

    client
        .sendAmendment("dossiers", 9000000001L, Json.parse("{\"set\": {\"status\": \"SEIZED\"}}"))
        .requireSuccess();
    client
        .sendAmendment("dossiers", 1, Json.parse("{\"set\": {\"port\": \"P31\"}}"))
        .requireSuccess();
    assertThat(
            client
                .sendAmendment("dossiers", 1, Json.parse("{\"set\": {\"status\": \"LOST\"}}"))
                .requireError(400, "INVALID_REQUEST"))
        .contains("status", "port-31");
    JsonNode expected = client.sendQuery(SEARCH).requireSuccess().get("rows");
    assertThat(expected.findValuesAsText("status")).containsExactly("RELEASED", "SEIZED");

    server.crash();
    assertThat(client.sendQuery(SEARCH).requireError(503, "SOURCE_UNREACHABLE"))
        .contains("port-31");
    Files.move(Path.of(data), Path.of(data + ".lost"));
    Files.move(Path.of(data + ".older"), Path.of(data));
    server.start();
    assertThat(waitForRows(client)).isEqualTo(expected);

    runTool(server, "pg_restore", "--clean", dump.toString());
    assertThat(waitForRows(client)).isEqualTo(expected);
  }

  /** Returns the first answer, which must already be current. */
  private static JsonNode waitForRows(ApiClient client) {
    AtomicReference<JsonNode> rows = new AtomicReference<>();
    Polling.waitUntil(
        "port-31 has caught up",
        () -> {
          ApiResponse response = client.sendQuery(SEARCH);
          rows.set(response.body().path("rows"));
          return response.status() == 200;
        });
    return Objects.requireNonNull(rows.get());
  }

  private static void runTool(LocalPostgres server, String program, String... arguments)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(LocalPostgres.findPrograms().orElseThrow().resolve(program).toString()));
    command.addAll(
        List.of(
            "--host=127.0.0.1",
            "--port=" + server.getPort(),
            "--username=" + LocalPostgres.USER,
            "--dbname=" + DATABASE));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("PGPASSWORD", Files.readString(server.getPasswordFile()));
    Commands.runCommand(builder).requireSuccess();
  }

  /** Returns the page's first code block in the language. */
  private static String readExample(String language) throws IOException {
    Matcher matcher =
        Pattern.compile("(?s)```" + language + "\n(.*?)```")
            .matcher(
                Files.readString(CustomsConfig.REPOSITORY.resolve("docs/postgresql-store.md")));
    assertThat(matcher.find()).isTrue();
    return matcher.group(1);
  }
}
