package io.docfed.systemtests.faults;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import io.docfed.cli.Main;
import io.docfed.cli.node.PlacementFile;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Takes a planned cluster through a repair, a split, imports and edits of its definition, under
 * recorded writes and a continuous backup. It then loses all disks, and is restored. Runs under
 * {@link VirtualNetwork#ISOLATION_COMMAND}, so that all ports are free, and throws at a failure.
 */
final class BackupRun {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {step: BIGINT, note: "VARCHAR?", memo: "VARCHAR?"}
      collections: {payments: {n: INTEGER, step: BIGINT}}
      sources:
        shop: {view: "SELECT id, step, note, memo FROM orders", replicas: 2}
        treasury: {view: "SELECT id, payments FROM orders", replicas: 2}
      """;
  private static final List<String> HOSTS =
      List.of("127.0.1.1", "127.0.1.2", "127.0.1.3", "127.0.1.4");
  private static final String DEAD_HOST = HOSTS.getLast();
  private static final int WRITER_COUNT = 4;
  private static final long IMPORTED_ID = 100;

  /** An acknowledged amendment, which has set its document's two steps at two sources. */
  private record Write(long id, long step, Instant time) {}

  private final Path directory;
  private final Path client;
  private final Path series;
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  private BackupRun(Path directory) {
    this.directory = directory;
    client = directory.resolve("plan/client");
    series = directory.resolve("series");
  }

  /** Takes the output directory. */
  public static void main(String[] arguments) throws Exception {
    Commands.runChecked("ip", "link", "set", "lo", "up");
    new BackupRun(Path.of(arguments[0])).runScenario();
    System.exit(0);
  }

  private void runScenario() throws Exception {
    ApiClient mediator = startCluster();
    for (long id = 1; id <= WRITER_COUNT; id++) {
      mediator
          .sendAmendment(
              "orders",
              id,
              Json.parse("{\"create\": {\"step\": 0, \"payments\": [{\"n\": 1, \"step\": 0}]}}"))
          .requireSuccess();
      long documentId = id;
      Thread.ofPlatform().daemon().start(() -> writeSteps(mediator, documentId));
    }
    Path backupLog = directory.resolve("backup.log");
    Process backup =
        createCommand(
                "backup", "--continuous", "--every", "1", "--output", series, "--data-dir", client)
            .redirectErrorStream(true)
            .redirectOutput(backupLog.toFile())
            .start();
    waitUntilWritesAreArchived();
    repairDeadMachine();
    runAdminCommand(
            "split",
            listNodes(List.of(HOSTS.get(0), HOSTS.get(1), HOSTS.get(2)), "shop").getFirst())
        .requireSuccess();
    waitUntilWritesAreArchived();
    applyFederation(
        FEDERATION
                .replace("note", "remark")
                .replace(", memo: \"VARCHAR?\"", "")
                .replace(", memo", "")
            + "renamed: {note: remark}\n");
    mediator.waitUntilSourcesAreReachable();
    mediator
        .sendPost(
            "/v1/imports",
            "{\"id\": %d, \"step\": 0, \"payments\": [{\"n\": 1, \"step\": 0}]}"
                .formatted(IMPORTED_ID))
        .requireSuccess();
    waitUntilWritesAreArchived();

    backup.destroyForcibly().waitFor();
    HOSTS.forEach(this::killMachine);
    isStopped = true;
    assertThat(backupLog).content().doesNotContain("not saved until");
    Instant coveredTime = requireNonNull(readCoveredTime());
    for (String host : HOSTS) {
      MoreFiles.deleteRecursively(getDirectory(host).resolve("nodes"));
      Files.copy(
          client.resolve("federation.yaml"),
          getDirectory(host).resolve("federation.yaml"),
          StandardCopyOption.REPLACE_EXISTING);
      runCommand("restore", "--from", series, "--all", "--data-dir", getDirectory(host))
          .requireSuccess();
    }
    startMachines();
    checkRestoredWrites(mediator, coveredTime);
  }

  private ApiClient startCluster() throws Exception {
    Path hosts =
        Files.writeString(
            directory.resolve("hosts.yaml"),
            """
            hosts:
              %s: {roles: [commit-log, source, mediator]}
              %s: {roles: [commit-log, source]}
              %s: {roles: [commit-log, source]}
              %s: {roles: [source], capacity: 10}
            repair: {timeout: 1h}
            """
                .formatted(HOSTS.toArray()));
    Path federation = Files.writeString(directory.resolve("federation.yaml"), FEDERATION);
    runCommand(
            "cluster",
            "plan",
            "--config",
            federation,
            "--hosts",
            hosts,
            "--no-tls",
            "--output",
            client.getParent())
        .requireSuccess();
    startMachines();
    ApiClient mediator =
        new ApiClient(
            URI.create("http://" + HOSTS.getFirst() + ":7400"),
            Files.readString(client.resolve("admin.token")).strip());
    mediator.waitUntilSourcesAreReachable();
    return mediator;
  }

  /** A failed amendment may still commit, so its step is not used again. */
  private void writeSteps(ApiClient mediator, long id) {
    RateLimiter limiter = RateLimiter.create(10);
    for (long step = 1; !isStopped; step++) {
      limiter.acquire();
      String changes =
          "{\"set\": {\"step\": %d}, \"upsert\": {\"payments\": [{\"n\": 1, \"step\": %1$d}]}}"
              .formatted(step);
      try {
        if (mediator.sendAmendment("orders", id, Json.parse(changes)).status() == 200) {
          writes.add(new Write(id, step, Instant.now()));
        }
      } catch (UncheckedIOException _) {
        // The mediator has been killed.
      }
    }
  }

  private void repairDeadMachine() throws Exception {
    int lostCount = listNodes(List.of(DEAD_HOST), "").size();
    assertThat(lostCount).isPositive();
    killMachine(DEAD_HOST);
    runAdminCommand("repair", "--timeout", "5s").requireSuccess();
    Polling.waitUntil(
        "the dead machine's nodes are replaced",
        () ->
            PlacementFile.read(getDirectory(HOSTS.getFirst())).removed().stream()
                    .filter(node -> node.host().equals(DEAD_HOST))
                    .count()
                == lostCount);
    runAdminCommand("repair", "--timeout", "1h").requireSuccess();
    runAdminCommand("status", "--wait").requireSuccess();
    waitUntilWritesAreArchived();
  }

  private void applyFederation(String text) throws Exception {
    runAdminCommand("status", "--wait").requireSuccess();
    Path file = Files.writeString(directory.resolve("edited.yaml"), text);
    runAdminCommand("apply", "--yes", "--config", file.toString()).requireSuccess();
  }

  /** Waits until each writer has had a further amendment acknowledged, and the backup has that. */
  private void waitUntilWritesAreArchived() {
    Instant start = Instant.now();
    Polling.waitUntil(
        "each writer has committed",
        () ->
            writes.stream()
                    .filter(write -> write.time().isAfter(start))
                    .map(Write::id)
                    .distinct()
                    .count()
                == WRITER_COUNT);
    Instant time = Instant.now();
    Polling.waitUntil(
        "the backup covers " + time,
        () -> {
          Instant coveredTime = readCoveredTime();
          return coveredTime != null && coveredTime.isAfter(time);
        });
  }

  private Instant readCoveredTime() throws IOException, InterruptedException {
    String text =
        runCommand(
                "restore",
                "--from",
                series,
                "--print",
                "commits/covered-until",
                "--data-dir",
                client)
            .standardOutput();
    return text.isEmpty() ? null : Instant.parse(text.split(" ", -1)[0]);
  }

  private void checkRestoredWrites(ApiClient mediator, Instant coveredTime) {
    mediator.waitUntilSourcesAreReachable();
    JsonNode rows =
        mediator
            .sendQuery("SELECT id, step, remark, payments FROM orders ORDER BY id")
            .requireSuccess()
            .get("rows");
    assertThat(rows)
        .extracting(row -> row.get("id").asLong())
        .containsExactly(1L, 2L, 3L, 4L, IMPORTED_ID);
    for (JsonNode row : rows) {
      long step = row.get("step").asLong();
      assertThat(row.at("/payments/0/step").asLong())
          .as("the other part of %s", row)
          .isEqualTo(step);
      assertThat(writes)
          .as("the lost amendments of %s that were acknowledged before %s", row, coveredTime)
          .noneMatch(
              write ->
                  write.id() == row.get("id").asLong()
                      && write.step() > step
                      && write.time().isBefore(coveredTime));
    }
  }

  private List<String> listNodes(List<String> hosts, String namePrefix)
      throws IOException, InterruptedException {
    return Json.parse(runAdminCommand("hosts", "--json").requireSuccess())
        .get("hosts")
        .valueStream()
        .filter(host -> hosts.contains(host.get("name").asText()))
        .flatMap(host -> host.get("nodes").valueStream())
        .map(node -> node.get("name").asText())
        .filter(name -> name.startsWith(namePrefix))
        .toList();
  }

  private void startMachines() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Commands.Result> start :
          HOSTS.stream()
              .map(
                  host ->
                      executor.submit(
                          () -> runCommand("cluster", "start", "--data-dir", getDirectory(host))))
              .toList()) {
        start.get().requireSuccess();
      }
    }
    runAdminCommand("status", "--wait").requireSuccess();
  }

  /** Repeats until none is left, because an agent and its watchdog start processes again. */
  private void killMachine(String host) {
    String path = getDirectory(host).toString();
    Polling.waitUntil(
        "the processes of " + host + " have ended",
        () -> {
          List<ProcessHandle> processes =
              ProcessHandle.allProcesses()
                  .filter(process -> readCommandLine(process).contains(path))
                  .toList();
          processes.forEach(ProcessHandle::destroyForcibly);
          return processes.isEmpty();
        });
  }

  /** Returns "" for a process that has ended. {@link ProcessHandle.Info} cuts a long class path. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
    } catch (IOException _) {
      return "";
    }
  }

  private Path getDirectory(String host) {
    return directory.resolve("plan/hosts").resolve(host);
  }

  private Commands.Result runAdminCommand(String... arguments)
      throws IOException, InterruptedException {
    return runCommand(
        Stream.of(List.of("cluster"), List.of(arguments), List.of("--data-dir", client))
            .flatMap(List::stream)
            .toArray());
  }

  private static Commands.Result runCommand(Object... arguments)
      throws IOException, InterruptedException {
    return Commands.runCommand(createCommand(arguments));
  }

  private static ProcessBuilder createCommand(Object... arguments) {
    ProcessBuilder command =
        new ProcessBuilder(
            Commands.createJavaCommand(
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                Stream.of(arguments).map(Object::toString).toList()));
    command
        .environment()
        .put(
            "DOCFED_NODE_JAVA_OPTIONS",
            "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-AlwaysPreTouch");
    return command;
  }
}
