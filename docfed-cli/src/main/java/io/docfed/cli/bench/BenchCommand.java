package io.docfed.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.benchmark.check.AmendmentJournal;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.driver.ImportTraffic;
import io.docfed.benchmark.driver.LoadDriver;
import io.docfed.benchmark.driver.LoadSettings;
import io.docfed.benchmark.driver.RateSearch;
import io.docfed.benchmark.driver.Target;
import io.docfed.benchmark.report.BenchmarkReport;
import io.docfed.benchmark.report.RunReport;
import io.docfed.benchmark.report.SearchTrace;
import io.docfed.benchmark.report.TextReport;
import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed bench}. Exits with 1 if any answer was wrong. */
@Command(
    name = "bench",
    description = "Run the customs benchmark against a cluster, and check every answer.",
    subcommands = {
      ShapesCommand.class,
      PlotCommand.class,
      MergeCommand.class,
      BreakdownCommand.class
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int LATER_WARM_UP_SECONDS = 3;

  @Mixin private TargetOptions targetOptions = new TargetOptions();

  @Option(
      names = "--dossiers",
      paramLabel = "N",
      description = "The size of the loaded data set. Default: as generated in DIR.")
  private @Nullable Long dossierCount;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Its seed. Default: as generated in DIR, or 1.")
  private @Nullable Long seed;

  @Option(
      names = "--journal",
      paramLabel = "FILE",
      description = "The amendments of all runs on this cluster. Default: DIR/bench-journal.jsonl.")
  private @Nullable Path journalFile;

  @Option(
      names = "--rate",
      split = ",",
      defaultValue = "1500",
      paramLabel = "R",
      description =
          "Searches a second; several rates give several runs. Default: ${DEFAULT-VALUE}.")
  private List<Double> rates = new ArrayList<>();

  @Option(
      names = "--max-p99",
      paramLabel = "MS",
      description = "Search for the highest rate with this p99, starting at the last --rate.")
  private @Nullable Double maxP99Millis;

  @Option(
      names = "--max-class-p99",
      paramLabel = "MS",
      description = "That search's bound for each class. Default: ${DEFAULT-VALUE}.")
  private double maxClassP99Millis = 200;

  @Option(
      names = "--rate-step",
      paramLabel = "F",
      description =
          "That search's factor between rates, until it bisects. Default: ${DEFAULT-VALUE}.")
  private double rateStepFactor = 2;

  @Option(
      names = "--max-trials",
      paramLabel = "N",
      description = "That search's most runs. Default: ${DEFAULT-VALUE}.")
  private int maxTrialCount = 10;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description =
          "Seconds before the first run, reported as cold; later runs get at most 3. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds = 30;

  @Mixin private TrafficOptions trafficOptions = new TrafficOptions();

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Also write each measured search's times, for docfed bench breakdown.")
  private @Nullable Path traceFile;

  @Option(
      names = "--import-rate",
      paramLabel = "R",
      description = "Imports of new dossiers a second. They need an administrator's token.")
  private double importRate;

  @Option(
      names = "--import-size",
      paramLabel = "N",
      defaultValue = "100",
      description = "The dossiers of each such import. Default: ${DEFAULT-VALUE}.")
  private int importSize;

  @Option(
      names = "--large-import",
      paramLabel = "N",
      description = "Also import N new dossiers at once, when the warm-up ends.")
  private long largeImportSize;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description = "Names the system in the report and in plots.")
  private String label = "docfed";

  private final List<RunReport> runs = new ArrayList<>();
  private @Nullable LoadSettings driverSettings;
  private @Nullable LoadDriver currentDriver;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadSettings settings;
    Target target;
    CustomsGenerator data;
    try {
      checkArgument(
          rates.stream().allMatch(rate -> rate > 0), "--rate must be positive, but is %s", rates);
      checkArgument(rateStepFactor > 1, "--rate-step must be above 1, but is %s", rateStepFactor);
      checkArgument(warmUpSeconds >= 0, "--warm-up must not be negative, but is %s", warmUpSeconds);
      target = targetOptions.buildTarget();
      settings = trafficOptions.buildSettings(target, 0);
      data = createGenerator();
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    }
    System.out.println(
        "traffic seed "
            + settings.trafficSeed()
            + ", "
            + settings.connectionCount()
            + " connections to "
            + target.mediators());
    RunReport headline;
    try (AmendmentJournal journal = new AmendmentJournal(data, getJournalFile());
        SearchTrace trace = traceFile == null ? null : new SearchTrace(traceFile)) {
      prepareDriver(target, data, journal).warmUpDriver();
      headline =
          runAllRates(
              rate -> {
                LoadDriver driver = prepareDriver(target, data, journal);
                driver.setTrace(trace);
                driver.setImports(
                    new ImportTraffic.Settings(importRate, importSize, largeImportSize));
                return runAtRate(driver, rate);
              });
      int unknownCount = journal.listUnknownAmendments().size();
      if (unknownCount > 0) {
        System.err.println(
            "docfed: "
                + unknownCount
                + " amendments have an unknown outcome, so the last run's sample was not compared");
      }
    }
    BenchmarkReport report = BenchmarkReport.create(label, data, runs, headline);
    if (reportFile != null) {
      report.writeFile(reportFile);
    }
    if (runs.size() > 1) {
      runs.forEach(run -> System.out.println(TextReport.formatSummary(run)));
    }
    System.out.println(TextReport.formatHeadline(report));
    return report.countWrongAnswers() == 0 ? 0 : 1;
  }

  /** Returns the run for the headline: the highest rate within the bound, or else the last. */
  private @Nullable RunReport runAllRates(RateSearch.Trial trial)
      throws IOException, InterruptedException {
    for (double rate : rates.subList(0, rates.size() - 1)) {
      var _ = trial.runAtRate(rate);
    }
    Double bound = maxP99Millis;
    return bound == null
        ? trial.runAtRate(rates.getLast())
        : RateSearch.findHighestRate(
            rates.getLast(),
            rateStepFactor,
            maxTrialCount,
            trial,
            run -> run.meetsBounds(bound, maxClassP99Millis));
  }

  /** Returns the previous run's driver, unless the next run has another mix. */
  private LoadDriver prepareDriver(Target target, CustomsGenerator data, AmendmentJournal journal)
      throws IOException {
    LoadSettings settings = trafficOptions.buildSettings(target, runs.size());
    if (currentDriver == null || !settings.equals(driverSettings)) {
      currentDriver = new LoadDriver(target, settings, data, journal);
      driverSettings = settings;
    }
    return currentDriver;
  }

  private RunReport runAtRate(LoadDriver driver, double rate)
      throws IOException, InterruptedException {
    int seconds = runs.isEmpty() ? warmUpSeconds : Math.min(warmUpSeconds, LATER_WARM_UP_SECONDS);
    System.err.println("Sending " + Math.round(rate) + " searches/s...");
    runs.add(driver.runTraffic(rate, Duration.ofSeconds(seconds)));
    System.out.println(TextReport.formatRun(runs.getLast()));
    return runs.getLast();
  }

  private CustomsGenerator createGenerator() throws IOException {
    Properties generated = new Properties();
    Path file = targetOptions.getDirectory().getDataSetFile();
    if (Files.exists(file)) {
      try (InputStream input = Files.newInputStream(file)) {
        generated.load(input);
      }
    }
    checkArgument(
        dossierCount != null || generated.containsKey("dossiers"),
        "%s holds no generated data set; pass --dossiers and --seed",
        file.getParent());
    return new CustomsGenerator(
        seed != null ? seed : Long.parseLong(generated.getProperty("seed", "1")),
        dossierCount != null ? dossierCount : Long.parseLong(generated.getProperty("dossiers")));
  }

  private Path getJournalFile() {
    if (journalFile == null && !targetOptions.getDirectory().holdsCluster()) {
      throw new CommandException(
          "without a cluster directory, pass --journal FILE, and the same file to every later run on this cluster");
    }
    return Objects.requireNonNullElse(
        journalFile, targetOptions.getDirectory().path().resolve("bench-journal.jsonl"));
  }
}
