package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.cluster.ClusterImport;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.cluster.LocalLayout;
import io.docfed.mediator.load.CsvOptions;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the first {@code cluster up} in a directory may replace, and may delete if it fails. */
class FirstStartTest {
  private static final String ORDER = "{\"id\": 1, \"state\": \"OPEN\"}";

  private ProcessCluster cluster;
  private Path directory;

  @BeforeEach
  void createDirectory() throws IOException {
    cluster = new ProcessCluster(new CustomsConfig(3).toTree());
    directory = Files.createDirectory(cluster.getDataDirectory());
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"federation.yaml", "cluster.yaml", "cluster.secret"})
  void existingFileIsNotReplaced(String fileName) throws Exception {
    Path file = Files.writeString(directory.resolve(fileName), "original");

    Commands.Result result = cluster.runUp("--no-warm-up");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.standardError()).contains(fileName);
    assertThat(file).hasContent("original");
  }

  @Test
  void failedImportCanBeRepeatedOverAdoptedRows() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      ObjectNode federation = RegionDatabases.createDatabases(postgres.getServer());
      federation.withObjectProperty("sources").remove("south");
      ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), federation);
      Path file = Files.writeString(cluster.resolvePath("orders.jsonl"), "malformed\n");
      assertThat(cluster.runUp("--import", file.toString()).standardError()).contains("line 1");

      Files.writeString(file, "{\"id\": 5, \"region\": \"N\", \"reference\": \"5\"}");
      cluster.runUp("--no-warm-up", "--import", file.toString()).requireSuccess();

      assertThat(cluster.createClient(0).sendQuery("SELECT id FROM orders").getColumn("id"))
          .hasSize(5);
    }
  }

  @Test
  void failedImportDeletesOnlyWhatTheCommandCreated() throws Exception {
    Path file =
        Files.writeString(
            Files.createDirectory(directory.resolve("run")).resolve("script"), "original");
    Path importFile = Files.writeString(cluster.resolvePath("bad.jsonl"), "malformed\n");

    assertThat(cluster.runUp("--import", importFile.toString()).standardError()).contains("line 1");

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("logs", "run");
    assertThat(file).hasContent("original");
  }

  @Test
  void killedImportCanBeRepeated() throws Exception {
    writeOrdersFederation();
    Path file = cluster.resolvePath("orders.jsonl");
    Commands.runChecked("mkfifo", file.toString());
    FutureTask<Commands.Result> up =
        new FutureTask<>(() -> cluster.runUp("--import", file.toString()));
    Thread.startVirtualThread(up);
    // Opening the pipe blocks until the import reads it.
    FutureTask<OutputStream> pipe = new FutureTask<>(() -> Files.newOutputStream(file));
    Thread.ofPlatform().daemon().start(pipe);
    Polling.waitUntil("the import opens its file", pipe::isDone);
    try (OutputStream _ = pipe.get()) {
      assertThat(cluster.runUp("--import", "-").standardError()).contains("already holds");
      killChildWithArgument(file.toString());
      assertThat(up.get().exitCode()).isEqualTo(137);
    }
    // The state after a kill between the start of a process and the write of its pid.
    Files.writeString(directory.resolve("run/office.pid"), "");
    Files.delete(file);
    Files.writeString(file, ORDER);

    cluster.runUp("--no-warm-up", "--import", file.toString()).requireSuccess();

    assertThat(listStates()).containsExactly("OPEN");
    assertThat(cluster.runUp("--import", file.toString()).standardError())
        .contains("already holds");
  }

  @Test
  void importThatCommittedBeforeAKillIsNotRepeated() throws Exception {
    writeOrdersFederation();
    Path file = Files.writeString(cluster.resolvePath("orders.jsonl"), ORDER);
    Path otherFile = Files.writeString(cluster.resolvePath("other.jsonl"), ORDER.replace('1', '2'));
    // The steps of the command up to the commit.
    try (LocalCluster local =
        LocalCluster.create(
            directory,
            Files.readString(cluster.resolvePath("federation.yaml")),
            LocalLayout.onPort(cluster.getFirstPort()))) {
      cluster.runCommand("cluster", "start").requireSuccess();
      cluster.runCommand("cluster", "status", "--wait").requireSuccess();
      new ClusterImport(local, local.getDirectory().getStartMarker())
          .importFiles(List.of(file), CsvOptions.DEFAULT);
    }
    cluster.createClient(0).waitUntilSourcesAreReachable();
    cluster
        .createClient(0)
        .sendAmendment("orders", 3, Json.parse("{\"create\": {\"state\": \"NEW\"}}"))
        .requireSuccess();

    Commands.Result refusal = cluster.runUp("--import", otherFile.toString());
    assertThat(refusal.exitCode()).isEqualTo(1);
    assertThat(refusal.standardError()).contains("already holds");
    cluster.runUp("--no-warm-up", "--import", file.toString()).requireSuccess();

    assertThat(listStates()).containsExactly("OPEN", "NEW");
  }

  /** ProcessHandle.Info omits the arguments after a long class path. */
  private static void killChildWithArgument(String argument) {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      try {
        if (Files.readString(Path.of("/proc/" + child.pid() + "/cmdline")).contains(argument)) {
          child.destroyForcibly();
        }
      } catch (IOException _) {
        // The process has exited.
      }
    }
  }

  private void writeOrdersFederation() throws IOException {
    Files.writeString(
        cluster.resolvePath("federation.yaml"),
        """
        document: orders
        identity: {id: BIGINT}
        fields: {state: VARCHAR}
        sources:
          office: {view: "SELECT id, state FROM orders"}
        """);
  }

  private List<String> listStates() throws Exception {
    return cluster
        .createClient(0)
        .sendQuery("SELECT state FROM orders ORDER BY id")
        .getColumn("state");
  }

  @Test
  void stopDuringTheFirstStartKeepsAnImport() throws Exception {
    ObjectNode federation =
        Json.parseObject(
            """
            {"document": "orders", "identity": {"id": "BIGINT"}, "fields": {"state": "VARCHAR"},
             "collections": {"reports": {"number": "INTEGER"}},
             "sources": {"office": {"view": "SELECT id, state FROM orders"},
                         "lab": {"view": "SELECT id, reports FROM orders"}}}""");
    // No server listens on this port of the test's range, so the command keeps waiting.
    federation
        .withObject("/sources/lab")
        .put("read_only", true)
        .withObjectProperty("store")
        .put("type", "postgresql")
        .putObject("options")
        .put("url", "jdbc:postgresql://127.0.0.1:" + (cluster.getFirstPort() + 68) + "/lab");
    ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), federation);
    FutureTask<Commands.Result> up = new FutureTask<>(cluster::runUp);
    Thread.startVirtualThread(up);
    Polling.waitUntil(
        "an import commits",
        () ->
            Files.exists(directory.resolve("format"))
                && cluster.createClient(0).isHealthy()
                && cluster
                        .createClient(0)
                        .sendPost("/v1/imports", "{\"id\": 1, \"state\": \"OPEN\"}")
                        .status()
                    == 200);

    cluster.runCommand("cluster", "down").requireSuccess();

    assertThat(up.get().standardError()).contains("is kept");
    cluster.runCommand("cluster", "start").requireSuccess();
    ApiClient client = cluster.createClient(0);
    Polling.waitUntil(
        "the document is readable",
        () ->
            client.isHealthy()
                && client.sendQuery("SELECT state FROM orders").body().toString().contains("OPEN"));
  }

  @Test
  void failedImportKeepsAnAmendmentThatCommittedMeanwhile() throws Exception {
    Path pipe = cluster.resolvePath("pipe.jsonl");
    Commands.runCommand(new ProcessBuilder("mkfifo", pipe.toString())).requireSuccess();
    FutureTask<Commands.Result> up =
        new FutureTask<>(() -> cluster.runUp("--import", pipe.toString()));
    Thread.startVirtualThread(up);
    Polling.waitUntil(
        "the mediator is healthy",
        () -> Files.exists(directory.resolve("format")) && cluster.createClient(0).isHealthy());
    ApiClient client = cluster.createClient(0);
    client.waitUntilSourcesAreReachable();
    client
        .sendAmendment(
            "dossiers", 1, Json.createObject().set("create", new DossierBuilder(1).build()))
        .requireSuccess();

    // Opening the pipe blocks until the import reads it.
    Thread.startVirtualThread(new FutureTask<>(() -> Files.writeString(pipe, "malformed\n")));
    assertThat(up.get().standardError()).contains("line 1");

    cluster.runUp("--no-warm-up").requireSuccess();
    cluster.createClient(0).getDocument("dossiers", 1).requireSuccess();
  }
}
