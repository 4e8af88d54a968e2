package io.docfed.benchmark.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.benchmark.driver.ClientTrust;
import io.docfed.benchmark.owner.OwnerDatabases;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records a history against a running cluster and checks it. */
@Command(
    name = "verify",
    description = {
      "Check a customs cluster's responses against the guarantees, while you inject faults.",
      "It creates, amends and searches dossiers of its own, and records every response.",
      "Without --url, checks an existing history. Exits with 1 if a guarantee is violated."
    })
public final class HistoryCommand implements Callable<Integer> {
  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "The record (default: ${DEFAULT-VALUE}).")
  private Path historyPath = Path.of("history.jsonl.gz");

  @ArgGroup(exclusive = false)
  private @Nullable RecordingOptions recording;

  static final class RecordingOptions {
    @Option(
        names = "--url",
        required = true,
        split = ",",
        description = "The mediators' HTTP URLs.")
    List<URI> mediators = List.of();

    @Option(
        names = "--jdbc-url",
        split = ",",
        description = "Also search through the PostgreSQL protocol.")
    List<String> jdbcUrls = new ArrayList<>();

    @Option(
        names = "--token-file",
        required = true,
        paramLabel = "FILE",
        description = "Holds a token that may amend.")
    Path tokenFile = Path.of("");

    @Option(
        names = "--ca-file",
        paramLabel = "FILE",
        description = "The certificate authority of the https and JDBC URLs, as PEM.")
    @Nullable Path authority;

    @Option(
        names = "--may-fail",
        split = ",",
        paramLabel = "COMPONENT",
        description =
            "The sources that your faults affect, and commit-log, mediator or audit-log; or none."
                + " No other may be reported as unavailable (default: any may).")
    @Nullable List<String> failingComponents;

    @Option(
        names = "--owner-url",
        paramLabel = "URL",
        description = "Also write as the owners. " + OwnerDatabases.URL_DESCRIPTION)
    @Nullable String ownerUrl;

    @Option(
        names = "--max-staleness",
        paramLabel = "SECONDS",
        description = "That of the live sources (default: 5).")
    int maxStalenessSeconds = 5;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: 60.")
    int durationSeconds = 60;

    @Option(names = "--rate", description = "Most operations per second (default: 500).")
    int rate = 500;

    @Option(names = "--ports", description = "Uses the ports P01 to this number (default: 30).")
    int portCount = 30;

    @Option(
        names = "--seed",
        description = "Selects the dossier ids; new for each run (default: the time).")
    long seed = System.currentTimeMillis();
  }

  @Override
  public Integer call() throws Exception {
    if (recording != null) {
      recordHistory(recording);
    }
    HistoryChecker.Report report =
        HistoryChecker.checkHistory(() -> HistoryFile.readEvents(historyPath));
    System.out.println(report);
    return report.violations().isEmpty() ? 0 : 1;
  }

  private void recordHistory(RecordingOptions options) throws Exception {
    List<String> jdbcUrls = options.jdbcUrls;
    if (options.authority != null) {
      SSLContext.setDefault(ClientTrust.createSslContext(List.of(options.authority)));
      String parameters =
          "sslmode=verify-full&sslrootcert="
              + URLEncoder.encode(options.authority.toString(), UTF_8);
      jdbcUrls =
          jdbcUrls.stream().map(url -> url + (url.contains("?") ? "&" : "?") + parameters).toList();
    }
    Workload.Target target =
        new Workload.Target(
            options.mediators, jdbcUrls, Files.readString(options.tokenFile).strip());
    RequestGenerator generator = new RequestGenerator(options.seed, options.portCount);
    OwnerDatabases databases =
        options.ownerUrl == null
            ? null
            : OwnerDatabases.fromUrlTemplate(options.ownerUrl, options.portCount);
    try (HistoryFile history = new HistoryFile(historyPath);
        Workload workload = new Workload(target, generator, history);
        OwnerWorkload owners =
            databases == null
                ? null
                : new OwnerWorkload(
                    target,
                    databases,
                    generator,
                    history,
                    Duration.ofSeconds(options.maxStalenessSeconds))) {
      if (options.failingComponents != null) {
        history.append(
            new Event.OutageList(
                options.failingComponents.stream()
                    .filter(component -> !component.equals("none"))
                    .map(component -> new Event.Outage(0, Long.MAX_VALUE, component))
                    .toList()));
      }
      workload.createInitialDocuments();
      if (owners != null) {
        owners.createInitialDocuments();
      }
      System.err.printf(
          "Recording for %d s with seed %d.%n", options.durationSeconds, options.seed);
      long end = history.getTimeMicros() + options.durationSeconds * 1_000_000L;
      BooleanSupplier isRunning = () -> history.getTimeMicros() < end;
      Workload.invokeAll(
          List.of(
              () -> {
                workload.runClients(options.seed, options.rate, isRunning);
                return true;
              },
              () -> {
                if (owners != null) {
                  owners.runClients(isRunning);
                }
                return true;
              }));
      System.err.println("Reading the final state.");
      workload.recordFinalState();
      if (owners != null) {
        owners.recordFinalState();
      }
    }
  }
}
