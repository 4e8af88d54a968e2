package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import io.docfed.benchmark.driver.ClientTrust;
import io.docfed.cli.Main;
import io.docfed.cli.node.PlacementFile;
import io.docfed.rpc.Topology;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * Takes a planned cluster through its operations under checked traffic, with one network namespace
 * for each machine. Runs under {@link VirtualNetwork#ISOLATION_COMMAND}, and throws at a failure.
 */
final class PlacementRun {
  private static final String EAST = VirtualNetwork.formatHost(0);
  private static final String WEST = VirtualNetwork.formatHost(1);
  private static final String NORTH = VirtualNetwork.formatHost(2);
  private static final String JOINED = VirtualNetwork.formatHost(3);
  private static final String JVM_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-AlwaysPreTouch";

  private final Path directory;
  private final Path client;
  private final VirtualNetwork network = new VirtualNetwork();

  private PlacementRun(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    client = directory.resolve("plan/client");
    network.addNodes(
        Stream.of(EAST, WEST, NORTH, JOINED).map(PlacementRun::createMachine).toList());
  }

  /** Takes the output directory. */
  public static void main(String[] arguments) throws Exception {
    PlacementRun run = new PlacementRun(Path.of(arguments[0]));
    run.startCluster();
    SSLContext.setDefault(
        ClientTrust.createSslContext(List.of(run.client.resolve("authority.pem"))));
    ApiClient mediator =
        new ApiClient(
            URI.create("https://" + EAST + ":7400"),
            Files.readString(run.client.resolve("admin.token")).strip());
    CheckedWorkload.runDuring(
        mediator,
        run.directory.resolve("history.jsonl.gz"),
        () -> {
          run.joinMachine();
          run.loseSite();
          run.splitShard();
          run.drainMachine();
          return run;
        });
    run.checkOutdatedFilesUndoNothing();
    run.restartAllNodes();
    run.joinWithoutLog();
    System.exit(0);
  }

  private void startCluster() throws Exception {
    Path federation =
        ClusterFile.writeYaml(
            directory.resolve("federation.yaml"),
            new CustomsConfig(CheckedWorkload.PORT_COUNT).toTree());
    Path hosts =
        Files.writeString(
            directory.resolve("hosts.yaml"),
            """
        hosts:
          %s: {site: east, roles: [commit-log, source, mediator, view]}
          %s: {site: west, roles: [commit-log, source, mediator]}
          %s: {site: north, roles: [commit-log, source, view]}
        repair: {timeout: 1h}
        """
                .formatted(EAST, WEST, NORTH));
    runCommand(
            null,
            "cluster",
            "plan",
            "--config",
            federation,
            "--hosts",
            hosts,
            "--output",
            client.getParent())
        .requireSuccess();

    for (Path path : List.of(client, getDirectory(EAST), getDirectory(WEST), getDirectory(NORTH))) {
      Files.writeString(
          path.resolve("cluster.yaml"),
          "mediator: { warm_up_ms: 0, drain_grace_ms: 0}\n",
          StandardOpenOption.APPEND);
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<?> start :
          Stream.of(EAST, WEST, NORTH)
              .map(
                  host ->
                      executor.submit(
                          () -> {
                            startMachine(host);
                            return host;
                          }))
              .toList()) {
        start.get();
      }
    }
    runAdminCommand("status", "--wait").requireSuccess();
  }

  /** The new machine gets a renewed certificate of the same authority, and no node yet. */
  private void joinMachine() throws IOException, InterruptedException {
    runCommand(
            JOINED,
            "cluster",
            "join",
            "--from",
            client,
            "--data-dir",
            getDirectory(JOINED),
            "--host",
            JOINED,
            "--site",
            "north",
            "--roles",
            "source,view,commit-log",
            "--spare")
        .requireSuccess();
    String certificate = Files.readString(getDirectory(EAST).resolve("host.pem"));
    runAdminCommand("renew-certificates").requireSuccess();
    assertThat(getDirectory(EAST).resolve("host.pem")).content().isNotEqualTo(certificate);
    assertThat(listNodes(fetchHosts(), JOINED)).isEmpty();
  }

  /** The site returns with its old disk, and deletes the replicas that were replaced. */
  private void loseSite() throws Exception {
    int lostCount = listNodes(fetchHosts(), NORTH).size();
    runAdminCommand("repair", "--timeout", "5s").requireSuccess();
    killMachine(NORTH);
    Polling.waitUntil(
        "a replica is being replaced",
        () -> !PlacementFile.read(getDirectory(EAST)).learners().isEmpty());
    String controller = fetchHosts().get("controller").asText();
    Path agentPidFile = getDirectory(controller).resolve("run/host.agent.pid");
    String agentPid = Files.readString(agentPidFile);
    killProcess(agentPidFile);
    Polling.waitUntil(
        "the watchdog has restarted the agent",
        () -> !Files.readString(agentPidFile).equals(agentPid));
    Polling.waitUntil(
        "all its nodes are replaced",
        () ->
            PlacementFile.read(getDirectory(EAST)).removed().stream()
                    .filter(node -> node.host().equals(NORTH))
                    .count()
                == lostCount);
    runAdminCommand("repair", "--timeout", "1h").requireSuccess();

    startMachine(NORTH);
    Polling.waitUntil(
        "the old replicas are deleted",
        () -> MoreFiles.listFiles(getDirectory(NORTH).resolve("nodes")).isEmpty());
    Polling.waitUntil("no node is retired", () -> fetchHosts().get("retired").isEmpty());

    // With the plan's files, the machine starts the nodes that the controller has forgotten.
    killMachine(NORTH);
    Files.delete(getDirectory(NORTH).resolve(PlacementFile.NAME));
    startMachine(NORTH);
    assertThat(getDirectory(NORTH).resolve("run/commit-log-3.pid")).exists();
    Polling.waitUntil(
        "the forgotten nodes are deleted",
        () ->
            listPidFiles(NORTH).stream()
                .allMatch(file -> file.getFileName().toString().startsWith("host.agent")));
    Polling.waitUntil("no node is retired", () -> fetchHosts().get("retired").isEmpty());
  }

  /** A learner and a replica of the parent are killed, and the learner loses its disk. */
  private void splitShard() throws Exception {
    String parent =
        listNodes(fetchHosts(), WEST).stream()
            .filter(name -> name.matches("(port|tariff).*"))
            .findFirst()
            .orElseThrow();
    runAdminCommand("split", parent, "--no-wait").requireSuccess();
    Polling.waitUntil(
        "the learners are known",
        () -> !PlacementFile.read(getDirectory(EAST)).learners().isEmpty());
    Topology.Node learner = PlacementFile.read(getDirectory(EAST)).learners().getFirst();
    Path store = getDirectory(learner.host()).resolve("nodes/" + learner.name() + "/data/store");
    Polling.waitUntil("a learner has a store", () -> Files.exists(store));
    killProcess(getDirectory(learner.host()).resolve("run/" + learner.name() + ".pid"));
    Files.move(store, directory.resolve("lost-store"));
    killProcess(getDirectory(WEST).resolve("run/" + parent + ".pid"));
    Polling.waitUntil(
        "the parent is deleted",
        () -> Files.notExists(getDirectory(WEST).resolve("nodes/" + parent)));
    assertThat(PlacementFile.read(getDirectory(EAST)).added()).contains(learner);
  }

  private void drainMachine() throws IOException, InterruptedException {
    assertThat(runAdminCommand("replica", "retire", "commit-log-1").standardError())
        .contains("cannot be retired");
    assertThat(listNodes(fetchHosts(), JOINED)).hasSizeGreaterThan(1);
    runAdminCommand("drain", JOINED, "--remove").requireSuccess();
    assertThat(fetchHosts().get("hosts")).hasSize(3);
    assertThat(getDirectory(JOINED).resolve("nodes")).isEmptyDirectory();
    killMachine(JOINED);
  }

  private void checkOutdatedFilesUndoNothing() throws IOException, InterruptedException {
    Files.delete(client.resolve("placement.json"));
    assertThat(runAdminCommand("apply", "--dry-run").requireSuccess())
        .contains("Nothing to change");
  }

  private void restartAllNodes() throws IOException, InterruptedException {
    Set<Long> pids = listPids();
    runAdminCommand("upgrade").requireSuccess();
    assertThat(listPids()).hasSameSizeAs(pids).doesNotContainAnyElementsOf(pids);
    assertThat(
            fetchHosts()
                .get("hosts")
                .valueStream()
                .flatMap(host -> host.get("nodes").valueStream()))
        .allMatch(node -> !node.get("state").asText().equals("down"));
  }

  /** A machine that has lost its directory needs another for a restore. */
  private void joinWithoutLog() throws IOException, InterruptedException {
    for (String host : List.of(EAST, WEST, NORTH)) {
      killMachine(host);
    }
    Path replacement = directory.resolve("replacement");
    assertThat(
            runCommand(
                    JOINED,
                    "cluster",
                    "join",
                    "--from",
                    client,
                    "--data-dir",
                    replacement,
                    "--host",
                    JOINED)
                .standardError())
        .contains("the join is not recorded");
    assertThat(replacement.resolve("cluster.yaml")).exists();
    assertThat(replacement.resolve("host.pem")).exists();
  }

  private Set<Long> listPids() throws IOException {
    Set<Long> pids = new HashSet<>();
    for (String host : List.of(EAST, WEST, NORTH)) {
      for (Path file : listPidFiles(host)) {
        pids.add(readPid(file));
      }
    }
    return pids;
  }

  private void startMachine(String host) throws IOException, InterruptedException {
    runCommand(host, "cluster", "start", "--data-dir", getDirectory(host)).requireSuccess();
  }

  private void killMachine(String host) throws IOException {
    killProcess(getDirectory(host).resolve("run/host.agent.pid"));
    for (Path file : listPidFiles(host)) {
      killProcess(file);
    }
  }

  private List<Path> listPidFiles(String host) throws IOException {
    return MoreFiles.listFiles(getDirectory(host).resolve("run")).stream()
        .filter(file -> file.toString().endsWith(".pid"))
        .toList();
  }

  private static void killProcess(Path pidFile) throws IOException {
    ProcessHandle.of(readPid(pidFile)).ifPresent(ProcessHandle::destroyForcibly);
  }

  private static long readPid(Path file) throws IOException {
    return Long.parseLong(Files.readString(file).strip());
  }

  private JsonNode fetchHosts() throws IOException, InterruptedException {
    return Json.parse(runAdminCommand("hosts", "--json").requireSuccess());
  }

  private static List<String> listNodes(JsonNode status, String hostName) {
    return status
        .get("hosts")
        .valueStream()
        .filter(host -> host.get("name").asText().equals(hostName))
        .flatMap(host -> host.get("nodes").valueStream())
        .map(node -> node.get("name").asText())
        .toList();
  }

  private Path getDirectory(String host) {
    return directory.resolve("plan/hosts").resolve(host);
  }

  private Commands.Result runAdminCommand(String... arguments)
      throws IOException, InterruptedException {
    return runCommand(
        null,
        Stream.of(List.of("cluster"), List.of(arguments), List.of("--data-dir", client))
            .flatMap(List::stream)
            .toArray());
  }

  /** Runs docfed on the host, or in this process's namespace if that is null. */
  private Commands.Result runCommand(String host, Object... arguments)
      throws IOException, InterruptedException {
    List<String> words =
        new ArrayList<>(host == null ? List.of() : network.getCommandPrefix(createMachine(host)));
    words.addAll(
        Commands.createJavaCommand(
            List.of("-XX:TieredStopAtLevel=1"),
            Main.class,
            Stream.of(arguments).map(Object::toString).toList()));
    ProcessBuilder command = new ProcessBuilder(words);
    command.environment().put("DOCFED_NODE_JAVA_OPTIONS", JVM_OPTIONS);
    return Commands.runCommand(command);
  }

  private static ClusterFile.Node createMachine(String host) {
    return new ClusterFile.Node(host, "", null, 0, InetSocketAddress.createUnresolved(host, 0));
  }
}
