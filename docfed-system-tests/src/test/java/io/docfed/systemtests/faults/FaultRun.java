package io.docfed.systemtests.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.history.Event;
import io.docfed.benchmark.history.HistoryChecker;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.benchmark.history.RequestGenerator;
import io.docfed.benchmark.history.Workload;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.ClusterFile.Node;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DatabaseServer;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresDatabases;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One run of the fault test, as a process under {@link VirtualNetwork#ISOLATION_COMMAND}. Exits
 * with 0 only if every node recovered from every fault and the history violates no guarantee.
 */
final class FaultRun {
  /** The exit code of a run that needs connection resets, on a kernel without them. */
  static final int UNSUPPORTED_EXIT_CODE = 77;

  /** A carrier has about 20 dossiers, so most of its searches call a shard several times. */
  private static final int MAX_BOUND_IDS = 3;

  private static final int PORT_COUNT = 3;
  private static final int MEDIATOR_COUNT = 2;
  private static final int NODE_PORT = 7000;

  /** The shard of the newest ids has two replicas, and the other has one. */
  private static final String VIEW_NODE_SETTINGS =
      "{\"" + ClusterFile.VIEW_SHARDS_KEY + "\": [0, 0, 1]}";

  private FaultRun() {}

  /**
   * Takes the output directory, the seed, the number of faults, the operations per second, {@code
   * embedded} or {@code mixed}, where the views are: {@code mediators}, {@code view-nodes} or
   * {@code none}, and what fails: {@code nodes} or {@code calls}.
   */
  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    Path historyPath = directory.resolve("history.jsonl.gz");
    String viewPlacement = arguments[5];
    boolean hasRecovered;
    try (HistoryFile history = new HistoryFile(historyPath)) {
      hasRecovered =
          recordHistory(
              directory,
              history,
              Long.parseLong(arguments[1]),
              Integer.parseInt(arguments[2]),
              Integer.parseInt(arguments[3]),
              arguments[4].equals("mixed"),
              viewPlacement,
              arguments[6].equals("calls"));
    }
    HistoryChecker.Report report =
        HistoryChecker.checkHistory(() -> HistoryFile.readEvents(historyPath));
    System.out.println(report);
    boolean hasProgress =
        report.countEvents("read complete") > 0
            && report.countEvents("amendment COMMITTED") > 0
            && (viewPlacement.equals("none")
                || report.countEvents(HistoryChecker.VIEW_READ_LABEL) > 0);
    // The checker permits this refusal, but no fault of this test makes a write to disk fail.
    boolean hasAuditFailure = report.countEvents("read failed AUDIT_LOG_UNAVAILABLE") > 0;
    System.exit(
        hasRecovered && hasProgress && !hasAuditFailure && report.violations().isEmpty() ? 0 : 1);
  }

  private static boolean recordHistory(
      Path directory,
      HistoryFile history,
      long seed,
      int faultCount,
      int rate,
      boolean isMixed,
      String viewPlacement,
      boolean failsCalls)
      throws Exception {
    // Sources with one copy make answers partial, and those with two make reads fail over.
    ObjectNode config =
        new CustomsConfig(PORT_COUNT)
            .setCopies("port-01", 1, 2)
            .setCopies("port-02", 1, 2)
            .setCopies("tariff", 2, 2)
            .setCopies("treasury", 1, 3)
            .toTree();
    if (viewPlacement.equals("none")) {
      config.putObject("materialized_views");
    }
    VirtualNetwork network = new VirtualNetwork();
    if (failsCalls) {
      if (!VirtualNetwork.canResetConnections()) {
        System.exit(UNSUPPORTED_EXIT_CODE);
      }
      for (JsonNode capabilities : config.findValues("capabilities")) {
        ((ObjectNode) capabilities).put("max_bound_ids", MAX_BOUND_IDS);
      }
    }
    List<DatabaseServer> databases = isMixed ? attachDatabases(directory, config) : List.of();
    ClusterFile clusterFile =
        ClusterFile.write(
            directory,
            config,
            MEDIATOR_COUNT,
            Json.parseObject(viewPlacement.equals("view-nodes") ? VIEW_NODE_SETTINGS : "{}"),
            index ->
                InetSocketAddress.createUnresolved(VirtualNetwork.formatHost(index), NODE_PORT));
    network.addNodes(clusterFile.nodes());
    ProcessFederation federation = new ProcessFederation(clusterFile, network);
    for (Node node : clusterFile.nodes()) {
      federation.startNode(node);
    }
    federation.waitUntilReady();
    clusterFile.createClient(0).waitUntilSourcesAreReachable();
    RequestGenerator generator = new RequestGenerator(seed, PORT_COUNT);

    clusterFile.importDocuments(generator.createInitialDocuments());
    history.append(new Event.Import(generator.createInitialDocuments()));
    if (failsCalls) {
      assertSplitsIdSets(clusterFile.createClient(0), generator.createInitialDocuments().size());
    }
    System.out.println(
        "The history starts at " + Instant.now().minusNanos(1000 * history.getTimeMicros()));

    List<URI> mediators =
        clusterFile.getNodes("mediator").stream().map(Node::getHttpAddress).toList();
    List<String> jdbcUrls =
        clusterFile.getNodes("mediator").stream()
            .map(node -> "jdbc:postgresql://" + node.formatAddress(2) + "/docfed")
            .toList();
    // A mediator checks the administrator's token by itself, and all others against the commit log.
    String token =
        failsCalls
            ? clusterFile.createClient(0).createUser("officer", "officer", null).token()
            : clusterFile.token();
    try (Workload workload =
        new Workload(new Workload.Target(mediators, jdbcUrls, token), generator, history)) {
      if (!failsCalls) {
        FaultInjector injector = new FaultInjector(federation, databases, network, history, seed);
        return runWorkload(workload, seed, rate, faultCount, injector::runRound);
      }
      try (OutageMonitor outages = new OutageMonitor(clusterFile, history)) {
        CallFaultInjector injector = new CallFaultInjector(federation, network, history, seed);
        return runWorkload(
            workload, seed, rate, faultCount, () -> injector.runRound(workload, outages));
      }
    }
  }

  private static void assertSplitsIdSets(ApiClient client, int dossierCount) {
    ObjectNode query =
        ApiClient.createQuery("SELECT mrn, inspections FROM dossiers")
            .put("use_views", false)
            .put("page_size", dossierCount);
    // The cluster has only just started, and may still refuse a query.
    Polling.waitUntil(
        "a query needs a call for every " + MAX_BOUND_IDS + " ids",
        () ->
            client.sendQuery(query).body().at("/stats/subquery_count").asInt()
                >= dossierCount / MAX_BOUND_IDS);
  }

  /** Runs the clients until {@code round} has injected {@code faultCount} faults. */
  private static boolean runWorkload(
      Workload workload, long seed, int rate, int faultCount, Callable<Integer> round)
      throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> faults =
          executor.submit(
              () -> {
                for (int count = 0; count < faultCount; ) {
                  count += round.call();
                }
                return null;
              });
      workload.runClients(seed, rate, () -> !faults.isDone());
      if (faults.state() == Future.State.FAILED) {
        faults.exceptionNow().printStackTrace(System.out);
      }
      workload.recordFinalState();
      return faults.state() == Future.State.SUCCESS;
    }
  }

  private static List<DatabaseServer> attachDatabases(Path directory, ObjectNode config)
      throws Exception {
    DatabaseServer postgres =
        new PostgresDatabases(directory.resolve("postgresql"), VirtualNetwork.OWN_HOST, NODE_PORT);
    DatabaseServer mongo =
        new MongoDatabases(directory.resolve("mongodb"), VirtualNetwork.OWN_HOST, NODE_PORT + 1);
    for (String source : List.of("port-03", "tariff")) {
      postgres.attachSource(config, source);
    }
    for (String source : List.of("port-02", "lab")) {
      mongo.attachSource(config, source);
    }
    return List.of(postgres, mongo);
  }
}
