package io.docfed.peers;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.CustomsStores;
import io.docfed.benchmark.driver.BlockingClient;
import io.docfed.benchmark.driver.RateSearch;
import io.docfed.benchmark.driver.Target;
import io.docfed.benchmark.report.BenchmarkReport;
import io.docfed.benchmark.report.CpuMeter;
import io.docfed.benchmark.report.RunReport;
import io.docfed.benchmark.report.TextReport;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Loads or measures one peer whose servers are running; {@code benchmarks/peers.sh} starts them.
 */
@Command(name = "peer-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class PeerBenchmark implements Callable<Integer> {
  private static final Duration TORN_READ_DURATION = Duration.ofSeconds(8);

  enum Action {
    LOAD,
    /** Points the federation file on standard input at the sources' databases. */
    FEDERATION,
    CENTRAL,
    FDW,
    TRINO,
    OPENSEARCH_LOAD,
    OPENSEARCH,
    /** Commits the owners' transactions at the first --rate, or in a closed loop. */
    OWNERS,
    /** Counts the torn reads of a docfed cluster; {@code docfed bench} measures its speed. */
    DOCFED
  }

  @CommandLine.Parameters(description = "${COMPLETION-CANDIDATES}")
  private Action action = Action.LOAD;

  @Option(names = "--dossiers", required = true)
  private long dossierCount;

  @Option(names = "--seed", required = true)
  private long seed;

  @Option(names = "--postgresql-port", required = true)
  private int postgresqlPort;

  @Option(
      names = "--read-only",
      description = "The action FEDERATION attaches the databases read-only.")
  private boolean isReadOnly;

  @Option(names = "--separate-servers", description = "Each source has a PostgreSQL server.")
  private boolean hasSeparateServers;

  @Option(names = "--live", description = "The action FEDERATION attaches them as live sources.")
  private boolean isLive;

  @Option(
      names = "--only-source",
      description = "The actions FEDERATION and OWNERS use only this source's database.")
  private @Nullable String onlySourceName;

  @Option(
      names = "--beside-owners",
      description = "Compare no value that owners change, and count no torn reads.")
  private boolean isBesideOwners;

  @Option(
      names = "--no-views",
      description = "The action FEDERATION declares no materialized view.")
  private boolean hasNoViews;

  @Option(
      names = "--adopted",
      description = "docfed's guard refuses writes, so count no torn reads.")
  private boolean isAdopted;

  @Option(names = "--trino-port")
  private int trinoPort;

  @Option(names = "--opensearch-port")
  private int openSearchPort;

  @Option(names = "--journal", description = "The amendments to OpenSearch since its load.")
  private @Nullable Path journalFile;

  @Option(names = "--traffic-seed", description = "Seeds the requests; by default, --seed does.")
  private @Nullable Long trafficSeed;

  @Option(
      names = "--rate",
      split = ",",
      description =
          "Poisson runs from all clients, instead of closed loops. --max-p99 starts at the last.")
  private List<Double> rates = new ArrayList<>();

  @Option(names = "--max-trials", description = "The most runs of the search for --max-p99.")
  private int maxTrialCount = 6;

  @Option(
      names = "--rate-step",
      description = "That search's factor between rates, until it bisects.")
  private double rateStepFactor = 2;

  @Option(names = "--url", description = "The mediator of the action DOCFED.")
  private @Nullable URI mediatorUrl;

  @Option(names = "--token-file", description = "The token for --url.")
  private @Nullable Path tokenFile;

  @Option(names = "--process", description = "NAME=PID of a server whose CPU time counts.")
  private Map<String, Long> pids = new HashMap<>();

  @Option(
      names = "--clients",
      split = ",",
      description = "The client count of each closed-loop run.")
  private List<Integer> clientCounts = new ArrayList<>();

  @Option(
      names = "--max-p99",
      description = "Also search for the highest Poisson rate with this p99, in ms.")
  private double maxP99Millis;

  @Option(names = "--warm-up", description = "Seconds.")
  private int warmUpSeconds = 15;

  @Option(names = "--duration", description = "Seconds of each run.")
  private int durationSeconds = 15;

  @Option(names = "--json", description = "The report file.")
  private Path reportFile = Path.of("report.json");

  private final List<PeerSession> sessions = new ArrayList<>();
  private final List<PeerDriver.Client> clients = new ArrayList<>();
  private final List<RunReport> runs = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    CustomsGenerator data = new CustomsGenerator(seed, dossierCount);
    Databases databases = new Databases(postgresqlPort, hasSeparateServers);
    if (action == Action.LOAD) {
      new PeerLoader(databases, data).loadAll();
      return 0;
    }
    if (action == Action.FEDERATION) {
      String federation = new String(System.in.readAllBytes(), StandardCharsets.UTF_8);
      String assigned =
          CustomsStores.assignStores(
              federation, name -> isSelected(name) ? databases.assignStore(name, isLive) : null);
      System.out.print(Databases.editFederation(assigned, isReadOnly, hasNoViews));
      return 0;
    }
    if (action == Action.OWNERS) {
      runOwners(databases, data);
      return 0;
    }
    if (action == Action.DOCFED) {
      printTornReads(createDocfedTarget(), data);
      return 0;
    }
    if (action == Action.OPENSEARCH_LOAD) {
      new OpenSearchLoader(openSearchPort, data).loadAll();
      return 0;
    }
    if (action == Action.OPENSEARCH) {
      try (OpenSearchPeer peer =
          new OpenSearchPeer(
              openSearchPort, data, requireNonNull(journalFile, "--journal is required"))) {
        clients.addAll(peer.createClients(Collections.max(clientCounts)));
        return measurePeer(data, peer).countWrongAnswers() == 0 ? 0 : 1;
      }
    }
    try {
      openClients(databases, data, Collections.max(clientCounts));
      BenchmarkReport report = measurePeer(data, null);
      if (!isAdopted && !isBesideOwners) {
        try (PeerTarget target =
            new PeerTarget(databases, clients.getFirst(), action == Action.CENTRAL)) {
          printTornReads(target, data);
        }
      }
      return report.countWrongAnswers() == 0 ? 0 : 1;
    } finally {
      for (PeerSession session : sessions) {
        session.close();
      }
    }
  }

  private boolean isSelected(String sourceName) {
    return onlySourceName == null || onlySourceName.equals(sourceName);
  }

  private void runOwners(Databases databases, CustomsGenerator data)
      throws SQLException, InterruptedException, ExecutionException {
    double rate = rates.isEmpty() ? 0 : rates.getFirst();
    try (OwnerDriver driver = new OwnerDriver(databases.listOwners(this::isSelected), data)) {
      var _ = driver.runTraffic(clientCounts.getFirst(), rate, Duration.ofSeconds(warmUpSeconds));
      System.out.printf(
          Locale.ROOT,
          "owners: %.0f commits/s%n",
          driver.runTraffic(clientCounts.getFirst(), rate, Duration.ofSeconds(durationSeconds)));
    }
  }

  private DocfedTarget createDocfedTarget() throws IOException {
    Target target =
        new Target(
            List.of(requireNonNull(mediatorUrl, "--url is required")),
            Files.readAllLines(requireNonNull(tokenFile, "--token-file is required")),
            new CpuMeter(Map.of(), Set.of()));
    return new DocfedTarget(new BlockingClient(target, PeerDriver.TIMEOUT));
  }

  private void printTornReads(TornReadCheck.Target target, CustomsGenerator data)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    System.out.println("  " + new TornReadCheck(target, data).countTornReads(TORN_READ_DURATION));
  }

  private void openClients(Databases databases, CustomsGenerator data, int clientCount)
      throws SQLException {
    CentralTuning tuning = action == Action.CENTRAL ? new CentralTuning(databases, data) : null;
    for (int index = 0; index < clientCount; index++) {
      PeerSession session =
          action == Action.TRINO
              ? new TrinoSession(trinoPort, PeerDriver.TIMEOUT)
              : new PostgresSession(databases, action == Action.FDW, PeerDriver.TIMEOUT);
      sessions.add(session);
      if (tuning != null && session instanceof PostgresSession central) {
        clients.add(search -> tuning.runSearch(central, search));
      } else {
        clients.add(search -> session.runStages(new StagedPlan(session, data, search)));
      }
    }
    if (sessions.getFirst() instanceof TrinoSession trino) {
      trino.createViews();
    }
  }

  /**
   * The headline is the highest rate within the p99 bound if there is one, else the highest
   * throughput.
   */
  private BenchmarkReport measurePeer(
      CustomsGenerator data, PeerDriver.@Nullable Amendments amendments)
      throws IOException, InterruptedException {
    Map<String, List<Long>> pidsByRole = new HashMap<>();
    pids.forEach((name, pid) -> pidsByRole.put(name, List.of(pid)));
    PeerDriver driver =
        new PeerDriver(
            data,
            new CpuMeter(pidsByRole, pids.keySet()),
            requireNonNullElse(trafficSeed, seed),
            amendments,
            isBesideOwners);
    Duration duration = Duration.ofSeconds(durationSeconds);
    System.out.println(
        "warm-up: "
            + TextReport.formatSummary(
                driver.runTraffic(
                    clients,
                    rates.isEmpty() ? 0 : rates.getFirst(),
                    Duration.ofSeconds(warmUpSeconds))));
    RateSearch.Trial trial =
        rate -> addRun("open loop", driver.runTraffic(clients, rate, duration));
    if (rates.isEmpty()) {
      for (int clientCount : clientCounts) {
        addRun(
            clientCount + " clients",
            driver.runTraffic(clients.subList(0, clientCount), 0, duration));
      }
    } else {
      for (double rate : maxP99Millis > 0 ? rates.subList(0, rates.size() - 1) : rates) {
        trial.runAtRate(rate);
      }
    }
    RunReport headline =
        runs.stream()
            .max(Comparator.comparingDouble(run -> run.warm().answersPerSecond()))
            .orElse(null);
    if (maxP99Millis > 0) {
      headline =
          RateSearch.findHighestRate(
              rates.isEmpty()
                  ? 0.45 * requireNonNull(headline).warm().answersPerSecond()
                  : rates.getLast(),
              rateStepFactor,
              maxTrialCount,
              trial,
              run -> run.meetsBounds(maxP99Millis, Double.POSITIVE_INFINITY));
    }
    String system =
        switch (action) {
          case FDW -> "postgres_fdw, staged";
          case TRINO -> "Trino, staged";
          case OPENSEARCH -> "central OpenSearch";
          default -> "central PostgreSQL";
        };
    BenchmarkReport report = BenchmarkReport.create(system, data, runs, headline);
    report.writeFile(reportFile);
    System.out.println(TextReport.formatHeadline(report));
    return report;
  }

  @CanIgnoreReturnValue
  private RunReport addRun(String description, RunReport run) {
    runs.add(run);
    System.out.println(
        TextReport.formatRun(run) + description + ": " + TextReport.formatSummary(run) + "\n");
    return run;
  }
}
