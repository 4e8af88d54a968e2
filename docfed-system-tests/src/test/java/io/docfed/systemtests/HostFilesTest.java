package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.cli.Main;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A planned cluster on loopback addresses, whose machines' files predate a change. */
class HostFilesTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR}
      materialized_views: {}
      sources:
        north: {view: "SELECT * FROM orders WHERE region = 'N'"}
      """;
  private static final String REMOVED_SOURCE =
      "  south: {view: \"SELECT * FROM orders WHERE region = 'S'\"}\n";

  @AutoClose private final PortRange ports = PortRange.reserve();
  @TempDir private Path directory;

  HostFilesTest() throws IOException {}

  @AfterEach
  void stopHosts() throws Exception {
    for (String host : HOSTS) {
      var _ = runCommand("down", "--data-dir", getHostDirectory(host));
    }
  }

  @Test
  void machineStopsARemovedNodeAndStartsAgainWithoutIt() throws Exception {
    startCluster();
    Path host = getHostDirectory(HOSTS.get(1));
    long pid = Long.parseLong(Files.readString(host.resolve("run/south.pid")).strip());
    Path client = directory.resolve("plan/client");
    Path clusterFile = client.resolve("cluster.yaml");
    Files.write(
        clusterFile,
        Files.readAllLines(clusterFile).stream().filter(line -> !line.contains("south")).toList());
    Files.writeString(client.resolve("federation.yaml"), FEDERATION);

    runCommand("apply", "--yes", "--data-dir", client).requireSuccess();

    Polling.waitUntil("the node is deleted", () -> Files.notExists(host.resolve("nodes/south")));
    assertThat(ProcessHandle.of(pid).flatMap(process -> process.info().command())).isEmpty();
    runCommand("down", "--data-dir", host).requireSuccess();
    runCommand("start", "--data-dir", host).requireSuccess();
    runCommand("status", "--wait", "--data-dir", client).requireSuccess();
    assertThat(host.resolve("nodes/south")).doesNotExist();
  }

  private void startCluster() throws Exception {
    Path federation = Files.writeString(directory.resolve("old.yaml"), FEDERATION + REMOVED_SOURCE);
    Path hosts =
        Files.writeString(
            directory.resolve("hosts.yaml"),
            """
            hosts:
              127.0.0.1: {roles: [commit-log, mediator]}
              127.0.0.2: {roles: [commit-log, source]}
              127.0.0.3: {roles: [commit-log]}
            """);
    runCommand(
            "plan",
            "--config",
            federation,
            "--hosts",
            hosts,
            "--output",
            directory.resolve("plan"),
            "--port",
            ports.firstPort(),
            "--replicas",
            1)
        .requireSuccess();
    for (String host : HOSTS) {
      Files.writeString(
          getHostDirectory(host).resolve("cluster.yaml"),
          "mediator: {warm_up_ms: 0, drain_grace_ms: 0}\n",
          StandardOpenOption.APPEND);
      runCommand("start", "--data-dir", getHostDirectory(host)).requireSuccess();
    }
    runCommand("status", "--wait", "--data-dir", directory.resolve("plan/client")).requireSuccess();
  }

  private Path getHostDirectory(String host) {
    return directory.resolve("plan/hosts").resolve(host);
  }

  private static Commands.Result runCommand(Object... arguments) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
            Commands.createJavaCommand(
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                Stream.concat(Stream.of("cluster"), Stream.of(arguments).map(Object::toString))
                    .toList()));
    command
        .environment()
        .put("DOCFED_NODE_JAVA_OPTIONS", "-Xms64m -Xmx512m -XX:TieredStopAtLevel=1");
    return Commands.runCommand(command);
  }
}
