package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.cli.Main;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** {@code docfed recover} on the machines of a planned cluster, which are loopback addresses. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have only one loopback address")
class PlannedRecoveryTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER}
      sources: {shop: {view: "SELECT id, total FROM orders", store: {type: postgresql}}}
      """;
  private static final List<String> HOSTS =
      List.of("127.0.2.1", "127.0.2.2", "127.0.2.3", "127.0.2.4");
  private static final String MEDIATOR_HOST = HOSTS.getFirst();
  private static final String DATABASE_HOST = HOSTS.getLast();

  @TempDir private Path directory;
  private final List<Process> commands = new ArrayList<>();

  @Test
  void startsNoMediatorBeforeEveryDatabaseAndThenTheAgents() throws Exception {
    try (PostgresServer postgres = PostgresServer.start();
        PortRange ports = PortRange.reserve()) {
      writePlan(postgres.getServer(), ports.firstPort());
      try {
        checkRecovery(ports.firstPort());
      } finally {
        for (Process command : commands) {
          command.destroyForcibly().waitFor();
        }
        runOnAllHosts("cluster", "down");
      }
    }
  }

  private void checkRecovery(int port) throws Exception {
    runOnAllHosts("cluster", "start");
    runAdminCommand("cluster", "status", "--wait");
    ApiClient client =
        new ApiClient(
            URI.create("http://" + MEDIATOR_HOST + ":" + port),
            Files.readString(directory.resolve("plan/client/admin.token")).strip());
    client.waitUntilSourcesAreReachable();
    String backup = directory.resolve("backup").toString();
    runAdminCommand("backup", "--output", backup);
    client
        .sendAmendment(
            "orders", 1, Json.parse("{\"amendment_id\": \"kept\", \"create\": {\"total\": 1}}"))
        .requireSuccess();
    assertThat(client.sendQuery("SELECT id FROM orders").getColumn("id")).containsExactly("1");
    runOnAllHosts("cluster", "down");
    for (String host : HOSTS) {
      MoreFiles.deleteRecursively(getDirectory(host).resolve("nodes"));
    }
    runOnAllHosts("recover", "--from", backup, "--no-start");

    Map<String, Process> recoveries = new LinkedHashMap<>();
    for (String host : HOSTS.subList(0, 3)) {
      recoveries.put(host, startCommand(host, "recover", "--from", backup));
    }
    Path mediatorDirectory = getDirectory(MEDIATOR_HOST).resolve("nodes/mediator-1");
    Polling.waitUntil(
        "the mediator's machine has done what it can",
        () ->
            Files.exists(mediatorDirectory)
                || Files.readString(getOutputFile(MEDIATOR_HOST))
                    .contains("Waiting until the other"));
    assertThat(mediatorDirectory).doesNotExist();
    recoveries.put(DATABASE_HOST, startCommand(DATABASE_HOST, "recover", "--from", backup));
    waitForCommands(recoveries);

    assertThat(client.sendGet("/v1/amendments/kept").body().path("status").asText())
        .isEqualTo("committed");
    assertThat(HOSTS)
        .allSatisfy(host -> assertThat(getDirectory(host).resolve("run/host.agent.pid")).exists());
    Polling.waitUntil(
        "all agents report", () -> !runAdminCommand("cluster", "hosts").contains("no agent"));
  }

  private void writePlan(LocalPostgres server, int port) throws Exception {
    server.execute("postgres", "CREATE DATABASE shop");
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    ObjectNode options = Json.MAPPER.valueToTree(server.getStoreOptions("shop"));
    federation.withObject("/sources/shop/store").set("options", options.put("create_tables", true));
    Path hosts =
        Files.writeString(
            directory.resolve("hosts.yaml"),
            """
            hosts:
              %s: {roles: [commit-log, mediator]}
              %s: {roles: [commit-log]}
              %s: {roles: [commit-log]}
              %s: {roles: [source]}
            """
                .formatted(HOSTS.toArray()));
    Commands.runCommand(
            createCommand(
                List.of("cluster", "plan", "--no-tls", "--port", Integer.toString(port)),
                "--config",
                ClusterFile.writeYaml(directory.resolve("federation.yaml"), federation),
                "--hosts",
                hosts,
                "--output",
                directory.resolve("plan")))
        .requireSuccess();
  }

  private void runOnAllHosts(String... arguments) throws Exception {
    Map<String, Process> processes = new LinkedHashMap<>();
    for (String host : HOSTS) {
      processes.put(host, startCommand(host, arguments));
    }
    waitForCommands(processes);
  }

  private void waitForCommands(Map<String, Process> processesByHost) throws Exception {
    for (Map.Entry<String, Process> entry : processesByHost.entrySet()) {
      int exitCode = entry.getValue().waitFor();
      assertThat(exitCode).as(Files.readString(getOutputFile(entry.getKey()))).isZero();
    }
  }

  private Process startCommand(String host, String... arguments) throws IOException {
    Process process =
        createCommand(List.of(arguments), "--data-dir", getDirectory(host))
            .redirectErrorStream(true)
            .redirectOutput(getOutputFile(host).toFile())
            .start();
    commands.add(process);
    return process;
  }

  @CanIgnoreReturnValue
  private String runAdminCommand(String... arguments) throws IOException, InterruptedException {
    return Commands.runCommand(
            createCommand(List.of(arguments), "--data-dir", directory.resolve("plan/client")))
        .requireSuccess();
  }

  private static ProcessBuilder createCommand(List<String> arguments, Object... options) {
    List<String> words =
        Stream.concat(arguments.stream(), Stream.of(options).map(Object::toString)).toList();
    ProcessBuilder command =
        new ProcessBuilder(
            Commands.createJavaCommand(List.of("-XX:TieredStopAtLevel=1"), Main.class, words));
    command
        .environment()
        .put(
            "DOCFED_NODE_JAVA_OPTIONS",
            "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-AlwaysPreTouch");
    return command;
  }

  private Path getDirectory(String host) {
    return directory.resolve("plan/hosts").resolve(host);
  }

  private Path getOutputFile(String host) {
    return directory.resolve(host + ".out");
  }
}
